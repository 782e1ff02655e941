//! `LOAD GENERATOR KEY VALUE`: a topic that needs no other system, so the simulator can run it.
//!
//! Its record `n` has the key `n % 10` and the value `n`, and is in partition `n % 3` at the offset `n`. So each key moves between the
//! partitions, and each partition has gaps. Each partition delivers its records late at random.

use std::time::Duration;

use tidemark_runtime::thread::sleep;

use super::topic::{Record, Topic, TopicStatus};
use crate::error::SourceResult;

const PARTITION_COUNT: usize = 3;
const KEY_COUNT: i64 = 10;
const APPEND_INTERVAL: Duration = Duration::from_millis(100);
const APPENDED_RECORD_COUNT: i64 = 7;

#[derive(Default)]
pub struct GeneratedTopic {
    record_count: i64,
    /// The position of each assigned partition, and the offset before which its records have arrived.
    partitions: Vec<(i64, i64)>,
}

impl Topic for GeneratedTopic {
    fn fetch_status(&mut self) -> SourceResult<TopicStatus> {
        Ok(TopicStatus { topic_id: String::new(), end_offsets: vec![self.record_count; PARTITION_COUNT] })
    }

    fn fetch_start_offsets(&mut self, partition_count: usize) -> SourceResult<Vec<i64>> {
        Ok(vec![0; partition_count])
    }

    fn fetch_tombstone_retention(&mut self) -> SourceResult<Option<Duration>> {
        Ok(None)
    }

    fn assign_partitions(&mut self, offsets: &[i64]) -> SourceResult<()> {
        self.record_count = offsets.iter().copied().fold(self.record_count, i64::max);
        self.partitions.extend(offsets.iter().map(|offset| (*offset, *offset)));
        Ok(())
    }

    fn receive_record(&mut self, partition: usize) -> SourceResult<Option<Record>> {
        let (position, arrived_offset) = &mut self.partitions[partition];
        let offset = (*position..*arrived_offset).find(|offset| *offset as usize % PARTITION_COUNT == partition);
        *position = offset.map_or(*arrived_offset, |offset| offset + 1);
        Ok(offset.map(|offset| Record {
            partition,
            offset,
            timestamp_ms: offset,
            key: Some((offset % KEY_COUNT).to_string().into()),
            value: Some(format!(r#"{{"value": {offset}}}"#).into()),
        }))
    }

    fn list_positions(&mut self) -> SourceResult<Vec<i64>> {
        Ok(self.partitions.iter().map(|(position, _)| *position).collect())
    }

    fn wait_for_records(&mut self, timeout: Duration) {
        sleep(timeout.min(APPEND_INTERVAL));
        self.record_count += APPENDED_RECORD_COUNT;
        for (_, arrived_offset) in self.partitions.iter_mut().filter(|_| rand::random()) {
            *arrived_offset = self.record_count;
        }
    }
}
