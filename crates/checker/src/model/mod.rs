//! The schema of the workload, and a recomputation of each relation at any timestamp.

mod evaluate;

use std::collections::BTreeMap;
use std::ops::Range;

pub use evaluate::{Model, State};

/// Milliseconds on the database's timeline.
pub type Timestamp = i64;
/// Every relation has four `bigint` columns. The first is `bucket`.
pub type Row = [i64; 4];
/// The rows of a query, or the error of its relation.
pub type QueryResult = Result<Vec<Row>, DivisionByZero>;
/// The uncommitted rows of a transaction. `None` is a delete.
pub type OwnWrites = BTreeMap<Key, Option<Row>>;

/// The error of the [`Relation::FALLIBLE`] views while a row of [`Table::Divisors`] has the amount 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DivisionByZero;

impl DivisionByZero {
    /// The SQLSTATE.
    pub const CODE: &str = "22012";
}

/// Buckets are numbered from 0.
pub const BUCKET_COUNT: i64 = 12;
/// The number of partitions, and so of logs, of [`Table::Partitioned`].
pub const PARTITION_COUNT: u64 = 3;

/// Alarm `id` starts at `id * ALARM_INTERVAL_MS`.
pub const ALARM_INTERVAL_MS: i64 = 700;
/// An alarm lasts this many intervals.
pub const ALARM_LENGTH: i64 = 3;

/// [`Relation::LargeTotals`] reads its input this many times, which exceeds a worker's scan threads.
const LARGE_INPUT_COUNT: i64 = 6;

/// [`Relation::Quotients`] divides this by each amount.
const DIVIDEND: i64 = 100_000;

/// The version and amount of the constant rows of [`Table::Large`]. Wide values make its snapshot exceed 2 MiB.
pub const FILLER_VALUE: i64 = 1 << 40;

/// The rows that no session writes.
#[derive(Clone, Debug, Default)]
pub struct Constants {
    /// The input of [`Relation::Backlog`] has the ids `0..backlog_row_count`.
    pub backlog_row_count: i64,
    /// The ids in the input of [`Relation::ActiveAlarms`].
    pub alarm_ids: Range<i64>,
    /// Each bucket of [`Table::Large`] has this many rows with negative ids.
    pub filler_rows_per_bucket: i64,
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
    /// In the default log, and large enough for shared and parallel snapshots. Only a view reads it.
    Large,
    /// Partitioned by `bucket`. At times one of its amounts is 0.
    Divisors,
}

impl Table {
    /// All tables.
    pub const ALL: [Self; 5] = [Self::Partitioned, Self::Unpartitioned, Self::Quiet, Self::Large, Self::Divisors];

    /// Returns the SQL name.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Partitioned => "partitioned",
            Self::Unpartitioned => "unpartitioned",
            Self::Quiet => "quiet",
            Self::Large => "large",
            Self::Divisors => "divisors",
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

impl Key {
    /// Returns the row after the transaction `version` has written `amount`. `None` is a delete.
    pub fn build_row(self, version: i64, amount: Option<i64>) -> Option<Row> {
        amount.map(|amount| [self.bucket, self.id, version, amount])
    }
}

/// A table or a view.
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
    /// An aggregate of several differently filtered reads of the large table, on the unreplicated cluster.
    LargeTotals,
    /// An aggregate of [`Self::QuietCopy`], on the replicated cluster.
    QuietTotals,
    /// The [`Self::ActiveAlarms`] with even ids, on the unreplicated cluster.
    EvenAlarms,
    /// The same rows as [`Self::ActiveAlarms`], but not materialized: each read filters the table by `mz_now()`.
    FilteredAlarms,
    /// An aggregate that divides by the amounts of [`Table::Divisors`], on the unreplicated cluster.
    Quotients,
    /// The [`Self::Quotients`] of even buckets, on the replicated cluster. It also fails for a row of an odd one.
    EvenQuotients,
    /// A copy of [`Self::Totals`]: a view on a view within the replicated cluster.
    TotalsCopy,
}

impl Relation {
    /// The relations from which sessions choose at random, each after its inputs.
    pub const ALL: [Self; 9] = [
        Self::Table(Table::Partitioned),
        Self::Table(Table::Unpartitioned),
        Self::Totals,
        Self::Pairs,
        Self::Leaders,
        Self::Backlog,
        Self::QuietCopy,
        Self::ActiveAlarms,
        Self::LargeTotals,
    ];

    /// The views on views that change at few cuts. They have sessions of their own.
    pub const IDLE_STACKED: [Self; 2] = [Self::QuietTotals, Self::EvenAlarms];

    /// The views that have an error at times. They have sessions of their own.
    pub const FALLIBLE: [Self; 2] = [Self::Quotients, Self::EvenQuotients];

    /// The relations that retain their history for the whole run. No subscriber holds the inputs of the last one.
    pub const RETAINED: [Self; 10] = [
        Self::Table(Table::Divisors),
        Self::Totals,
        Self::Leaders,
        Self::Quotients,
        Self::QuietTotals,
        Self::QuietCopy,
        Self::TotalsCopy,
        Self::ActiveAlarms,
        Self::EvenAlarms,
        Self::LargeTotals,
    ];

    /// The materialized views that have only filters and projections. With retained history they are not split.
    pub const STATELESS: [Self; 4] = [Self::QuietCopy, Self::TotalsCopy, Self::ActiveAlarms, Self::EvenAlarms];

    /// The relations that time alone changes.
    pub const TEMPORAL: [Self; 3] = [Self::ActiveAlarms, Self::EvenAlarms, Self::FilteredAlarms];

    /// Returns every relation that a session reads, each after its inputs.
    pub fn list_relations() -> impl Iterator<Item = Self> {
        Self::ALL
            .into_iter()
            .chain(Self::IDLE_STACKED)
            .chain(Self::FALLIBLE)
            .chain([Self::FilteredAlarms, Self::TotalsCopy])
    }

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
            Self::LargeTotals => "large_totals",
            Self::QuietTotals => "quiet_totals",
            Self::EvenAlarms => "even_alarms",
            Self::FilteredAlarms => "filtered_alarms",
            Self::Quotients => "quotients",
            Self::EvenQuotients => "even_quotients",
            Self::TotalsCopy => "totals_copy",
        }
    }

    /// Returns the columns that identify a row.
    pub fn get_key_columns(self) -> &'static [&'static str] {
        match self {
            Self::Table(_) | Self::Pairs | Self::QuietCopy => &["bucket", "id"],
            Self::Totals | Self::Leaders | Self::Backlog | Self::LargeTotals | Self::QuietTotals => &["bucket"],
            Self::Quotients | Self::EvenQuotients | Self::TotalsCopy => &["bucket"],
            Self::ActiveAlarms | Self::EvenAlarms | Self::FilteredAlarms => &["id"],
        }
    }

    /// Returns the leading columns that identify a row.
    pub fn get_leading_key_columns(self) -> &'static [&'static str] {
        if self.get_key_columns().contains(&"id") { &["bucket", "id"] } else { &["bucket"] }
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
            Self::TotalsCopy => "SELECT * FROM totals",
            Self::QuietCopy => "SELECT * FROM quiet",
            Self::ActiveAlarms | Self::FilteredAlarms => {
                "SELECT * FROM alarms WHERE mz_now() >= starts_at AND mz_now() < ends_at"
            }
            Self::QuietTotals => {
                "SELECT bucket, count(*) AS row_count, sum(version)::bigint AS version, sum(amount)::bigint AS amount \
                 FROM quiet_copy GROUP BY bucket"
            }
            Self::EvenAlarms => "SELECT * FROM active_alarms WHERE id % 2 = 0",
            Self::Quotients => {
                "SELECT bucket, count(*) AS row_count, sum(version)::bigint AS version, \
                 sum(100000 / amount)::bigint AS amount FROM divisors GROUP BY bucket"
            }
            Self::EvenQuotients => "SELECT * FROM quotients WHERE bucket % 2 = 0",
            Self::Leaders => "SELECT * FROM totals ORDER BY amount DESC, bucket LIMIT 3",
            Self::Backlog => {
                "SELECT bucket, count(*) AS row_count, min(id) AS first_id, max(id) AS last_id \
                 FROM backlog_rows GROUP BY bucket"
            }
            Self::LargeTotals => {
                "SELECT bucket, count(*) AS row_count, sum(version)::bigint AS version, sum(amount)::bigint AS amount \
                 FROM (SELECT * FROM large WHERE bucket <> 0 UNION ALL SELECT * FROM large WHERE bucket <> 1 \
                 UNION ALL SELECT * FROM large WHERE bucket <> 2 UNION ALL SELECT * FROM large WHERE bucket <> 3 \
                 UNION ALL SELECT * FROM large WHERE bucket <> 4 UNION ALL SELECT * FROM large WHERE bucket <> 5) l \
                 GROUP BY bucket"
            }
        })
    }
}

/// The `ORDER BY` and `LIMIT` of a query. Each order is total.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limit {
    /// The first rows by bucket and key.
    KeyRange {
        /// The lowest bucket that is selected.
        first_bucket: i64,
        /// The most rows that are returned.
        row_count: usize,
    },
    /// This many rows, with the highest values in the last column.
    TopK(usize),
}

/// A read of a relation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Query {
    /// The relation that is read.
    pub relation: Relation,
    /// Selects one bucket.
    pub bucket: Option<i64>,
    /// Selects one value of the column `id`.
    pub id: Option<i64>,
    /// Orders and truncates the rows.
    pub limit: Option<Limit>,
}

impl Query {
    /// Reads all rows of `relation`.
    pub fn for_relation(relation: Relation) -> Self {
        Self { relation, bucket: None, id: None, limit: None }
    }

    /// Reads one bucket of `relation`.
    pub const fn for_bucket(relation: Relation, bucket: i64) -> Self {
        Self { relation, bucket: Some(bucket), id: None, limit: None }
    }

    /// Reads one table row.
    pub fn for_key(key: Key) -> Self {
        Self { id: Some(key.id), ..Self::for_bucket(Relation::Table(key.table), key.bucket) }
    }

    /// Returns the `WHERE` clause, or an empty string.
    pub fn format_filter(&self) -> String {
        let mut conditions = Vec::from_iter(self.bucket.map(|bucket| format!("bucket = {bucket}")));
        conditions.extend(self.id.map(|id| format!("id = {id}")));
        if let Some(Limit::KeyRange { first_bucket, .. }) = self.limit {
            conditions.push(format!("bucket >= {first_bucket}"));
        }
        if conditions.is_empty() { String::new() } else { format!(" WHERE {}", conditions.join(" AND ")) }
    }

    /// Returns the `SELECT` statement.
    pub fn format_sql(&self) -> String {
        self.format_sql_for(self.relation.get_name())
    }

    /// Returns the `SELECT` statement for the collection `name`, which has the rows of the relation.
    pub fn format_sql_for(&self, name: &str) -> String {
        let order = match self.limit {
            None => String::new(),
            Some(Limit::KeyRange { row_count, .. }) => {
                let columns = self.relation.get_leading_key_columns().join(", ");
                format!(" ORDER BY {columns} LIMIT {row_count}")
            }
            Some(Limit::TopK(row_count)) => format!(" ORDER BY 4 DESC, 1, 2 LIMIT {row_count}"),
        };
        format!("SELECT * FROM {name}{}{order}", self.format_filter())
    }

    /// Returns whether every change of the row `key` changes the result.
    pub fn depends_on(&self, key: Key) -> bool {
        let is_input = self.relation == Relation::Table(key.table)
            || (self.relation, key.table) == (Relation::Totals, Table::Partitioned);
        is_input && self.bucket.is_none_or(|bucket| bucket == key.bucket) && self.id.is_none_or(|id| id == key.id)
    }
}
