//! Decides which rows and progress markers a subscriber may receive. A pure state machine.
//!
//! A marker is `min(upper, published, UP TO)`, and exactly the changes below it precede it. So no
//! row and no marker is ahead of the oracle, and a client that resumes at a marker misses nothing.
//! No marker lies inside a [`ChangeSpan`], so the query has a result at the time from which a client resumes.
//! Nor is that time between two epochs, where only the markers of a rolled-back history lie.
//! Without markers, the snapshot leaves at once, because its time is published.

use std::collections::VecDeque;

use tidemark_repr::{RowBatch, Timestamp, planted};
use tidemark_timeline::Lineage;

use super::ResumeToken;

/// By default, markers that follow no change are at least this far apart, so idle subscribers cost few system calls.
const IDLE_PROGRESS_INTERVAL_MS: Timestamp = 20;

/// A part of a subscription's output, which its envelope turns into at least one row.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// All changes before the timestamp have been delivered. The token is absent while the client has no position.
    Progress(Timestamp, Option<ResumeToken>),
    /// The consolidated changes at the timestamp.
    Changes(Timestamp, RowBatch),
}

impl Event {
    /// Returns the size of the changes.
    pub fn get_byte_size(&self) -> usize {
        match self {
            Self::Progress(..) => 0,
            Self::Changes(_, changes) => changes.get_byte_size(),
        }
    }
}

/// The consolidated changes from `lower` through `timestamp`. The query has no result at the earlier of these times.
#[derive(Debug)]
pub struct ChangeSpan {
    pub lower: Timestamp,
    pub timestamp: Timestamp,
    pub rows: RowBatch,
}

/// The changes of a subscription that are complete and not yet delivered.
pub struct Sequencer {
    /// Whether markers are delivered.
    with_progress: bool,
    /// Ascending by timestamp.
    spans: VecDeque<ChangeSpan>,
    /// The first time whose changes may be missing from `spans`.
    upper: Timestamp,
    /// The latest marker, at first the `AS OF` time.
    progress: Timestamp,
    as_of: Timestamp,
    up_to: Timestamp,
    /// The least distance of a marker that follows no change from the previous one.
    idle_interval_ms: Timestamp,
    has_first_marker: bool,
    is_started: bool,
    /// Whether the client already has the rows of `as_of`.
    is_resumed: bool,
}

impl Sequencer {
    /// Starts at the published time `as_of`. `up_to` is at least `as_of`.
    pub fn new(with_progress: bool, as_of: Timestamp, up_to: Option<Timestamp>) -> Self {
        let up_to = up_to.unwrap_or(Timestamp::MAX);
        Self {
            with_progress,
            spans: VecDeque::new(),
            upper: as_of,
            progress: as_of,
            as_of,
            up_to,
            idle_interval_ms: IDLE_PROGRESS_INTERVAL_MS,
            has_first_marker: false,
            is_started: false,
            is_resumed: false,
        }
    }

    /// Applies the value of `PROGRESS INTERVAL`.
    pub fn with_idle_interval(self, interval_ms: Option<Timestamp>) -> Self {
        Self { idle_interval_ms: interval_ms.unwrap_or(self.idle_interval_ms).max(1), ..self }
    }

    /// Makes the first marker a position, for a client that already has the rows of the `AS OF` time.
    pub fn into_resumed(self) -> Self {
        Self { is_resumed: true, ..self }
    }

    /// Adds the changes of the next timestamps.
    pub fn push_span(&mut self, span: ChangeSpan) {
        assert!(span.lower >= self.upper, "changes at {} are below the upper {}", span.lower, self.upper);
        if !span.rows.is_empty() || span.lower < span.timestamp {
            self.spans.push_back(span);
        }
    }

    /// Records that all changes below `upper` have been pushed.
    pub fn advance_upper(&mut self, upper: Timestamp) {
        assert!(upper >= self.upper, "the upper of a subscription decreases from {} to {upper}", self.upper);
        self.upper = upper;
    }

    /// Removes the spans that reach `end`, and returns the first time that is then incomplete.
    pub fn truncate_spans(&mut self, end: Timestamp) -> Timestamp {
        self.upper = self.upper.min(end);
        while let Some(span) = self.spans.pop_back_if(|span| span.timestamp >= end) {
            self.upper = self.upper.min(span.lower);
        }
        assert!(self.progress <= self.upper, "the marker {} has passed the end {end} of the plan", self.progress);
        self.upper
    }

    /// Returns the changes at the `AS OF` time.
    pub fn into_snapshot(mut self) -> RowBatch {
        self.spans.pop_front().filter(|span| span.timestamp == self.as_of).map(|span| span.rows).unwrap_or_default()
    }

    /// Returns the first incomplete time.
    pub fn get_upper(&self) -> Timestamp {
        self.upper
    }

    /// Returns the first time whose changes the client may still lack.
    pub fn get_undelivered_lower(&self) -> Timestamp {
        self.spans.front().map_or(self.upper, |span| span.lower)
    }

    /// Returns the latest marker.
    pub fn get_progress(&self) -> Timestamp {
        self.progress
    }

    /// Returns the size of the undelivered changes.
    pub fn get_buffered_bytes(&self) -> usize {
        self.spans.iter().map(|span| span.rows.get_byte_size()).sum()
    }

    /// Returns whether the marker at the `UP TO` time has been delivered.
    pub fn is_finished(&self) -> bool {
        self.is_started && self.progress >= self.up_to
    }

    /// Returns the least marker that is worth delivering.
    pub fn get_due_time(&self) -> Timestamp {
        let idle_time = self.progress.saturating_add(self.idle_interval_ms);
        let due_time = match self.spans.front() {
            // Waiting for the first advance reports a compacted input before any row.
            _ if !self.is_started => self.progress + 1,
            // A temporal view without a table computes its changes long before they are due.
            Some(span) if self.with_progress && idle_time <= span.lower => idle_time,
            Some(span) => span.timestamp + 1,
            None if self.with_progress => idle_time,
            None => Timestamp::MAX,
        };
        due_time.min(self.up_to)
    }

    /// Returns the time that must be published before the next delivery.
    pub fn get_release_time(&self) -> Timestamp {
        if self.is_started || self.with_progress { self.get_due_time() } else { self.progress }
    }

    /// Appends the marker that precedes the snapshot, unless it has been delivered.
    pub fn deliver_first_marker(&mut self, lineage: &Lineage, output: &mut VecDeque<Event>) {
        if !std::mem::replace(&mut self.has_first_marker, true) {
            let token = ResumeToken::new(self.as_of, lineage).filter(|_| self.is_resumed);
            output.extend(self.with_progress.then_some(Event::Progress(self.as_of, token)));
        }
    }

    /// Appends the events that are complete and below `published`.
    pub fn deliver_events(&mut self, published: Timestamp, lineage: &Lineage, output: &mut VecDeque<Event>) {
        let limit = self.upper.min(published).min(self.up_to);
        if self.is_resumed && self.up_to > self.as_of && !std::mem::replace(&mut self.has_first_marker, true) {
            // The client can have seen the marker after `as_of`, so none may precede that.
            if self.with_progress && limit > self.as_of {
                self.progress = self.as_of + 1;
                output.push_back(Event::Progress(self.progress, ResumeToken::new(self.as_of, lineage)));
            }
        }
        self.deliver_first_marker(lineage, output);
        self.is_started = true;
        let row_limit =
            if self.with_progress { limit } else { limit.max(self.upper.min(self.up_to).min(self.as_of + 1)) };
        while let Some(span) = self.spans.pop_front_if(|span| span.timestamp < row_limit) {
            if !span.rows.is_empty() {
                output.push_back(Event::Changes(span.timestamp, span.rows));
            }
            self.push_marker(limit, lineage, output);
        }
        self.push_marker(limit, lineage, output);
    }

    /// Advances the marker to `limit`, or to the next undelivered span.
    fn push_marker(&mut self, limit: Timestamp, lineage: &Lineage, output: &mut VecDeque<Event>) {
        let get_start = |span: &ChangeSpan| {
            if planted::is_active("progress-in-failed-interval") { span.timestamp } else { span.lower }
        };
        let marker = self.spans.front().map_or(limit, |next| get_start(next).min(limit));
        if marker > self.progress {
            self.progress = marker;
            let is_resumable = lineage.find_cut_before_gap(marker - 1).is_none();
            if self.with_progress && (is_resumable || marker == self.up_to) {
                let mut token = ResumeToken::new(marker - 1, lineage);
                if planted::is_active("token-of-start-epoch") {
                    token = ResumeToken::new(self.as_of, lineage);
                    token.iter_mut().for_each(|token| token.as_of = marker - 1);
                }
                output.push_back(Event::Progress(marker, token));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tidemark_repr::Row;

    use super::*;

    const AS_OF: Timestamp = 10;

    /// Returns the timestamp of `event`, and whether it is a marker.
    fn describe_event(event: &Event) -> (Timestamp, bool) {
        match *event {
            Event::Progress(timestamp, _) => (timestamp, true),
            Event::Changes(timestamp, _) => (timestamp, false),
        }
    }

    #[test]
    fn a_snapshot_without_markers_needs_no_further_publication() {
        let mut sequencer = Sequencer::new(false, AS_OF, None);
        for timestamp in [AS_OF, AS_OF + 1] {
            sequencer.push_span(ChangeSpan {
                lower: timestamp,
                timestamp,
                rows: [(Row::EMPTY, 1)].into_iter().collect(),
            });
        }
        sequencer.advance_upper(AS_OF + 2);
        assert_eq!(sequencer.get_release_time(), AS_OF);
        let mut output = VecDeque::new();
        sequencer.deliver_events(AS_OF, &Lineage::default(), &mut output);
        assert_eq!(output.iter().map(describe_event).collect::<Vec<_>>(), [(AS_OF, false)]);
        assert_eq!((sequencer.get_progress(), sequencer.get_release_time()), (AS_OF, AS_OF + 2));
    }

    #[test]
    fn no_marker_resumes_between_two_epochs() {
        let mut lineage = Lineage::default();
        for (epoch, previous, timestamp) in [(1, 0, AS_OF), (2, AS_OF, 50)] {
            lineage.enter_epoch(epoch);
            lineage.record_cut(previous, timestamp).unwrap();
        }
        let (mut sequencer, mut output) = (Sequencer::new(true, AS_OF, None), VecDeque::new());
        for timestamp in [20, 30] {
            let rows = [(Row::EMPTY, 1)].into_iter().collect();
            sequencer.push_span(ChangeSpan { lower: timestamp, timestamp, rows });
        }
        sequencer.advance_upper(52);
        sequencer.deliver_events(51, &lineage, &mut output);
        let expected = [(AS_OF, true), (20, false), (30, false), (51, true)];
        assert_eq!(output.iter().map(describe_event).collect::<Vec<_>>(), expected);
    }

    #[test]
    fn markers_continue_before_a_buffered_change_in_the_future() {
        let (mut sequencer, mut output) = (Sequencer::new(true, AS_OF, None), VecDeque::new());
        sequencer.push_span(ChangeSpan { lower: 90, timestamp: 90, rows: [(Row::EMPTY, 1)].into_iter().collect() });
        sequencer.advance_upper(Timestamp::MAX);
        for published in AS_OF..100 {
            if sequencer.get_release_time() <= published {
                sequencer.deliver_events(published, &Lineage::default(), &mut output);
            }
        }
        let expected = [(AS_OF, true), (11, true), (31, true), (51, true), (71, true), (90, false), (91, true)];
        assert_eq!(output.iter().map(describe_event).collect::<Vec<_>>(), expected);
    }

    proptest! {
        /// Each step advances either the input, with or without a change, or the oracle.
        #[test]
        fn delivers_each_change_once_and_never_ahead_of_the_oracle(
            steps in prop::collection::vec((0..3u8, 1..30u64), 0..40),
            up_to in prop::option::of(AS_OF..200),
        ) {
            let mut sequencer = Sequencer::new(true, AS_OF, up_to);
            let (mut published, mut changed_times, mut output) = (AS_OF, Vec::new(), VecDeque::new());
            for (kind, distance) in steps.into_iter().chain([(0, 1000), (2, 5000)]) {
                let upper = sequencer.get_upper();
                if kind == 1 {
                    let rows = [(Row::EMPTY, 1)].into_iter().collect();
                    sequencer.push_span(ChangeSpan { lower: upper, timestamp: upper, rows });
                    changed_times.push(upper);
                }
                match kind {
                    2 => published += distance,
                    _ => sequencer.advance_upper(upper + distance),
                }
                if !sequencer.is_finished() && sequencer.get_due_time() <= published.min(sequencer.get_upper()) {
                    sequencer.deliver_events(published, &Lineage::default(), &mut output);
                }
                prop_assert!(output.iter().all(|event| describe_event(event).0 <= published));
            }
            let rows: Vec<_> = output.iter().map(describe_event).collect();
            prop_assert_eq!(rows[0], (AS_OF, true));
            for pair in rows.windows(2) {
                let [(earlier_time, follows_marker), (time, is_marker)] = *pair else { unreachable!() };
                let is_ordered = if is_marker { earlier_time < time } else { follows_marker && earlier_time <= time };
                prop_assert!(is_ordered, "{pair:?}");
            }
            changed_times.retain(|&time| up_to.is_none_or(|up_to| time < up_to));
            prop_assert_eq!(rows.iter().filter(|row| !row.1).map(|row| row.0).collect::<Vec<_>>(), changed_times);
            prop_assert_eq!(sequencer.is_finished(), up_to.is_some());
        }
    }
}
