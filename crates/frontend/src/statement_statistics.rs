//! `pg_stat_statements`. Each session thread has a table of its own, so counting a statement shares no cache line.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_catalog::{Catalog, RoleIdentity};
use tidemark_protocol::statement_statistics::{ExecutionTotals, StatementStatistics};
use tidemark_repr::hash::HashMap;
use tidemark_repr::{CollectionId, Datum, Row};
use tidemark_sql::Fingerprint;

use crate::introspection::format_collection_name;

/// A full table evicts the quarter of its statements with the least total time.
const MAX_STATEMENT_COUNT: usize = 1000;

/// The statements of one thread, by role and query identifier.
#[derive(Default)]
pub struct StatementTable(HashMap<(u32, u64), StatementStatistics>);

impl StatementTable {
    pub fn record_execution(
        &mut self,
        user: &RoleIdentity,
        fingerprint: &Fingerprint,
        totals: ExecutionTotals,
        read_waits: impl Iterator<Item = (CollectionId, f64)>,
    ) {
        let query_id = fingerprint.query_id;
        if let Some(statistics) = self.0.get_mut(&(user.oid, query_id)) {
            return statistics.add_executions(&totals, read_waits);
        }
        if self.0.len() == MAX_STATEMENT_COUNT {
            let mut times = Vec::from_iter(self.0.iter().map(|(key, statistics)| (statistics.totals.total_time, *key)));
            let (evicted, ..) =
                times.select_nth_unstable_by(MAX_STATEMENT_COUNT / 4, |left, right| left.0.total_cmp(&right.0));
            evicted.iter().for_each(|(_, key)| drop(self.0.remove(key)));
        }
        let (user, query) = (user.without_session_user(), fingerprint.text.clone());
        self.0.insert(
            (user.oid, query_id),
            StatementStatistics { user, query_id, query, totals, read_waits: read_waits.collect() },
        );
    }
}

/// The tables of all threads of a frontend.
#[derive(Default)]
pub struct StatementTables(Mutex<Vec<Arc<Mutex<StatementTable>>>>);

impl StatementTables {
    pub fn add_table(&self, table: Arc<Mutex<StatementTable>>) {
        self.0.lock().push(table);
    }

    pub fn list_statements(&self) -> Vec<StatementStatistics> {
        merge_statistics(self.0.lock().iter().flat_map(|table| Vec::from_iter(table.lock().0.values().cloned())))
    }

    pub fn remove_statements(&self) {
        self.0.lock().iter().for_each(|table| table.lock().0.clear());
    }
}

/// Returns one entry for each role and statement of `parts`.
fn merge_statistics(parts: impl IntoIterator<Item = StatementStatistics>) -> Vec<StatementStatistics> {
    let mut merged = BTreeMap::new();
    for part in parts {
        match merged.entry((part.user.oid, part.query_id)) {
            Entry::Vacant(entry) => _ = entry.insert(part),
            Entry::Occupied(mut entry) => entry.get_mut().add_executions(&part.totals, part.read_waits),
        }
    }
    merged.into_values().collect()
}

/// Returns the rows of the `parts` that `reader` may see. Row counts can reveal data, so those of other roles are omitted.
pub fn build_statement_rows(parts: Vec<StatementStatistics>, catalog: &Catalog, reader: &RoleIdentity) -> Vec<Row> {
    let is_visible = |part: &StatementStatistics| {
        catalog.contains_role(reader)
            && (part.user == reader.without_session_user() || catalog.may_read_all_data(reader))
    };
    merge_statistics(parts.into_iter().filter(is_visible))
        .iter()
        .map(|statistics| build_row(statistics, catalog))
        .collect()
}

fn build_row(statistics: &StatementStatistics, catalog: &Catalog) -> Row {
    let StatementStatistics { user, query_id, query, totals, read_waits } = statistics;
    let mean_time = totals.total_time / totals.call_count as f64;
    let deviation = (totals.squared_time / totals.call_count as f64 - mean_time * mean_time).max(0.0).sqrt();
    let slowest_relation = read_waits.iter().max_by(|left, right| left.1.total_cmp(right.1));
    let slowest_relation = slowest_relation.map(|(id, _)| format_collection_name(catalog, *id));
    let identity = [
        Datum::Int(user.oid.into()),
        Datum::Int(tidemark_catalog::DATABASE_OID.into()),
        Datum::Bool(true),
        Datum::Int(*query_id as i64),
        Datum::Text(query),
    ];
    let times = [totals.total_time, totals.min_time, totals.max_time, mean_time, deviation].map(Datum::Float);
    let waits = [totals.oracle_wait_time, read_waits.values().fold(0.0, |total, time| total + time)].map(Datum::Float);
    let [calls, rows] = [totals.call_count, totals.row_count].map(|count| [Datum::Int(count as i64)]);
    Row::pack([&identity[..], &calls, &times, &rows, &waits, &[slowest_relation.as_deref().into()]].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_table_keeps_its_most_expensive_statement() {
        let (mut table, user) = (StatementTable::default(), RoleIdentity::new_superuser());
        for query_id in 0..3 * MAX_STATEMENT_COUNT as u64 {
            let totals = ExecutionTotals::new(if query_id == 0 { 9.0 } else { 1.0 }, 1, 0.0);
            table.record_execution(
                &user,
                &Fingerprint { query_id, ..Fingerprint::default() },
                totals,
                std::iter::empty(),
            );
            assert!(table.0.len() <= MAX_STATEMENT_COUNT);
        }
        assert!(table.0.contains_key(&(user.oid, 0)));
    }
}
