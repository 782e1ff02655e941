//! Sessions that run groups of `COPY (SUBSCRIBE ...)` on one frontend.
//!
//! The members of a group start together, at different times in the past and with different filters, so workers share
//! passes over the changelog among them. They receive equal changes in different formats, so the frontend shares some
//! encodings and must not share others.

use std::collections::BTreeMap;

use futures::future::join_all;
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::connection::{Connection, Failure};
use super::copy_format::{CopyFormat, Fields};
use super::session::{Activity, Session, list_feed_buckets};
use crate::history::{Event, Promise, Subscription, SubscriptionError};
use crate::model::{BUCKET_COUNT, DivisionByZero, Query, Relation, Row, Table, Timestamp};

const GROUP_SIZE: usize = 8;
/// A member starts up to this long before the present.
const MAX_START_AGE_MS: Timestamp = 2000;
/// A group ends this long after the present.
const LIVE_DURATION_MS: Timestamp = 500;

/// One subscription of a group.
#[derive(Clone, Copy, Debug)]
struct Member {
    query: Query,
    as_of: Timestamp,
    with_snapshot: bool,
    /// With `ENVELOPE UPSERT`, the leading columns that form the key. It requires `with_snapshot`.
    upsert_key: Option<&'static [&'static str]>,
    format: CopyFormat,
}

impl Member {
    fn format_sql(&self, up_to: Timestamp) -> String {
        let Self { query, as_of, with_snapshot, upsert_key, format } = self;
        let envelope = upsert_key.map_or(String::new(), |key| format!("ENVELOPE UPSERT (KEY ({}))", key.join(", ")));
        format!(
            "COPY (SUBSCRIBE ({}) {envelope} WITH (SNAPSHOT = {with_snapshot}, PROGRESS) AS OF {as_of} UP TO {up_to}) \
             TO STDOUT WITH ({})",
            query.format_sql(),
            format.get_options()
        )
    }
}

/// Converts the rows of either envelope to diffs.
struct ChangeDecoder {
    upsert_key_count: Option<usize>,
    rows_by_key: BTreeMap<Vec<i64>, Row>,
}

impl ChangeDecoder {
    /// Returns the timestamp and the changes of a row, which are empty for a progress row, or `None` if it is invalid.
    fn decode_row(&mut self, fields: &Fields) -> Option<(Timestamp, Vec<(Row, i64)>)> {
        let [Some(timestamp), Some(is_progress), change, columns @ ..] = fields else { return None };
        let values: Vec<i64> = columns.iter().map_while(|column| column.as_ref()?.parse().ok()).collect();
        let null_count = columns.iter().filter(|column| column.is_none()).count();
        let changes = match (is_progress.as_str(), change.as_deref(), self.upsert_key_count) {
            ("t", None, _) if null_count == columns.len() => Vec::new(),
            ("f", Some(diff), None) => vec![(values.try_into().ok()?, diff.parse().ok()?)],
            ("f", Some("upsert"), Some(key_count)) => {
                let row: Row = values.try_into().ok()?;
                let old_row = self.rows_by_key.insert(row[..key_count].to_vec(), row);
                (old_row != Some(row)).then(|| old_row.map(|row| (row, -1)).into_iter().chain([(row, 1)]).collect())?
            }
            ("f", Some("delete"), Some(key_count)) if key_count + null_count == columns.len() => {
                vec![(self.rows_by_key.remove(&values)?, -1)]
            }
            _ => return None,
        };
        Some((timestamp.parse().ok()?, changes))
    }
}

impl Session {
    /// Runs one group, which subscribes to one of `relations`.
    pub async fn subscribe_in_group(
        &mut self,
        connection: &Connection,
        relations: &'static [Relation],
    ) -> Result<(), Failure> {
        let relation = relations[self.operation_count % relations.len()];
        let now = connection.query_integer("SELECT mz_now()").await?;
        let members: Vec<_> = (0..GROUP_SIZE).map(|_| self.choose_member(relation, now)).collect();
        let results = join_all(members.into_iter().map(|member| self.run_member(member, now))).await;
        let mut failures = results.into_iter().filter_map(Result::err);
        let Some(first_failure) = failures.next() else {
            self.record_success();
            return Ok(());
        };
        for failure in failures {
            self.handle_failure(failure, Activity::CopySubscriber(relations)).await;
        }
        Err(first_failure)
    }

    fn choose_member(&mut self, relation: Relation, now: Timestamp) -> Member {
        let bucket = match self.random.random_range(0..3) {
            0 => None,
            1 => list_feed_buckets().choose(&mut self.random),
            _ => Some(self.random.random_range(0..BUCKET_COUNT)),
        };
        let with_snapshot = self.random.random();
        // Before its `ADD COLUMN`, a snapshot of this table has fewer columns than a row of the model.
        let min_as_of = if with_snapshot && relation == Relation::Table(Table::Unpartitioned) {
            self.recorder.start_timestamp
        } else {
            0
        };
        Member {
            query: Query { bucket, ..Query::for_relation(relation) },
            as_of: min_as_of.max(now - self.random.random_range(0..MAX_START_AGE_MS)),
            with_snapshot,
            upsert_key: (with_snapshot && self.random.random()).then(|| relation.get_leading_key_columns()),
            format: CopyFormat::ALL[self.random.random_range(0..CopyFormat::ALL.len())],
        }
    }

    async fn run_member(&self, member: Member, now: Timestamp) -> Result<(), Failure> {
        let up_to = now + LIVE_DURATION_MS;
        let connection = self.connect_frontend(self.frontend_index).await?;
        let (sql, mut output) = (member.format_sql(up_to), Vec::new());
        let result = connection.copy_output(&sql, &mut output).await;
        let received_at = self.recorder.get_elapsed();
        let rows = member.format.parse_rows(&output);
        let rows = rows.ok_or_else(|| Failure::from_malformed((&sql, String::from_utf8_lossy(&output))))?;
        let upsert_key_count = member.upsert_key.map(<[_]>::len);
        let (mut decoder, mut events) = (ChangeDecoder { upsert_key_count, rows_by_key: BTreeMap::new() }, Vec::new());
        for row in &rows {
            let (timestamp, changes) = decoder.decode_row(row).ok_or_else(|| Failure::from_malformed((&sql, row)))?;
            events.extend(changes.is_empty().then_some(Event { received_at, timestamp, change: None }));
            events.extend(changes.into_iter().map(|change| Event { received_at, timestamp, change: Some(change) }));
        }
        let get_progress =
            |event: Option<&Event>| event.filter(|event| event.change.is_none()).map(|row| row.timestamp);
        let bounds = [events.first(), events.last()].map(get_progress);
        let resumed_at = (!member.with_snapshot).then_some(member.as_of + 1);
        if result.is_ok() && bounds != [resumed_at.or(Some(member.as_of)), Some(up_to)] {
            self.report_violation(Promise::ExactlyOnce, format!("{sql} starts and ends with progress {bounds:?}"));
        }
        let has_view_error = result.as_ref().is_err_and(|failure| failure.code == DivisionByZero::CODE);
        let error =
            has_view_error.then(|| SubscriptionError { as_of: Some(member.as_of), live_timestamps: now..=up_to - 1 });
        let subscription =
            Subscription { session: self.index, query: member.query, uses_copy: true, resumed_at, events, error };
        self.recorder.history.lock().subscriptions.push(subscription);
        if has_view_error { Ok(()) } else { result }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn upserts_become_diffs_and_must_change_their_key() {
        let mut decoder = ChangeDecoder { upsert_key_count: Some(2), rows_by_key: BTreeMap::new() };
        let (first_row, second_row) = ([1, 2, 3, 4], [1, 2, 5, 6]);
        let cases = [
            ("7,t,,,,,\n", Some(vec![])),
            ("7,t,,1,,,\n", None),
            ("7,f,1,1,2,3,4\n", None),
            ("7,f,upsert,1,2,3,4\n", Some(vec![(first_row, 1)])),
            ("7,f,upsert,1,2,3,4\n", None),
            ("7,f,upsert,1,2,5,6\n", Some(vec![(first_row, -1), (second_row, 1)])),
            ("7,f,key_violation,1,2,,\n", None),
            ("7,f,delete,1,2,,\n", Some(vec![(second_row, -1)])),
            ("7,f,delete,1,2,,\n", None),
        ];
        for (line, expected) in cases {
            let rows = CopyFormat::Csv.parse_rows(line.as_bytes()).unwrap();
            assert_eq!(decoder.decode_row(&rows[0]), expected.map(|changes| (7, changes)), "{line}");
        }
    }
}
