//! Random upstream DDL and writes while the source is current, behind or down, or while nodes are killed. `SOURCE_TEST_SEED` selects another sequence.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::common::format_rows;

const ROUND_COUNT: usize = 12;
const SETUP: &str = "CREATE TYPE state AS ENUM ('open', 'closed');
    CREATE TABLE keyed (id int PRIMARY KEY, x int, y int, state state); CREATE TABLE keyless (LIKE keyed);
    ALTER TABLE keyless REPLICA IDENTITY FULL; CREATE TABLE plain (id int PRIMARY KEY, x int, y int);
    CREATE TABLE parted (LIKE plain INCLUDING ALL) PARTITION BY RANGE (id); CREATE TABLE spare (LIKE plain INCLUDING ALL);
    CREATE TABLE low PARTITION OF parted FOR VALUES FROM (0) TO (1000000);
    CREATE PUBLICATION feed FOR TABLE keyed, keyless, plain, parted, spare WITH (publish_via_partition_root)";
const TABLES: [&str; 5] = ["keyed", "keyless", "plain", "parted", "spare"];
const WRITES: [&str; 4] = [
    "INSERT INTO $table (id, x, y) VALUES ($n, $n, 0), ($n + 1000, 1, $n) ON CONFLICT DO NOTHING",
    "UPDATE $table SET x = x + $n, y = y - 1",
    "UPDATE $table SET id = id + 2000 WHERE id = (SELECT max(id) FROM $table)",
    "DELETE FROM $table WHERE id = (SELECT min(id) FROM $table)",
];
/// The statements of each script leave a schema that the source can follow. `$write` is a random write to `$table`.
const SCRIPTS: [&str; 20] = [
    "$write; $write",
    "TRUNCATE $table; $write",
    "ALTER TABLE $table ADD c$n int DEFAULT $n; $write",
    "ALTER TABLE $table ADD c$n int DEFAULT 1; UPDATE $table SET c$n = 2; ALTER TABLE $table DROP c$n; ALTER TABLE $table ADD c$n int",
    "TRUNCATE $table; $write; ALTER TABLE $table ALTER x TYPE int USING x + 1; ALTER TABLE $table ALTER x SET DEFAULT $n",
    "$write; ALTER TABLE $table ALTER y TYPE int USING y + 1; $write",
    "$exchange; $write; $exchange",
    "ALTER TABLE $table RENAME TO moved; UPDATE moved SET y = $n; ALTER TABLE moved RENAME TO $table",
    "ALTER PUBLICATION feed DROP TABLE $table; $write; ALTER PUBLICATION feed ADD TABLE $table",
    "ALTER PUBLICATION feed SET (publish = 'insert'); $write; ALTER PUBLICATION feed SET (publish = 'insert, update, delete, truncate')",
    "ALTER TABLE parted DETACH PARTITION low; UPDATE low SET x = $n; ALTER TABLE parted ATTACH PARTITION low FOR VALUES FROM (0) TO (1000000)",
    "CREATE TABLE high PARTITION OF parted DEFAULT; INSERT INTO parted (id) VALUES (-$n); DROP TABLE high",
    "ALTER TABLE low SET UNLOGGED; UPDATE parted SET y = $n; ALTER TABLE low SET LOGGED",
    "ALTER TYPE state ADD VALUE 'a$n'; COMMIT; UPDATE keyed SET state = 'a$n'; UPDATE keyless SET state = 'a$n'; ALTER TYPE state RENAME VALUE 'a$n' TO 'b$n'",
    "ALTER TYPE state RENAME VALUE 'open' TO 'ajar'; UPDATE keyless SET state = 'ajar'; ALTER TYPE state RENAME VALUE 'ajar' TO 'open'",
    "ALTER TABLE plain REPLICA IDENTITY FULL, DROP CONSTRAINT plain_pkey; INSERT INTO plain (id, x) SELECT id, -1 FROM plain; DELETE FROM plain WHERE x = -1; ALTER TABLE plain ADD PRIMARY KEY (id), REPLICA IDENTITY DEFAULT",
    "ALTER TABLE keyed REPLICA IDENTITY FULL; UPDATE keyed SET x = $n; ALTER TABLE keyed REPLICA IDENTITY DEFAULT",
    "CREATE UNIQUE INDEX other_key ON plain (id); ALTER TABLE plain REPLICA IDENTITY USING INDEX other_key; UPDATE plain SET x = $n; ALTER TABLE plain REPLICA IDENTITY DEFAULT; DROP INDEX other_key",
    "ANALYZE $table; $write",
    "SET synchronous_commit = off; $write; RESET synchronous_commit",
];
/// Further scripts for the test with kills.
const PARTITION_SCRIPTS: [&str; 3] = [
    "ALTER TABLE low REPLICA IDENTITY FULL; UPDATE parted SET x = $n; ALTER TABLE low REPLICA IDENTITY DEFAULT",
    "UPDATE low SET y = id; ALTER TABLE low ALTER y SET NOT NULL; CREATE UNIQUE INDEX low_key ON low (y); ALTER TABLE low REPLICA IDENTITY USING INDEX low_key; UPDATE parted SET id = id + 2000 WHERE id = (SELECT max(id) FROM parted); ALTER TABLE low REPLICA IDENTITY DEFAULT; DROP INDEX low_key; ALTER TABLE low ALTER y DROP NOT NULL",
    "INSERT INTO keyless SELECT * FROM keyless LIMIT 9; ALTER TABLE keyless ALTER y TYPE int USING y + id % 2; $write",
];
const KILLED_NODES: [&str; 6] =
    ["frontend-0", "ingest-0", "frontend-0 ingest-1", "ingest-0 ingest-1 ingest-2", "frontend-0", "ingest-2"];
const EXCHANGE: &str =
    "ALTER TABLE $table RENAME x TO z; ALTER TABLE $table RENAME y TO x; ALTER TABLE $table RENAME z TO y";

/// Returns the transactions of a random one of `scripts`. `number` must be new.
fn generate_transactions(random: &mut StdRng, scripts: &[&str], number: usize) -> Vec<String> {
    let mut script = format!("{}; {}", WRITES[0], scripts.choose(random).unwrap()).replace("$exchange", EXCHANGE);
    while script.contains("$write") {
        script = script.replacen("$write", WRITES.choose(random).unwrap(), 1);
    }
    let script = script.replace("$table", TABLES.choose(random).unwrap()).replace("$n", &number.to_string());
    if random.random_bool(0.5) { vec![script] } else { script.split(';').map(String::from).collect() }
}

/// Returns the rows of `table` as JSON, which does not depend on the order of the columns, or `None` if the source has stopped.
async fn read_table(client: &Client, table: &str) -> Option<Vec<String>> {
    match client.simple_query(&format!("SELECT to_jsonb({table})::text FROM {table} ORDER BY 1")).await {
        Err(error) if error.code().is_some_and(|state| state.code() == "55000") => None,
        result => Some(format_rows(&result.unwrap())),
    }
}

pub fn read_seed() -> u64 {
    std::env::var("SOURCE_TEST_SEED").map_or(1, |text| text.parse().unwrap())
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn the_tables_equal_the_upstream_after_random_changes() {
    let seed = read_seed();
    let (mut random, fixture, mut history) = (StdRng::seed_from_u64(seed), Fixture::start(&[SETUP]).await, Vec::new());
    let (session, frontend) = (fixture.upstream.connect().await, fixture.cluster.get_node("frontend-0"));
    for round in 0..ROUND_COUNT {
        let transactions =
            Vec::from_iter((1..=3).flat_map(|index| generate_transactions(&mut random, &SCRIPTS, 3 * round + index)));
        let commit_all = async {
            for transaction in &transactions {
                query_rows(&session, transaction).await;
            }
        };
        match round % 3 {
            0 => commit_all.await,
            1 => {
                frontend.send_signal(libc::SIGSTOP);
                commit_all.await;
                frontend.send_signal(libc::SIGCONT);
            }
            _ => fixture.run_while_paused(commit_all).await,
        }
        history.extend(transactions);
        // A check in the middle of a script can find a schema that the source cannot follow.
        if read_table(&fixture.client, TABLES[0]).await.is_none() {
            fixture.wait_for_error("stopped", &["ALTER SOURCE ... RESUME"]).await;
            query_rows(&fixture.client, "ALTER SOURCE tms RESUME").await;
        }
        for table in TABLES {
            assert_eq!(
                read_table(&fixture.client, table).await,
                read_table(&session, table).await,
                "{table} with seed {seed} after {history:#?}"
            );
        }
    }
}

/// Returns the rows of all tables at one timestamp, or `None` if the source has stopped.
async fn read_all_tables(client: &Client) -> Result<Option<Vec<String>>, String> {
    let selects = TABLES.map(|table| format!("SELECT '{table}', to_jsonb({table})::text FROM {table}"));
    match client.simple_query(&format!("{} ORDER BY 1, 2", selects.join(" UNION ALL "))).await {
        Err(error) if error.code().is_some_and(|state| state.code() == "55000") => Ok(None),
        result => result.map(|messages| Some(format_rows(&messages))).map_err(|error| format!("{error:?}")),
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn the_tables_equal_the_upstream_after_random_changes_and_kills() {
    let (seed, scripts) = (read_seed(), [&SCRIPTS[..], &PARTITION_SCRIPTS, &PARTITION_SCRIPTS].concat());
    let cluster = TestCluster::start(&["--coordinators=1", "--frontends=1", "--clusters=1", "--workers-per-cluster=1"]);
    let mut fixture = Fixture::connect_systems(cluster, Upstream::start(""), &[SETUP]).await;
    fixture.create_source().await;
    let (mut random, session, mut history) =
        (StdRng::seed_from_u64(seed), fixture.upstream.connect().await, Vec::new());
    for (round, names) in KILLED_NODES.into_iter().enumerate() {
        let nodes = Vec::from_iter(names.split(' ').map(|name| fixture.cluster.get_node(name)));
        let transactions =
            Vec::from_iter((1..=4).flat_map(|index| generate_transactions(&mut random, &scripts, 4 * round + index)));
        let (kill_index, delay_ms) = (random.random_range(0..transactions.len()), random.random_range(0..200));
        for (index, transaction) in transactions.iter().enumerate() {
            query_rows(&session, transaction).await;
            if index == kill_index {
                // The delay only varies whether a check, a snapshot or a commit is interrupted.
                tokio::time::sleep(std::time::Duration::from_millis(delay_ms)).await;
                nodes.iter().for_each(|node| node.send_signal(libc::SIGKILL));
            }
        }
        history.extend(transactions);
        fixture.client = wait_until(async || {
            if let Some(node) = nodes.iter().find(|node| fixture.cluster.get_node(&node.name).pid == node.pid) {
                return Err(format!("{} has not restarted", node.name));
            }
            let connection = tokio_postgres::connect(&fixture.cluster.get_url(0), tokio_postgres::NoTls).await;
            connection.map(drop).map_err(|error| error.to_string())?;
            Ok(connect_with_recency(&fixture.cluster).await)
        })
        .await;
        let mut actual = wait_until(async || read_all_tables(&fixture.client).await).await;
        if actual.is_none() {
            fixture.wait_for_error("stopped", &["ALTER SOURCE ... RESUME"]).await;
            query_rows(&fixture.client, "ALTER SOURCE tms RESUME").await;
            actual = wait_until(async || read_all_tables(&fixture.client).await).await;
        }
        assert_eq!(Ok(actual), read_all_tables(&session).await, "with seed {seed} after {history:#?}");
    }
}
