//! The limit on the nesting of decoded plans and expressions, whose decoders are recursive.
//!
//! `#[serde(remote = "Self")]` derives the encodings as inherent functions, which the implementations here call.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{RelationExpr, ScalarExpr};

/// The most operators and expression nodes on one path of a decoded plan. The binder allows a fifth as
/// many, which leaves room for the optimizer, and decoding them takes a fraction of a thread's stack.
pub const MAX_DECODED_DEPTH: usize = 4096;

thread_local! {
    /// The number of open levels. Decoding never waits, so no other task can see it.
    static DEPTH: Cell<usize> = const { Cell::new(0) };
}

/// One open level, until it is dropped.
struct NestingLevel;

impl NestingLevel {
    fn enter<E: de::Error>() -> Result<Self, E> {
        if DEPTH.get() == MAX_DECODED_DEPTH {
            return Err(E::custom(format_args!("a plan exceeds the limit of {MAX_DECODED_DEPTH} levels")));
        }
        DEPTH.set(DEPTH.get() + 1);
        Ok(Self)
    }
}

impl Drop for NestingLevel {
    fn drop(&mut self) {
        DEPTH.set(DEPTH.get() - 1);
    }
}

impl Serialize for ScalarExpr {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for ScalarExpr {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let _level = NestingLevel::enter::<D::Error>()?;
        Self::deserialize(deserializer)
    }
}

impl Serialize for RelationExpr {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for RelationExpr {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let _level = NestingLevel::enter::<D::Error>()?;
        Self::deserialize(deserializer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the encoding of `leaf` below `wrapper_count` applications of `wrap`.
    fn encode_nested<T: Serialize + Clone>(leaf: T, wrap: fn(T) -> T, wrapper_count: usize) -> Vec<u8> {
        let [inner, outer] = [leaf.clone(), wrap(leaf)].map(|value| postcard::to_stdvec(&value).unwrap());
        [outer.strip_suffix(&inner[..]).unwrap().repeat(wrapper_count), inner].concat()
    }

    #[test]
    fn decoding_fails_above_the_depth_limit_and_succeeds_afterwards() {
        let check_depths = || {
            for (depth, is_valid) in [(1_000_000, false), (MAX_DECODED_DEPTH + 1, false), (MAX_DECODED_DEPTH, true)] {
                let scalar = encode_nested(ScalarExpr::Column(3), ScalarExpr::new_not, depth - 1);
                assert_eq!(postcard::from_bytes::<ScalarExpr>(&scalar).is_ok(), is_valid, "depth {depth}");
                let plan = encode_nested(RelationExpr::new_unit(), RelationExpr::distinct, depth - 1);
                assert_eq!(postcard::from_bytes::<RelationExpr>(&plan).is_ok(), is_valid, "depth {depth}");
            }
        };
        // Half the stack of a node's threads.
        std::thread::Builder::new().stack_size(16 << 20).spawn(check_depths).unwrap().join().unwrap();
    }
}
