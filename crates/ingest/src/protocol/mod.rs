//! The write protocol of one log, as state machines without I/O, clocks or threads.
//!
//! # Serial order
//!
//! Transactions take effect by cut. Within a cut, single-log transactions come first, by log index,
//! and cross-log transactions follow in the cut's decision order. Single-log transactions of
//! different logs touch disjoint partitions, so their relative order does not matter.
//!
//! # Invariant
//!
//! Nothing that a committed transaction `T` has read changes between its read timestamp and its
//! position in the serial order. Let `W` be a conflicting write in one of the logs that `T` read.
//!
//! - If `W` precedes `T` in the log, it is in the tables or still pending when the leader validates
//!   `T`, and `T` is rejected. A leader loads the pending records of earlier terms first.
//! - If `W` follows a single-log `T`, it also follows in the serial order: a cut covers a prefix of
//!   the log, and the cut that commits a prepare covers that prepare.
//! - If `W` follows a prepared `T`, the leader appends it only once `T` is decided.

mod cut_entries;
mod filter_index;
mod fragment;
mod log_state;
mod pending;
mod record;
mod reservations;
mod sequencer;
#[cfg(test)]
mod simulation;
mod staged_keys;
mod stages;
mod stored;
#[cfg(test)]
mod tests;
mod validation;

pub use cut_entries::{CutEntry, CutRecorder, LogCut};
pub use fragment::{BatchDecoder, encode_batch};
pub use log_state::{LogState, Outcome};
pub use record::Record;
pub use sequencer::{AdmissionLimits, Sequencer, is_bulk_write};
pub use stored::{StoredChunk, StoredLogState, StoredPartition};
pub use validation::TableReader;
