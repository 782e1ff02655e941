//! The stored types of a segment. [`crate::disk`] has the rules for changing them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_repr::{LogId, NodeId};

use super::frame::{Framing, Salt};
use super::record::{Body, FileIdentity, LogEntry, Membership, Record, Vote};
use crate::disk::{Stored, StoredPosition};
use crate::{GroupId, Term};

/// The first frame of a segment.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SegmentHeader {
    pub identity: StoredIdentity,
    /// The valid bytes of the preceding segment. A mismatch reveals records that were lost there.
    pub previous_length: u64,
    /// Repeated here so that deleting older segments never deletes the vote.
    pub vote: Option<StoredVote>,
    /// `None` in format 1.
    pub salt: Option<u32>,
}

impl SegmentHeader {
    pub fn get_framing(&self) -> Framing {
        self.salt.map_or(Framing::Version1, |salt| Framing::Version2 { salt: Salt(salt) })
    }
}

/// A [`FileIdentity`]. `log` is `None` for the coordinators' group.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoredIdentity {
    deployment_id: String,
    log: Option<u32>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoredVote {
    term: u64,
    leader: u32,
    is_committed: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoredMembership {
    voter_sets: Vec<Vec<u32>>,
    learners: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum StoredRecord {
    Vote(StoredVote),
    Blank {
        position: StoredPosition,
    },
    #[serde(rename = "p")]
    Payload {
        #[serde(rename = "p")]
        position: StoredPosition,
        #[serde(rename = "b")]
        bytes: Bytes,
    },
    Membership {
        position: StoredPosition,
        membership: StoredMembership,
    },
    Truncate {
        first_index: u64,
    },
}

impl From<&FileIdentity> for StoredIdentity {
    fn from(identity: &FileIdentity) -> Self {
        let log = match identity.group {
            GroupId::Coordinator => None,
            GroupId::Log(log) => Some(log.0),
        };
        Self { deployment_id: identity.deployment_id.clone(), log }
    }
}

impl From<StoredIdentity> for FileIdentity {
    fn from(StoredIdentity { deployment_id, log }: StoredIdentity) -> Self {
        Self { deployment_id, group: log.map_or(GroupId::Coordinator, |log| GroupId::Log(LogId(log))) }
    }
}

impl From<Vote> for StoredVote {
    fn from(Vote { term: Term { number, leader }, is_committed }: Vote) -> Self {
        Self { term: number, leader: leader.0, is_committed }
    }
}

impl From<StoredVote> for Vote {
    fn from(StoredVote { term, leader, is_committed }: StoredVote) -> Self {
        Self { term: Term { number: term, leader: NodeId(leader) }, is_committed }
    }
}

impl From<&Membership> for StoredMembership {
    fn from(Membership { voter_sets, learners }: &Membership) -> Self {
        Self {
            voter_sets: voter_sets.iter().map(|voters| voters.iter().map(|node| node.0).collect()).collect(),
            learners: learners.iter().map(|node| node.0).collect(),
        }
    }
}

impl From<StoredMembership> for Membership {
    fn from(StoredMembership { voter_sets, learners }: StoredMembership) -> Self {
        let to_nodes = |ids: Vec<u32>| ids.into_iter().map(NodeId).collect();
        Self { voter_sets: voter_sets.into_iter().map(to_nodes).collect(), learners: to_nodes(learners) }
    }
}

impl From<&Record> for StoredRecord {
    fn from(record: &Record) -> Self {
        match *record {
            Record::Vote(vote) => Self::Vote(vote.into()),
            Record::Truncate { first_index } => Self::Truncate { first_index },
            Record::Entry(LogEntry { position, ref body }) => {
                let position = position.into();
                match body {
                    Body::Blank => Self::Blank { position },
                    Body::Payload(bytes) => Self::Payload { position, bytes: bytes.clone() },
                    Body::Membership(membership) => Self::Membership { position, membership: membership.into() },
                }
            }
        }
    }
}

impl From<StoredRecord> for Record {
    fn from(record: StoredRecord) -> Self {
        let to_entry = |position: StoredPosition, body| Self::Entry(LogEntry { position: position.into(), body });
        match record {
            StoredRecord::Vote(vote) => Self::Vote(vote.into()),
            StoredRecord::Truncate { first_index } => Self::Truncate { first_index },
            StoredRecord::Blank { position } => to_entry(position, Body::Blank),
            StoredRecord::Payload { position, bytes } => to_entry(position, Body::Payload(bytes)),
            StoredRecord::Membership { position, membership } => {
                to_entry(position, Body::Membership(membership.into()))
            }
        }
    }
}

// Format 1.

#[derive(Deserialize)]
pub enum Format1Record<Payload> {
    Vote((u64, u32, bool)),
    Entry(StoredPosition, Format1Body<Payload>),
    Truncate(u64),
}

#[derive(Deserialize)]
pub enum Format1Body<Payload> {
    Blank,
    Payload(Payload),
    Membership((Vec<Vec<u32>>, Vec<u32>)),
}

/// Returns whether `body` is exactly one record of format 1. It does not read a payload.
pub fn is_format_1_record(body: &[u8]) -> bool {
    postcard::take_from_bytes::<Format1Record<&[u8]>>(body).is_ok_and(|(_, rest)| rest.is_empty())
}

impl Stored for StoredRecord {
    type Format1 = Format1Record<Bytes>;

    fn from_format_1(record: Self::Format1) -> Self {
        match record {
            Format1Record::Vote(vote) => Self::Vote(Stored::from_format_1(vote)),
            Format1Record::Truncate(first_index) => Self::Truncate { first_index },
            Format1Record::Entry(position, Format1Body::Blank) => Self::Blank { position },
            Format1Record::Entry(position, Format1Body::Payload(bytes)) => Self::Payload { position, bytes },
            Format1Record::Entry(position, Format1Body::Membership(membership)) => {
                Self::Membership { position, membership: Stored::from_format_1(membership) }
            }
        }
    }
}

impl Stored for SegmentHeader {
    type Format1 = (<StoredIdentity as Stored>::Format1, u64, Option<<StoredVote as Stored>::Format1>);

    fn from_format_1((identity, previous_length, vote): Self::Format1) -> Self {
        Self {
            identity: Stored::from_format_1(identity),
            previous_length,
            vote: Stored::from_format_1(vote),
            salt: None,
        }
    }
}

impl Stored for StoredIdentity {
    type Format1 = (String, Option<u32>);

    fn from_format_1((deployment_id, log): Self::Format1) -> Self {
        Self { deployment_id, log }
    }
}

impl Stored for StoredVote {
    type Format1 = (u64, u32, bool);

    fn from_format_1((term, leader, is_committed): Self::Format1) -> Self {
        Self { term, leader, is_committed }
    }
}

impl Stored for StoredMembership {
    type Format1 = (Vec<Vec<u32>>, Vec<u32>);

    fn from_format_1((voter_sets, learners): Self::Format1) -> Self {
        Self { voter_sets, learners }
    }
}
