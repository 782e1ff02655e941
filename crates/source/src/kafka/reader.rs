//! Reads a topic in rounds, and detects the ways in which Kafka drops records without an error. Each check uses a status that is later
//! than the records of its round, and precedes their release.

use std::time::Duration;

use tidemark_runtime::thread::sleep;
use tidemark_runtime::timing::BACKGROUND_INTERVAL;

use super::merger::Merger;
use super::topic::{Record, Topic, TopicStatus};
use crate::error::{SourceError, SourceResult, build_connection_error};
use crate::supervisor::read_clock_us;

/// The size of the buffered records of all partitions, apart from one record of each.
const MAX_BUFFERED_BYTES: usize = 8 << 20;
/// The pause before a round that follows one without a backlog. It limits the rate of requests for the status.
const ROUND_INTERVAL: Duration = Duration::from_millis(5);
pub const REFRESH_REMEDY: &str =
    "Run ALTER SOURCE ... REFRESH, which replaces all rows with those that the topic has now.";

/// Where an earlier epoch has stopped.
pub struct Checkpoint {
    pub topic_id: String,
    /// The next offset of each partition.
    pub offsets: Vec<i64>,
    /// No later record was appended before this time of the wall clock. During the first snapshot, it is the start of that.
    pub complete_time_us: i64,
}

/// The records that one round has released.
pub struct Segment {
    pub records: Vec<Record>,
    /// The state after them.
    pub checkpoint: Checkpoint,
    /// Whether that includes all records from before the start of the reader.
    pub has_caught_up: bool,
}

pub struct Reader<T> {
    topic: T,
    merger: Merger,
    has_key: bool,
    first_status: TopicStatus,
    has_backlog: bool,
}

impl<T: Topic> Reader<T> {
    /// Starts at `checkpoint`, or else at the first retained records. `has_key` tells whether later records replace earlier ones.
    pub fn start(mut topic: T, checkpoint: Option<Checkpoint>, has_key: bool) -> SourceResult<Self> {
        let (time_us, mut first_status) = (read_clock_us(), topic.fetch_status()?);
        let (offsets, complete_time_us) = match checkpoint {
            Some(Checkpoint { topic_id, offsets, complete_time_us }) => {
                first_status.topic_id = topic_id;
                (offsets, complete_time_us)
            }
            None => (topic.fetch_start_offsets(first_status.end_offsets.len())?, time_us),
        };
        let mut reader =
            Self { topic, merger: Merger::new(has_key, complete_time_us), has_key, first_status, has_backlog: true };
        reader.add_partitions(&offsets)?;
        Ok(reader)
    }

    fn add_partitions(&mut self, offsets: &[i64]) -> SourceResult<()> {
        self.merger.add_partitions(offsets);
        self.topic.assign_partitions(offsets)
    }

    /// Runs one round. It returns after about a second even if the topic is idle.
    pub fn read_segment(&mut self) -> SourceResult<Segment> {
        if !std::mem::take(&mut self.has_backlog) {
            sleep(ROUND_INTERVAL);
            self.topic.wait_for_records(BACKGROUND_INTERVAL);
        }
        // The status can name the cause of a failure more exactly.
        let result = self.receive_records();
        let (time_us, status) = (read_clock_us(), self.topic.fetch_status()?);
        self.apply_status(&status).and(result)?;
        if self.merger.take_gap() && self.has_key {
            self.check_tombstone_retention(time_us)?;
        }
        let records = self.merger.finish_round(&status.end_offsets, time_us);
        // A full buffer that waits for another partition is no reason to start the next round.
        self.has_backlog &= !records.is_empty();
        let (offsets, complete_time_us) = (self.merger.list_released_offsets(), self.merger.get_complete_time_us());
        let has_caught_up = self.first_status.is_covered_by(&offsets);
        Ok(Segment {
            records,
            checkpoint: Checkpoint { topic_id: status.topic_id, offsets, complete_time_us },
            has_caught_up,
        })
    }

    fn receive_records(&mut self) -> SourceResult<()> {
        let partition_count = self.merger.get_partition_count();
        for partition in 0..partition_count {
            let has_room =
                |merger: &Merger| merger.get_buffered_bytes(partition) < MAX_BUFFERED_BYTES / partition_count;
            while has_room(&self.merger)
                && let Some(record) = self.topic.receive_record(partition)?
            {
                self.merger.push_record(record);
            }
            self.has_backlog |= !has_room(&self.merger);
        }
        for (partition, position) in self.topic.list_positions()?.into_iter().enumerate() {
            self.merger.advance_position(partition, position);
        }
        Ok(())
    }

    /// Checks that the topic still has the records that were received, and starts reading its new partitions.
    fn apply_status(&mut self, status: &TopicStatus) -> SourceResult<()> {
        if status.topic_id != self.first_status.topic_id {
            return Err(SourceError::new_fatal(
                "the topic was deleted and created again, or is in another cluster",
                REFRESH_REMEDY,
            ));
        }
        let Some((end_offsets, new_partitions)) =
            status.end_offsets.split_at_checked(self.merger.get_partition_count())
        else {
            return Err(build_connection_error("a broker reports fewer partitions than before").into());
        };
        for (partition, end_offset) in end_offsets.iter().enumerate() {
            let position = self.merger.get_position(partition);
            if *end_offset < position {
                let message = format!("partition {partition} was truncated from offset {position} to {end_offset}");
                return Err(SourceError::new_fatal(message, REFRESH_REMEDY));
            }
        }
        if new_partitions.is_empty() { Ok(()) } else { self.add_partitions(&vec![0; new_partitions.len()]) }
    }

    /// Fails if a missing offset can have been a tombstone that compaction has removed.
    fn check_tombstone_retention(&mut self, time_us: i64) -> SourceResult<()> {
        let lag = Duration::from_micros((time_us - self.merger.get_complete_time_us()).max(0) as u64);
        let Some(retention) = self.topic.fetch_tombstone_retention()?.filter(|retention| lag > *retention) else {
            return Ok(());
        };
        let message = format!(
            "compaction may have removed unread tombstones: the source lags by {} ms, and delete.retention.ms is {}",
            lag.as_millis(),
            retention.as_millis()
        );
        Err(SourceError::new_fatal(message, REFRESH_REMEDY))
    }
}
