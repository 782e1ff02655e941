//! The violations of a run, and how many operations of each kind it checked.

use std::collections::BTreeMap;

use super::ReadScope;
use crate::history::{History, Outcome, Promise, Violation};
use crate::verify::count_features;

const PRINTED_VIOLATIONS_PER_PROMISE: usize = 3;

/// The result of a run.
#[derive(Debug)]
pub struct Report {
    /// Empty if the run passed.
    pub violations: Vec<Violation>,
    /// How many operations of each kind were checked.
    pub counts: BTreeMap<&'static str, usize>,
    errors: BTreeMap<String, (usize, String)>,
}

impl Report {
    pub(super) fn new(history: &History, violations: Vec<Violation>) -> Self {
        let [cursor_subscriptions, copy_subscriptions] =
            [false, true].map(|uses_copy| history.subscriptions.iter().filter(move |item| item.uses_copy == uses_copy));
        let mut counts = BTreeMap::from([
            ("read-only transactions", history.snapshots.len()),
            ("increments", history.increments.len()),
            ("subscription rows", history.subscriptions.iter().map(|item| item.events.len()).sum()),
            ("resumes", cursor_subscriptions.filter(|item| item.resumed_at.is_some()).count()),
            ("COPY subscriptions", copy_subscriptions.filter(|item| !item.events.is_empty()).count()),
        ]);
        counts.extend(count_features(history));
        for name in ReadScope::ALL.map(ReadScope::get_count_name) {
            let errors = history.errors.iter().filter(|(code, _)| code.starts_with(name));
            counts.insert(name, errors.map(|(_, (count, _))| count).sum());
        }
        for transaction in &history.transactions {
            let name = match transaction.outcome {
                Outcome::Committed(_) => "commits",
                Outcome::Aborted => "aborts",
                Outcome::Unknown => "unknown outcomes",
                Outcome::FoundAbsent => "unknown outcomes found absent",
            };
            *counts.entry(name).or_default() += 1;
        }
        Self { violations, counts, errors: history.errors.clone() }
    }
}

impl std::fmt::Display for Report {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        writeln!(formatter, "{} violations in {:?}", self.violations.len(), self.counts)?;
        for (code, (count, message)) in &self.errors {
            writeln!(formatter, "  {count} times {code}, first: {message}")?;
        }
        let mut counts: BTreeMap<Promise, usize> = BTreeMap::new();
        for Violation { promise, description } in &self.violations {
            let count = counts.entry(*promise).or_default();
            *count += 1;
            if *count <= PRINTED_VIOLATIONS_PER_PROMISE {
                writeln!(formatter, "  VIOLATION of {promise:?}: {description}")?;
            }
        }
        Ok(())
    }
}
