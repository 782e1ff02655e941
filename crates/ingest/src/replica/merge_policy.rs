//! Decides which runs of a table partition are merged.
//!
//! A run is merged with the newer ones once those are three times as large, so a row is rewritten once each time its table
//! grows fourfold. All runs are merged once half of their entries are outdated, which bounds the files by twice the rows.

const SIZE_RATIO: u64 = 3;
/// From this many runs on, the two newest are merged whatever their sizes.
const MAX_UNMERGED_RUN_COUNT: usize = 20;

/// Lists the numbers of newest runs that are worth merging, the largest first. `entry_counts` has the newest run first, and
/// only the first `idle_count` runs are in no other job. The partition has `row_count` rows.
pub(super) fn list_merges(entry_counts: &[u64], idle_count: usize, row_count: u64) -> impl Iterator<Item = usize> {
    (2..=idle_count).rev().filter(move |&run_count| {
        let (oldest_count, newer_count) =
            (entry_counts[run_count - 1], entry_counts[..run_count - 1].iter().sum::<u64>());
        newer_count >= SIZE_RATIO * oldest_count
            || (run_count == entry_counts.len() && oldest_count + newer_count >= 2 * row_count)
            || (run_count == 2 && entry_counts.len() >= MAX_UNMERGED_RUN_COUNT)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the most runs, the most entries per row, and the entries written per flushed one.
    fn simulate_flushes(initial_count: u64, added_row_count: u64) -> (usize, f64, u64) {
        let (mut runs, mut row_count, mut maxima, mut written_count) =
            (vec![initial_count], initial_count, (0, 0.0), 0);
        for _ in 0..4000 {
            runs.insert(0, 100);
            row_count += added_row_count;
            while let Some(run_count) = { list_merges(&runs, runs.len(), row_count).next() } {
                let limit = if run_count == runs.len() { row_count } else { u64::MAX };
                let entry_count = runs.drain(..run_count).sum::<u64>().min(limit);
                runs.insert(0, entry_count);
                written_count += entry_count;
            }
            maxima = (runs.len().max(maxima.0), f64::max(maxima.1, runs.iter().sum::<u64>() as f64 / row_count as f64));
        }
        (maxima.0, maxima.1, written_count / 400_000)
    }

    #[test]
    fn insertions_and_updates_leave_few_runs_and_rewrite_each_row_a_few_times() {
        for (initial_count, added_row_count) in [(100, 100), (100_000, 0), (300, 0)] {
            let actual @ (run_count, space_factor, write_factor) = simulate_flushes(initial_count, added_row_count);
            assert!(run_count < MAX_UNMERGED_RUN_COUNT && space_factor < 2.0 && write_factor <= 6, "{actual:?}");
        }
    }

    #[test]
    fn a_busy_run_is_in_no_further_merge() {
        assert_eq!(Vec::from_iter(list_merges(&[9, 1, 1, 1], 3, 1)), [3, 2]);
    }
}
