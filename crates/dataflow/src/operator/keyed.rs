//! The common part of operators that keep state per key.
//!
//! State is far larger than the cache, and reaching it takes dependent loads: the bucket, the entry,
//! and what the entry points to. Updates are therefore applied in small groups. Each level is
//! prefetched for the whole group before the next one is read, so that the cache misses overlap.

use tidemark_repr::short_bytes::append_bytes;
use tidemark_repr::{Diff, KeyPacker, RowBatch, RowRef, SqlResult, WorkingSet};

use crate::graph::{Operator, Output};
use crate::state::{KeyTable, SlotIndex};

/// The number of updates whose cache misses overlap.
const GROUP_LENGTH: usize = 32;

/// One change of one input.
#[derive(Clone, Copy)]
pub(crate) struct Update<'a> {
    pub port: usize,
    pub row: &'a RowRef,
    pub diff: Diff,
}

/// An operator whose state is a table from keys to [`State`](Self::State).
pub(crate) trait KeyedOperator: Send + 'static {
    type State: Default + Send;

    /// See [`Operator::has_redundant_output`]. Most keyed operators emit net changes.
    const HAS_REDUNDANT_OUTPUT: bool = false;

    /// Replaces the contents of `key` with the key of `update`. Returns `false` if the update has no
    /// key, after emitting whatever it causes.
    fn encode_key(&mut self, update: Update, key: &mut KeyPacker, output: &mut Output) -> SqlResult<bool>;

    /// Starts loading the memory behind `state` that `update` will probably need.
    fn prefetch_state(&self, _state: &Self::State, _update: Update) {}

    /// See [`Operator::list_working_set`].
    fn list_working_set(&self, _working_set: &mut WorkingSet) {}

    /// Applies `update`, whose key has the slot `slot_index`.
    fn apply_update(
        &mut self,
        update: Update,
        table: &mut KeyTable<Self::State>,
        slot_index: SlotIndex,
        output: &mut Output,
    ) -> SqlResult<()>;

    /// Returns a port and updates of it that [`apply_update`](Self::apply_update) has put off until
    /// the end of the step. They are applied again, insertions first, until this returns `None`.
    fn take_deferred(&mut self) -> Option<(usize, RowBatch)> {
        None
    }

    /// Emits the rest of the step's output. It keeps no slot index afterwards.
    fn flush_step(&mut self, table: &mut KeyTable<Self::State>, output: &mut Output) -> SqlResult<()>;

    /// Takes over the state beyond the table's entries from `shard`, which has just completed a step
    /// for other keys.
    fn merge_shard(&mut self, _shard: Self)
    where
        Self: Sized,
    {
    }
}

struct QueuedUpdate {
    hash: u32,
    port: u8,
    diff: Diff,
    key_start: usize,
    row_start: usize,
    row_end: usize,
}

impl QueuedUpdate {
    #[inline]
    fn get_update<'a>(&self, bytes: &'a [u8]) -> Update<'a> {
        let row = RowRef::from_bytes(&bytes[self.row_start..self.row_end]);
        Update { port: self.port.into(), row, diff: self.diff }
    }
}

/// Runs a [`KeyedOperator`] as an [`Operator`].
pub(crate) struct Keyed<O: KeyedOperator> {
    pub operator: O,
    table: KeyTable<O::State>,
    key: KeyPacker,
    queue: Vec<QueuedUpdate>,
    /// The keys and rows of `queue`.
    queued_bytes: Vec<u8>,
}

impl<O: KeyedOperator> Keyed<O> {
    pub fn new(operator: O) -> Self {
        Self { operator, table: KeyTable::new(), key: KeyPacker::new(), queue: Vec::new(), queued_bytes: Vec::new() }
    }

    /// Returns an instance that runs `operator`, and that [`Self::merge_shards`] accepts.
    pub fn create_shard(&self, operator: O) -> Self {
        Self { table: self.table.create_shard(), ..Self::new(operator) }
    }

    /// Takes over the state of `shards`, which have just completed a step for disjoint keys.
    pub fn merge_shards(&mut self, shards: Vec<Self>) {
        let (operators, tables): (Vec<_>, _) = shards.into_iter().map(|shard| (shard.operator, shard.table)).unzip();
        operators.into_iter().for_each(|operator| self.operator.merge_shard(operator));
        self.table.merge_shards(tables);
    }

    fn drain_queue(&mut self, output: &mut Output) -> SqlResult<()> {
        let mut states = [None; GROUP_LENGTH];
        for (state, queued) in states.iter_mut().zip(&self.queue) {
            *state = self.table.prefetch_entry(queued.hash);
        }
        for (state, queued) in states.iter().zip(&self.queue) {
            if let Some(state) = state {
                self.operator.prefetch_state(state, queued.get_update(&self.queued_bytes));
            }
        }
        for queued in self.queue.drain(..) {
            let slot_index =
                self.table.find_or_insert(queued.hash, &self.queued_bytes[queued.key_start..queued.row_start]);
            self.operator.apply_update(queued.get_update(&self.queued_bytes), &mut self.table, slot_index, output)?;
        }
        self.queued_bytes.clear();
        Ok(())
    }
}

impl<O: KeyedOperator> Operator for Keyed<O> {
    fn push_row(&mut self, port: usize, row: &RowRef, diff: Diff, output: &mut Output) -> SqlResult<()> {
        if !self.operator.encode_key(Update { port, row, diff }, &mut self.key, output)? {
            return Ok(());
        }
        let hash = self.table.hash_key(self.key.as_bytes());
        self.table.prefetch_bucket(hash);
        let key_start = self.queued_bytes.len();
        append_bytes(self.key.as_bytes(), &mut self.queued_bytes);
        let row_start = self.queued_bytes.len();
        append_bytes(row.as_bytes(), &mut self.queued_bytes);
        let row_end = self.queued_bytes.len();
        self.queue.push(QueuedUpdate { hash, port: port as u8, diff, key_start, row_start, row_end });
        if self.queue.len() == GROUP_LENGTH {
            self.drain_queue(output)?;
        }
        Ok(())
    }

    fn flush_step(&mut self, output: &mut Output) -> SqlResult<()> {
        self.drain_queue(output)?;
        while let Some((port, batch)) = self.operator.take_deferred() {
            let insertions = batch.iter().filter(|(_, diff)| *diff > 0);
            for (row, diff) in insertions.chain(batch.iter().filter(|(_, diff)| *diff < 0)) {
                self.push_row(port, row, diff, output)?;
            }
            self.drain_queue(output)?;
        }
        self.operator.flush_step(&mut self.table, output)?;
        self.table.compact_if_sparse();
        Ok(())
    }

    fn list_working_set(&self, working_set: &mut WorkingSet) {
        self.key.list_working_set(working_set);
        working_set.add_buffer(&self.queue);
        working_set.add_buffer(&self.queued_bytes);
        self.table.list_working_set(working_set);
        self.operator.list_working_set(working_set);
    }

    fn has_redundant_output(&self, _: bool) -> bool {
        O::HAS_REDUNDANT_OUTPUT
    }

    fn count_entries(&self) -> usize {
        self.table.get_entry_count()
    }
}
