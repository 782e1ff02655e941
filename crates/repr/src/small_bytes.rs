//! An immutable byte string that is inline when short and reference-counted otherwise.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::short_bytes::{compare_bytes, load_word};

const INLINE_CAPACITY: usize = 23;

/// A length up to [`INLINE_CAPACITY`]. Its other values tag the enums around it, such as `Option<Row>`.
#[derive(Clone, Copy)]
#[repr(u8)]
#[expect(dead_code, reason = "only `InlineBytes::new` creates values, by transmuting")]
#[rustfmt::skip]
enum InlineLength {
    L0, L1, L2, L3, L4, L5, L6, L7, L8, L9, L10, L11, L12, L13, L14, L15, L16, L17, L18, L19, L20, L21, L22, L23,
}

/// The bytes, padded with zeros, and then the length. They are built and compared as three words, in registers.
#[derive(Clone, Copy)]
#[repr(C, align(8))]
pub(crate) struct InlineBytes([u8; INLINE_CAPACITY], InlineLength);

impl InlineBytes {
    /// `words` are little-endian, and zero from the byte at `length`.
    #[inline(always)]
    const fn new(words: [u64; 3], length: usize) -> Self {
        assert!(length <= INLINE_CAPACITY);
        let last_word = words[2] << 8 >> 8 | (length as u64) << 56;
        // SAFETY: only the last byte has invalid values, and it is `length`, which is an `InlineLength`.
        unsafe { std::mem::transmute::<[u64; 3], Self>([words[0].to_le(), words[1].to_le(), last_word.to_le()]) }
    }

    #[inline(always)]
    fn as_slice(&self) -> &[u8] {
        &self.0[..self.1 as usize]
    }

    /// Strings that differ only in trailing zeros are ordered by the length in the last word.
    #[inline(always)]
    fn get_sort_words(self) -> (u64, u64, u64) {
        // SAFETY: `Self` has no padding.
        unsafe { std::mem::transmute::<Self, [u64; 3]>(self) }.map(u64::from_be).into()
    }
}

impl PartialEq for InlineBytes {
    #[inline(always)]
    fn eq(&self, other: &Self) -> bool {
        self.get_sort_words() == other.get_sort_words()
    }
}

impl Eq for InlineBytes {}

/// Equal strings have the same variant and the same padding, so inline ones compare without a call.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum SmallBytes {
    Inline(InlineBytes),
    Shared(Arc<[u8]>),
}

const _: () = assert!(size_of::<Option<SmallBytes>>() == 24);

impl SmallBytes {
    pub const EMPTY: Self = Self::Inline(InlineBytes::new([0; 3], 0));

    #[inline(always)]
    pub fn new(bytes: &[u8]) -> Self {
        let length = bytes.len();
        // The last 8 bytes overlap the previous word, whose part is shifted out.
        let load_last_word = |word_end: usize| load_word(&bytes[length - 8..]) >> (8 * (word_end - length));
        let words = match length {
            0..=8 => [load_word(bytes), 0, 0],
            9..=16 => [load_word(bytes), load_last_word(16), 0],
            17..=INLINE_CAPACITY => [load_word(bytes), load_word(&bytes[8..]), load_last_word(24)],
            _ => return Self::Shared(bytes.into()),
        };
        Self::Inline(InlineBytes::new(words, length))
    }

    #[inline(always)]
    pub fn as_slice(&self) -> &[u8] {
        match self {
            Self::Inline(bytes) => bytes.as_slice(),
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

    /// Compares like the slices.
    #[inline(always)]
    pub fn compare_with(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Inline(left), Self::Inline(right)) => left.get_sort_words().cmp(&right.get_sort_words()),
            _ => compare_bytes(self.as_slice(), other.as_slice()),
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
                self.0.compare_with(&other.0)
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
