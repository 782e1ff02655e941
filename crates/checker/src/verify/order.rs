//! The agreement of timestamps with real time.

use std::collections::BTreeMap;
use std::time::Duration;

use super::transactions::Commits;
use super::{Findings, list_snapshots};
use crate::history::{History, Outcome, Promise, ReadMode, Snapshot, Span};

/// A timestamp or counter value that a client held at `known_at`.
#[derive(Clone, Copy, Debug)]
struct Observation {
    known_at: Duration,
    value: i64,
    session: usize,
    source: &'static str,
}

impl Observation {
    fn new(span: Span, value: i64, source: &'static str) -> Self {
        Self { known_at: span.finished_at, value, session: span.session, source }
    }
}

/// The observations that raised the maximum, in real-time order.
struct RunningMaximum(Vec<Observation>);

impl RunningMaximum {
    fn new(mut observations: Vec<Observation>) -> Self {
        observations.sort_by_key(|observation| observation.known_at);
        observations.dedup_by(|later, maximum| later.value <= maximum.value);
        Self(observations)
    }

    /// Returns an observation above `limit` that was made before `time`.
    fn find_higher(&self, time: Duration, limit: i64) -> Option<String> {
        let count = self.0.partition_point(|observation| observation.known_at < time);
        let Observation { known_at, value, session, source } = self.0[..count].last()?;
        (*value > limit).then(|| format!("session {session} had received a {source} at {value} by {known_at:?}"))
    }
}

fn list_acknowledgments(commits: &Commits) -> Vec<Observation> {
    let mut observations = Vec::new();
    for (&timestamp, transactions) in commits {
        let acknowledged = transactions.iter().filter(|write| matches!(write.outcome, Outcome::Committed(_)));
        observations.extend(acknowledged.map(|write| Observation::new(write.span, timestamp, "commit")));
    }
    observations
}

fn list_observations(history: &History, commits: &Commits) -> Vec<Observation> {
    let mut observations: Vec<Observation> =
        list_snapshots(history).map(|snapshot| Observation::new(snapshot.span, snapshot.timestamp, "read")).collect();
    observations.extend(list_acknowledgments(commits));
    for subscription in &history.subscriptions {
        observations.extend(subscription.events.iter().map(|event| Observation {
            known_at: event.received_at,
            value: event.timestamp,
            session: subscription.session,
            source: "subscription row",
        }));
    }
    observations
}

/// Strict reads and commits follow all earlier observations, and stale reads those of their session.
pub fn check_timestamp_order(history: &History, commits: &Commits, findings: &mut Findings) {
    check_staleness_bounds(history, commits, findings);
    let observations = list_observations(history, commits);
    let mut sessions: BTreeMap<usize, Vec<Observation>> = BTreeMap::new();
    for observation in &observations {
        sessions.entry(observation.session).or_default().push(*observation);
    }
    let sessions: BTreeMap<_, _> = sessions.into_iter().map(|(id, list)| (id, RunningMaximum::new(list))).collect();
    let global = RunningMaximum::new(observations);
    for snapshot in list_snapshots(history) {
        let (span, timestamp) = (snapshot.span, snapshot.timestamp);
        let (promise, maximum) = match snapshot.mode {
            ReadMode::Strict => (Promise::RealTimeOrder, &global),
            ReadMode::Stale | ReadMode::Bounded(_) => (Promise::SessionOrder, &sessions[&span.session]),
            ReadMode::Historical => continue,
        };
        if let Some(evidence) = maximum.find_higher(span.started_at, timestamp) {
            findings.report_violation(promise, format!("{span:?} read at {timestamp}, but {evidence}"));
        }
    }
    for (&timestamp, transactions) in commits {
        for span in transactions.iter().map(|transaction| transaction.span) {
            if let Some(evidence) = global.find_higher(span.started_at, timestamp - 1) {
                let description = format!("{span:?} committed at {timestamp}, but {evidence}");
                findings.report_violation(Promise::RealTimeOrder, description);
            }
        }
    }
}

fn check_staleness_bounds(history: &History, commits: &Commits, findings: &mut Findings) {
    let acknowledged = RunningMaximum::new(list_acknowledgments(commits));
    for &Snapshot { span, mode, timestamp, .. } in list_snapshots(history) {
        if let ReadMode::Bounded(bound) = mode
            && let Some(evidence) = acknowledged.find_higher(span.started_at.saturating_sub(bound), timestamp)
        {
            let description = format!("{span:?} read at {timestamp} with a bound of {bound:?}, but {evidence}");
            findings.report_violation(Promise::BoundedStaleness, description);
        }
    }
}

/// Each increment takes effect at most once, and an acknowledged one exactly once, in real-time order.
pub fn check_increments(history: &History, findings: &mut Findings) {
    let mut acknowledged: Vec<(i64, Span)> =
        history.increments.iter().filter_map(|increment| Some((increment.value?, increment.span))).collect();
    acknowledged.sort_by_key(|(value, _)| *value);
    for pair in acknowledged.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
        findings.report_violation(Promise::Serializability, format!("two increments returned one value: {pair:?}"));
    }
    let observations = acknowledged.iter().map(|(value, span)| Observation::new(*span, *value, "counter"));
    let maximum = RunningMaximum::new(observations.collect());
    for &(value, span) in &acknowledged {
        if let Some(evidence) = maximum.find_higher(span.started_at, value) {
            findings.report_violation(Promise::RealTimeOrder, format!("{span:?} returned {value}, but {evidence}"));
        }
    }
    let (counter, sent_count) = (history.final_counter, history.increments.len() as i64);
    let minimum = acknowledged.last().map_or(0, |last| last.0).max(acknowledged.len() as i64);
    if !(minimum..=sent_count).contains(&counter) {
        let promise = if counter < minimum { Promise::Durability } else { Promise::Atomicity };
        findings.report_violation(promise, format!("the counter is {counter}, expected {minimum} to {sent_count}"));
    }
}
