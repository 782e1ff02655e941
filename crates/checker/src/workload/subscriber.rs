//! Sessions that subscribe, and resume from a token or from a timestamp.

use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::connection::{Connection, Failure, parse_integers};
use super::session::Session;
use crate::history::{Event, Promise, Subscription, SubscriptionError};
use crate::model::{DivisionByZero, Query, Relation, Timestamp};

/// A subscribed collection keeps 60 s of history. The margin covers the lag of the last progress row.
const GUARANTEED_RESUME_AGE: Duration = Duration::from_secs(45);
/// How often a subscriber discards its resume point.
const SNAPSHOT_PROBABILITY: f64 = 0.1;
/// Several times the duration of a failed interval.
const MAX_RESUME_DELAY_MS: u64 = 600;
/// Less than an election timeout, and more than the longest tick.
const MIN_OUTAGE_MS: Timestamp = 100;
/// Most subscriptions keep the default. The longest interval spans several cuts.
const PROGRESS_INTERVALS: [Option<&str>; 8] = [None, None, None, None, None, None, Some("1ms"), Some("100ms")];

/// The last progress row of a subscriber.
#[derive(Clone, Debug)]
pub struct ResumePoint {
    progress: Timestamp,
    token: String,
    /// The timestamp of the row before it. A resume there has changes exactly at its progress time.
    previous_timestamp: Timestamp,
    received_at: Duration,
}

impl Session {
    /// Subscribes to `source`, which is SQL for the rows of `relation`.
    pub async fn subscribe_to(
        &mut self,
        connection: &Connection,
        relation: Relation,
        source: &str,
        fetch_limit: usize,
    ) -> Result<(), Failure> {
        // The time before a change of a fallible view can have an error, and is then no resume point.
        let uses_progress = Relation::FALLIBLE.contains(&relation) || self.random.random();
        let point = self.resume_point.as_ref();
        let resumed_at = point.map(|point| if uses_progress { point.progress } else { point.previous_timestamp });
        // The subscribers without a `fetch_limit` measure the gaps between progress rows.
        let progress = match PROGRESS_INTERVALS.choose(&mut self.random).filter(|_| fetch_limit < usize::MAX) {
            Some(Some(interval)) => format!("RESUME TOKEN, PROGRESS INTERVAL = '{interval}'"),
            _ => "RESUME TOKEN".into(),
        };
        let options = match point.zip(resumed_at) {
            Some((point, _)) if uses_progress && self.random.random() => {
                format!("WITH ({progress}, RESUME AFTER = '{}')", point.token)
            }
            Some((_, position)) => format!("WITH (SNAPSHOT = false, {progress}) AS OF {position} - 1"),
            None => format!("WITH ({progress})"),
        };
        let statement = format!("SUBSCRIBE {source} {options}");
        let query = Query::for_relation(relation);
        let mut subscription =
            Subscription { session: self.index, query, uses_copy: false, resumed_at, events: Vec::new(), error: None };
        let first_timestamp = connection.query_integer("SELECT mz_now()").await?;
        let result = self.fetch_events(connection, &mut subscription, &statement, fetch_limit).await;
        if result.as_ref().is_err_and(|failure| failure.code == DivisionByZero::CODE) {
            let last_timestamp = connection.query_integer("ROLLBACK; SELECT mz_now()").await.unwrap_or(Timestamp::MAX);
            let as_of = resumed_at.map(|progress| progress - 1);
            subscription.error = Some(SubscriptionError { as_of, live_timestamps: first_timestamp..=last_timestamp });
        }
        self.recorder.history.lock().subscriptions.push(subscription);
        self.should_reconnect = true;
        // A temporal filter can change during an election. Only the times of progress rows avoid such gaps.
        let may_be_in_gap = !uses_progress
            && Relation::TEMPORAL.contains(&relation)
            && resumed_at.is_some_and(|progress| self.is_in_outage(progress - 1));
        // The resume point stays, so a later attempt continues from its token.
        let may_be_ambiguous = !statement.contains("RESUME AFTER")
            && resumed_at.is_some_and(|progress| {
                self.recorder.ambiguous_times.lock().iter().any(|times| times.contains(&(progress - 1)))
            });
        match &result {
            Err(failure) if may_be_ambiguous && failure.code == "72000" && failure.message.contains("is ambiguous") => {
            }
            Err(failure)
                if may_be_in_gap && failure.code == "72000" && failure.message.contains("published nothing") => {}
            Err(failure) if failure.code == "72000" => {
                let age = self.resume_point.take().map(|point| self.recorder.get_elapsed() - point.received_at);
                if let Some(age) = age.filter(|age| *age < GUARANTEED_RESUME_AGE) {
                    let description = format!("{relation:?} lost its history {age:?} after a progress row: {failure}");
                    self.report_violation(Promise::Availability, description);
                }
            }
            Err(failure) if failure.code == DivisionByZero::CODE => {
                if self.random.random_bool(SNAPSHOT_PROBABILITY) {
                    self.resume_point = None;
                }
                // Meanwhile the view recovers, and often fails again.
                self.pause_randomly(MAX_RESUME_DELAY_MS).await;
                return Ok(());
            }
            Ok(()) if self.random.random_bool(SNAPSHOT_PROBABILITY) => self.resume_point = None,
            _ => {}
        }
        result
    }

    /// Returns whether there has been a fault, and no session has read at a cut close to `timestamp`.
    fn is_in_outage(&self, timestamp: Timestamp) -> bool {
        let history = self.recorder.history.lock();
        let cuts = history.list_strict_timestamps();
        let previous_cut = cuts.clone().filter(|cut| *cut <= timestamp).max().unwrap_or(0);
        let next_cut = cuts.filter(|cut| *cut >= timestamp).min().unwrap_or(Timestamp::MAX);
        !self.recorder.expects_no_errors.load(Ordering::Relaxed) && next_cut - previous_cut >= MIN_OUTAGE_MS
    }

    async fn fetch_events(
        &mut self,
        connection: &Connection,
        subscription: &mut Subscription,
        statement: &str,
        fetch_limit: usize,
    ) -> Result<(), Failure> {
        connection.execute_sql(&format!("BEGIN; DECLARE changes CURSOR FOR {statement}")).await?;
        for fetch_count in 1..=fetch_limit {
            if self.recorder.is_stopping() {
                break;
            }
            // A short last fetch disconnects in the middle of a timestamp.
            let row_limit = if fetch_count == fetch_limit { self.random.random_range(1..4) } else { 10_000 };
            let rows = connection.query_text(&format!("FETCH {row_limit} changes")).await?;
            let received_at = self.recorder.get_elapsed();
            for mut values in rows {
                let token = values.remove(2);
                let [timestamp, is_progress, diff, row @ ..] =
                    parse_integers::<7>(&values).ok_or_else(|| Failure::from_malformed((statement, &values)))?;
                let start = subscription.events.first().map_or(timestamp, |first| first.timestamp);
                if is_progress == 1 && timestamp > start {
                    let first_position = subscription.resumed_at.unwrap_or(start + 1);
                    let previous_timestamp =
                        subscription.events.last().map_or(0, |last| last.timestamp).max(first_position);
                    self.resume_point =
                        Some(ResumePoint { progress: timestamp, token, previous_timestamp, received_at });
                    self.record_success();
                }
                let change = (is_progress == 0).then_some((row, diff));
                subscription.events.push(Event { received_at, timestamp, change });
            }
        }
        Ok(())
    }
}
