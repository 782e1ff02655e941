//! The messages of a logical replication stream, with version 1 of `pgoutput`. That version sends only committed transactions, whole
//! and in commit order.

use std::collections::BTreeMap;
use std::fmt;

use bytes::{Buf, BufMut};
use tidemark_repr::SqlResult;

use super::client::build_connection_error;

/// The start of 2000, from which the stream counts time.
const POSTGRES_EPOCH_US: i64 = 946_684_800_000_000;

/// A position in the upstream's write-ahead log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lsn(pub u64);

impl Lsn {
    pub fn parse_text(text: &str) -> SqlResult<Self> {
        let parse_half = |digits| u32::from_str_radix(digits, 16).ok().map(u64::from);
        let value = text.split_once('/').and_then(|(high, low)| Some(parse_half(high)? << 32 | parse_half(low)?));
        value.map(Self).ok_or_else(|| build_connection_error(format_args!("\"{text}\" is no LSN")))
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

/// Identifies a commit, also among histories that use the same positions. The default precedes all transactions of a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Transaction {
    /// The start of the commit record.
    pub commit_position: Lsn,
    pub id: u32,
    pub time_us: i64,
}

impl Transaction {
    /// Parses the result of `Display`, which the progress table stores.
    pub fn parse_text(text: &str) -> SqlResult<Self> {
        let mut parts = text.split(' ');
        let commit_position = Lsn::parse_text(parts.next().unwrap_or_default())?;
        let id = parts.next().unwrap_or_default().parse().map_err(build_connection_error)?;
        Ok(Self {
            commit_position,
            id,
            time_us: parts.next().unwrap_or_default().parse().map_err(build_connection_error)?,
        })
    }
}

impl fmt::Display for Transaction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {} {}", self.commit_position, self.id, self.time_us)
    }
}

/// One column of a row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value<'a> {
    Null,
    /// An update has not changed this TOAST value, so the upstream omits it.
    Unchanged,
    Text(&'a [u8]),
}

/// The row before an update or a delete.
pub struct OldRow<'a> {
    pub values: Vec<Value<'a>>,
    /// If false, only the columns of the replica identity are set.
    pub is_complete: bool,
}

pub struct RelationColumn {
    pub name: String,
    pub type_oid: u32,
    pub type_modifier: i32,
    pub is_identity: bool,
}

/// The layout of the following rows of a table.
pub struct Relation {
    pub oid: u32,
    /// The `relreplident` of the table.
    pub identity_kind: u8,
    pub columns: Vec<RelationColumn>,
}

impl Relation {
    pub fn has_full_identity(&self) -> bool {
        self.identity_kind == b'f'
    }

    /// Returns whether its partition `leaf` has another replica identity. A column list can select other columns of `leaf`, whose
    /// flags then prove nothing.
    pub fn differs_in_identity(&self, leaf: &Self) -> bool {
        let [own_flags, leaf_flags] = [self, leaf].map(|relation| {
            BTreeMap::from_iter(relation.columns.iter().map(|column| (&column.name, column.is_identity)))
        });
        self.identity_kind != leaf.identity_kind || (own_flags.keys().eq(leaf_flags.keys()) && own_flags != leaf_flags)
    }
}

pub enum StreamMessage<'a> {
    /// Outside a transaction, all commits before `position` have been sent.
    Keepalive {
        position: Lsn,
        time_us: i64,
    },
    Begin(Transaction),
    Commit {
        end_position: Lsn,
        time_us: i64,
    },
    Relation(Relation),
    /// An insert, an update or a delete.
    Change {
        oid: u32,
        is_insert: bool,
        old_row: Option<OldRow<'a>>,
        new_row: Option<Vec<Value<'a>>>,
    },
    Truncate {
        oids: Vec<u32>,
    },
    /// The result of `pg_logical_emit_message`.
    Marker {
        prefix: String,
        position: Lsn,
    },
    /// The name of a type or of an origin.
    Ignored,
}

fn read_string(input: &mut &[u8]) -> Option<String> {
    let bytes = input.split_off(..=input.iter().position(|byte| *byte == 0)?)?;
    String::from_utf8(bytes[..bytes.len() - 1].to_vec()).ok()
}

fn read_values<'a>(input: &mut &'a [u8]) -> Option<Vec<Value<'a>>> {
    let count = input.try_get_u16().ok()?;
    let mut values = Vec::with_capacity(count.into());
    for _ in 0..count {
        values.push(match input.try_get_u8().ok()? {
            b'n' => Value::Null,
            b'u' => Value::Unchanged,
            b't' => {
                let length = input.try_get_u32().ok()? as usize;
                Value::Text(input.split_off(..length)?)
            }
            _ => return None,
        });
    }
    Some(values)
}

fn read_position_and_time(input: &mut &[u8]) -> Option<(Lsn, i64)> {
    Some((Lsn(input.try_get_u64().ok()?), input.try_get_i64().ok()?.checked_add(POSTGRES_EPOCH_US)?))
}

fn read_relation(input: &mut &[u8]) -> Option<Relation> {
    let oid = input.try_get_u32().ok()?;
    let (_schema, _name) = (read_string(input)?, read_string(input)?);
    let identity_kind = input.try_get_u8().ok()?;
    let columns = (0..input.try_get_u16().ok()?).map(|_| {
        Some(RelationColumn {
            is_identity: input.try_get_u8().ok()? & 1 == 1,
            name: read_string(input)?,
            type_oid: input.try_get_u32().ok()?,
            type_modifier: input.try_get_i32().ok()?,
        })
    });
    Some(Relation { oid, identity_kind, columns: columns.collect::<Option<_>>()? })
}

fn read_change<'a>(input: &mut &'a [u8], is_insert: bool) -> Option<StreamMessage<'a>> {
    let (oid, mut old_row, mut new_row) = (input.try_get_u32().ok()?, None, None);
    while let Ok(tag) = input.try_get_u8() {
        let values = read_values(input)?;
        match tag {
            b'K' | b'O' => old_row = Some(OldRow { values, is_complete: tag == b'O' }),
            b'N' => new_row = Some(values),
            _ => return None,
        }
    }
    Some(StreamMessage::Change { oid, is_insert, old_row, new_row })
}

fn read_message<'a>(input: &mut &'a [u8]) -> Option<StreamMessage<'a>> {
    match input.try_get_u8().ok()? {
        b'k' => {
            return read_position_and_time(input)
                .map(|(position, time_us)| StreamMessage::Keepalive { position, time_us });
        }
        // The positions of single changes are not ordered, so they are of no use.
        b'w' => input.split_off(..24)?,
        _ => return None,
    };
    Some(match input.try_get_u8().ok()? {
        b'B' => {
            let (commit_position, time_us) = read_position_and_time(input)?;
            StreamMessage::Begin(Transaction { commit_position, id: input.try_get_u32().ok()?, time_us })
        }
        b'C' => {
            let _flags_and_commit_position = input.split_off(..9)?;
            let (end_position, time_us) = read_position_and_time(input)?;
            StreamMessage::Commit { end_position, time_us }
        }
        b'R' => StreamMessage::Relation(read_relation(input)?),
        tag @ (b'I' | b'U' | b'D') => read_change(input, tag == b'I')?,
        b'T' => {
            let (count, _options) = (input.try_get_u32().ok()?, input.try_get_u8().ok()?);
            StreamMessage::Truncate { oids: (0..count).map(|_| input.try_get_u32().ok()).collect::<Option<_>>()? }
        }
        b'M' => {
            let (_flags, position) = (input.try_get_u8().ok()?, Lsn(input.try_get_u64().ok()?));
            StreamMessage::Marker { prefix: read_string(input)?, position }
        }
        b'O' | b'Y' => StreamMessage::Ignored,
        _ => return None,
    })
}

/// Parses the content of one `CopyData`.
pub fn parse_message(mut bytes: &[u8]) -> SqlResult<StreamMessage<'_>> {
    read_message(&mut bytes).ok_or_else(|| build_connection_error("a replication message is malformed"))
}

/// Encodes a status update that lets the upstream discard its log before `position`, and asks for a keepalive.
pub fn encode_feedback(position: Lsn, time_us: i64) -> Vec<u8> {
    let mut bytes = vec![b'r'];
    // The written, the flushed and the applied position.
    (0..3).for_each(|_| bytes.put_u64(position.0));
    bytes.put_i64(time_us - POSTGRES_EPOCH_US);
    bytes.put_u8(1);
    bytes
}
