//! A topic of a Kafka cluster. The consumer joins no group and commits no offset, so the cluster keeps nothing for a source.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use rdkafka::consumer::base_consumer::PartitionQueue;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::{Message, Offset, TopicPartitionList};
use tokio::time::Instant;

use super::client::{ErrorRecorder, KafkaCredentials, REQUEST_TIMEOUT, StatusClient, build_config, create_consumer};
use super::reader::REFRESH_REMEDY;
use super::topic::{Record, Topic, TopicStatus};
use crate::error::{SourceError, SourceResult, build_connection_error};

const SETTINGS: [(&str, &str); 11] = [
    // librdkafka requires one for an assignment.
    ("group.id", "tidemark"),
    ("enable.auto.commit", "false"),
    ("enable.auto.offset.store", "false"),
    ("isolation.level", "read_committed"),
    // The default skips deleted offsets.
    ("auto.offset.reset", "error"),
    ("check.crcs", "true"),
    ("enable.partition.eof", "true"),
    // The queue of each partition is refilled below this size.
    ("queued.max.messages.kbytes", "2048"),
    // With the default of 1 s, a full queue is empty long before the next fetch.
    ("fetch.queue.backoff.ms", "5"),
    // A partition with a backlog waits this long for a fetch of idle partitions of the same broker.
    ("fetch.wait.max.ms", "50"),
    ("fetch.max.bytes", "16777216"),
];
const SETTINGS_REFRESH_INTERVAL: Duration = Duration::from_secs(30);

struct AssignedPartition {
    queue: PartitionQueue<ErrorRecorder>,
    /// The offset of the last end-of-partition event. Unlike librdkafka's position, it passes a batch that compaction has emptied.
    end_offset: i64,
}

pub struct BrokerTopic {
    partitions: Vec<AssignedPartition>,
    consumer: Arc<BaseConsumer<ErrorRecorder>>,
    status_client: StatusClient,
    /// Has a message if a queue has become non-empty.
    wakeups: (SyncSender<()>, Receiver<()>),
    /// The last result of [`StatusClient::fetch_tombstone_retention`], with its time.
    tombstone_retention: Option<(Instant, Option<Duration>)>,
}

impl BrokerTopic {
    pub fn open(credentials: &KafkaCredentials, topic: String) -> SourceResult<Self> {
        let mut config = build_config(credentials);
        config.extend(SETTINGS.map(|(name, value)| (name.to_owned(), value.to_owned())));
        Ok(Self {
            partitions: Vec::new(),
            consumer: Arc::new(create_consumer(&config)?),
            status_client: StatusClient::new(credentials.clone(), topic)?,
            wakeups: sync_channel(1),
            tombstone_retention: None,
        })
    }

    fn handle_event(&mut self, partition: usize, event: KafkaError) -> SourceResult<()> {
        let reason = self.consumer.context().last_reason.lock().clone();
        match event {
            KafkaError::PartitionEOF(_) => {
                let offset = reason.split_once("at offset ").and_then(|(_, rest)| rest.split(' ').next()?.parse().ok());
                self.partitions[partition].end_offset = offset.ok_or_else(|| build_connection_error(&reason))?;
                Ok(())
            }
            KafkaError::MessageConsumption(RDKafkaErrorCode::AutoOffsetReset | RDKafkaErrorCode::LogTruncation) => {
                let message = format!("partition {partition} has lost records to retention or truncation: {reason}");
                Err(SourceError::new_fatal(message, REFRESH_REMEDY))
            }
            // librdkafka would continue after a corrupt batch.
            _ => Err(build_connection_error(format_args!("partition {partition}: {reason}")).into()),
        }
    }
}

impl Topic for BrokerTopic {
    fn fetch_status(&mut self) -> SourceResult<TopicStatus> {
        // These events concern connections, which librdkafka reopens, and the unused group.
        while let Some(event) = self.consumer.poll(Duration::ZERO) {
            if event.is_ok() {
                return Err(build_connection_error("a record has bypassed the queue of its partition").into());
            }
        }
        Ok(self.status_client.fetch_status()?)
    }

    fn fetch_start_offsets(&mut self, partition_count: usize) -> SourceResult<Vec<i64>> {
        Ok(self.status_client.fetch_offsets(partition_count, Offset::Beginning)?)
    }

    fn fetch_tombstone_retention(&mut self) -> SourceResult<Option<Duration>> {
        if self.tombstone_retention.is_none_or(|(time, _)| time.elapsed() > SETTINGS_REFRESH_INTERVAL) {
            self.tombstone_retention = Some((Instant::now(), self.status_client.fetch_tombstone_retention()?));
        }
        Ok(self.tombstone_retention.and_then(|(_, retention)| retention))
    }

    fn assign_partitions(&mut self, offsets: &[i64]) -> SourceResult<()> {
        let (topic, mut assignment) = (&self.status_client.topic, TopicPartitionList::new());
        // The consumer would learn of new partitions only after minutes.
        self.consumer.fetch_metadata(Some(topic), REQUEST_TIMEOUT).map_err(build_connection_error)?;
        for offset in offsets {
            let (partition, wakeups) = (self.partitions.len() as i32, self.wakeups.0.clone());
            // A queue that is split off before the assignment gets all records of its partition.
            let mut queue = self.consumer.split_partition_queue(topic, partition).expect("the client is a consumer");
            queue.set_nonempty_callback(move || wakeups.try_send(()).unwrap_or_default());
            self.partitions.push(AssignedPartition { queue, end_offset: *offset });
            assignment
                .add_partition_offset(topic, partition, Offset::Offset(*offset))
                .map_err(build_connection_error)?;
        }
        Ok(self.consumer.incremental_assign(&assignment).map_err(build_connection_error)?)
    }

    fn receive_record(&mut self, partition: usize) -> SourceResult<Option<Record>> {
        loop {
            let event = match self.partitions[partition].queue.poll(Duration::ZERO).transpose() {
                Ok(message) => {
                    return Ok(message.map(|message| Record {
                        partition,
                        offset: message.offset(),
                        timestamp_ms: message.timestamp().to_millis().unwrap_or(0),
                        key: message.key().map(Vec::from),
                        value: message.payload().map(Vec::from),
                    }));
                }
                Err(event) => event,
            };
            self.handle_event(partition, event)?;
        }
    }

    fn list_positions(&mut self) -> SourceResult<Vec<i64>> {
        let mut positions = Vec::from_iter(self.partitions.iter().map(|partition| partition.end_offset));
        for element in self.consumer.position().map_err(build_connection_error)?.elements() {
            if let Offset::Offset(offset) = element.offset() {
                let position = &mut positions[element.partition() as usize];
                *position = offset.max(*position);
            }
        }
        Ok(positions)
    }

    fn wait_for_records(&mut self, timeout: Duration) {
        self.wakeups.1.recv_timeout(timeout).unwrap_or_default();
    }
}
