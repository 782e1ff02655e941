//! The content of a file, and what a power loss can leave of it.

use std::collections::BTreeMap;
use std::ops::Range;

/// A write of one sector is atomic.
const SECTOR_BYTES: usize = 512;

#[derive(Debug, Default)]
pub(super) struct Content {
    bytes: Vec<u8>,
    synced_length: usize,
    /// The durable bytes of each sector that has changed since the last fsync. Missing bytes are zeros.
    synced_sectors: BTreeMap<usize, Vec<u8>>,
}

impl Content {
    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    fn get_sector_range(&self, sector: usize) -> Range<usize> {
        let [start, end] = [sector, sector + 1].map(|index| (index * SECTOR_BYTES).min(self.bytes.len()));
        start..end
    }

    fn mark_dirty(&mut self, range: Range<usize>) {
        for sector in range.start / SECTOR_BYTES..range.end.div_ceil(SECTOR_BYTES) {
            let range = self.get_sector_range(sector);
            self.synced_sectors.entry(sector).or_insert_with(|| self.bytes[range].to_vec());
        }
    }

    pub fn write_bytes(&mut self, bytes: &[u8], offset: usize) {
        let end = offset + bytes.len();
        self.mark_dirty(offset..end);
        self.bytes.resize(self.bytes.len().max(end), 0);
        self.bytes[offset..end].copy_from_slice(bytes);
    }

    pub fn set_length(&mut self, length: usize) {
        self.mark_dirty(length..self.bytes.len());
        self.bytes.resize(length, 0);
    }

    pub fn mark_synced(&mut self) {
        self.synced_length = self.bytes.len();
        self.synced_sectors.clear();
    }

    /// Reverts each unsynced sector, and the length, with `loss_probability`. Returns the number of sectors that changed.
    pub fn lose_unsynced_writes(&mut self, loss_probability: f64) -> usize {
        if rand::random_bool(loss_probability) {
            self.bytes.resize(self.synced_length, 0);
        }
        let mut changed_count = 0;
        for (sector, mut synced_bytes) in std::mem::take(&mut self.synced_sectors) {
            if rand::random_bool(loss_probability) {
                let range = self.get_sector_range(sector);
                synced_bytes.resize(range.len(), 0);
                changed_count += usize::from(self.bytes[range.clone()] != synced_bytes);
                self.bytes[range].copy_from_slice(&synced_bytes);
            }
        }
        self.mark_synced();
        changed_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_overwritten_content() -> Content {
        let mut content = Content::default();
        content.write_bytes(&[1; 100 * SECTOR_BYTES], 0);
        content.mark_synced();
        content.write_bytes(&[2; 99 * SECTOR_BYTES], SECTOR_BYTES);
        content
    }

    #[test]
    fn a_total_loss_restores_the_synced_content() {
        let mut content = build_overwritten_content();
        content.set_length(7);
        content.write_bytes(&[3], 200 * SECTOR_BYTES);
        content.lose_unsynced_writes(1.0);
        assert_eq!(content.get_bytes(), [1; 100 * SECTOR_BYTES]);
    }

    #[test]
    fn a_partial_loss_tears_a_write_at_sector_boundaries() {
        let mut content = build_overwritten_content();
        let changed_count = content.lose_unsynced_writes(0.5);
        let sectors = content.get_bytes().chunks(SECTOR_BYTES);
        let counts = [1, 2].map(|value| sectors.clone().filter(|sector| **sector == [value; SECTOR_BYTES]).count());
        assert_eq!(counts, [1 + changed_count, 99 - changed_count]);
        assert!((1..99).contains(&changed_count));
    }
}
