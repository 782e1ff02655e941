//! Pins the bytes of the messages between nodes, in one file per protocol version and module.
//!
//! Adjacent fields of a sample differ, so that an exchange of two changes the bytes. Expressions and catalog operations
//! are represented by a few variants.

mod control;
mod data;
mod history;

use std::fmt::Write;

use tidemark_repr::{CollectionId, Datum, LogPosition, NodeId, PartitionId, Row, RowBatch, SqlError, SqlState};
use tidemark_runtime::{Message, PROTOCOL_VERSION};
use tidemark_timeline::TransactionId;

const COLLECTION: CollectionId = CollectionId(101);
const NODE: NodeId = NodeId(102);
const PARTITION: PartitionId = PartitionId::new(COLLECTION, 103);
const POSITION: LogPosition = LogPosition { term: 104, leader: NODE, index: 105 };
const TRANSACTION: TransactionId = TransactionId { deadline: 106, nonce: 107 };

fn build_error() -> SqlError {
    SqlError::new(SqlState::OUT_OF_MEMORY, "m").with_detail("d").with_hint("h")
}

fn build_rows() -> RowBatch {
    [(Row::pack([Datum::Int(-300), Datum::Null, Datum::from("text")]), -2)].into_iter().collect()
}

/// One line per message: a label and the bytes in hexadecimal.
#[derive(Default)]
struct Encodings(String);

impl Encodings {
    fn add_messages<T: Message>(&mut self, label: &str, messages: impl IntoIterator<Item = T>) {
        for message in messages {
            let bytes = postcard::to_stdvec(&message).unwrap();
            let decoded: T = postcard::from_bytes(&bytes).unwrap();
            assert_eq!(postcard::to_stdvec(&decoded).unwrap(), bytes, "{label} changes in a round trip");
            let digits: Vec<_> = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
            writeln!(self.0, "{label} {}", digits.concat()).unwrap();
        }
    }

    fn assert_pinned(self, module: &str) {
        let path = format!("{}/tests/golden/version_{PROTOCOL_VERSION}/{module}.txt", env!("CARGO_MANIFEST_DIR"));
        let expected = std::fs::read_to_string(&path).unwrap_or_default();
        assert!(
            self.0 == expected,
            "{path} differs. If that version is released, increment PROTOCOL_VERSION. The actual bytes are:\n{}",
            self.0
        );
    }
}
