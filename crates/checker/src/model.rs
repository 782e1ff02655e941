//! The schema of the workload, and a recomputation of each relation at any timestamp.

use std::collections::BTreeMap;
use std::ops::Range;

/// Milliseconds on the database's timeline.
pub type Timestamp = i64;
/// Every relation has four `bigint` columns. The first is `bucket`.
pub type Row = [i64; 4];

/// Buckets are numbered from 0.
pub const BUCKET_COUNT: i64 = 12;
/// The number of partitions, and so of logs, of [`Table::Partitioned`].
pub const PARTITION_COUNT: u64 = 3;

/// Alarm `id` starts at `id * ALARM_INTERVAL_MS`.
pub const ALARM_INTERVAL_MS: i64 = 700;
/// An alarm lasts this many intervals.
pub const ALARM_LENGTH: i64 = 3;

/// The contents of the tables that no session writes.
#[derive(Clone, Debug, Default)]
pub struct Constants {
    /// The input of [`Relation::Backlog`] has the ids `0..backlog_row_count`.
    pub backlog_row_count: i64,
    /// The ids in the input of [`Relation::ActiveAlarms`].
    pub alarm_ids: Range<i64>,
}

/// A table with the columns `(bucket, id, version, amount)`. `version` is the id of the last writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Table {
    /// Partitioned by `bucket`.
    Partitioned,
    /// In the default log.
    Unpartitioned,
    /// In the default log, and seldom written.
    Quiet,
}

impl Table {
    /// All tables.
    pub const ALL: [Self; 3] = [Self::Partitioned, Self::Unpartitioned, Self::Quiet];

    /// Returns the SQL name.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Partitioned => "partitioned",
            Self::Unpartitioned => "unpartitioned",
            Self::Quiet => "quiet",
        }
    }
}

/// The primary key of a table row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    /// The table of the row.
    pub table: Table,
    /// The first key column.
    pub bucket: i64,
    /// The second key column.
    pub id: i64,
}

/// A table or a materialized view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Relation {
    /// A table.
    Table(Table),
    /// An aggregate of the partitioned table, on the replicated cluster.
    Totals,
    /// A join of the partitioned and the unpartitioned table, on the unreplicated cluster.
    Pairs,
    /// The three largest [`Self::Totals`]: a view on a view of another cluster.
    Leaders,
    /// An aggregate of a large constant table, on the unreplicated cluster. It makes hydration slow.
    Backlog,
    /// A copy of the quiet table, on the unreplicated cluster. While it lags, it is often still current.
    QuietCopy,
    /// A temporal filter of a constant table, on the unreplicated cluster.
    ActiveAlarms,
}

impl Relation {
    /// All relations that sessions read, each after its inputs.
    pub const ALL: [Self; 8] = [
        Self::Table(Table::Partitioned),
        Self::Table(Table::Unpartitioned),
        Self::Totals,
        Self::Pairs,
        Self::Leaders,
        Self::Backlog,
        Self::QuietCopy,
        Self::ActiveAlarms,
    ];

    /// Returns the SQL name.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Table(table) => table.get_name(),
            Self::Totals => "totals",
            Self::Pairs => "pairs",
            Self::Leaders => "leaders",
            Self::Backlog => "backlog",
            Self::QuietCopy => "quiet_copy",
            Self::ActiveAlarms => "active_alarms",
        }
    }

    /// Returns the query that defines a view.
    pub fn get_definition(self) -> Option<&'static str> {
        Some(match self {
            Self::Table(_) => return None,
            Self::Totals => {
                "SELECT bucket, count(*) AS row_count, sum(version)::bigint AS version, sum(amount)::bigint AS amount \
                 FROM partitioned GROUP BY bucket"
            }
            Self::Pairs => {
                "SELECT p.bucket, p.id, p.version + u.version AS version, p.amount - u.amount AS amount \
                 FROM partitioned p JOIN unpartitioned u ON p.bucket = u.bucket AND p.id = u.id"
            }
            Self::QuietCopy => "SELECT * FROM quiet",
            Self::ActiveAlarms => "SELECT * FROM alarms WHERE mz_now() >= starts_at AND mz_now() < ends_at",
            Self::Leaders => "SELECT * FROM totals ORDER BY amount DESC, bucket LIMIT 3",
            Self::Backlog => {
                "SELECT bucket, count(*) AS row_count, min(id) AS first_id, max(id) AS last_id \
                 FROM backlog_rows GROUP BY bucket"
            }
        })
    }
}

/// A read of a relation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Query {
    /// The relation that is read.
    pub relation: Relation,
    /// Selects one bucket.
    pub bucket: Option<i64>,
    /// Selects one id of a table. It requires `bucket`.
    pub id: Option<i64>,
}

impl Query {
    /// Reads all rows of `relation`.
    pub fn for_relation(relation: Relation) -> Self {
        Self { relation, bucket: None, id: None }
    }

    /// Reads one table row.
    pub fn for_key(key: Key) -> Self {
        Self { relation: Relation::Table(key.table), bucket: Some(key.bucket), id: Some(key.id) }
    }

    /// Returns the `WHERE` clause, or an empty string.
    pub fn format_filter(&self) -> String {
        let bucket = self.bucket.map(|bucket| format!(" WHERE bucket = {bucket}"));
        bucket.into_iter().chain(self.id.map(|id| format!(" AND id = {id}"))).collect()
    }

    /// Returns the `SELECT` statement.
    pub fn format_sql(&self) -> String {
        format!("SELECT * FROM {}{}", self.relation.get_name(), self.format_filter())
    }

    /// Returns whether every change of the row `key` changes the result.
    pub fn depends_on(&self, key: Key) -> bool {
        let is_input = self.relation == Relation::Table(key.table)
            || (self.relation, key.table) == (Relation::Totals, Table::Partitioned);
        is_input && self.bucket.is_none_or(|bucket| bucket == key.bucket) && self.id.is_none_or(|id| id == key.id)
    }
}

/// Every version of every table row.
#[derive(Debug, Default)]
pub struct Model {
    versions: BTreeMap<Key, Vec<(Timestamp, Option<Row>)>>,
    change_timestamps: Vec<Timestamp>,
    constants: Constants,
}

impl Model {
    /// Creates a model whose written tables are empty.
    pub fn new(constants: Constants) -> Self {
        Self { constants, ..Self::default() }
    }

    /// Sets or deletes a row. Calls must be ordered by `timestamp`.
    pub fn write_row(&mut self, timestamp: Timestamp, key: Key, row: Option<Row>) {
        self.versions.entry(key).or_default().push((timestamp, row));
        if self.change_timestamps.last() != Some(&timestamp) {
            self.change_timestamps.push(timestamp);
        }
    }

    /// Returns the timestamps in `lower..upper` at which `relation` can change.
    pub fn list_change_timestamps(&self, relation: Relation, lower: Timestamp, upper: Timestamp) -> Vec<Timestamp> {
        if relation == Relation::ActiveAlarms {
            let starts = (lower / ALARM_INTERVAL_MS..=upper / ALARM_INTERVAL_MS).map(|id| id * ALARM_INTERVAL_MS);
            return starts.filter(|timestamp| (lower..upper).contains(timestamp)).collect();
        }
        let find_index = |bound| self.change_timestamps.partition_point(|timestamp| *timestamp < bound);
        self.change_timestamps[find_index(lower)..find_index(upper.max(lower))].to_vec()
    }

    /// Returns the row `key` at `timestamp`.
    pub fn get_row(&self, key: Key, timestamp: Timestamp) -> Option<Row> {
        let versions = self.versions.get(&key)?;
        versions[..versions.partition_point(|version| version.0 <= timestamp)].last()?.1
    }

    /// Returns the sorted result of `query` at `timestamp`.
    pub fn evaluate_query(&self, query: &Query, timestamp: Timestamp) -> Vec<Row> {
        let buckets = query.bucket.map_or(0..BUCKET_COUNT, |bucket| bucket..bucket + 1);
        let mut rows: Vec<Row> = match query.relation {
            Relation::Table(table) => buckets.flat_map(|bucket| self.scan_bucket(table, bucket, timestamp)).collect(),
            Relation::Totals => buckets.filter_map(|bucket| self.compute_total(bucket, timestamp)).collect(),
            Relation::Pairs => buckets.flat_map(|bucket| self.compute_pairs(bucket, timestamp)).collect(),
            Relation::Leaders => {
                let mut totals = self.evaluate_query(&Query::for_relation(Relation::Totals), timestamp);
                totals.sort_by_key(|row| (-row[3], row[0]));
                totals.into_iter().take(3).filter(|row| buckets.contains(&row[0])).collect()
            }
            Relation::QuietCopy => {
                buckets.flat_map(|bucket| self.scan_bucket(Table::Quiet, bucket, timestamp)).collect()
            }
            Relation::ActiveAlarms => self.list_alarms(timestamp).filter(|row| buckets.contains(&row[0])).collect(),
            Relation::Backlog => buckets.filter_map(|bucket| self.compute_backlog(bucket)).collect(),
        };
        rows.retain(|row| query.id.is_none_or(|id| id == row[1]));
        rows.sort_unstable();
        rows
    }

    fn scan_bucket(&self, table: Table, bucket: i64, timestamp: Timestamp) -> impl Iterator<Item = Row> {
        let keys = Key { table, bucket, id: i64::MIN }..=Key { table, bucket, id: i64::MAX };
        self.versions.range(keys).filter_map(move |(key, _)| self.get_row(*key, timestamp))
    }

    fn compute_total(&self, bucket: i64, timestamp: Timestamp) -> Option<Row> {
        let rows = self.scan_bucket(Table::Partitioned, bucket, timestamp);
        let total = rows.fold([bucket, 0, 0, 0], |sum, row| [bucket, sum[1] + 1, sum[2] + row[2], sum[3] + row[3]]);
        (total[1] > 0).then_some(total)
    }

    fn compute_pairs(&self, bucket: i64, timestamp: Timestamp) -> impl Iterator<Item = Row> {
        self.scan_bucket(Table::Partitioned, bucket, timestamp).filter_map(move |[_, id, version, amount]| {
            let other = self.get_row(Key { table: Table::Unpartitioned, bucket, id }, timestamp)?;
            Some([bucket, id, version + other[2], amount - other[3]])
        })
    }

    fn list_alarms(&self, timestamp: Timestamp) -> impl Iterator<Item = Row> {
        let ids = (0..ALARM_LENGTH).map(move |age| timestamp / ALARM_INTERVAL_MS - age);
        let ids = ids.filter(|id| self.constants.alarm_ids.contains(id));
        ids.map(|id| [id % BUCKET_COUNT, id, id * ALARM_INTERVAL_MS, (id + ALARM_LENGTH) * ALARM_INTERVAL_MS])
    }

    fn compute_backlog(&self, bucket: i64) -> Option<Row> {
        let row_count = (self.constants.backlog_row_count - bucket + BUCKET_COUNT - 1) / BUCKET_COUNT;
        (row_count > 0).then_some([bucket, row_count, bucket, bucket + (row_count - 1) * BUCKET_COUNT])
    }
}
