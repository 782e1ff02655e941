//! Decides how many table rows a worker keeps in memory. It does no I/O.
//!
//! Rows may take the memory up to one step below the threshold for spills. History gets what they leave, so it moves to disk
//! before any row does. Writers wait three steps later, which gives a flush time to make more rows evictable.

/// The memory of a worker.
#[derive(Clone, Copy, Debug)]
pub(super) struct RowUsage {
    pub used_bytes: usize,
    /// The part of `used_bytes` that is history.
    pub history_bytes: usize,
    /// The part of `used_bytes` that is rows of tables with files.
    pub row_bytes: usize,
    /// The configured limit on `row_bytes`.
    pub max_row_bytes: usize,
    pub spill_threshold_bytes: usize,
    pub step_bytes: usize,
}

impl RowUsage {
    /// Counts a write that waits for `byte_count` bytes as used, if evicting rows can make room for it.
    pub fn add_awaited_write(self, byte_count: usize) -> Self {
        let fixed_bytes = self.used_bytes.saturating_sub(self.row_bytes + self.history_bytes);
        let can_fit = fixed_bytes + byte_count <= self.spill_threshold_bytes + 2 * self.step_bytes;
        Self { used_bytes: self.used_bytes + if can_fit { byte_count } else { 0 }, ..self }
    }

    /// Returns by how much the rows may grow, or must shrink if it is negative.
    fn get_headroom_bytes(self) -> i128 {
        let [used, history, threshold, step] =
            [self.used_bytes, self.history_bytes, self.spill_threshold_bytes, self.step_bytes]
                .map(|bytes| bytes as i128);
        // The second term covers history that cannot move to disk.
        let pool_bytes = (threshold - step - (used - history)).min(threshold + step - used);
        pool_bytes.min(self.max_row_bytes as i128 - self.row_bytes as i128)
    }

    /// Returns how many bytes of rows must leave memory.
    pub fn count_excess_bytes(self) -> usize {
        (-self.get_headroom_bytes()).try_into().unwrap_or(0)
    }

    /// Returns whether rows will have to leave memory if the tables grow a little more.
    pub fn is_eviction_near(self) -> bool {
        let grown = Self { used_bytes: self.used_bytes + self.step_bytes, row_bytes: 2 * self.row_bytes, ..self };
        Self { used_bytes: grown.used_bytes.saturating_sub(self.history_bytes), history_bytes: 0, ..grown }
            .count_excess_bytes()
            > 0
    }

    /// Returns whether `cold_bytes` of rows should be loaded. Their indexes are unknown, so a worker that `has_evicted`
    /// requires a wide margin, and does not load and evict the same rows in turns.
    pub fn admits_load(self, cold_bytes: usize, has_evicted: bool) -> bool {
        self.get_headroom_bytes() >= cold_bytes as i128 * if has_evicted { 4 } else { 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn history_leaves_memory_before_rows_unless_it_cannot() {
        let create_usage = |row_bytes, history_bytes, max_row_bytes| RowUsage {
            used_bytes: row_bytes + history_bytes,
            history_bytes,
            row_bytes,
            max_row_bytes,
            spill_threshold_bytes: 120,
            step_bytes: 10,
        };
        for (row_bytes, history_bytes, max_row_bytes, expected) in [
            (20, 105, usize::MAX, (0, false)),
            (105, 15, usize::MAX, (0, true)),
            (115, 5, usize::MAX, (5, true)),
            (60, 73, usize::MAX, (3, false)),
            (20, 0, 12, (8, true)),
        ] {
            let usage = create_usage(row_bytes, history_bytes, max_row_bytes);
            assert_eq!((usage.count_excess_bytes(), usage.is_eviction_near()), expected, "{usage:?}");
        }
        let usage = create_usage(30, 0, usize::MAX);
        assert_eq!([80, 140, 141].map(|bytes| usage.add_awaited_write(bytes).count_excess_bytes()), [0, 60, 0]);
        assert!(usage.admits_load(80, false) && !usage.admits_load(81, false) && !usage.admits_load(21, true));
    }
}
