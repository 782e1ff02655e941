//! Faults of both sides with Tansu, a Kafka-compatible broker.

use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rdkafka::ClientConfig;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};

use super::*;
use crate::common::{format_rows, reserve_address};

const KEY_COUNT: i64 = 50;
const PARTITION_COUNT: i32 = 3;

/// Dropping it stops the broker and deletes its files.
struct Tansu {
    process: Child,
    command: Command,
    address: String,
    _resources: (tempfile::TempDir, tokio::net::TcpSocket),
}

impl Tansu {
    fn start() -> Self {
        let (directory, (address, reservation)) = (tempfile::tempdir().unwrap(), reserve_address());
        let (mut command, url) = (Command::new("tansu"), format!("tcp://{address}"));
        command.args([
            "broker",
            "--listener-url",
            &url,
            "--advertised-listener-url",
            &url,
            "--storage-engine",
            "sqlite://tansu.db",
        ]);
        command.current_dir(directory.path()).stdout(Stdio::null());
        Self {
            process: command.spawn().expect("tansu is in PATH"),
            command,
            address,
            _resources: (directory, reservation),
        }
    }

    fn kill_process(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
    }
}

impl Drop for Tansu {
    fn drop(&mut self) {
        self.kill_process();
    }
}

/// Waits until both sources have at least `min_record_count` records. Reads may fail, but each must agree with its offsets.
async fn check_sources(cluster: &TestCluster, min_record_count: i64) {
    let sql = "SET statement_timeout = '10s';
        SELECT (SELECT sum(next) FROM history_progress, unnest(\"offset\"::int[]) AS next), * FROM totals;
        SELECT (SELECT sum(next) FROM scans_progress, unnest(\"offset\"::int[]) AS next), coalesce(sum(version), 0) FROM scans";
    wait_until(async || {
        let (client, connection) = tokio_postgres::connect(&cluster.get_url(0), tokio_postgres::NoTls)
            .await
            .map_err(|error| error.to_string())?;
        tokio::spawn(connection);
        let rows = format_rows(&client.simple_query(sql).await.map_err(|error| format!("{error:?}"))?);
        let counts = rows.iter().map(|row| {
            let counts = Vec::from_iter(row.split('|').map(|value| value.parse::<i64>().unwrap()));
            assert!(counts.iter().all(|count| *count == counts[0]), "{rows:?}");
            counts[0]
        });
        (counts.min() >= Some(min_record_count)).then_some(()).ok_or(format!("the sources are at {rows:?}"))
    })
    .await;
}

#[tokio::test]
#[ignore = "needs Tansu"]
async fn each_record_is_applied_once_while_nodes_and_the_broker_are_killed() {
    let (mut tansu, mut cluster) = (Tansu::start(), TestCluster::start(&["--frontends=2", "--clusters=1"]));
    let mut config = ClientConfig::new();
    let admin: AdminClient<_> = config.set("bootstrap.servers", &tansu.address).create().unwrap();
    let topics = [NewTopic::new("scans", PARTITION_COUNT, TopicReplication::Fixed(1))];
    admin.create_topics(&topics, &AdminOptions::new()).await.unwrap().remove(0).unwrap();
    let mut record_count = 0;
    // The record number `version` of a key has that value, so the sum of the latest versions counts all records.
    let mut produce_records = || {
        let producer: BaseProducer = config.set("max.in.flight", "1").set("batch.num.messages", "20").create().unwrap();
        for number in record_count..record_count + 300 {
            let (id, version) = (number % KEY_COUNT, number / KEY_COUNT + 1);
            let (key, value) = (id.to_string(), format!(r#"{{"number": {number}, "version": {version}}}"#));
            producer.send(BaseRecord::to("scans").key(&key).payload(&value)).unwrap();
        }
        record_count += 300;
        (producer, record_count)
    };
    produce_records().0.flush(None).unwrap();
    let statements = [
        format_create_connection(&tansu.address),
        format_create_source("history", "number int", "NONE"),
        format_create_source("scans", "id int PRIMARY KEY, version int", "UPSERT"),
        "CREATE MATERIALIZED VIEW totals AS SELECT count(*) AS row_count, count(DISTINCT number) FROM history".into(),
    ];
    query_rows(&cluster.connect(0).await, &statements.join(";")).await;
    for names in ["frontend-0 frontend-1", "ingest-0 coordinator-0", "broker", "ingest-1 ingest-2", "all"] {
        let (producer, record_count) = produce_records();
        match names {
            "broker" => {
                producer.flush(Duration::from_secs(60)).unwrap();
                tansu.kill_process();
                tansu.process = tansu.command.spawn().unwrap();
            }
            "all" => cluster.crash_and_restart(),
            _ => names.split(' ').for_each(|name| cluster.get_node(name).send_signal(libc::SIGKILL)),
        }
        check_sources(&cluster, record_count).await;
    }
    let url = format!("--broker=tcp://{}", tansu.address);
    assert!(
        Command::new("tansu").args(["user", "create", &url, "reader", "pencil"]).output().unwrap().status.success()
    );
    tansu.kill_process();
    tansu.process = tansu.command.arg("--authentication").spawn().unwrap();
    let sasl = "SASL MECHANISMS 'SCRAM-SHA-512', SASL USERNAME 'reader', SASL PASSWORD SECRET password";
    let options = format!("BROKER '{}', SECURITY PROTOCOL 'SASL_PLAINTEXT', {sasl}", tansu.address);
    let client = connect_with_recency(&cluster).await;
    query_rows(&client, &format!("CREATE SECRET password AS 'pencil'; ALTER CONNECTION events TO KAFKA ({options})"))
        .await;
    let sql = "SELECT count(*), max(number) + 1 FROM history; SELECT count(*), min(version), max(version) FROM scans";
    assert_eq!(query_rows(&client, sql).await, ["1800|1800", "50|36|36"]);
}
