//! A broker with one topic whose log a test edits. It shows what no installable broker does on demand: transactions, compaction,
//! retention and corruption. It speaks one version of each request that a consumer needs.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

pub const TOPIC: &str = "scans";
pub const PASSWORD: &str = "correct-horse";
const PRODUCER_ID: i64 = 7;

const FETCH: i16 = 1;
const LIST_OFFSETS: i16 = 2;
const METADATA: i16 = 3;
const SASL_HANDSHAKE: i16 = 17;
const API_VERSIONS: i16 = 18;
const DESCRIBE_CONFIGS: i16 = 32;
const SASL_AUTHENTICATE: i16 = 36;
/// librdkafka derives the format of records from the version of Produce, whose key is 0.
const VERSIONS: [(i16, i16); 8] = [
    (0, 3),
    (FETCH, 4),
    (LIST_OFFSETS, 2),
    (METADATA, 12),
    (SASL_HANDSHAKE, 1),
    (API_VERSIONS, 3),
    (DESCRIBE_CONFIGS, 0),
    (SASL_AUTHENTICATE, 0),
];

const OFFSET_OUT_OF_RANGE: i16 = 1;
const UNKNOWN_TOPIC: i16 = 3;
const AUTHENTICATION_FAILED: i16 = 58;

#[derive(Clone, Copy, PartialEq)]
pub enum EntryKind {
    Plain,
    /// A record of a transaction, which the next marker of its partition ends.
    Transactional,
    CommitMarker,
    AbortMarker,
    /// A batch whose record was removed by compaction.
    Compacted,
    /// A record with a wrong checksum.
    Corrupt,
}

/// A batch with one offset, which is its index in the partition.
pub struct Entry {
    pub kind: EntryKind,
    timestamp_ms: i64,
    key: Option<Vec<u8>>,
    value: Option<Vec<u8>>,
}

#[derive(Default)]
pub struct Partition {
    pub entries: Vec<Entry>,
    /// Retention has deleted the earlier entries.
    pub start_offset: usize,
    /// Whether fetches return nothing.
    pub is_delayed: bool,
}

#[derive(Default)]
pub struct Topic {
    pub id: u128,
    pub partitions: Vec<Partition>,
    pub settings: Vec<(&'static str, &'static str)>,
    pub metadata_request_count: usize,
    clock_ms: i64,
}

fn put_string(output: &mut Vec<u8>, text: &str) {
    output.put_i16(text.len() as i16);
    output.put_slice(text.as_bytes());
}

/// Appends a compact string of fewer than 127 bytes.
fn put_compact_string(output: &mut Vec<u8>, text: &[u8]) {
    output.put_u8(text.len() as u8 + 1);
    output.put_slice(text);
}

/// Appends `bytes` after their length as a zigzag varint.
fn put_varint_bytes(output: &mut Vec<u8>, bytes: Option<&[u8]>) {
    output.extend(postcard::to_stdvec(&bytes.map_or(-1, |bytes| bytes.len() as i32)).unwrap());
    output.put_slice(bytes.unwrap_or_default());
}

impl Entry {
    fn is_marker(&self) -> bool {
        matches!(self.kind, EntryKind::CommitMarker | EntryKind::AbortMarker)
    }

    fn encode_batch(&self, offset: usize, output: &mut Vec<u8>) {
        let (attributes, producer_id) = match self.kind {
            EntryKind::Transactional => (0x10, PRODUCER_ID),
            _ if self.is_marker() => (0x30, PRODUCER_ID),
            _ => (0, -1),
        };
        let mut batch = Vec::new();
        batch.put_i16(attributes);
        batch.put_i32(0); // last_offset_delta
        [self.timestamp_ms, self.timestamp_ms, producer_id].into_iter().for_each(|field| batch.put_i64(field));
        batch.put_bytes(0, 6); // producer_epoch, base_sequence
        batch.put_i32((self.kind != EntryKind::Compacted).into());
        if self.kind != EntryKind::Compacted {
            let (mut record, marker_key) = (vec![0; 3], [0, 0, 0, (self.kind == EntryKind::CommitMarker).into()]);
            put_varint_bytes(&mut record, if self.is_marker() { Some(&marker_key) } else { self.key.as_deref() });
            put_varint_bytes(&mut record, if self.is_marker() { Some(&[0; 6]) } else { self.value.as_deref() });
            record.put_u8(0); // headers
            put_varint_bytes(&mut batch, Some(&record));
        }
        let shift_crc32c = |crc: u32, _| (crc >> 1) ^ (0x82f6_3b78 * (crc & 1));
        let crc = !batch.iter().fold(!0, |crc, byte| (0..8).fold(crc ^ u32::from(*byte), shift_crc32c));
        output.put_i64(offset as i64);
        output.put_i32(batch.len() as i32 + 9);
        output.put_slice(&[0xff, 0xff, 0xff, 0xff, 2]); // partition_leader_epoch, magic
        output.put_u32(crc ^ u32::from(self.kind == EntryKind::Corrupt));
        output.extend(batch);
    }
}

impl Partition {
    /// Returns the offset of the first record of the open transaction, or else the end.
    fn find_stable_offset(&self) -> usize {
        let start = self.entries.iter().rposition(Entry::is_marker).unwrap_or(0);
        (start..self.entries.len())
            .find(|offset| self.entries[*offset].kind == EntryKind::Transactional)
            .unwrap_or(self.entries.len())
    }

    fn find_end_offset(&self, reads_committed: bool) -> usize {
        if reads_committed { self.find_stable_offset() } else { self.entries.len() }
    }

    /// Returns the first offset of each aborted transaction whose marker is not before `start_offset`.
    fn list_aborted_transactions(&self, start_offset: usize) -> Vec<usize> {
        let (mut first_offset, mut aborted) = (None, Vec::new());
        for (offset, entry) in self.entries.iter().enumerate() {
            if entry.kind == EntryKind::Transactional {
                first_offset.get_or_insert(offset);
            } else if entry.is_marker() {
                aborted.extend(
                    first_offset.take().filter(|_| entry.kind == EntryKind::AbortMarker && offset >= start_offset),
                );
            }
        }
        aborted
    }

    fn encode_fetch_reply(&self, offset: usize, reads_committed: bool, reply: &mut Vec<u8>) {
        let is_in_range = (self.start_offset..=self.entries.len()).contains(&offset);
        reply.put_i16(if is_in_range { 0 } else { OFFSET_OUT_OF_RANGE });
        reply.put_i64(self.entries.len() as i64);
        reply.put_i64(self.find_stable_offset() as i64);
        let (aborted, mut batches) = (self.list_aborted_transactions(offset), Vec::new());
        reply.put_i32(aborted.len() as i32);
        aborted.into_iter().flat_map(|offset| [PRODUCER_ID, offset as i64]).for_each(|field| reply.put_i64(field));
        for offset in (offset..self.find_end_offset(reads_committed)).filter(|_| is_in_range && !self.is_delayed) {
            self.entries[offset].encode_batch(offset, &mut batches);
        }
        reply.put_i32(batches.len() as i32);
        reply.extend(batches);
    }
}

impl Topic {
    pub fn append_entry(&mut self, partition: usize, kind: EntryKind, key: Option<&[u8]>, value: Option<&[u8]>) {
        self.clock_ms += 1;
        let entry = Entry { kind, timestamp_ms: self.clock_ms, key: key.map(Vec::from), value: value.map(Vec::from) };
        self.partitions[partition].entries.push(entry);
    }

    fn encode_metadata(&mut self, request: &[u8], port: u16, reply: &mut Vec<u8>) {
        self.metadata_request_count += 1;
        reply.put_slice(&[0, 0, 0, 0, 0, 2]); // tagged fields, throttle_time_ms, one broker
        reply.put_i32(1);
        put_compact_string(reply, b"127.0.0.1");
        reply.put_i32(port.into());
        reply.put_slice(&[0, 0, 2, b'c', 0, 0, 0, 1]); // rack, tagged fields, cluster_id, controller_id
        let has_topic = request[1] > 1;
        reply.put_u8(1 + u8::from(has_topic));
        if has_topic {
            let name = &request[19..18 + usize::from(request[18].max(1))];
            let partition_count = if name == TOPIC.as_bytes() { self.partitions.len() } else { 0 };
            reply.put_i16(if partition_count == 0 { UNKNOWN_TOPIC } else { 0 });
            put_compact_string(reply, name);
            reply.put_u128(self.id);
            reply.put_slice(&[0, partition_count as u8 + 1]);
            for partition in 0..partition_count {
                reply.put_i16(0);
                [partition as i32, 1, -1].into_iter().for_each(|field| reply.put_i32(field)); // leader_id, leader_epoch
                reply.put_slice(&[2, 0, 0, 0, 1, 2, 0, 0, 0, 1, 1, 0]); // all, in-sync and offline replicas, tagged fields
            }
            reply.put_i32(i32::MIN); // topic_authorized_operations
            reply.put_u8(0);
        }
        reply.put_u8(0);
    }

    /// Answers Fetch or ListOffsets. `request` starts at `isolation_level`.
    fn encode_partitions(&self, api_key: i16, mut request: &[u8], reply: &mut Vec<u8>) {
        let reads_committed = request.get_u8() == 1;
        request.advance(6 + TOPIC.len());
        reply.put_i64(1); // throttle_time_ms, one topic
        put_string(reply, TOPIC);
        let partition_count = request.get_i32();
        reply.put_i32(partition_count);
        for _ in 0..partition_count {
            let (index, offset) = (request.get_i32(), request.get_i64());
            let partition = &self.partitions[index as usize];
            reply.put_i32(index);
            if api_key == FETCH {
                request.advance(4);
                partition.encode_fetch_reply(offset as usize, reads_committed, reply);
            } else {
                reply.put_bytes(0, 10); // error_code, timestamp
                reply.put_i64(if offset == -2 {
                    partition.start_offset
                } else {
                    partition.find_end_offset(reads_committed)
                } as i64);
            }
        }
    }

    fn encode_reply(&mut self, api_key: i16, request: &[u8], port: u16, reply: &mut Vec<u8>) {
        match api_key {
            API_VERSIONS => {
                reply.put_slice(&[0, 0, VERSIONS.len() as u8 + 1]);
                VERSIONS
                    .into_iter()
                    .for_each(|(key, version)| reply.put_slice(&[0, key as u8, 0, 0, 0, version as u8, 0]));
                reply.put_bytes(0, 5);
            }
            METADATA => self.encode_metadata(request, port, reply),
            FETCH => self.encode_partitions(api_key, &request[16..], reply),
            LIST_OFFSETS => self.encode_partitions(api_key, &request[4..], reply),
            DESCRIBE_CONFIGS => {
                reply.put_i64(1); // throttle_time_ms, one resource
                reply.put_slice(&[0, 0, 0, 0, 2]); // error_code, error_message, resource_type
                put_string(reply, TOPIC);
                reply.put_i32(self.settings.len() as i32);
                for (name, value) in &self.settings {
                    [name, value].into_iter().for_each(|text| put_string(reply, text));
                    reply.put_bytes(0, 3);
                }
            }
            SASL_HANDSHAKE => {
                reply.put_slice(&[0, 0, 0, 0, 0, 1]);
                put_string(reply, "PLAIN");
            }
            SASL_AUTHENTICATE => {
                reply.put_i16(if request[4..] == *format!("\0reader\0{PASSWORD}").as_bytes() {
                    0
                } else {
                    AUTHENTICATION_FAILED
                });
                put_string(reply, "invalid credentials");
                reply.put_i32(0);
            }
            _ => panic!("the broker has not offered the request {api_key}"),
        }
    }
}

/// It serves until the runtime of its test ends.
#[derive(Clone)]
pub struct Broker {
    pub port: u16,
    pub topic: Arc<Mutex<Topic>>,
}

impl Broker {
    pub async fn start(partition_count: usize, tls: Option<TlsAcceptor>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let topic = Topic {
            id: 1,
            partitions: (0..partition_count).map(|_| Partition::default()).collect(),
            ..Topic::default()
        };
        let broker = Self { port: listener.local_addr().unwrap().port(), topic: Arc::new(Mutex::new(topic)) };
        let handle = broker.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let (broker, tls) = (broker.clone(), tls.clone());
                tokio::spawn(async move {
                    match tls {
                        Some(tls) => broker.serve_connection(tls.accept(stream).await?).await,
                        None => broker.serve_connection(stream).await,
                    }
                });
            }
        });
        handle
    }

    async fn serve_connection(&self, mut stream: impl AsyncRead + AsyncWrite + Unpin) -> std::io::Result<()> {
        loop {
            let mut frame = vec![0; stream.read_u32().await? as usize];
            stream.read_exact(&mut frame).await?;
            let (mut request, mut reply) = (&frame[..], Vec::new());
            let (api_key, _version) = (request.get_i16(), request.get_i16());
            reply.put_i32(request.get_i32()); // correlation_id
            let client_id_length = request.get_i16() as usize;
            if api_key == FETCH {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            self.topic.lock().encode_reply(api_key, &request[client_id_length..], self.port, &mut reply);
            stream.write_all(&[&(reply.len() as u32).to_be_bytes()[..], &reply].concat()).await?;
            stream.flush().await?;
        }
    }

    /// Appends a record. An empty `key` or `value` is null.
    pub fn append_record(&self, partition: usize, key: &str, value: &str) {
        let [key, value] = [key, value].map(|text| (!text.is_empty()).then_some(text.as_bytes()));
        self.topic.lock().append_entry(partition, EntryKind::Plain, key, value);
    }
}
