//! Merges the partitions of a topic into one sequence. A key moves to another partition when the topic grows or a producer has another
//! partitioner, so the last record of a key is defined only by an order between partitions: that of their timestamps.
//!
//! # Invariant
//!
//! A record is released only if it has the least timestamp among the next records of all partitions, as far as those were in the topic
//! when it was received.
//!
//! The reader works in *rounds*: it receives records, and then fetches the end offsets. All that was in the topic when a record of a
//! round was received precedes those offsets. So a partition without a buffered record blocks that record until it has reached them.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use tidemark_repr::planted;

use super::topic::Record;

/// A partition that lags by more rounds keeps only every second, which can only delay a release.
const MAX_PENDING_ROUND_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Round {
    number: u64,
    /// The wall clock before its end offsets were requested.
    time_us: i64,
}

struct Partition {
    /// Each has the number of the round in which it was received.
    records: VecDeque<(u64, Record)>,
    buffered_bytes: usize,
    /// All records before this offset have been received.
    position: i64,
    /// The last round whose end offset the released records have reached.
    complete_round: Round,
    /// Later rounds, with their end offsets.
    pending_rounds: VecDeque<(Round, i64)>,
}

impl Partition {
    fn get_released_offset(&self) -> i64 {
        self.records.front().map_or(self.position, |(_, record)| record.offset)
    }

    fn complete_rounds(&mut self) {
        let offset = self.get_released_offset();
        while let Some((round, _)) = self.pending_rounds.pop_front_if(|(_, end_offset)| *end_offset <= offset) {
            self.complete_round = round;
        }
    }
}

/// A pure state machine.
pub struct Merger {
    partitions: Vec<Partition>,
    last_round: Round,
    /// If false, no partition waits for another.
    is_ordered: bool,
    has_gap: bool,
}

impl Merger {
    /// Creates a merger without partitions, for a table that has all records from before `complete_time_us`.
    pub fn new(is_ordered: bool, complete_time_us: i64) -> Self {
        Self {
            partitions: Vec::new(),
            last_round: Round { number: 0, time_us: complete_time_us },
            is_ordered,
            has_gap: false,
        }
    }

    pub fn get_partition_count(&self) -> usize {
        self.partitions.len()
    }

    /// Appends partitions that are read from `offsets`.
    pub fn add_partitions(&mut self, offsets: &[i64]) {
        self.partitions.extend(offsets.iter().map(|offset| Partition {
            records: VecDeque::new(),
            buffered_bytes: 0,
            position: *offset,
            complete_round: self.last_round,
            pending_rounds: VecDeque::new(),
        }));
    }

    pub fn get_buffered_bytes(&self, partition: usize) -> usize {
        self.partitions[partition].buffered_bytes
    }

    /// Returns the offset of `partition` before which all records have been received.
    pub fn get_position(&self, partition: usize) -> i64 {
        self.partitions[partition].position
    }

    /// Declares that `partition` has no further committed record before `position`.
    pub fn advance_position(&mut self, partition: usize, position: i64) {
        let partition = &mut self.partitions[partition];
        self.has_gap |= position > partition.position;
        partition.position = partition.position.max(position);
    }

    /// Returns whether an offset without a record has been passed since the last call.
    pub fn take_gap(&mut self) -> bool {
        std::mem::take(&mut self.has_gap)
    }

    /// Buffers the next record of its partition.
    pub fn push_record(&mut self, record: Record) {
        debug_assert!(record.offset >= self.get_position(record.partition), "the offsets of a partition increase");
        self.advance_position(record.partition, record.offset);
        let partition = &mut self.partitions[record.partition];
        partition.position = record.offset + 1;
        partition.buffered_bytes += record.get_byte_size();
        partition.records.push_back((self.last_round.number + 1, record));
    }

    /// Ends a round with the `end_offsets` that were requested at `time_us`, after its last record. Returns the released records.
    pub fn finish_round(&mut self, end_offsets: &[i64], time_us: i64) -> Vec<Record> {
        assert_eq!(end_offsets.len(), self.partitions.len());
        self.last_round = Round { number: self.last_round.number + 1, time_us };
        for (Partition { pending_rounds, .. }, end_offset) in self.partitions.iter_mut().zip(end_offsets) {
            if pending_rounds.len() == MAX_PENDING_ROUND_COUNT {
                *pending_rounds = pending_rounds.iter().copied().step_by(2).collect();
            }
            pending_rounds.push_back((self.last_round, *end_offset));
        }
        let records = self.release_records();
        self.partitions.iter_mut().for_each(Partition::complete_rounds);
        records
    }

    fn release_records(&mut self) -> Vec<Record> {
        let is_ordered = self.is_ordered && !planted::is_active("topic-merge-skips-slow-partition");
        // Enters the next record of a partition into `heads`, and returns the last round that the partition does not block.
        let offer_head = |heads: &mut BinaryHeap<_>, partition: &mut Partition| {
            partition.complete_rounds();
            let head = partition.records.front();
            heads.extend(head.map(|(round, record)| Reverse((record.timestamp_ms, record.partition, *round))));
            if head.is_none() && is_ordered { partition.complete_round.number } else { u64::MAX }
        };
        let (mut heads, mut records) = (BinaryHeap::new(), Vec::new());
        let mut max_round =
            self.partitions.iter_mut().map(|partition| offer_head(&mut heads, partition)).fold(u64::MAX, u64::min);
        while let Some(Reverse((_, index, _))) = heads.pop().filter(|Reverse((.., round))| *round <= max_round) {
            let partition = &mut self.partitions[index];
            let (_, record) = partition.records.pop_front().expect("a head is buffered");
            partition.buffered_bytes -= record.get_byte_size();
            records.push(record);
            max_round = max_round.min(offer_head(&mut heads, partition));
        }
        records
    }

    /// Returns the offset of each partition before which exactly the released records lie.
    pub fn list_released_offsets(&self) -> Vec<i64> {
        if planted::is_active("topic-offset-includes-buffered-records") {
            return self.partitions.iter().map(|partition| partition.position).collect();
        }
        self.partitions.iter().map(Partition::get_released_offset).collect()
    }

    /// Returns a time of the wall clock before which no unreleased record was appended.
    pub fn get_complete_time_us(&self) -> i64 {
        self.partitions.iter().map(|partition| partition.complete_round).fold(self.last_round, Round::min).time_us
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn records_are_released_in_append_order_however_partitions_lag() {
        for seed in 0..50 {
            let (mut random, mut merger) = (StdRng::seed_from_u64(seed), Merger::new(true, 0));
            let (mut unreceived, mut end_offsets) = (Vec::<VecDeque<Record>>::new(), Vec::new());
            let (mut appended, mut released_count) = (Vec::new(), 0);
            for round in 1..=500 {
                if round % 100 == 1 {
                    unreceived.push(VecDeque::new());
                    end_offsets.push(0);
                    merger.add_partitions(&[0]);
                }
                for _ in 0..random.random_range(0..4) {
                    let partition = random.random_range(0..unreceived.len());
                    let (offset, timestamp_ms) =
                        (end_offsets[partition] + random.random_range(0..2), appended.len() as i64);
                    unreceived[partition].push_back(Record { partition, offset, timestamp_ms, ..Record::default() });
                    end_offsets[partition] = offset + 1;
                    appended.push((partition, offset, round));
                }
                for (partition, records) in unreceived.iter_mut().enumerate() {
                    let is_delayed = random.random_bool(if partition == 1 { 0.99 } else { 0.5 });
                    let count = if is_delayed { 0 } else { random.random_range(0..=records.len()) };
                    records
                        .drain(..if round == 500 { records.len() } else { count })
                        .for_each(|record| merger.push_record(record));
                }
                for record in merger.finish_round(&end_offsets, round) {
                    assert_eq!(record.timestamp_ms, released_count as i64, "seed {seed}");
                    released_count += 1;
                }
                let (offsets, complete_time_us) = (merger.list_released_offsets(), merger.get_complete_time_us());
                for (index, (partition, offset, time_us)) in appended.iter().enumerate() {
                    assert_eq!(*offset < offsets[*partition], index < released_count);
                    assert!(index < released_count || *time_us > complete_time_us);
                }
            }
            assert_eq!((released_count, merger.get_complete_time_us()), (appended.len(), 500));
        }
    }
}
