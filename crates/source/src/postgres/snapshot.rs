//! Reads tables through several connections, all as of the position at which a new slot starts.

use std::sync::Arc;

use fallible_iterator::FallibleIterator;
use futures::future::try_join_all;
use parking_lot::Mutex;
use postgres_protocol::escape::{escape_identifier, escape_literal};
use tidemark_catalog::{Credentials, Item, QualifiedName};
use tidemark_repr::{SqlError, SqlResult, SqlState};
use tidemark_runtime::pool::{self, Priority, TaskControl};

use super::client::{Client, build_connection_error};
use super::messages::{Lsn, Value};
use super::rows::RowConverter;
use super::schema::TableDescription;
use super::watched_relations::WatchedRelations;
use crate::changes::Changes;
use crate::error::{SourceError, SourceResult, VALUE_REMEDY};

const MAX_CONNECTION_COUNT: usize = 4;
/// One query reads this many pages, by default 8 MiB.
const PAGES_PER_RANGE: usize = 1024;
/// A further connection waits this long for the lock of a table, and then leaves the range to the connection that has all locks.
const RANGE_LOCK_TIMEOUT: &str = "100ms";
const LOCK_NOT_AVAILABLE: SqlState = SqlState(*b"55P03");

/// A transaction that sees exactly the commits before `position`.
pub struct Snapshot {
    pub client: Client,
    pub position: Lsn,
    /// The statements with which another connection joins it.
    import_sql: String,
    /// The snapshot can be imported until this connection ends or runs another command.
    _exporter: Client,
}

/// A query for a part of a table.
struct Range {
    /// It ends with a condition.
    select: Arc<str>,
    /// The first page.
    start: usize,
    converter: RowConverter,
    table: Arc<TableDescription>,
}

/// Returns a query for the published columns of `table`, to which clauses can be appended.
fn format_select(table: &TableDescription) -> String {
    let columns = Vec::from_iter(table.columns.iter().map(|column| escape_identifier(&column.name))).join(", ");
    format!("SELECT {columns} FROM {}", format_table(table))
}

/// Returns a statement that locks `table` and its partitions. `LOCK` would need a privilege on the unpublished columns too.
fn format_lock(table: &TableDescription) -> String {
    format!("{} LIMIT 0;", format_select(table))
}

/// Fails unless the last result of `client` has the published columns of `table`. The upstream resolves names in its current catalog,
/// and no lock prevents the rename of a schema.
fn check_column_origins(client: &Client, table: &TableDescription) -> SqlResult<()> {
    let actual = client.receiver.get_column_origins().iter().map(|(oid, number)| (*oid, *number as usize));
    if actual.eq(table.columns.iter().map(|column| (table.oid, column.number))) {
        return Ok(());
    }
    let message = format!("the upstream table {} or one of its columns was renamed during its snapshot", table.name);
    Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, message))
}

pub fn format_table(table: &TableDescription) -> String {
    let QualifiedName { schema, item } = &table.name;
    // The children of an ordinary table are published as tables of their own.
    format!(
        "{}{}.{}",
        if table.is_partitioned { "" } else { "ONLY " },
        escape_identifier(schema),
        escape_identifier(item)
    )
}

impl Snapshot {
    /// Creates `slot` through `exporter`, which waits for the upstream's open writers. A temporary slot ends with the snapshot.
    ///
    /// A rewrite before a table is locked invalidates the snapshot, so this locks all `expected_tables` at once. It cannot do so earlier:
    /// the slot would wait for the DDL that waits for those locks.
    pub async fn create_slot(
        credentials: &Credentials,
        mut exporter: Client,
        slot: &str,
        is_temporary: bool,
        expected_tables: &[&TableDescription],
    ) -> SqlResult<Self> {
        let lock_sql = String::from_iter(expected_tables.iter().map(|table| format_lock(table)));
        let mut client = Client::connect(credentials).await?;
        let lifetime = if is_temporary { "TEMPORARY" } else { "" };
        let command = format!("CREATE_REPLICATION_SLOT {slot} {lifetime} LOGICAL pgoutput (SNAPSHOT 'export')");
        // The waits for writers are waits for locks. Each new attempt would have to wait for newer writers.
        exporter.query_rows("SET lock_timeout = 0").await?;
        let rows = exporter.query_slow_rows(&command, credentials).await?;
        let [_, position, name] = rows
            .first()
            .and_then(|row| row.first_chunk())
            .ok_or_else(|| build_connection_error("a new slot has no snapshot"))?;
        let import_sql = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT {}",
            escape_literal(name)
        );
        import_snapshot(&mut client, &import_sql).await?;
        client.query_slow_rows(&lock_sql, credentials).await?;
        Ok(Self { client, position: Lsn::parse_text(position)?, import_sql, _exporter: exporter })
    }

    /// Returns the changes that replace the rows of each item with those of its upstream table, as described in this snapshot.
    /// Also returns the relations that each must watch.
    pub async fn read_tables(
        mut self,
        credentials: &Credentials,
        tables: &[(Arc<Item>, TableDescription)],
    ) -> SourceResult<(Changes, Vec<Option<WatchedRelations>>)> {
        let (mut changes, mut ranges, mut watched_relations) = (Changes::default(), Vec::new(), Vec::new());
        for (item, table) in tables {
            changes.clear_table(item)?;
            let page_count = self.lock_table(table).await?;
            self.check_unique_keys(credentials, item, table).await?;
            watched_relations.push(WatchedRelations::fetch_relations(&mut self.client, credentials, table).await?);
            ranges.extend(split_table(item, table, page_count)?);
        }
        let connection_count = MAX_CONNECTION_COUNT.min(ranges.len());
        let ranges = Arc::new(Mutex::new(ranges));
        let workers = (0..connection_count).map(|_| {
            let work = read_ranges(credentials.clone(), self.import_sql.clone(), ranges.clone());
            pool::spawn_task(TaskControl::new(Priority::Background), work)
        });
        let mut blocked_ranges = Vec::new();
        for (rows, ranges) in try_join_all(workers).await? {
            changes.append_changes(rows)?;
            blocked_ranges.extend(ranges);
        }
        let (mut client, credentials) = (self.client, credentials.clone());
        let read_blocked_ranges = async move {
            for range in blocked_ranges {
                read_range(&mut client, &credentials, range, &mut changes).await?;
            }
            SourceResult::Ok(changes)
        };
        let changes = pool::spawn_task(TaskControl::new(Priority::Background), read_blocked_ranges).await?;
        Ok((changes, watched_relations))
    }

    /// Fails if two keys of `table` have one text in UTF-8, because `item` could then store only one of their rows.
    async fn check_unique_keys(
        &mut self,
        credentials: &Credentials,
        item: &Item,
        table: &TableDescription,
    ) -> SourceResult<()> {
        if table.find_key_ambiguity_test().is_none() || item.as_table().is_some_and(|own| own.hidden_key.is_some()) {
            return Ok(());
        }
        let key = Vec::from_iter(table.get_key_names().iter().map(|name| escape_identifier(name))).join(", ");
        let (name, filter) = (format_table(table), table.row_filter.as_deref().unwrap_or("true"));
        let sql = format!(
            "SELECT FROM {name} WHERE ({filter}) GROUP BY convert_to(ROW({key})::text, 'UTF8') HAVING count(*) > 1 LIMIT 1"
        );
        if self.client.query_slow_rows(&sql, credentials).await?.is_empty() {
            return Ok(());
        }
        let message =
            format!("two keys of the upstream table {} differ in its encoding, but are equal in UTF-8", table.name);
        Err(SourceError::new_fatal(message, VALUE_REMEDY))
    }

    /// Keeps DDL away from `table`, and returns the page count of its largest file. Rewrites and changes of partitions ignore
    /// snapshots, so this fails if one has happened since the slot was created.
    async fn lock_table(&mut self, table: &TableDescription) -> SqlResult<usize> {
        self.client.query_rows(&format_lock(table)).await?;
        check_column_origins(&self.client, table)?;
        let oid = table.oid;
        let sql = format!(
            "SELECT relid::oid, pg_relation_filenode(relid), pg_relation_size(relid) / current_setting('block_size')::int
             FROM (SELECT relid FROM pg_partition_tree({oid}) UNION SELECT {oid}::regclass) AS members
             WHERE pg_relation_filenode(relid) IS NOT NULL ORDER BY 1"
        );
        let rows = self.client.query_rows(&sql).await?;
        let expected = table.files.iter().map(|(oid, file)| vec![oid.to_string(), file.to_string()]);
        if !rows.iter().map(|row| &row[..2]).eq(expected) {
            let message = format!("the upstream table {} was rewritten at the start of its snapshot", table.name);
            return Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, message));
        }
        Ok(rows.iter().filter_map(|row| row[2].parse().ok()).max().unwrap_or(0))
    }
}

fn split_table(item: &Arc<Item>, table: &TableDescription, page_count: usize) -> SqlResult<Vec<Range>> {
    let names = Vec::from_iter(table.columns.iter().map(|column| column.name.as_str()));
    let mut select = format!("{} WHERE ({})", format_select(table), table.row_filter.as_deref().unwrap_or("true"));
    // No lock of a reader keeps further partitions away.
    if table.is_partitioned {
        let oids = Vec::from_iter(table.files.keys().map(u32::to_string)).join(",");
        select += &format!(" AND tableoid = ANY ('{{{oids}}}')");
    }
    let (select, table) = (Arc::<str>::from(select), Arc::new(table.clone()));
    let build_range = |start: usize| {
        let converter =
            RowConverter::new(item, &names).ok_or_else(|| SqlError::internal("a table lacks a published column"))?;
        Ok(Range { select: select.clone(), start, converter, table: table.clone() })
    };
    (0..page_count).step_by(PAGES_PER_RANGE).map(build_range).collect()
}

async fn import_snapshot(client: &mut Client, import_sql: &str) -> SqlResult<()> {
    // If the exporting connection has ended, the upstream reports 22023, which would stop the source as an invalid value does.
    client.query_rows(import_sql).await.map(drop).map_err(|error| build_connection_error(&error.message))
}

/// Returns whether `client` has locked `table`. Otherwise it has a new transaction from `import_sql`.
///
/// The request queues behind DDL that waits for the end of the snapshot. The upstream cannot detect that deadlock.
async fn try_lock_table(client: &mut Client, table: &TableDescription, import_sql: &str) -> SqlResult<bool> {
    let lock_sql = format_lock(table);
    let sql = format!("SET LOCAL lock_timeout = '{RANGE_LOCK_TIMEOUT}'; {lock_sql} SET LOCAL lock_timeout TO DEFAULT");
    match client.query_rows(&sql).await {
        Err(error) if error.state == LOCK_NOT_AVAILABLE => {
            client.roll_back_failed_query().await?;
            import_snapshot(client, import_sql).await.map(|()| false)
        }
        result => result.map(|_| true),
    }
}

/// Takes `ranges` until none is left. Returns their rows, and the ranges whose table it could not lock.
async fn read_ranges(
    credentials: Credentials,
    import_sql: String,
    ranges: Arc<Mutex<Vec<Range>>>,
) -> SourceResult<(Changes, Vec<Range>)> {
    let (mut client, mut changes, mut blocked_ranges) =
        (Client::connect(&credentials).await?, Changes::default(), Vec::new());
    import_snapshot(&mut client, &import_sql).await?;
    loop {
        let Some(range) = ranges.lock().pop() else { return Ok((changes, blocked_ranges)) };
        if try_lock_table(&mut client, &range.table, &import_sql).await? {
            read_range(&mut client, &credentials, range, &mut changes).await?;
        } else {
            blocked_ranges.push(range);
        }
    }
}

async fn read_range(
    client: &mut Client,
    credentials: &Credentials,
    Range { select, start, mut converter, table }: Range,
    changes: &mut Changes,
) -> SourceResult<()> {
    let end = start + PAGES_PER_RANGE;
    client.send_query(&format!("{select} AND ctid >= '({start},0)' AND ctid < '({end},0)'")).await?;
    let mut next_row = client.receive_slow_row(credentials).await?;
    check_column_origins(client, &table)?;
    while let Some(row) = next_row {
        let values = row.ranges().map(|range| Ok(range.map_or(Value::Null, |range| Value::Text(&row.buffer()[range]))));
        converter.insert_row(&values.collect::<Vec<_>>().map_err(build_connection_error)?, changes)?;
        drop(row);
        next_row = client.receive_slow_row(credentials).await?;
    }
    Ok(())
}
