//! Keeps the node's [`MemoryPool`] informed of the resident memory, and returns free pages to the operating system.

use std::time::Duration;

use tidemark_repr::memory::{MemoryClass, MemoryPool, release_free_memory};
use tokio::time::Instant;

use crate::memory_limit::read_available_bytes;
use crate::process::read_resident_bytes;
use crate::timing::BACKGROUND_INTERVAL;

/// The interval between samples while memory is short.
const SHORTAGE_INTERVAL: Duration = Duration::from_millis(10);
/// The next sample precedes a shortage if the resident memory grows no faster than this.
const MAX_GROWTH_BYTES_PER_MS: usize = 2 << 20;

/// Limits the current node to `limit_bytes`, and samples its memory until the process ends. The samples have a thread of
/// their own, because they matter most when all others are busy.
pub fn start_memory_sampler(limit_bytes: usize) -> std::io::Result<()> {
    let pool = MemoryPool::get_current();
    pool.set_limit_bytes(limit_bytes);
    let mut sampler = Sampler { pool, unavailable_bytes: 0, next_review_at: Instant::now() };
    let run_sampler = move || {
        loop {
            crate::thread::sleep(sampler.take_sample());
        }
    };
    crate::thread::Builder::new().name("memory-sampler".into()).spawn(run_sampler).map(drop)
}

struct Sampler {
    pool: &'static MemoryPool,
    /// The part of the limit that other processes have taken. It counts as used.
    unavailable_bytes: usize,
    next_review_at: Instant,
}

impl Sampler {
    /// Returns the time until the next sample.
    fn take_sample(&mut self) -> Duration {
        let resident_bytes = self.record_resident_bytes();
        if Instant::now() >= self.next_review_at {
            self.next_review_at = Instant::now() + BACKGROUND_INTERVAL;
            self.unavailable_bytes = read_available_bytes().map_or(0, |available_bytes| {
                let obtainable_bytes = (resident_bytes + available_bytes).saturating_sub(self.pool.get_step_bytes());
                self.pool.get_limit_bytes().saturating_sub(obtainable_bytes)
            });
            release_free_memory(false);
            metrics::gauge!("tidemark_memory_limit_bytes").set(self.pool.get_limit_bytes() as f64);
            metrics::gauge!("tidemark_memory_free_bytes").set(self.pool.get_free_bytes(MemoryClass::Growth) as f64);
        }
        let spare_bytes =
            self.pool.get_free_bytes(MemoryClass::Spillable).saturating_sub(2 * self.pool.get_step_bytes());
        if spare_bytes > 0 {
            let growth_duration = Duration::from_millis((spare_bytes / MAX_GROWTH_BYTES_PER_MS) as u64);
            return growth_duration.clamp(SHORTAGE_INTERVAL, BACKGROUND_INTERVAL);
        }
        // Free pages count as used, and must not cause a spill or a refusal.
        release_free_memory(true);
        self.record_resident_bytes();
        SHORTAGE_INTERVAL
    }

    fn record_resident_bytes(&self) -> usize {
        let resident_bytes = read_resident_bytes().unwrap_or(0) as usize;
        self.pool.record_sample(resident_bytes + self.unavailable_bytes);
        resident_bytes
    }
}
