//! Divides changes into parts of bounded size. This is all that flow control knows of the format of a batch.
//!
//! The parts of a batch depend only on that batch and on the size of a part. All streams of a replica therefore stop at
//! the same positions. Another replica can have other batches, so no stream resumes there inside a timestamp.

use std::collections::VecDeque;

use tidemark_repr::{Timestamp, UpdateBatch, planted};
use tidemark_store::Changes;

/// The start of a part in the changes of one replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Position {
    pub timestamp: Timestamp,
    /// Among the batches of `timestamp`.
    batch_index: u32,
    /// The number and the size of the earlier rows of that batch.
    row_count: u32,
    row_bytes: usize,
}

impl Position {
    /// Returns the position before all changes at `timestamp`.
    pub fn new(timestamp: Timestamp) -> Self {
        Self { timestamp, ..Self::default() }
    }

    pub fn is_inside_timestamp(self) -> bool {
        self != Self::new(self.timestamp)
    }

    /// Returns whether it follows the first `batch_count` batches of its timestamp.
    pub fn has_passed(self, batch_count: usize) -> bool {
        self.batch_index as usize >= batch_count
    }
}

/// The parts of some changes, from a position on.
pub(super) struct Parts {
    batches: VecDeque<UpdateBatch>,
    upper: Timestamp,
    part_bytes: usize,
    position: Position,
    /// The size of the changes of its timestamp before `position`.
    preceding_bytes: usize,
    /// The size of the changes of the last timestamp that follow `batches`.
    later_bytes: usize,
}

impl Parts {
    /// `changes` must begin with the whole timestamp of `start`.
    pub fn new(changes: Changes, start: Position, part_bytes: usize) -> Self {
        let mut batches = VecDeque::from(changes.batches);
        let skipped_bytes: usize = batches.drain(..start.batch_index as usize).map(|batch| batch.get_byte_size()).sum();
        if start.row_count > 0 {
            batches[0].rows.skip_prefix(start.row_count as usize, start.row_bytes);
        }
        let preceding_bytes = skipped_bytes + start.row_bytes;
        let mut parts =
            Self { batches, upper: changes.upper, part_bytes, position: start, preceding_bytes, later_bytes: 0 };
        parts.skip_empty_times();
        assert!(!start.is_inside_timestamp() || parts.position == start, "the changes lack the position {start:?}");
        parts
    }

    /// See [`Pass::with_surrounding_bytes`](super::pass::Pass::with_surrounding_bytes).
    pub fn add_surrounding_bytes(&mut self, earlier_bytes: usize, later_bytes: usize) {
        (self.preceding_bytes, self.later_bytes) = (self.preceding_bytes + earlier_bytes, later_bytes);
    }

    fn skip_empty_times(&mut self) {
        let timestamp = self.batches.front().map_or(self.upper, |batch| batch.timestamp);
        if timestamp != self.position.timestamp {
            (self.position, self.preceding_bytes) = (Position::new(timestamp), 0);
        }
    }

    /// Returns the position of the next part, or that of the upper after the last one.
    pub fn get_position(&self) -> Position {
        self.position
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Returns the size of the rest of the current timestamp, as a multiple of the size of its earlier parts.
    pub fn compute_remaining_ratio(&self) -> f64 {
        let remaining = self.batches.iter().take_while(|batch| batch.timestamp == self.position.timestamp);
        (remaining.map(UpdateBatch::get_byte_size).sum::<usize>() + self.later_bytes) as f64
            / self.preceding_bytes.max(1) as f64
    }

    /// Removes the next part. The last part of a batch has its errors.
    pub fn take_part(&mut self) -> Option<UpdateBatch> {
        let batch = self.batches.front_mut()?;
        if batch.rows.get_byte_size() > self.part_bytes {
            let rows = batch.rows.split_prefix(self.part_bytes);
            if !batch.rows.is_empty() {
                self.position.row_count += u32::try_from(rows.len()).expect("a batch has fewer than 2^32 rows");
                self.position.row_bytes += rows.get_byte_size();
                self.preceding_bytes += rows.get_byte_size();
                return Some(UpdateBatch::new(batch.timestamp, rows));
            }
            if !planted::is_active("lost-last-part") {
                batch.rows = rows;
            }
        }
        self.position = Position { batch_index: self.position.batch_index + 1, ..Position::new(batch.timestamp) };
        self.preceding_bytes += batch.get_byte_size();
        let part = self.batches.pop_front();
        self.skip_empty_times();
        part
    }
}

#[cfg(test)]
mod tests {
    use tidemark_repr::{Datum, Row, SqlError};

    use super::*;

    #[test]
    fn parts_are_the_same_from_every_position_and_have_each_update_once() {
        let build_batch = |(timestamp, row_count)| UpdateBatch {
            timestamp,
            rows: (0..row_count).map(|key| (Row::pack([Datum::Int(key * key)]), 1)).collect(),
            errors: vec![(SqlError::internal("error"), 1)],
        };
        let batches = [(5, 40), (5, 0), (5, 7), (8, 1), (9, 23)].map(build_batch);
        for part_bytes in 1..60 {
            let list_parts = |start: Position| {
                let batches = batches.iter().filter(|batch| batch.timestamp >= start.timestamp).cloned().collect();
                let mut parts = Parts::new(Changes { batches, upper: 12 }, start, part_bytes);
                let list = Vec::from_iter(std::iter::from_fn(|| Some((parts.get_position(), parts.take_part()?))));
                assert_eq!(parts.get_position(), Position::new(12));
                list
            };
            let parts = list_parts(Position::new(3));
            for (index, (position, part)) in parts.iter().enumerate() {
                assert_eq!(list_parts(*position), parts[index..]);
                assert!(part.rows.get_byte_size() < part_bytes + 10);
            }
            let rows = parts.iter().flat_map(|(_, part)| &part.rows);
            assert!(rows.eq(batches.iter().flat_map(|batch| &batch.rows)));
            assert_eq!(parts.iter().map(|(_, part)| part.errors.len()).sum::<usize>(), batches.len());
        }
    }
}
