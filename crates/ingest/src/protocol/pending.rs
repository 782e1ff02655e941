//! The leader's index of transactions that no applied cut has decided.

use tidemark_protocol::write::{PartitionReads, PartitionWrites};
use tidemark_repr::hash::HashMap;
use tidemark_repr::{Key, PartitionId};
use tidemark_timeline::TransactionId;

use super::TableReader;
use super::filter_index::FilterIndex;
use super::validation::{ProtectedReads, extract_keys, has_filter_conflict};

/// The pending writes and the protected reads of one partition.
///
/// Keys are extracted only when a read is validated, so a partition that receives only blind writes
/// costs no work per row.
#[derive(Default)]
struct PendingPartition {
    unindexed_writes: HashMap<TransactionId, Vec<PartitionWrites>>,
    indexed_writes: HashMap<TransactionId, Vec<PartitionWrites>>,
    /// How often each key occurs in `indexed_writes`.
    key_counts: HashMap<Key, u32>,
    protected_reads: HashMap<TransactionId, Vec<ProtectedReads>>,
}

impl PendingPartition {
    fn has_writes(&self) -> bool {
        !self.unindexed_writes.is_empty() || !self.indexed_writes.is_empty()
    }

    fn index_writes(&mut self) {
        for (id, writes) in self.unindexed_writes.drain() {
            for key in writes.iter().flat_map(extract_keys) {
                *self.key_counts.entry(key).or_default() += 1;
            }
            self.indexed_writes.insert(id, writes);
        }
    }

    fn remove_transaction(&mut self, id: TransactionId) {
        self.protected_reads.remove(&id);
        self.unindexed_writes.remove(&id);
        let writes = self.indexed_writes.remove(&id).unwrap_or_default();
        for key in writes.iter().flat_map(extract_keys) {
            match self.key_counts.get_mut(&key) {
                Some(count) if *count > 1 => *count -= 1,
                _ => drop(self.key_counts.remove(&key)),
            }
        }
    }
}

/// The pending writes and the protected reads of one log.
#[derive(Default)]
pub struct PendingIndex {
    partitions: HashMap<PartitionId, PendingPartition>,
    /// The partitions in which each transaction has an entry.
    transactions: HashMap<TransactionId, Vec<PartitionId>>,
    /// The pending writes that may change any row of their partition.
    placeholders: Vec<(TransactionId, PartitionId)>,
}

impl PendingIndex {
    /// Registers the `writes` of `id` and protects its `reads`, unless `id` is registered already.
    pub fn insert_transaction(&mut self, id: TransactionId, reads: &[PartitionReads], writes: &[PartitionWrites]) {
        if self.has_transaction(id) {
            return;
        }
        let mut touched = Vec::with_capacity(reads.len() + writes.len());
        for reads in reads {
            let pending = self.partitions.entry(reads.partition).or_default();
            pending.protected_reads.entry(id).or_default().push(ProtectedReads::new(reads));
            touched.push(reads.partition);
        }
        for writes in writes {
            let pending = self.partitions.entry(writes.partition).or_default();
            pending.unindexed_writes.entry(id).or_default().push(writes.clone());
            touched.push(writes.partition);
            self.placeholders.extend(writes.may_change_any_row().then_some((id, writes.partition)));
        }
        self.transactions.insert(id, touched);
    }

    /// Returns whether `id` is registered.
    pub fn has_transaction(&self, id: TransactionId) -> bool {
        self.transactions.contains_key(&id)
    }

    /// Returns whether a transaction other than `id` is about to commit a stage to, or to clear, a partition of `reads`.
    pub fn has_staged_write(&self, id: TransactionId, reads: &[PartitionReads]) -> bool {
        let mut others = self.placeholders.iter().filter(|(writer, _)| *writer != id);
        others.any(|(_, partition)| reads.iter().any(|reads| reads.partition == *partition))
    }

    /// Forgets `id`.
    pub fn remove_transaction(&mut self, id: TransactionId) {
        self.placeholders.retain(|(writer, _)| *writer != id);
        for partition in self.transactions.remove(&id).unwrap_or_default() {
            let Some(pending) = self.partitions.get_mut(&partition) else {
                continue;
            };
            pending.remove_transaction(id);
            if !pending.has_writes() && pending.protected_reads.is_empty() {
                self.partitions.remove(&partition);
            }
        }
    }

    /// Returns whether a pending write may change what `reads` covers.
    pub fn has_conflicting_write(&mut self, reads: &PartitionReads, tables: &impl TableReader) -> bool {
        let Some(pending) = self.partitions.get_mut(&reads.partition) else {
            return false;
        };
        if reads.is_whole {
            return pending.has_writes();
        }
        pending.index_writes();
        if reads.keys.iter().any(|key| pending.key_counts.contains_key(key)) {
            return true;
        }
        let mut writes = pending.indexed_writes.values().flatten();
        let filters = FilterIndex::new(&reads.filters);
        !filters.is_empty() && writes.any(|writes| has_filter_conflict(&filters, writes, tables))
    }

    /// Lists the read sets in `partition` that prepared transactions protect.
    pub fn list_protected_reads(
        &self,
        partition: PartitionId,
    ) -> impl Iterator<Item = (TransactionId, &ProtectedReads)> {
        let transactions = self.partitions.get(&partition).into_iter().flat_map(|pending| &pending.protected_reads);
        transactions.flat_map(|(id, reads)| reads.iter().map(|reads| (*id, reads)))
    }
}
