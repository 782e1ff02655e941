//! What each listener requires.

use std::process::Command;

use tidemark_checker::workload::Frontends;

use crate::common::http::HttpClient;
use crate::common::{TIMEOUT, TestCluster, get_binary_path, query_rows};
use crate::operations::deployment::{PASSWORD, SecureDeployment};
use crate::operations::{SMALL_CLUSTER, expect_failure, expect_success};

#[test]
fn an_http_port_off_loopback_requires_certificates() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = ["node", "--role=ingest", "--name=a", "--http-listen=0.0.0.0:0", "--coordinators=127.0.0.1:1"];
    let output =
        Command::new(get_binary_path()).args(arguments).arg("--data-dir").arg(directory.path()).output().unwrap();
    expect_failure(output, "--http-listen 0.0.0.0:0 is off loopback and requires --certificates-dir");
}

#[tokio::test]
async fn every_port_of_a_secured_deployment_requires_its_credentials() {
    let deployment = SecureDeployment::start().await;
    let token = std::fs::read_to_string(deployment.get_path("certificates/metrics.token")).unwrap();
    for name in deployment.list_names() {
        let mut client = deployment.get_http_client(&name);
        assert_eq!(client.fetch_path("/metrics").await.0, 401);
        assert_eq!(client.with_authorization("Bearer 00".into()).fetch_path("/metrics").await.0, 401);
        assert_eq!(client.with_authorization(format!("Bearer {}", token.trim())).fetch_path("/metrics").await.0, 200);
        client.root_certificate = None;
        assert_eq!(client.fetch_path("/readyz").await.0, 0, "{name} answers without TLS");
    }

    let connection = deployment.connect(0).await;
    for sql in ["CREATE ROLE reader LOGIN PASSWORD 'r'", "CREATE ROLE locked PASSWORD 'l'", "CREATE ROLE open LOGIN"] {
        connection.execute_sql(sql).await.unwrap();
    }
    let client = deployment.get_http_client("frontend-0");
    for path in ["/", "/overview.json"] {
        assert_eq!(client.fetch_path(path).await.0, 401);
        let refused =
            [("postgres", "wrong"), ("locked", "l"), ("open", ""), ("unknown", "r")].map(|login| (login, 401));
        for ((user, password), expected) in
            [(("postgres", PASSWORD), 200), (("reader", "r"), 200)].into_iter().chain(refused)
        {
            assert_eq!(client.with_password(user, password).fetch_path(path).await.0, expected, "{user} on {path}");
        }
    }
    let refusal = deployment.get_frontends("wrong").connect(0, "public", TIMEOUT).await.err().unwrap();
    assert_eq!(refusal.code, "28P01");

    assert!(expect_success(deployment.run_tool(&["status"]).await).contains("frontend-1"));
    expect_success(deployment.build_command().args(["certificates", "foreign"]).output().await.unwrap());
    for flags in [&[][..], &["--certificates-dir=foreign"]] {
        let address = ["status", "--address", &deployment.coordinator_addresses[0]];
        expect_failure(
            deployment.build_command().args(address).args(flags).output().await.unwrap(),
            "no node answered",
        );
    }
}

#[tokio::test]
async fn a_local_cluster_uses_certificates() {
    let directory = tempfile::tempdir().unwrap();
    expect_success(Command::new(get_binary_path()).arg("certificates").arg(directory.path()).output().unwrap());
    let flag = format!("--certificates-dir={}", directory.path().display());
    let cluster = TestCluster::start(&[&SMALL_CLUSTER[..], &[&flag]].concat());
    let addresses = [cluster.get_node("frontend-0").sql_address.unwrap()];
    let frontends = Frontends::new(&addresses, None, Some(&directory.path().join("ca.crt"))).unwrap();
    assert_eq!(frontends.connect(0, "public", TIMEOUT).await.unwrap().query_integer("SELECT 1").await.unwrap(), 1);
    expect_success(cluster.run_tool(&["backup", directory.path().join("backup").to_str().unwrap(), &flag]));
}

#[tokio::test]
async fn the_page_on_loopback_is_open_only_while_sql_is() {
    let cluster = TestCluster::start_small();
    let mut client = HttpClient::new(&cluster.get_node("frontend-0").http_address);
    client.wait_for_response("/", 200, "Tidemark").await;
    let local_client = client.clone();
    client.host = "dashboard.example".into();
    assert_eq!((client.fetch_path("/").await.0, client.fetch_path("/metrics").await.0), (401, 401));

    query_rows(&cluster.connect(0).await, "ALTER ROLE postgres PASSWORD 'secret'").await;
    assert_eq!(local_client.fetch_path("/overview.json").await.0, 401);
    assert_eq!(local_client.with_password("postgres", "secret").fetch_path("/overview.json").await.0, 200);
}
