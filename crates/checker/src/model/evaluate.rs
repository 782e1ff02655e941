//! The recomputation of each relation at any timestamp.

use std::collections::BTreeMap;

use super::*;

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
        if Relation::TEMPORAL.contains(&relation) {
            let starts = (lower / ALARM_INTERVAL_MS..=upper / ALARM_INTERVAL_MS).map(|id| id * ALARM_INTERVAL_MS);
            return starts.filter(|timestamp| (lower..upper).contains(timestamp)).collect();
        }
        let find_index = |bound| self.change_timestamps.partition_point(|timestamp| *timestamp < bound);
        self.change_timestamps[find_index(lower)..find_index(upper.max(lower))].to_vec()
    }

    /// Returns the committed state at `timestamp`.
    pub fn get_state(&self, timestamp: Timestamp) -> State<'_> {
        static NO_WRITES: OwnWrites = OwnWrites::new();
        State { model: self, timestamp, own_writes: &NO_WRITES }
    }
}

/// The tables at one timestamp, as one transaction sees them.
#[derive(Clone, Copy)]
pub struct State<'a> {
    model: &'a Model,
    timestamp: Timestamp,
    own_writes: &'a OwnWrites,
}

impl<'a> State<'a> {
    /// Overlays the uncommitted `own_writes`.
    pub fn with_own_writes(self, own_writes: &'a OwnWrites) -> Self {
        Self { own_writes, ..self }
    }

    /// Returns the row `key`.
    pub fn get_row(&self, key: Key) -> Option<Row> {
        if let Some(row) = self.own_writes.get(&key) {
            return *row;
        }
        let versions = self.model.versions.get(&key)?;
        versions[..versions.partition_point(|version| version.0 <= self.timestamp)].last()?.1
    }

    /// Returns whether `relation` has an error. It then fails every query, whichever rows that selects.
    pub fn has_error(&self, relation: Relation) -> bool {
        let mut divisors = (0..BUCKET_COUNT).flat_map(|bucket| self.scan_bucket(Table::Divisors, bucket));
        Relation::FALLIBLE.contains(&relation) && divisors.any(|row| row[3] == 0)
    }

    /// Returns the result of `query`, in the order of its limit or else sorted.
    pub fn evaluate_query(&self, query: &Query) -> QueryResult {
        if self.has_error(query.relation) { Err(DivisionByZero) } else { Ok(self.compute_rows(query)) }
    }

    fn compute_rows(&self, query: &Query) -> Vec<Row> {
        let buckets = query.bucket.map_or(0..BUCKET_COUNT, |bucket| bucket..bucket + 1);
        let mut rows: Vec<Row> = match query.relation {
            Relation::Table(table) => buckets.flat_map(|bucket| self.scan_bucket(table, bucket)).collect(),
            Relation::Totals | Relation::TotalsCopy => {
                buckets.filter_map(|bucket| self.compute_total(Table::Partitioned, bucket)).collect()
            }
            Relation::Pairs => buckets.flat_map(|bucket| self.compute_pairs(bucket)).collect(),
            Relation::Leaders => {
                let mut totals = self.compute_rows(&Query::for_relation(Relation::Totals));
                totals.sort_by_key(|row| (-row[3], row[0]));
                totals.into_iter().take(3).filter(|row| buckets.contains(&row[0])).collect()
            }
            Relation::QuietCopy => buckets.flat_map(|bucket| self.scan_bucket(Table::Quiet, bucket)).collect(),
            Relation::ActiveAlarms | Relation::FilteredAlarms => {
                self.list_alarms().filter(|row| buckets.contains(&row[0])).collect()
            }
            Relation::QuietTotals => buckets.filter_map(|bucket| self.compute_total(Table::Quiet, bucket)).collect(),
            Relation::EvenAlarms => {
                self.list_alarms().filter(|row| buckets.contains(&row[0]) && row[1] % 2 == 0).collect()
            }
            Relation::Quotients => buckets.filter_map(|bucket| self.compute_quotient(bucket)).collect(),
            Relation::EvenQuotients => {
                buckets.filter(|bucket| bucket % 2 == 0).filter_map(|bucket| self.compute_quotient(bucket)).collect()
            }
            Relation::Backlog => buckets.filter_map(|bucket| self.compute_backlog(bucket)).collect(),
            Relation::LargeTotals => buckets.filter_map(|bucket| self.compute_large_total(bucket)).collect(),
        };
        rows.retain(|row| query.id.is_none_or(|id| id == row[1]));
        rows.sort_unstable();
        match query.limit {
            None => {}
            Some(Limit::KeyRange { first_bucket, row_count }) => {
                rows.retain(|row| row[0] >= first_bucket);
                rows.truncate(row_count);
            }
            Some(Limit::TopK(row_count)) => {
                rows.sort_by_key(|row| -row[3]);
                rows.truncate(row_count);
            }
        }
        rows
    }

    fn scan_bucket(&self, table: Table, bucket: i64) -> impl Iterator<Item = Row> {
        let keys = Key { table, bucket, id: i64::MIN }..=Key { table, bucket, id: i64::MAX };
        let committed_keys = self.model.versions.range(keys.clone()).map(|(key, _)| *key);
        let own_keys = self.own_writes.range(keys).map(|(key, _)| *key);
        let new_keys = own_keys.filter(|key| !self.model.versions.contains_key(key));
        committed_keys.chain(new_keys).filter_map(|key| self.get_row(key))
    }

    fn compute_total(&self, table: Table, bucket: i64) -> Option<Row> {
        let rows = self.scan_bucket(table, bucket);
        let total = rows.fold([bucket, 0, 0, 0], |sum, row| [bucket, sum[1] + 1, sum[2] + row[2], sum[3] + row[3]]);
        (total[1] > 0).then_some(total)
    }

    fn compute_quotient(&self, bucket: i64) -> Option<Row> {
        let [_, row_count, version, _] = self.compute_total(Table::Divisors, bucket)?;
        let quotients = self.scan_bucket(Table::Divisors, bucket).map(|row| DIVIDEND / row[3]);
        Some([bucket, row_count, version, quotients.sum()])
    }

    fn compute_large_total(&self, bucket: i64) -> Option<Row> {
        let input_count = LARGE_INPUT_COUNT - i64::from(bucket < LARGE_INPUT_COUNT);
        let written = self.compute_total(Table::Large, bucket).unwrap_or_default();
        let compute_sum = |index: usize, filler| {
            input_count * (written[index] + filler * self.model.constants.filler_rows_per_bucket)
        };
        let total = [bucket, compute_sum(1, 1), compute_sum(2, FILLER_VALUE), compute_sum(3, FILLER_VALUE)];
        (total[1] > 0).then_some(total)
    }

    fn compute_pairs(&self, bucket: i64) -> impl Iterator<Item = Row> {
        self.scan_bucket(Table::Partitioned, bucket).filter_map(move |[_, id, version, amount]| {
            let other = self.get_row(Key { table: Table::Unpartitioned, bucket, id })?;
            Some([bucket, id, version + other[2], amount - other[3]])
        })
    }

    fn list_alarms(&self) -> impl Iterator<Item = Row> {
        let ids = (0..ALARM_LENGTH).map(move |age| self.timestamp / ALARM_INTERVAL_MS - age);
        let ids = ids.filter(|id| self.model.constants.alarm_ids.contains(id));
        ids.map(|id| [id % BUCKET_COUNT, id, id * ALARM_INTERVAL_MS, (id + ALARM_LENGTH) * ALARM_INTERVAL_MS])
    }

    fn compute_backlog(&self, bucket: i64) -> Option<Row> {
        let row_count = (self.model.constants.backlog_row_count - bucket + BUCKET_COUNT - 1) / BUCKET_COUNT;
        (row_count > 0).then_some([bucket, row_count, bucket, bucket + (row_count - 1) * BUCKET_COUNT])
    }
}
