//! Creates the relations of a run, and reads their final state.

use anyhow::{Context, ensure};

use super::connection::Connection;
use super::reader::extend_snapshot;
use crate::history::{Receipt, Snapshot};
use crate::model::{
    ALARM_INTERVAL_MS, ALARM_LENGTH, BUCKET_COUNT, Constants, FILLER_VALUE, PARTITION_COUNT, Query, Relation, Table,
    Timestamp,
};

const BACKLOG_BATCH_ROW_COUNT: i64 = 50_000;

/// Returns the quoted names of the replicated and the unreplicated cluster: the first and the last one with workers.
pub async fn choose_clusters(connection: &Connection) -> anyhow::Result<[String; 2]> {
    let rows = connection.query_text("SELECT cluster FROM tidemark.nodes WHERE role = 'compute' ORDER BY 1").await?;
    let (first, last) = rows.first().zip(rows.last()).context("no compute worker has registered")?;
    Ok([first, last].map(|row| format!("\"{}\"", row.concat().replace('"', "\"\""))))
}

/// Creates `schema`, and returns a timestamp at which all relations exist and no session has written.
pub async fn create_schema(
    connection: &Connection,
    schema: &str,
    clusters: &[String; 2],
    constants: &Constants,
    retained: &[Relation],
) -> anyhow::Result<Timestamp> {
    let &Constants { backlog_row_count, ref alarm_ids, filler_rows_per_bucket } = constants;
    let mut statements = vec![
        format!("CREATE SCHEMA {schema}"),
        "CREATE TABLE counter (id bigint PRIMARY KEY, value bigint)".into(),
        "INSERT INTO counter VALUES (0, 0)".into(),
        format!(
            "CREATE TABLE padding (bucket bigint PRIMARY KEY, payload text) \
             PARTITION BY HASH (bucket) PARTITIONS {PARTITION_COUNT}"
        ),
        "CREATE TABLE unpartitioned_padding (bucket bigint PRIMARY KEY, payload text)".into(),
        "CREATE TABLE alarms (bucket bigint, id bigint PRIMARY KEY, starts_at bigint, ends_at bigint)".into(),
        format!(
            "INSERT INTO alarms SELECT id % {BUCKET_COUNT}, id, id * {ALARM_INTERVAL_MS}, \
             (id + {ALARM_LENGTH}) * {ALARM_INTERVAL_MS} FROM generate_series({}, {}) id",
            alarm_ids.start,
            alarm_ids.end - 1
        ),
        "CREATE TABLE backlog_rows (id bigint PRIMARY KEY, bucket bigint)".into(),
    ];
    for table in Table::ALL {
        let key = match table {
            Table::Partitioned | Table::Divisors => {
                format!("PRIMARY KEY (bucket, id)) PARTITION BY HASH (bucket) PARTITIONS {PARTITION_COUNT}")
            }
            Table::Unpartitioned | Table::Quiet | Table::Large => "PRIMARY KEY (bucket, id))".into(),
        };
        let name = table.get_name();
        if table == Table::Unpartitioned {
            // Every lookup of a table with an added default carries a plan, which takes another path in the cache.
            statements.push(format!("CREATE TABLE {name} (bucket bigint, id bigint, version bigint, {key}"));
            statements.push(format!("ALTER TABLE {name} ADD COLUMN amount bigint DEFAULT 1"));
        } else {
            statements
                .push(format!("CREATE TABLE {name} (bucket bigint, id bigint, version bigint, amount bigint, {key}"));
        }
        statements.extend([
            format!("CREATE TABLE {name}_receipts (bucket bigint, id bigint, filler bigint, {key}"),
            format!("ALTER TABLE {name}_receipts SET (RETAIN HISTORY FOR '24h')"),
        ]);
    }
    statements.push(format!(
        "INSERT INTO large SELECT id % {BUCKET_COUNT}, -id, {FILLER_VALUE}, {FILLER_VALUE} \
         FROM generate_series(1, {}) id \
         ON CONFLICT (bucket, id) DO UPDATE SET version = excluded.version, amount = excluded.amount",
        filler_rows_per_bucket * BUCKET_COUNT
    ));
    for first_id in (0..backlog_row_count).step_by(BACKLOG_BATCH_ROW_COUNT as usize) {
        let last_id = (first_id + BACKLOG_BATCH_ROW_COUNT).min(backlog_row_count) - 1;
        statements.push(format!(
            "INSERT INTO backlog_rows SELECT id, id % {BUCKET_COUNT} FROM generate_series({first_id}, {last_id}) id \
             ON CONFLICT (id) DO UPDATE SET bucket = excluded.bucket"
        ));
    }
    for relation in Relation::list_relations() {
        let Some(definition) = relation.get_definition() else { continue };
        let is_replicated = matches!(
            relation,
            Relation::Totals | Relation::TotalsCopy | Relation::QuietTotals | Relation::EvenQuotients
        );
        let (name, cluster) = (relation.get_name(), &clusters[usize::from(!is_replicated)]);
        statements.push(match relation {
            Relation::FilteredAlarms => format!("CREATE VIEW {name} AS {definition}"),
            _ => format!("CREATE MATERIALIZED VIEW {name} IN CLUSTER {cluster} AS {definition}"),
        });
    }
    for relation in retained {
        let kind = if matches!(relation, Relation::Table(_)) { "TABLE" } else { "MATERIALIZED VIEW" };
        statements.push(format!("ALTER {kind} {} SET (RETAIN HISTORY FOR '24h')", relation.get_name()));
    }
    for sql in statements {
        connection.execute_sql(&sql).await.with_context(|| format!("cannot run {sql}"))?;
    }
    Ok(connection.query_integer("SELECT mz_now()").await?)
}

/// Adds every relation to the open `snapshot`, and returns the counter and all receipts through it.
pub async fn read_final_state(
    connection: &Connection,
    snapshot: &mut Snapshot,
    start_timestamp: Timestamp,
) -> anyhow::Result<(i64, Vec<Receipt>)> {
    for relation in Relation::list_relations() {
        extend_snapshot(connection, snapshot, Query::for_relation(relation)).await?;
    }
    let counter = connection.query_integer("SELECT value FROM counter; COMMIT").await?;
    let mut receipts = Vec::new();
    for table in Table::ALL {
        let (name, end_timestamp) = (table.get_name(), snapshot.timestamp + 1);
        let sql = format!("SUBSCRIBE {name}_receipts AS OF {start_timestamp} UP TO {end_timestamp}");
        for [timestamp, diff, bucket, transaction_id, _] in connection.query_integers(&sql).await? {
            ensure!(diff == 1, "the receipt of transaction {transaction_id} has diff {diff} at {timestamp}");
            receipts.push(Receipt { transaction_id, target: (table, bucket), timestamp });
        }
    }
    Ok((counter, receipts))
}
