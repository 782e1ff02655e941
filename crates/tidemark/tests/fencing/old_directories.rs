//! All members of a Raft group are restored from older copies.

use tokio_postgres::Client;

use crate::common::{query_error, query_rows, wait_until};
use crate::fencing::deployment::{Deployment, insert_and_check_items};

pub const LOST_CUTS: &str = "the coordinators have lost cuts";

/// Copies the directory of each node of `role` from the name with `source_suffix` to that with `target_suffix`.
pub fn copy_directories(deployment: &Deployment, role: &str, source_suffix: &str, target_suffix: &str) {
    for name in deployment.list_nodes(role) {
        deployment.replace_directory(&(name.clone() + target_suffix), &deployment.get_path(&(name + source_suffix)));
    }
}

/// Starts the nodes of `role`, and waits until those of `witness_roles` have stored the epoch of the new leader.
async fn start_and_wait_for_epoch(deployment: &mut Deployment, role: &str, witness_roles: &[&str]) {
    let witnesses = witness_roles.iter().flat_map(|role| deployment.list_nodes(role));
    let paths = witnesses.map(|name| deployment.get_path(&name).join("lineage.json"));
    let earlier_files: Vec<_> = paths.map(|path| (std::fs::read(&path).ok(), path)).collect();
    deployment.start_nodes(role).await;
    for (earlier, path) in earlier_files {
        let error = format!("{} has not changed", path.display());
        wait_until(async || (std::fs::read(&path).ok() != earlier).then_some(()).ok_or(error.clone())).await;
    }
}

/// Restarts the nodes of `role`, and copies their directories meanwhile.
async fn save_old_directories(deployment: &mut Deployment, role: &str) {
    deployment.kill_processes(role).await;
    copy_directories(deployment, role, "", ".old");
    deployment.start_nodes(role).await;
    deployment.wait_until_all_ready().await;
}

/// Stops the nodes of `role`, saves their directories and puts back the old ones.
async fn restore_old_directories(deployment: &mut Deployment, role: &str) {
    deployment.kill_processes(role).await;
    copy_directories(deployment, role, "", ".current");
    copy_directories(deployment, role, ".old", "");
}

/// Returns a deployment whose stopped coordinators lack the cuts of transactions that keep a sum of 800.
async fn start_and_restore_coordinators(ingest_count: usize) -> Deployment {
    let mut deployment = Deployment::start(3, ingest_count).await;
    let client = deployment.connect("frontend-0").await;
    let schema = "CREATE TABLE accounts (id int PRIMARY KEY, balance int) PARTITION BY HASH (id) PARTITIONS 2";
    query_rows(&client, schema).await;
    query_rows(&client, "INSERT INTO accounts SELECT generate_series(1, 8), 100").await;
    save_old_directories(&mut deployment, "coordinator").await;
    // The first transaction spans both logs. The second rewrites one of its results in one log.
    query_rows(&client, "UPDATE accounts SET balance = CASE id WHEN 1 THEN 170 ELSE 90 END").await;
    query_rows(&client, "INSERT INTO accounts VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET balance = 0").await;
    query_rows(&client, "UPDATE accounts SET balance = 170 WHERE id = 1").await;
    restore_old_directories(&mut deployment, "coordinator").await;
    deployment
}

#[tokio::test]
async fn running_nodes_refuse_restored_coordinators() {
    let mut deployment = start_and_restore_coordinators(3).await;
    deployment.start_nodes("coordinator").await;
    for name in ["ingest-0", "ingest-1", "ingest-2", "compute-0", "frontend-0"] {
        deployment.wait_for_failure(name, LOST_CUTS).await;
    }

    deployment.kill_processes("").await;
    copy_directories(&deployment, "coordinator", ".current", "");
    deployment.start_nodes("").await;
    let client = deployment.connect("frontend-0").await;
    assert_eq!(query_rows(&client, "SELECT sum(balance), max(balance) FROM accounts").await, ["800|170"]);
}

#[tokio::test]
async fn restarted_nodes_refuse_restored_coordinators() {
    let mut deployment = Deployment::start(3, 1).await;
    deployment.kill_processes("").await;
    copy_directories(&deployment, "coordinator", "", ".old");
    let witnesses = ["ingest-0", "frontend-0"];
    start_and_wait_for_epoch(&mut deployment, "", &witnesses).await;
    query_rows(&deployment.connect("frontend-0").await, "DROP TABLE items").await;

    deployment.kill_processes("").await;
    restore_old_directories(&mut deployment, "coordinator").await;
    deployment.start_nodes("").await;
    for name in witnesses {
        deployment.wait_for_failure(name, LOST_CUTS).await;
    }
    // This one has seen no cut, and would list the dropped table.
    deployment.start_process("frontend-1", &[]).await;
    deployment.wait_for_failure("frontend-1", LOST_CUTS).await;
}

/// Drops `items`, and kills all nodes as soon as the ingest worker has received that cut.
async fn drop_table_and_kill_nodes(deployment: &mut Deployment, client: &Client) {
    let path = deployment.get_path("ingest-0").join("lineage.last");
    let earlier = std::fs::read(&path).ok();
    query_rows(client, "DROP TABLE items").await;
    wait_until(async || (std::fs::read(&path).ok() != earlier).then_some(()).ok_or("no cut is stored".into())).await;
    deployment.kill_processes("").await;
}

#[tokio::test]
async fn a_coordinator_copy_from_just_before_all_nodes_were_killed_is_refused() {
    let mut deployment = Deployment::start(1, 1).await;
    let client = deployment.connect("frontend-0").await;
    let lineage_path = deployment.get_path("ingest-0").join("lineage.json");
    let lagging_lineage = std::fs::read(&lineage_path).unwrap();
    deployment.send_signal("coordinator", libc::SIGSTOP);
    copy_directories(&deployment, "coordinator", "", ".old");
    deployment.send_signal("coordinator", libc::SIGCONT);
    drop_table_and_kill_nodes(&mut deployment, &client).await;

    std::fs::write(lineage_path, lagging_lineage).unwrap();
    restore_old_directories(&mut deployment, "coordinator").await;
    deployment.start_nodes("").await;
    deployment.wait_for_failure("ingest-0", LOST_CUTS).await;
}

#[tokio::test]
async fn restored_coordinators_do_not_overwrite_a_current_directory() {
    let mut deployment = Deployment::start(3, 1).await;
    deployment.kill_processes("").await;
    copy_directories(&deployment, "coordinator", "", ".old");
    start_and_wait_for_epoch(&mut deployment, "coordinator", &["coordinator"]).await;
    restore_old_directories(&mut deployment, "coordinator").await;
    start_and_wait_for_epoch(&mut deployment, "coordinator", &["coordinator"]).await;

    deployment.kill_processes("coordinator-0").await;
    copy_directories(&deployment, "coordinator-0", ".current", "");
    deployment.start_nodes("coordinator-0").await;
    deployment.wait_for_failure("coordinator-0", "have diverged").await;

    deployment.kill_processes("").await;
    for name in ["coordinator-1", "coordinator-2"] {
        std::fs::remove_dir_all(deployment.get_path(name)).unwrap();
    }
    deployment.start_nodes("").await;
    insert_and_check_items(&deployment.connect("frontend-0").await, 21).await;
}

/// A node's `lineage.json` is written in the background, so a crash can leave it without the last cuts.
#[tokio::test]
async fn a_log_whose_records_depend_on_lost_cuts_is_not_replayed() {
    let mut deployment = start_and_restore_coordinators(1).await;
    deployment.kill_processes("").await;
    for name in deployment.list_nodes("") {
        std::fs::remove_file(deployment.get_path(&name).join("lineage.json")).ok();
    }
    deployment.start_nodes("").await;
    crate::fencing::witnesses::reset_witnesses(&deployment).await;
    deployment.wait_for_failure("ingest-0", LOST_CUTS).await;
}

#[tokio::test]
async fn a_log_behind_its_cuts_waits_until_one_current_directory_is_back() {
    for replica_count in [1, 3] {
        let mut deployment = Deployment::start(1, replica_count).await;
        save_old_directories(&mut deployment, "ingest").await;
        let client = deployment.connect("frontend-0").await;
        insert_and_check_items(&client, 21).await;
        let leader = deployment.wait_for_leader("ingest").await;
        restore_old_directories(&mut deployment, "ingest").await;
        deployment.start_nodes("ingest").await;
        deployment.wait_for_log_line("ingest-0", "log-0 is behind its cuts").await;
        let reader = deployment.connect("frontend-0").await;
        query_rows(&reader, "SET statement_timeout = '500ms'").await;
        assert_eq!(query_error(&reader, "SELECT count(*) FROM items").await.0, "57014");

        deployment.kill_processes(&leader).await;
        copy_directories(&deployment, &leader, ".current", "");
        deployment.start_nodes(&leader).await;
        deployment.wait_until_all_ready().await;
        insert_and_check_items(&client, 22).await;
    }
}

/// Flips the lowest bit of the last digit of the last value of `field` in the JSON file at `path`.
fn damage_field(path: &std::path::Path, field: &str) {
    let text = std::fs::read_to_string(path).unwrap();
    let start = text.rfind(&format!("\"{field}\"")).unwrap();
    let line = text[start..].lines().next().unwrap();
    let offset = start + line.rfind(|character: char| character.is_ascii_digit()).unwrap();
    let mut bytes = text.into_bytes();
    bytes[offset] ^= 1;
    std::fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn a_flipped_bit_in_a_file_of_one_node_is_no_evidence_of_lost_cuts() {
    let mut deployment = Deployment::start(3, 3).await;
    for name in ["ingest-1", "coordinator-1", "frontend-0"] {
        let path = deployment.get_path(name).join("lineage.json");
        let has_epoch = || std::fs::read_to_string(&path).is_ok_and(|text| text.contains("\"id\""));
        wait_until(async || has_epoch().then_some(()).ok_or("no epoch is stored".into())).await;
        deployment.kill_processes(name).await;
        damage_field(&path, "id");
        deployment.start_nodes(name).await;
        deployment.wait_for_log_line(name, "lineage.json is corrupt").await;
        deployment.wait_until_all_ready().await;
    }
    deployment.kill_processes("ingest-2").await;
    damage_field(&deployment.get_path("ingest-2").join("identity.json"), "name");
    deployment.start_nodes("ingest-2").await;
    deployment.wait_for_failure("ingest-2", "identity.json is corrupt").await;
    insert_and_check_items(&deployment.connect("frontend-0").await, 21).await;
}
