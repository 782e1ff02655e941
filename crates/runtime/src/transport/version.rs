//! The protocol versions of this process, and the encoding of a message in one of them.
//!
//! Each frame names the version of its encoding. A message for one connection has the highest version that both ends speak.
//! One that is encoded for many has the **cluster version**, which the coordinators replicate.
//!
//! # Invariant
//!
//! Every registered node speaks the cluster version: no other registers, and an activation requires all nodes to speak its
//! version. So anything of that version can be sent or stored, and until the activation a node can return to its earlier build.

use std::cell::Cell;
use std::fmt;
use std::sync::atomic::{AtomicU32, Ordering};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidemark_repr::planted;

use crate::ProcessLocal;

/// The latest protocol version of this build. The tests of `tidemark-protocol` pin the bytes of its messages.
pub const PROTOCOL_VERSION: u32 = 5;
/// The earliest protocol version of this build.
pub const MIN_PROTOCOL_VERSION: u32 = 5;

static MAX_VERSION: ProcessLocal<AtomicU32> = ProcessLocal::new(|| AtomicU32::new(PROTOCOL_VERSION));
static CLUSTER_VERSION: ProcessLocal<AtomicU32> = ProcessLocal::new(|| AtomicU32::new(0));

thread_local! {
    /// The version of the frame that this thread encodes or decodes.
    static FRAME_VERSION: Cell<u32> = const { Cell::new(u32::MAX) };
}

/// The protocol versions that a build speaks, both bounds included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    /// The earliest.
    pub min: u32,
    /// The latest.
    pub max: u32,
}

impl VersionRange {
    /// Returns the versions of this process.
    pub fn get_own() -> Self {
        Self { min: MIN_PROTOCOL_VERSION, max: MAX_VERSION.load(Ordering::Relaxed) }
    }

    /// Fails unless a node with these versions can take part in a deployment with `cluster_version`.
    pub fn check_cluster_version(self, cluster_version: u32) -> anyhow::Result<()> {
        let remedy = match cluster_version {
            version if version > self.max => "run the release that was activated",
            version if version < self.min => {
                "upgrade one release at a time, and run `tidemark activate-version` after each"
            }
            _ => return Ok(()),
        };
        anyhow::bail!("the deployment has cluster version {cluster_version}, but this build speaks {self}; {remedy}")
    }

    pub(super) fn find_highest_common(self, other: Self) -> Option<u32> {
        let highest = self.max.min(other.max);
        (highest >= self.min.max(other.min)).then_some(highest)
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { min, max } = self;
        if min == max { write!(formatter, "version {min}") } else { write!(formatter, "versions {min} to {max}") }
    }
}

/// Returns the latest cluster version that this process has seen.
pub fn get_cluster_version() -> Option<u32> {
    Some(CLUSTER_VERSION.load(Ordering::Relaxed)).filter(|version| *version > 0)
}

/// Notes that the coordinators have committed `version`. Call it before other threads can see that metadata.
pub fn record_cluster_version(version: u32) {
    CLUSTER_VERSION.fetch_max(version, Ordering::Relaxed);
}

/// Makes this process speak a further version, which stands for that of the next release in tests of rolling upgrades.
#[cfg(feature = "next-protocol")]
pub fn enable_next_protocol() {
    MAX_VERSION.store(PROTOCOL_VERSION + 1, Ordering::Relaxed);
}

/// That version starts every message with a further field, so that no message has the same bytes in both.
#[cfg(feature = "next-protocol")]
type Prefix = AddedIn<{ PROTOCOL_VERSION + 1 }, [u8; 3]>;
#[cfg(not(feature = "next-protocol"))]
type Prefix = [u8; 0];

/// A field that messages have from protocol `VERSION` on. A frame of an earlier version omits it, and yields the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AddedIn<const VERSION: u32, T>(pub T);

impl<const VERSION: u32, T: Serialize> Serialize for AddedIn<VERSION, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if FRAME_VERSION.get() < VERSION { serializer.serialize_unit() } else { self.0.serialize(serializer) }
    }
}

impl<'de, const VERSION: u32, T: Deserialize<'de> + Default> Deserialize<'de> for AddedIn<VERSION, T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if FRAME_VERSION.get() < VERSION { Ok(Self::default()) } else { T::deserialize(deserializer).map(Self) }
    }
}

fn run_in_version<T>(version: u32, operation: impl FnOnce() -> T) -> T {
    let _restore = scopeguard::guard(FRAME_VERSION.replace(version), |previous| FRAME_VERSION.set(previous));
    operation()
}

/// Returns the version of a frame that any connection may carry.
pub(super) fn get_shared_version() -> u32 {
    if planted::is_active("frame-of-inactive-version") {
        VersionRange::get_own().max
    } else {
        get_cluster_version().unwrap_or(0).max(MIN_PROTOCOL_VERSION)
    }
}

/// Appends the body of a frame to `buffer`. The leading version also keeps an empty message distinct from a heartbeat.
pub(super) fn encode_body<T: Serialize>(buffer: &mut Vec<u8>, message: &T, version: u32) -> postcard::Result<()> {
    run_in_version(version, || postcard::to_io(&(version, Prefix::default(), message), buffer).map(drop))
}

/// Decodes the body of a frame. It fails if this process does not speak its version.
pub(super) fn decode_body<T: DeserializeOwned>(body: &[u8]) -> postcard::Result<T> {
    let ((version, rest), own) = (postcard::take_from_bytes(body)?, VersionRange::get_own());
    if !(own.min..=own.max).contains(&version) {
        return Err(postcard::Error::DeserializeBadEncoding);
    }
    run_in_version(version, || postcard::from_bytes::<(Prefix, T)>(rest)).map(|(_, message)| message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_has_only_the_fields_of_its_version_and_a_later_version_is_refused() {
        type Message = (AddedIn<PROTOCOL_VERSION, u8>, AddedIn<{ PROTOCOL_VERSION + 1 }, u8>, u8);
        let transfer_message = |version| {
            let mut body = Vec::new();
            encode_body::<Message>(&mut body, &(AddedIn(7), AddedIn(8), 9), version).unwrap();
            (decode_body::<Message>(&body).ok(), body)
        };
        assert_eq!(
            transfer_message(PROTOCOL_VERSION),
            (Some((AddedIn(7), AddedIn(0), 9)), vec![PROTOCOL_VERSION as u8, 7, 9])
        );
        let (decoded, body) = transfer_message(PROTOCOL_VERSION + 1);
        assert!(decoded.is_none() && body.ends_with(&[7, 8, 9]));
    }
}
