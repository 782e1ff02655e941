//! Data directories of another deployment or node.

use crate::common::query_rows;
use crate::fencing::deployment::{Deployment, insert_and_check_items};

#[tokio::test]
async fn a_directory_of_another_deployment_is_refused_in_every_role() {
    let mut foreign = Deployment::start(3, 3).await;
    // The restart gives its logs higher terms, with which they would replace the others.
    foreign.kill_processes("").await;
    foreign.start_nodes("").await;
    query_rows(&foreign.connect("frontend-0").await, "INSERT INTO items VALUES (1000)").await;
    foreign.kill_processes("").await;

    let mut deployment = Deployment::start(3, 3).await;
    for name in ["ingest-0", "coordinator-0", "compute-0", "frontend-0"] {
        deployment.kill_processes(name).await;
        deployment.replace_directory(name, &foreign.get_path(name));
        deployment.start_process(name, &[]).await;
        deployment.wait_for_failure(name, "belongs to deployment").await;
        std::fs::remove_dir_all(deployment.get_path(name)).unwrap();
        deployment.start_process(name, &[]).await;
        deployment.wait_until_all_ready().await;
    }
    insert_and_check_items(&deployment.connect("frontend-0").await, 21).await;
}

#[tokio::test]
async fn a_worker_under_a_new_name_keeps_the_logs_in_its_directory() {
    let mut deployment = Deployment::start(1, 1).await;
    deployment.kill_processes("ingest-0").await;
    deployment.start_process("ingest-0", &["--name=ingest-renamed"]).await;
    deployment.wait_for_failure("ingest-0", r#"belongs to ingest node "ingest-0""#).await;
    deployment.start_process("ingest-0", &[]).await;
    insert_and_check_items(&deployment.connect("frontend-0").await, 21).await;
}

#[tokio::test]
async fn a_directory_without_an_identity_is_accepted_only_for_the_upgrade_of_its_node() {
    let mut deployment = Deployment::create(1, 1).await;
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-1/files.tar.gz");
    let status = std::process::Command::new("tar").args(["-xzf", archive, "-C"]).arg(deployment.get_path("")).status();
    assert!(status.unwrap().success());
    let fixture = deployment.get_path("data");
    let stored: serde_json::Value =
        serde_json::from_slice(&std::fs::read(fixture.join("deployment.json")).unwrap()).unwrap();
    deployment.flags.push(format!("--deployment-id={}", stored["deployment_id"].as_str().unwrap()));
    for name in ["coordinator-0", "ingest-0"] {
        deployment.replace_directory(name, &fixture.join(name));
    }
    deployment.start_nodes("coordinator").await;
    deployment.start_nodes("frontend").await;
    deployment.start_process("ingest-0", &["--name=ingest-renamed"]).await;
    deployment.wait_for_failure("ingest-0", "belongs to another deployment or node").await;

    let path = deployment.get_path("ingest-0").join("deployment.json");
    let mut foreign = stored.clone();
    foreign["coordinator_addresses"][0] = "staging.invalid:6876".into();
    std::fs::write(&path, foreign.to_string()).unwrap();
    deployment.start_nodes("ingest").await;
    deployment.wait_for_failure("ingest-0", "the deployment with the coordinators staging.invalid:6876").await;
    std::fs::write(&path, stored.to_string()).unwrap();

    deployment.start_nodes("ingest").await;
    let client = deployment.connect("frontend-0").await;
    assert_eq!(query_rows(&client, "SELECT id FROM typed ORDER BY id").await, ["1", "2"]);

    deployment.kill_processes("ingest").await;
    for (name, file) in [("ingest-0", "logs/0/snapshot.manifest"), ("coordinator-0", "coordinator/snapshot.manifest")] {
        let kept_path = deployment.get_path(name).join("before-upgrade").join(file);
        assert_eq!(std::fs::read(kept_path).unwrap(), std::fs::read(fixture.join(name).join(file)).unwrap());
    }
    deployment.replace_directory("ingest-0", &fixture.join("ingest-0"));
    deployment.start_nodes("ingest").await;
    deployment.wait_for_failure("ingest-0", "belongs to another deployment or node").await;
}

#[tokio::test]
async fn a_clone_of_all_directories_does_not_disturb_its_original() {
    let mut original = Deployment::start(1, 3).await;
    let mut clone = Deployment::create(1, 3).await;
    original.kill_processes("").await;
    for name in original.list_nodes("") {
        clone.replace_directory(&name, &original.get_path(&name));
    }
    original.start_nodes("").await;
    original.wait_until_all_ready().await;

    // The clone's two witnesses know only the original's address of the third. Each restart raises an incarnation.
    clone.start_nodes("coordinator").await;
    clone.start_nodes("ingest-2").await;
    for _ in 0..12 {
        clone.kill_processes("ingest-0").await;
        clone.start_nodes("ingest-0").await;
        clone.wait_for_log_line("ingest-0", "registered").await;
    }
    original.wait_for_log_line("ingest-1", "a clone of the deployment").await;
    for name in ["ingest-1", "frontend-0"] {
        clone.start_nodes(name).await;
    }
    for deployment in [&clone, &original] {
        deployment.wait_until_all_ready().await;
        insert_and_check_items(&deployment.connect("frontend-0").await, 21).await;
    }
}

#[tokio::test]
async fn a_tool_reaches_no_node_of_another_deployment_at_a_reused_address() {
    let (mut own, other) = tokio::join!(Deployment::start(1, 1), Deployment::start(1, 1));
    own.kill_processes("ingest-0").await;
    own.get_proxy("ingest-0").set_target(&other.get_proxy("ingest-0").address);
    let output = own.run_tool("frontend-0", &["logs"]).await;
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(!String::from_utf8_lossy(&output.stdout).contains("ingest-0"), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("belongs to deployment"), "{output:?}");

    own.kill_processes("").await;
    own.get_proxy("coordinator-0").set_target(&other.get_proxy("coordinator-0").address);
    let output = own.run_tool("frontend-0", &["drain", "compute-0", "--timeout=1s"]).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("belongs to deployment"), "{output:?}");
}

#[tokio::test]
async fn a_backup_of_a_clone_reads_no_worker_of_the_original() {
    let mut original = Deployment::start(1, 1).await;
    let mut clone = Deployment::create(1, 1).await;
    original.send_signal("", libc::SIGSTOP);
    for name in original.list_nodes("") {
        clone.replace_directory(&name, &original.get_path(&name));
    }
    original.send_signal("", libc::SIGCONT);
    insert_and_check_items(&original.connect("frontend-0").await, 21).await;

    clone.start_nodes("coordinator").await;
    clone.wait_for_log_line("coordinator-0", "registered").await;
    let output = clone.run_tool("coordinator-0", &["backup", "early", "--timeout=3s"]).await;
    assert!(!output.status.success(), "{output:?}");
    original.kill_processes("").await;
    clone.start_nodes("ingest").await;
    let output = clone.run_tool("coordinator-0", &["backup", "late"]).await;
    assert!(String::from_utf8_lossy(&output.stdout).contains("Backed up 20 rows"), "{output:?}");
}

#[tokio::test]
async fn a_worker_of_a_clone_does_not_stop_the_frontends_of_the_original() {
    let mut original = Deployment::start(1, 1).await;
    let mut clone = Deployment::create(1, 1).await;
    original.kill_processes("").await;
    for name in original.list_nodes("") {
        clone.replace_directory(&name, &original.get_path(&name));
    }
    for deployment in [&mut clone, &mut original] {
        deployment.start_nodes("").await;
        insert_and_check_items(&deployment.connect("frontend-0").await, 21).await;
    }
    clone.kill_processes("").await;
    original.replace_directory("ingest-0.clone", &clone.get_path("ingest-0"));
    original.start_process("ingest-0.clone", &[]).await;
    original.wait_for_failure("ingest-0.clone", "lost cuts").await;
    insert_and_check_items(&original.connect("frontend-0").await, 22).await;
}
