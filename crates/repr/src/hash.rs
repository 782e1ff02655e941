//! Hash maps with `foldhash`.
//!
//! That crate takes its own seeds from addresses. These come from the operating system's generator, as those of the
//! standard library do, so the simulator can repeat an order of iteration.

use std::cell::Cell;
use std::hash::BuildHasher;
use std::sync::LazyLock;

use foldhash::SharedSeed;
use foldhash::fast::{FoldHasher, SeedableRandomState};

/// A map that is created with `default`.
#[allow(clippy::disallowed_types, reason = "this is the replacement")]
pub type HashMap<K, V> = hashbrown::HashMap<K, V, RandomState>;
/// A set that is created with `default`.
#[allow(clippy::disallowed_types, reason = "this is the replacement")]
pub type HashSet<T> = hashbrown::HashSet<T, RandomState>;

/// A hash function. Each is different, because filling a map in the order of another with the same takes quadratic time.
#[derive(Clone, Debug)]
pub struct RandomState(SeedableRandomState);

fn generate_seed() -> u64 {
    std::hash::RandomState::new().hash_one(())
}

impl Default for RandomState {
    fn default() -> Self {
        static SHARED_SEED: LazyLock<SharedSeed> = LazyLock::new(|| SharedSeed::from_u64(generate_seed()));
        thread_local! {
            static COUNTER: Cell<u64> = Cell::new(generate_seed());
        }
        let count = COUNTER.replace(COUNTER.get().wrapping_add(1));
        let seed = SeedableRandomState::with_seed(0, &SHARED_SEED).hash_one(count);
        Self(SeedableRandomState::with_seed(seed, &SHARED_SEED))
    }
}

impl BuildHasher for RandomState {
    type Hasher = FoldHasher<'static>;

    #[inline(always)]
    fn build_hasher(&self) -> Self::Hasher {
        self.0.build_hasher()
    }
}
