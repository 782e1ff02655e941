//! Lets a scan start again without repeating a row. A pure state machine.

use siphasher::sip128::SipHasher13;
use tidemark_repr::hash::HashMap;
use tidemark_repr::{Diff, RowBatch, RowRef, planted};

/// The most digests that a scan keeps. They take 24 MiB.
const MAX_DIGEST_COUNT: usize = 1 << 20;

/// 128 bits under a random key, so that no choice of rows makes a collision likely.
type Digest = (u64, u64);

/// The digests of the rows that a scan has returned, for as long as they are few.
pub(super) struct SentRows {
    hasher: SipHasher13,
    /// `None` once they were discarded.
    digests: Option<Vec<(Digest, Diff)>>,
    /// The returned copies of each row that the current attempt has not repeated yet.
    unrepeated_counts: HashMap<Digest, Diff>,
}

impl SentRows {
    pub fn new() -> Self {
        let hasher = SipHasher13::new_with_key(&rand::random());
        Self { hasher, digests: Some(Vec::new()), unrepeated_counts: HashMap::default() }
    }

    fn compute_digest(hasher: &SipHasher13, row: &RowRef) -> Digest {
        hasher.hash(row.as_bytes()).as_u64()
    }

    /// Records that the scan returns `rows`.
    pub fn record_rows(&mut self, rows: &RowBatch) {
        self.digests.take_if(|digests| digests.len() + rows.len() > MAX_DIGEST_COUNT);
        if let Some(digests) = &mut self.digests {
            digests.extend(rows.iter().map(|(row, count)| (Self::compute_digest(&self.hasher, row), count)));
        }
    }

    /// Gives up later restarts, to free their memory.
    pub fn discard_digests(&mut self) {
        self.digests = None;
    }

    pub fn can_restart(&self) -> bool {
        self.digests.is_some()
    }

    /// Starts an attempt that reads all rows again.
    pub fn restart_scan(&mut self) {
        self.unrepeated_counts.clear();
        for (digest, count) in self.digests.as_ref().expect("the scan can restart") {
            *self.unrepeated_counts.entry(*digest).or_default() += count;
        }
    }

    /// Returns `rows` without the copies that earlier attempts have returned.
    pub fn remove_repeated_rows(&mut self, rows: RowBatch) -> RowBatch {
        if self.unrepeated_counts.is_empty() || planted::is_active("repeated-scan-rows") {
            return rows;
        }
        let remove_copies = |(row, count): (_, Diff)| {
            let digest = Self::compute_digest(&self.hasher, row);
            let new_count = count - self.unrepeated_counts.remove(&digest).unwrap_or(0);
            self.unrepeated_counts.extend((new_count < 0).then_some((digest, -new_count)));
            (new_count > 0).then_some((row, new_count))
        };
        rows.iter().filter_map(remove_copies).collect()
    }

    /// Returns whether the current attempt has read every row of the earlier ones, as a complete one must have.
    pub fn has_repeated_all(&self) -> bool {
        self.unrepeated_counts.is_empty() || planted::is_active("repeated-scan-rows")
    }

    pub fn get_byte_size(&self) -> usize {
        (self.digests.as_ref().map_or(0, Vec::capacity) + self.unrepeated_counts.capacity())
            * size_of::<(Digest, Diff)>()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};
    use tidemark_repr::{Datum, Row, RowBatchBuilder};

    use super::*;

    #[test]
    fn attempts_in_any_order_return_each_copy_once() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let draw_entry = |_| (Row::pack([Datum::Int(random.random_range(0..8))]), random.random_range(1..4));
            let mut entries: Vec<(Row, Diff)> = (0..20).map(draw_entry).collect();
            let (mut sent, mut output) = (SentRows::new(), RowBatchBuilder::new());
            for entry_count in [random.random_range(0..20), random.random_range(0..20), 20] {
                entries.shuffle(&mut random);
                sent.restart_scan();
                for page in entries[..entry_count].chunks(3) {
                    let rows = sent.remove_repeated_rows(page.iter().cloned().collect());
                    sent.record_rows(&rows);
                    output.push_batch(&rows);
                }
            }
            assert!(sent.has_repeated_all());
            let sort_rows = |rows: RowBatch| {
                std::collections::BTreeMap::from_iter(rows.iter().map(|(row, count)| (row.to_row(), count)))
            };
            assert_eq!(sort_rows(output.finish_consolidated()), sort_rows(RowBatch::from_iter(entries).consolidate()));
        }
    }

    #[test]
    fn too_many_rows_end_the_restarts() {
        let (mut sent, rows) = (SentRows::new(), std::iter::repeat_n((Row::EMPTY, 1), MAX_DIGEST_COUNT).collect());
        let can_restart = [(); 2].map(|()| {
            sent.record_rows(&rows);
            sent.can_restart()
        });
        assert_eq!((can_restart, sent.get_byte_size()), ([true, false], 0));
    }
}
