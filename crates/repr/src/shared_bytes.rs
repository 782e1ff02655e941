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

/// With a receive buffer of 16 KiB, strings from 1 KiB are shared. Copying less costs no more than a reference count
/// that another core changes.
pub const MAX_PINNED_RATIO: usize = 16;

struct Source {
    bytes: Bytes,
    min_shared_length: usize,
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

    let source = Source { bytes: bytes.clone(), min_shared_length: allocation_bytes.div_ceil(MAX_PINNED_RATIO) };
    let _outer_source = RestoreOnDrop(SOURCE.replace(Some(source)));
    decode(bytes)
}

/// Deserializes what `Bytes` serializes.
pub fn deserialize_shared<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    deserializer.deserialize_bytes(SharingVisitor)
}

fn find_shared_slice(string: &[u8]) -> Option<Bytes> {
    SOURCE.with_borrow(|source| {
        let source = source.as_ref().filter(|source| string.len() >= source.min_shared_length)?;
        let (outer, inner) = (source.bytes.as_ptr_range(), string.as_ptr_range());
        (outer.start <= inner.start && inner.end <= outer.end).then(|| source.bytes.slice_ref(string))
    })
}

struct SharingVisitor;

impl<'de> de::Visitor<'de> for SharingVisitor {
    type Value = Bytes;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a byte string")
    }

    fn visit_bytes<E>(self, string: &[u8]) -> Result<Bytes, E> {
        Ok(find_shared_slice(string).unwrap_or_else(|| Bytes::copy_from_slice(string)))
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, sequence: A) -> Result<Bytes, A::Error> {
        Vec::deserialize(de::value::SeqAccessDeserializer::new(sequence)).map(Bytes::from)
    }
}
