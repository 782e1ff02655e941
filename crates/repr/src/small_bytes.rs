//! An immutable byte string that is inline when short and reference-counted otherwise.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

const INLINE_CAPACITY: usize = 22;

/// Equal strings have the same variant and the same padding, so inline ones compare without a call.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum SmallBytes {
    Inline(u8, [u8; INLINE_CAPACITY]),
    Shared(Arc<[u8]>),
}

impl SmallBytes {
    pub const EMPTY: Self = Self::Inline(0, [0; INLINE_CAPACITY]);

    #[inline]
    pub fn new(bytes: &[u8]) -> Self {
        if bytes.len() > INLINE_CAPACITY {
            return Self::Shared(bytes.into());
        }
        let mut inline = [0; INLINE_CAPACITY];
        inline[..bytes.len()].copy_from_slice(bytes);
        Self::Inline(bytes.len() as u8, inline)
    }

    #[inline]
    pub fn as_slice(&self) -> &[u8] {
        match self {
            Self::Inline(length, bytes) => &bytes[..usize::from(*length)],
            Self::Shared(bytes) => bytes,
        }
    }

    /// Returns the size of the heap allocation, including the two reference counts.
    #[inline]
    pub fn get_heap_size(&self) -> usize {
        match self {
            Self::Inline(..) => 0,
            Self::Shared(bytes) => bytes.len() + 2 * size_of::<usize>(),
        }
    }
}

impl Default for SmallBytes {
    fn default() -> Self {
        Self::EMPTY
    }
}

impl Serialize for SmallBytes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.as_slice())
    }
}

struct BytesVisitor;

impl<'de> de::Visitor<'de> for BytesVisitor {
    type Value = SmallBytes;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a byte string")
    }

    fn visit_bytes<E>(self, bytes: &[u8]) -> Result<SmallBytes, E> {
        Ok(SmallBytes::new(bytes))
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, sequence: A) -> Result<SmallBytes, A::Error> {
        let bytes = Vec::deserialize(de::value::SeqAccessDeserializer::new(sequence))?;
        Ok(SmallBytes::new(&bytes))
    }
}

impl<'de> Deserialize<'de> for SmallBytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_bytes(BytesVisitor)
    }
}

/// Implements `Eq`, `Ord` and `Hash` as those of the value that `Deref` returns, which is what
/// `Borrow` requires.
macro_rules! compare_through_deref {
    ($owner:ty) => {
        impl PartialEq for $owner {
            #[inline]
            fn eq(&self, other: &Self) -> bool {
                self.0 == other.0
            }
        }

        impl Eq for $owner {}

        impl Ord for $owner {
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                (**self).cmp(&**other)
            }
        }

        impl PartialOrd for $owner {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl std::hash::Hash for $owner {
            #[inline]
            fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
                (**self).hash(state);
            }
        }
    };
}

pub(crate) use compare_through_deref;
