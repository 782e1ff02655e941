//! TLS, SASL and the DDL of Kafka sources.

use std::sync::Arc;

use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use super::broker::PASSWORD;
use super::*;
use crate::common::get_binary_path;
use crate::sources::access::read_logs;

#[tokio::test]
async fn a_connection_verifies_the_broker_and_hides_its_password() {
    let (directory, cluster) = (tempfile::tempdir().unwrap(), TestCluster::start_small());
    let mut command = std::process::Command::new(get_binary_path());
    assert!(
        command.arg("certificates").arg(directory.path()).arg("--hosts=127.0.0.1").output().unwrap().status.success()
    );
    let builder = ServerConfig::builder_with_provider(tidemark_runtime::create_crypto_provider());
    let config = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth().with_single_cert(
        vec![CertificateDer::from_pem_file(directory.path().join("server.crt")).unwrap()],
        PrivateKeyDer::from_pem_file(directory.path().join("server.key")).unwrap(),
    );
    let (broker, client) = (Broker::start(1, Some(Arc::new(config.unwrap()).into())).await, cluster.connect(0).await);
    broker.append_record(0, "", r#"{"id": 1}"#);
    query_rows(&client, &format!("CREATE SECRET valid AS '{PASSWORD}'; CREATE SECRET invalid AS '{PASSWORD}2'")).await;
    let authority =
        format!(", SSL CERTIFICATE AUTHORITY '{}'", std::fs::read_to_string(directory.path().join("ca.crt")).unwrap());
    let format_statements = |host: &str, secret: &str, authority: &str| {
        let sasl = format!("SASL MECHANISMS 'PLAIN', SASL USERNAME 'reader', SASL PASSWORD SECRET {secret}");
        let source = format_create_source("scans", "id int", "NONE");
        format!("CREATE CONNECTION events TO KAFKA (BROKER '{host}:{}', {sasl}{authority}); {source}", broker.port)
    };
    let check_refusal = async |sql: String, cause: &str| {
        let (_, message) = query_error(&cluster.connect(0).await, &sql).await;
        assert!(message.contains(cause) && !message.contains(PASSWORD), "{message}");
    };
    tokio::join!(
        check_refusal(format_statements("127.0.0.1", "valid", ""), "certificate verify failed"),
        check_refusal(format_statements("localhost", "valid", &authority), "certificate verify failed"),
        check_refusal(format_statements("127.0.0.1", "invalid", &authority), "invalid credentials"),
    );
    query_rows(&client, &format_statements("127.0.0.1", "valid", &authority)).await;
    assert_eq!(query_rows(&client, LIST_SCANS).await, ["1"]);
    let expected = format!("events|127.0.0.1:{}|NULL|NULL|reader|valid|kafka", broker.port);
    assert_eq!(query_rows(&client, "TABLE tidemark.connections").await, [expected]);
    assert!(!read_logs(cluster.get_directory()).contains(PASSWORD));
}

#[tokio::test]
async fn invalid_definitions_are_refused() {
    let fixture = Fixture::start(1).await;
    fixture.create_source(COLUMNS, "UPSERT").await;
    let format_source = |columns, envelope| format_create_source("other", columns, envelope);
    let format_connection =
        |options| format!("CREATE CONNECTION other TO KAFKA (BROKER '127.0.0.1:{}', {options})", fixture.broker.port);
    for (sql, expected) in [
        (&*format_source(COLUMNS, "NONE"), "42P16"),
        (&format_source("id int", "UPSERT"), "42P16"),
        (&format_source("id int, id int", "NONE"), "42701"),
        (&format_source("id int DEFAULT 1", "NONE"), "0A000"),
        (&format_source("id int CHECK (id > 0)", "NONE"), "0A000"),
        (&format_source("id int", "NONE").replace("JSON", "AVRO"), "0A000"),
        (&format_source("id int", "NONE").replace("'scans'", "'absent'"), "42704"),
        (&format_source("id int", "NONE").replace("'scans'", "'^s.*'"), "22023"),
        (&format_connection("SECURITY PROTOCOL 'SASL_SSL'"), "22023"),
        (&format_connection("SASL USERNAME 'u'"), "22023"),
        ("CREATE SOURCE other FROM POSTGRES CONNECTION events (PUBLICATION 'p') FOR ALL TABLES", "42809"),
        ("ALTER CONNECTION events TO POSTGRES (HOST 'h', USER 'u', DATABASE 'd')", "42809"),
        ("ALTER SOURCE scans ADD TABLES (records AS copy)", "0A000"),
        ("DROP TABLE scans", "42809"),
        ("DROP TABLE scans_errors", "42809"),
        ("DELETE FROM scans", "42809"),
        ("DROP CONNECTION events", "2BP01"),
    ] {
        assert_eq!(query_error(&fixture.client, sql).await.0, expected, "{sql}");
    }
    query_rows(&fixture.client, "DROP CONNECTION events CASCADE").await;
    assert!(
        query_rows(&fixture.client, "SHOW TABLES; TABLE tidemark.sources; TABLE tidemark.source_errors")
            .await
            .is_empty()
    );
}

#[tokio::test]
async fn the_table_of_a_topic_can_have_a_ttl_unless_its_updates_need_the_old_rows() {
    let fixture = Fixture::start(1).await;
    fixture.broker.append_record(0, "", r#"{"id": 1, "at": "2000-01-01"}"#);
    fixture.append_scan(0, 2, 0);
    fixture.create_source("id int, at timestamptz", "NONE").await;
    query_rows(&fixture.client, "ALTER TABLE scans SET (TTL = at)").await;
    wait_until_rows(&fixture.client, LIST_SCANS, &["2|NULL"]).await;
    query_rows(&fixture.client, &format_create_source("changes", "id int PRIMARY KEY, at timestamptz", "DEBEZIUM"))
        .await;
    assert_eq!(query_rows(&fixture.client, "SELECT count(*) FROM changes_errors").await, ["2"]);
    query_rows(&fixture.client, "ALTER TABLE changes_errors SET (TTL = received_at)").await;
    wait_until_rows(&fixture.client, "TABLE tidemark.source_errors", &[]).await;
    for sql in [
        "ALTER TABLE changes SET (TTL = at)",
        "ALTER TABLE scans DROP id",
        "ALTER TABLE scans_progress SET (TTL = upstream_time)",
    ] {
        assert_eq!(query_error(&fixture.client, sql).await.0, "42809", "{sql}");
    }
}
