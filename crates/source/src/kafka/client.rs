//! The settings of all librdkafka clients, and the requests about a topic. Those have a client of their own, because a broker answers
//! the requests of a connection in order, and a fetch waits for records.

use std::ffi::{CStr, CString};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rdkafka::admin::{AdminClient, AdminOptions, ResourceSpecifier};
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::consumer::{BaseConsumer, Consumer, ConsumerContext};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::types::{RDKafkaAdminOp, RDKafkaRespErr};
use rdkafka::{ClientConfig, ClientContext, Offset, TopicPartitionList, bindings};
use scopeguard::guard;
use tidemark_catalog::{Credentials, KafkaConnection};
use tidemark_repr::{SqlError, SqlResult, SqlState};
use tidemark_runtime::task::spawn_blocking;
use tidemark_runtime::thread::block_on;
use tokio::sync::Semaphore;

use super::topic::TopicStatus;
use crate::error::build_connection_error;

pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Kafka's default of `delete.retention.ms`, for a client that may not read the settings of its topic.
const DEFAULT_TOMBSTONE_RETENTION: Duration = Duration::from_hours(24);
/// The most requests that the statements of one frontend have in flight, and the most clients that stay open for them.
const MAX_CLIENT_COUNT: usize = 8;

pub type KafkaCredentials = Credentials<KafkaConnection>;

pub fn build_config(Credentials { connection, password }: &KafkaCredentials) -> ClientConfig {
    let mut config = ClientConfig::new();
    let transport = if connection.uses_tls { "ssl" } else { "plaintext" };
    config
        .set("bootstrap.servers", &connection.brokers)
        .set("security.protocol", transport)
        .set("client.id", "tidemark")
        .set("allow.auto.create.topics", "false")
        .set("enable.metrics.push", "false")
        .set("socket.keepalive.enable", "true")
        .set("socket.nagle.disable", "true")
        .set("reconnect.backoff.max.ms", "1000");
    if let Some(pem) = &connection.certificate_authority {
        config.set("ssl.ca.pem", pem);
    }
    if let Some((sasl, password)) = connection.sasl.as_ref().zip(password.as_ref()) {
        config
            .set("security.protocol", format!("sasl_{transport}"))
            .set("sasl.mechanism", &sasl.mechanism)
            .set("sasl.username", &sasl.user)
            .set("sasl.password", password.expose_value());
    }
    config
}

/// Keeps the text of the last error event, of which `rdkafka` returns only the code.
#[derive(Default)]
pub struct ErrorRecorder {
    pub last_reason: Mutex<String>,
}

impl ClientContext for ErrorRecorder {
    /// Each attempt to connect would log an error. `tidemark.sources` has the cause instead.
    fn log(&self, _level: RDKafkaLogLevel, facility: &str, message: &str) {
        tracing::debug!(facility, message);
    }

    fn error(&self, error: KafkaError, reason: &str) {
        if error.rdkafka_error_code() != Some(RDKafkaErrorCode::AllBrokersDown) {
            reason.clone_into(&mut self.last_reason.lock());
        }
    }
}

impl ConsumerContext for ErrorRecorder {}

pub fn create_consumer(config: &ClientConfig) -> SqlResult<BaseConsumer<ErrorRecorder>> {
    config.create_with_context(ErrorRecorder::default()).map_err(|error| match error {
        // Its last field is the value, which can be a password.
        KafkaError::ClientConfig(_, _, name, _) => build_connection_error(format_args!("{name} is invalid")),
        error => build_connection_error(error),
    })
}

/// Sends blocking requests about one topic.
pub struct StatusClient {
    client: BaseConsumer<ErrorRecorder>,
    credentials: KafkaCredentials,
    pub topic: String,
}

impl StatusClient {
    pub fn new(credentials: KafkaCredentials, topic: String) -> SqlResult<Self> {
        // A committed record can follow an open transaction, so the end of a partition is its high watermark.
        let client = create_consumer(build_config(&credentials).set("isolation.level", "read_uncommitted"))?;
        Ok(Self { client, credentials, topic })
    }

    pub fn fetch_status(&self) -> SqlResult<TopicStatus> {
        let result = self.describe_topic().and_then(|(topic_id, partition_count)| {
            Ok(TopicStatus { topic_id, end_offsets: self.fetch_offsets(partition_count, Offset::End)? })
        });
        // A request only times out. The cause, such as a refused password, is an event.
        let event_timeout = if result.is_ok() { Duration::ZERO } else { Duration::from_millis(1) };
        while self.client.poll(event_timeout).is_some() {}
        let reason = std::mem::take(&mut *self.client.context().last_reason.lock());
        result.map_err(|error| match reason.is_empty() || error.state == SqlState::UNDEFINED_OBJECT {
            true => error,
            false => build_connection_error(reason),
        })
    }

    /// Resolves the logical offset `bound` in each of the first `partition_count` partitions.
    pub fn fetch_offsets(&self, partition_count: usize, bound: Offset) -> SqlResult<Vec<i64>> {
        let mut request = TopicPartitionList::new();
        request.add_partition_range(&self.topic, 0, partition_count as i32 - 1);
        request.set_all_offsets(bound).map_err(build_connection_error)?;
        let reply = self.client.offsets_for_times(request, REQUEST_TIMEOUT).map_err(build_connection_error)?;
        let mut elements = reply.elements();
        elements.sort_by_key(|element| element.partition());
        let offsets = elements.iter().map(|element| match element.error().map(|()| element.offset()) {
            Ok(Offset::Offset(offset)) => Ok(offset),
            result => Err(build_connection_error(format_args!("partition {} reports {result:?}", element.partition()))),
        });
        offsets.collect()
    }

    /// Returns the identifier of the topic and its number of partitions. `rdkafka` has no safe function for the former.
    fn describe_topic(&self) -> SqlResult<(String, usize)> {
        use bindings::*;
        let (client, name) =
            (self.client.client().native_ptr(), CString::new(&*self.topic).map_err(build_connection_error)?);
        // The default is the controller, which some brokers do not name. This one has just answered.
        let metadata =
            self.client.fetch_metadata(Some(&self.topic), REQUEST_TIMEOUT).map_err(build_connection_error)?;
        let broker_id =
            metadata.brokers().iter().map(|broker| broker.id()).max_by_key(|id| *id == metadata.orig_broker_id());
        let broker_id = broker_id.ok_or_else(|| build_connection_error("the cluster lists no broker"))?;
        // SAFETY: `client` outlives this block, and each object created here is destroyed once, by its guard. All other pointers
        // belong to `event`, and nothing that is returned borrows from them.
        unsafe {
            let queue = guard(rd_kafka_queue_new(client), |queue| rd_kafka_queue_destroy(queue));
            let options = rd_kafka_AdminOptions_new(client, RDKafkaAdminOp::RD_KAFKA_ADMIN_OP_DESCRIBETOPICS);
            let options = guard(options, |options| rd_kafka_AdminOptions_destroy(options));
            rd_kafka_AdminOptions_set_request_timeout(
                *options,
                REQUEST_TIMEOUT.as_millis() as i32,
                std::ptr::null_mut(),
                0,
            );
            rd_kafka_AdminOptions_set_broker(*options, broker_id, std::ptr::null_mut(), 0);
            let topics = rd_kafka_TopicCollection_of_topic_names(&mut name.as_ptr(), 1);
            let topics = guard(topics, |topics| rd_kafka_TopicCollection_destroy(topics));
            rd_kafka_DescribeTopics(client, *topics, *options, *queue);
            let event = rd_kafka_queue_poll(*queue, 2 * REQUEST_TIMEOUT.as_millis() as i32);
            if event.is_null() {
                return Err(build_connection_error("the request for the topic has timed out"));
            }
            let event = guard(event, |event| rd_kafka_event_destroy(event));
            if rd_kafka_event_error(*event) != RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR {
                return Err(build_connection_error(
                    CStr::from_ptr(rd_kafka_event_error_string(*event)).to_string_lossy(),
                ));
            }
            let (mut topic_count, mut partition_count) = (0, 0);
            let topics =
                rd_kafka_DescribeTopics_result_topics(rd_kafka_event_DescribeTopics_result(*event), &mut topic_count);
            if topic_count != 1 {
                return Err(build_connection_error(format_args!(
                    "a broker has described {topic_count} topics instead of one"
                )));
            }
            let error = rd_kafka_TopicDescription_error(*topics);
            if rd_kafka_error_code(error) != RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR {
                let cause = CStr::from_ptr(rd_kafka_error_string(error)).to_string_lossy();
                return Err(SqlError::new(
                    SqlState::UNDEFINED_OBJECT,
                    format!("cannot read topic \"{}\": {cause}", self.topic),
                ));
            }
            rd_kafka_TopicDescription_partitions(*topics, &mut partition_count);
            let id = rd_kafka_TopicDescription_topic_id(*topics);
            let (high, low) = (rd_kafka_Uuid_most_significant_bits(id), rd_kafka_Uuid_least_significant_bits(id));
            Ok((format!("{high:016x}{low:016x}"), partition_count))
        }
    }

    /// Returns `delete.retention.ms`, unless the topic is known not to be compacted.
    pub fn fetch_tombstone_retention(&self) -> SqlResult<Option<Duration>> {
        let admin: AdminClient<_> = build_config(&self.credentials).create().map_err(build_connection_error)?;
        let options = AdminOptions::new().request_timeout(Some(REQUEST_TIMEOUT));
        let reply = block_on(admin.describe_configs(&[ResourceSpecifier::Topic(&self.topic)], &options));
        let settings = reply.map_err(build_connection_error)?.pop().and_then(Result::ok);
        let get_setting = |name| settings.as_ref()?.get(name)?.value.as_deref();
        let retention_ms = get_setting("delete.retention.ms").and_then(|text| text.parse().ok());
        let is_compacted = get_setting("cleanup.policy").is_none_or(|policy| policy.contains("compact"));
        Ok(is_compacted.then(|| retention_ms.map_or(DEFAULT_TOMBSTONE_RETENTION, Duration::from_millis)))
    }
}

/// The clients that statements use.
pub struct ClientCache {
    permits: Arc<Semaphore>,
    /// The least recently used comes first.
    idle_clients: Arc<Mutex<Vec<StatusClient>>>,
}

impl Default for ClientCache {
    fn default() -> Self {
        Self { permits: Arc::new(Semaphore::new(MAX_CLIENT_COUNT)), idle_clients: Arc::default() }
    }
}

impl ClientCache {
    /// Returns a status of `topic` that is at least as recent as the start of this call.
    pub async fn fetch_status(&self, credentials: KafkaCredentials, topic: String) -> SqlResult<TopicStatus> {
        let (permit, idle_clients) = (self.permits.clone().acquire_owned().await, self.idle_clients.clone());
        let request = spawn_blocking(move || {
            let _permit = permit;
            let is_suitable = |client: &mut StatusClient| client.credentials == credentials && client.topic == topic;
            let idle_client = idle_clients.lock().extract_if(.., is_suitable).next();
            let client = idle_client.map_or_else(|| StatusClient::new(credentials, topic), Ok)?;
            let status = client.fetch_status()?;
            let mut idle_clients = idle_clients.lock();
            idle_clients.push(client);
            // Its destructor waits for threads, so it runs without the lock.
            let _evicted = (idle_clients.len() > MAX_CLIENT_COUNT).then(|| idle_clients.remove(0));
            drop(idle_clients);
            Ok(status)
        });
        request.await.map_err(build_connection_error)?
    }
}
