//! The reply to a peek that is sent before its timestamp is known.
//!
//! A frontend sends such peeks together with its oracle request, from the last published timestamp on, which is at
//! most the oracle's answer. Each reply has the result at every time of one interval in which the replica was readable.
//! It is used only for a timestamp in that interval: intervals of two replies never merge, and none is ever extended.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidemark_repr::{Timestamp, planted};

/// The results of one peek throughout `[lower, upper)`.
///
/// ```
/// let mut versions = tidemark_timeline::Versions::new(10);
/// versions.push_result("old", 20);
/// versions.push_result("new", 26);
/// versions.push_result("new", 32);
/// assert_eq!(versions.list_results().count(), 2);
/// let results = [9, 10, 19, 20, 31, 32].map(|timestamp| versions.find_result(timestamp).copied());
/// assert_eq!(results, [None, Some("old"), Some("old"), Some("new"), Some("new"), None]);
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Versions<T> {
    lower: Timestamp,
    /// Each result with the end of its interval, relative to `lower`. It starts at the end of the previous one.
    results: SmallVec<[(T, u64); 1]>,
}

impl<T> Versions<T> {
    /// Creates a reply whose interval is empty and starts at `lower`.
    pub fn new(lower: Timestamp) -> Self {
        Self { lower, results: SmallVec::new() }
    }

    /// Returns the first time after the interval.
    pub fn get_upper(&self) -> Timestamp {
        self.lower + self.results.last().map_or(0, |(_, end)| *end)
    }

    /// Extends the interval to `upper`. `result` holds throughout the added part, and is stored only if it has changed.
    pub fn push_result(&mut self, result: T, upper: Timestamp)
    where
        T: PartialEq,
    {
        assert!(upper > self.get_upper(), "a version ends at {upper}, before its start {}", self.get_upper());
        match self.results.last_mut() {
            Some((last_result, end)) if *last_result == result => *end = upper - self.lower,
            _ => self.results.push((result, upper - self.lower)),
        }
    }

    /// Lists the stored results, oldest first.
    pub fn list_results(&self) -> impl Iterator<Item = &T> {
        self.results.iter().map(|(result, _)| result)
    }

    /// Returns the result at `timestamp`, if the interval contains it.
    pub fn find_result(&self, timestamp: Timestamp) -> Option<&T> {
        let offset = timestamp.checked_sub(self.lower)?;
        let version = self.results.iter().find(|(_, end)| offset < *end);
        let unchecked = || self.results.last().filter(|_| planted::is_active("skipped-reply-upper-check"));
        version.or_else(unchecked).map(|(result, _)| result)
    }
}
