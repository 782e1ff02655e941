//! The synthetic freight workload: tables, changes, views and dashboards, all derived from a seed.

pub(crate) mod changes;
pub(crate) mod operations;
pub(crate) mod reads;
pub(crate) mod schedule;
pub(crate) mod schema;
#[cfg(test)]
mod tests;
pub(crate) mod views;

/// The splitmix64 finalizer, which is also the server's documented partitioning function.
pub(crate) fn mix_bits(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// Derives one pseudo-random number from several.
pub(crate) fn hash_values(values: &[u64]) -> u64 {
    values.iter().fold(0, |hash, value| mix_bits(hash ^ value).wrapping_add(0x9e37_79b9_7f4a_7c15))
}

/// Zipf(1.0) over `0..count`, sampled by inverting a table of its distribution function.
pub(crate) struct Zipf {
    /// The upper end of each rank's share of the `u32` range.
    bounds: Vec<u32>,
}

impl Zipf {
    pub(crate) fn new(count: usize) -> Self {
        let total: f64 = (1..=count).map(|rank| 1.0 / rank as f64).sum();
        let bounds = (1..count).scan(0.0, |sum, rank| {
            *sum += 1.0 / rank as f64;
            Some((*sum / total * f64::from(u32::MAX)) as u32)
        });
        Self { bounds: bounds.collect() }
    }

    pub(crate) fn sample(&self, random: u64) -> u64 {
        self.bounds.partition_point(|bound| *bound < random as u32) as u64
    }
}
