//! Decodes byte strings as slices of the buffer that holds their message.
//!
//! A field opts in with `#[serde(deserialize_with = "deserialize_shared")]`. `serde` passes no context to a derived
//! implementation, so [`decode_shared`] names the buffer in a thread-local variable. Outside that call the field is copied.
//!
//! # Invariant
//!
//! A decoded string keeps at most [`MAX_PINNED_RATIO`] times its length allocated. A shorter one is copied.

use std::cell::RefCell;
use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, de};

/// With a receive buffer of 32 KiB, strings from 1 KiB are shared. Copying less costs no more than a reference count
/// that another core changes.
pub const MAX_PINNED_RATIO: usize = 32;

struct Source {
    bytes: Bytes,
    allocation_bytes: usize,
}

thread_local! {
    static SOURCE: RefCell<Option<Source>> = const { RefCell::new(None) };
}

/// Calls `decode` with `bytes`, which are part of an allocation of `allocation_bytes`. Calls may nest.
pub fn decode_shared<T>(bytes: &Bytes, allocation_bytes: usize, decode: impl FnOnce(&[u8]) -> T) -> T {
    struct RestoreOnDrop(Option<Source>);

    impl Drop for RestoreOnDrop {
        fn drop(&mut self) {
            SOURCE.set(self.0.take());
        }
    }

    let source = Source { bytes: bytes.clone(), allocation_bytes };
    let _outer_source = RestoreOnDrop(SOURCE.replace(Some(source)));
    decode(bytes)
}

/// Deserializes what `Bytes` serializes.
pub fn deserialize_shared<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    deserializer.deserialize_bytes(SharingVisitor { max_pinned_ratio: MAX_PINNED_RATIO })
}

/// Like [`deserialize_shared`], for a string that is kept for long under a limit on its length. It is shared only if it
/// is at least half of its allocation.
pub fn deserialize_retained<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    deserializer.deserialize_bytes(SharingVisitor { max_pinned_ratio: 2 })
}

fn find_shared_slice(string: &[u8], max_pinned_ratio: usize) -> Option<Bytes> {
    SOURCE.with_borrow(|source| {
        let source = source.as_ref().filter(|source| string.len() * max_pinned_ratio >= source.allocation_bytes)?;
        let (outer, inner) = (source.bytes.as_ptr_range(), string.as_ptr_range());
        (outer.start <= inner.start && inner.end <= outer.end).then(|| source.bytes.slice_ref(string))
    })
}

struct SharingVisitor {
    max_pinned_ratio: usize,
}

impl<'de> de::Visitor<'de> for SharingVisitor {
    type Value = Bytes;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a byte string")
    }

    fn visit_bytes<E>(self, string: &[u8]) -> Result<Bytes, E> {
        Ok(find_shared_slice(string, self.max_pinned_ratio).unwrap_or_else(|| Bytes::copy_from_slice(string)))
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, sequence: A) -> Result<Bytes, A::Error> {
        Vec::deserialize(de::value::SeqAccessDeserializer::new(sequence)).map(Bytes::from)
    }
}
