//! The interface of a topic, which a Kafka cluster and a generator implement.

use std::time::Duration;

use tidemark_catalog::Source;

use crate::Progress;
use crate::error::SourceResult;

/// A committed record.
#[derive(Debug, Default)]
pub struct Record {
    pub partition: usize,
    pub offset: i64,
    pub timestamp_ms: i64,
    pub key: Option<Vec<u8>>,
    /// `None` for a tombstone.
    pub value: Option<Vec<u8>>,
}

impl Record {
    pub fn get_byte_size(&self) -> usize {
        size_of::<Self>() + self.key.iter().chain(&self.value).map(Vec::len).sum::<usize>()
    }
}

/// What the brokers report about a topic.
#[derive(Clone, Debug)]
pub struct TopicStatus {
    /// It changes when the topic is created again.
    pub topic_id: String,
    /// The high watermark of each partition, which is also beyond the records of open transactions.
    pub end_offsets: Vec<i64>,
}

impl TopicStatus {
    /// Returns whether `offsets`, of which the missing ones are 0, are at or beyond the end of each partition.
    pub fn is_covered_by(&self, offsets: &[i64]) -> bool {
        self.end_offsets.iter().enumerate().all(|(partition, end)| offsets.get(partition).unwrap_or(&0) >= end)
    }

    /// Returns whether `source` has all records before the end offsets. `progress` must be of the same timestamp.
    pub fn is_reached(&self, progress: &Progress, source: &Source) -> bool {
        source.state.as_ref() == Some(&self.topic_id) && self.is_covered_by(&parse_offsets(progress))
    }
}

/// Formats the next offset of each partition as an SQL array.
pub fn format_offsets(offsets: &[i64]) -> String {
    format!("{{{}}}", Vec::from_iter(offsets.iter().map(i64::to_string)).join(","))
}

/// The inverse of [`format_offsets`].
pub fn parse_offsets(progress: &Progress) -> Vec<i64> {
    let elements = progress.offset.as_deref().unwrap_or_default().trim_matches(['{', '}']).split_terminator(',');
    elements.map(|element| element.parse().expect("only the source writes its progress table")).collect()
}

/// One reader's access to a topic. The calls block.
pub trait Topic {
    /// Returns a status that is at least as recent as the start of this call.
    fn fetch_status(&mut self) -> SourceResult<TopicStatus>;

    /// Returns the first retained offset of each of the first `partition_count` partitions.
    fn fetch_start_offsets(&mut self, partition_count: usize) -> SourceResult<Vec<i64>>;

    /// Returns the time for which compaction keeps a tombstone, or `None` if the topic is not compacted.
    fn fetch_tombstone_retention(&mut self) -> SourceResult<Option<Duration>>;

    /// Starts reading further partitions, which follow the assigned ones, at `offsets`.
    fn assign_partitions(&mut self, offsets: &[i64]) -> SourceResult<()>;

    /// Returns the next record of `partition`, if it has arrived.
    fn receive_record(&mut self, partition: usize) -> SourceResult<Option<Record>>;

    /// Returns an offset for each assigned partition before which all committed records have been returned. Transaction markers,
    /// aborted records and compacted ones advance it too.
    fn list_positions(&mut self) -> SourceResult<Vec<i64>>;

    /// Waits for at most `timeout` until a partition that had no record may have one.
    fn wait_for_records(&mut self, timeout: Duration);
}
