//! The reference for the simulation: serial execution on plain maps.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::rngs::StdRng;
use tidemark_expr::{Mfp, ScalarExpr};
use tidemark_protocol::write::{CommitRequest, DELETE, PartitionReads, PartitionWrites, UPSERT};
use tidemark_repr::{CollectionId, Datum, Key, PartitionId, Row, Timestamp};

pub const LOG_COUNT: usize = 3;
/// Few keys and values, so that transactions collide and old values return.
const KEY_COUNT: i64 = 6;
const VALUE_COUNT: i64 = 4;

/// The value of each key in each log's partition.
pub type Database = [BTreeMap<i64, i64>; LOG_COUNT];

pub fn get_partition(log: usize) -> PartitionId {
    PartitionId::new(CollectionId(1), log as u32)
}

pub fn pack_row(key: i64, value: i64) -> Row {
    Row::pack([Datum::Int(key), Datum::Int(value)])
}

#[derive(Clone, Copy, Debug)]
pub enum Read {
    Key(i64),
    /// All rows with this value: the read that phantoms affect.
    Value(i64),
    Whole,
}

/// The reads and writes of a transaction, each with its log. A write of `None` deletes.
#[derive(Clone, Debug)]
pub struct Program {
    pub read_timestamp: Timestamp,
    pub reads: Vec<(usize, Read)>,
    pub writes: Vec<(usize, i64, Option<i64>)>,
}

impl Program {
    pub fn generate(random: &mut StdRng, read_timestamp: Timestamp) -> Self {
        let home_log = random.random_range(0..LOG_COUNT);
        let is_spread = random.random_bool(0.5);
        let pick_log = |random: &mut StdRng| if is_spread { random.random_range(0..LOG_COUNT) } else { home_log };
        let reads = (0..random.random_range(0..3)).map(|_| {
            let read = match random.random_range(0..10) {
                0 => Read::Whole,
                1..4 => Read::Value(random.random_range(0..VALUE_COUNT)),
                _ => Read::Key(random.random_range(0..KEY_COUNT)),
            };
            (pick_log(random), read)
        });
        let reads = reads.collect();
        let writes = (0..random.random_range(1..4)).map(|_| {
            let value = random.random_bool(0.75).then(|| random.random_range(0..VALUE_COUNT));
            (pick_log(random), random.random_range(0..KEY_COUNT), value)
        });
        Self { read_timestamp, reads, writes: writes.collect() }
    }

    /// Returns the rows that each read sees in `database`.
    pub fn evaluate_reads(&self, database: &Database) -> Vec<Vec<(i64, i64)>> {
        let evaluate_read = |&(log, read): &(usize, Read)| {
            let rows = database[log].iter().map(|(&key, &value)| (key, value));
            let is_selected = |&(key, value): &(i64, i64)| match read {
                Read::Key(selected) => key == selected,
                Read::Value(selected) => value == selected,
                Read::Whole => true,
            };
            rows.filter(is_selected).collect()
        };
        self.reads.iter().map(evaluate_read).collect()
    }

    pub fn apply_writes(&self, database: &mut Database) {
        for &(log, key, value) in &self.writes {
            match value {
                Some(value) => database[log].insert(key, value),
                None => database[log].remove(&key),
            };
        }
    }

    /// Returns the part of the transaction in each log that it touches.
    pub fn build_requests(&self) -> BTreeMap<usize, CommitRequest> {
        let create_request = || CommitRequest { read_timestamp: self.read_timestamp, ..CommitRequest::default() };
        let mut requests = BTreeMap::new();
        for &(log, read) in &self.reads {
            let mut reads = PartitionReads::new(get_partition(log));
            match read {
                Read::Key(key) => reads.keys.push(Key::pack([Datum::Int(key)])),
                Read::Value(value) => {
                    let literal = ScalarExpr::new_literal(Datum::Int(value));
                    reads.filters.push(Mfp::new(2).filter([ScalarExpr::new_equality(ScalarExpr::Column(1), literal)]));
                }
                Read::Whole => reads.is_whole = true,
            }
            requests.entry(log).or_insert_with(create_request).reads.push(reads);
        }
        for &(log, key, value) in &self.writes {
            let change = value.map_or((Row::pack([Datum::Int(key)]), DELETE), |value| (pack_row(key, value), UPSERT));
            let changes = [change].into_iter().collect();
            let writes = PartitionWrites {
                partition: get_partition(log),
                key_columns: vec![0],
                changes,
                kept_columns: Vec::new(),
            };
            requests.entry(log).or_insert_with(create_request).writes.push(writes);
        }
        requests
    }
}
