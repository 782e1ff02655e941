//! Bounds the sum of the rows and the operator state of a worker's views.
//!
//! If the running views grow past the limit, the largest ones stop. The default limit is only an estimate of what the
//! machine can hold, so it stops no view while memory is available.
//!
//! The computation of a snapshot can need more than the view that results. It may borrow available memory for that.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidemark_repr::{PartitionId, SqlError, SqlResult, SqlState};
use tidemark_runtime::memory_limit::{read_available_bytes, read_memory_limit_bytes};
use tokio::sync::oneshot;

/// One measurement of a partition. Greater ones stop first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Usage {
    /// Whether the partition is only to replace others, so that its stop fails no read.
    pub is_pending: bool,
    pub byte_count: usize,
}

struct Entry {
    /// The last result of `measure_usage`.
    usage: Usage,
    measure_usage: Box<dyn Fn() -> Usage + Send>,
    /// Absent once the view has been told to stop.
    stop_sender: Option<oneshot::Sender<()>>,
}

#[derive(Default)]
struct State {
    entries: BTreeMap<PartitionId, Entry>,
    /// The sum of [`Usage::byte_count`].
    used_bytes: usize,
    /// The sum of [`SnapshotGrant::borrowed_bytes`].
    borrowed_bytes: usize,
}

/// The memory of the hydrated views of one worker.
pub(crate) struct ViewMemory {
    limit_bytes: usize,
    is_default_limit: bool,
    /// The machine is short of memory if less than this is available.
    reserve_bytes: usize,
    read_available_bytes: Box<dyn Fn() -> usize + Send + Sync>,
    state: Mutex<State>,
}

impl ViewMemory {
    /// `configured_limit_bytes` is the value of `--total-view-memory-limit-bytes`.
    pub fn new(configured_limit_bytes: Option<usize>) -> Self {
        let machine_bytes = read_memory_limit_bytes().unwrap_or(usize::MAX);
        Self::with_machine(configured_limit_bytes, machine_bytes, || read_available_bytes().unwrap_or(0))
    }

    fn with_machine(
        configured_limit_bytes: Option<usize>,
        machine_bytes: usize,
        read_available_bytes: impl Fn() -> usize + Send + Sync + 'static,
    ) -> Self {
        let compute_margin = |divisor: usize| (machine_bytes / divisor + (256 << 20)).min(machine_bytes / 2);
        Self {
            // This margin is for history, snapshots, scans and the allocator.
            limit_bytes: configured_limit_bytes.unwrap_or(machine_bytes - compute_margin(5)),
            is_default_limit: configured_limit_bytes.is_none(),
            // This one is only for what is allocated until a view has stopped.
            reserve_bytes: compute_margin(32),
            read_available_bytes: Box::new(read_available_bytes),
            state: Mutex::default(),
        }
    }

    pub fn get_limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    pub fn get_free_bytes(&self) -> usize {
        self.limit_bytes.saturating_sub(self.state.lock().used_bytes)
    }

    fn exceeds_limit(&self, total_bytes: usize) -> bool {
        total_bytes > self.limit_bytes && (!self.is_default_limit || (self.read_available_bytes)() < self.reserve_bytes)
    }

    /// Returns the error of a view that does not fit.
    pub fn build_error(&self) -> SqlError {
        let message = format!("the views of its worker exceed --total-view-memory-limit-bytes={}", self.limit_bytes);
        SqlError::new(SqlState::OUT_OF_MEMORY, message)
            .with_hint("Drop or change views, or add compute workers or memory.")
    }

    /// Grants the computation of a snapshot the free bytes, and up to the limit again of the available memory that no
    /// other one has borrowed.
    pub fn grant_snapshot(&self) -> SnapshotGrant<'_> {
        // A snapshot that uses up its grant must not make the machine short of memory, which would stop a running view.
        let spare_bytes = (self.read_available_bytes)().saturating_sub(self.reserve_bytes + self.reserve_bytes / 2);
        let mut state = self.state.lock();
        let free_bytes = self.limit_bytes.saturating_sub(state.used_bytes);
        let borrowed_bytes =
            spare_bytes.saturating_sub(free_bytes).saturating_sub(state.borrowed_bytes).min(self.limit_bytes);
        state.borrowed_bytes += borrowed_bytes;
        SnapshotGrant { memory: self, limit_bytes: free_bytes + borrowed_bytes, borrowed_bytes }
    }

    /// Counts the partition `id` until the result is dropped. Fails if it does not fit. One that is not pending takes
    /// the memory of those that are, which stop at the next check.
    pub fn register_view(
        &self,
        id: PartitionId,
        measure_usage: impl Fn() -> Usage + Send + 'static,
    ) -> SqlResult<Registration<'_>> {
        let (usage, mut state) = (measure_usage(), self.state.lock());
        if usage.byte_count > self.limit_bytes.saturating_sub(state.used_bytes) {
            let retained = state.entries.values().filter(|entry| usage.is_pending || !entry.usage.is_pending);
            if self.exceeds_limit(retained.map(|entry| entry.usage.byte_count).sum::<usize>() + usage.byte_count) {
                return Err(self.build_error());
            }
        }
        let (stop_sender, stop_receiver) = oneshot::channel();
        let entry = Entry { usage, measure_usage: Box::new(measure_usage), stop_sender: Some(stop_sender) };
        assert!(state.entries.insert(id, entry).is_none(), "the partition {id:?} has two builds");
        state.used_bytes += usage.byte_count;
        Ok(Registration { memory: self, id, stop_receiver })
    }

    /// Measures all views, and stops pending ones and then the largest ones until the others fit.
    pub fn enforce_limit(&self) {
        let mut state = self.state.lock();
        state.entries.values_mut().for_each(|entry| entry.usage = (entry.measure_usage)());
        state.used_bytes = state.entries.values().map(|entry| entry.usage.byte_count).sum();
        if !self.exceeds_limit(state.used_bytes) {
            return;
        }
        let mut running: Vec<_> = state.entries.values_mut().filter(|entry| entry.stop_sender.is_some()).collect();
        running.sort_by_key(|entry| entry.usage);
        let mut free_bytes = self.limit_bytes;
        for entry in running {
            if entry.usage.byte_count <= free_bytes {
                free_bytes -= entry.usage.byte_count;
            } else if let Some(sender) = entry.stop_sender.take() {
                sender.send(()).ok();
            }
        }
    }
}

/// The memory for the computation of one snapshot.
pub(crate) struct SnapshotGrant<'a> {
    memory: &'a ViewMemory,
    pub limit_bytes: usize,
    /// The part of `limit_bytes` beyond the free bytes.
    borrowed_bytes: usize,
}

impl Drop for SnapshotGrant<'_> {
    fn drop(&mut self) {
        self.memory.state.lock().borrowed_bytes -= self.borrowed_bytes;
    }
}

/// The entry of one build in [`ViewMemory`].
pub(crate) struct Registration<'a> {
    memory: &'a ViewMemory,
    id: PartitionId,
    stop_receiver: oneshot::Receiver<()>,
}

impl Registration<'_> {
    /// Returns when the build must stop, and must not be called afterwards. Cancel safe.
    pub async fn wait_for_stop(&mut self) -> SqlError {
        (&mut self.stop_receiver).await.expect("the entry outlives its registration");
        self.memory.build_error()
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        let mut state = self.memory.state.lock();
        let entry = state.entries.remove(&self.id).expect("only the registration removes its entry");
        state.used_bytes -= entry.usage.byte_count;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use tidemark_repr::CollectionId;

    use super::*;

    const GIB: usize = 1 << 30;

    fn register_view(memory: &ViewMemory, index: u32, size_gib: usize, is_pending: bool) -> Option<Registration<'_>> {
        let usage = Usage { is_pending, byte_count: size_gib * GIB };
        memory.register_view(PartitionId::new(CollectionId(1), index), move || usage).ok()
    }

    fn list_stops<const N: usize>(memory: &ViewMemory, views: &mut [Registration; N]) -> [bool; N] {
        memory.enforce_limit();
        views.each_mut().map(|view| view.stop_receiver.try_recv().is_ok())
    }

    #[test]
    fn the_default_limit_applies_only_while_the_machine_is_short_of_memory() {
        let available_bytes = Arc::new(AtomicUsize::new(6 * GIB));
        let shared_bytes = available_bytes.clone();
        let memory = ViewMemory::with_machine(None, 64 * GIB, move || shared_bytes.load(Ordering::Relaxed));
        let mut views = [(0, 40), (1, 17)].map(|(index, size)| register_view(&memory, index, size, false).unwrap());
        assert_eq!(list_stops(&memory, &mut views), [false, false]);
        available_bytes.store(2 * GIB, Ordering::Relaxed);
        assert!(register_view(&memory, 2, 1, false).is_none());
        assert_eq!(list_stops(&memory, &mut views), [true, false]);
    }

    #[test]
    fn a_pending_partition_yields_to_larger_ones_that_serve() {
        let memory = ViewMemory::with_machine(Some(10 * GIB), 64 * GIB, || 50 * GIB);
        let mut views = [(0, 5, false), (1, 2, true), (2, 4, false)]
            .map(|(index, size, is_pending)| register_view(&memory, index, size, is_pending).unwrap());
        assert!(register_view(&memory, 3, 1, true).is_none() && register_view(&memory, 3, 2, false).is_none());
        assert_eq!(list_stops(&memory, &mut views), [false, true, false]);
    }

    #[test]
    fn concurrent_snapshots_borrow_the_available_memory_once() {
        // Of the available memory, 15 GiB exceed one and a half reserves.
        let memory = ViewMemory::with_machine(Some(10 * GIB), 56 * GIB, || 18 * GIB);
        let _view = register_view(&memory, 0, 8, false);
        for _ in 0..2 {
            let grants = [(); 3].map(|()| memory.grant_snapshot());
            assert_eq!(grants.each_ref().map(|grant| grant.limit_bytes), [12 * GIB, 5 * GIB, 2 * GIB]);
        }
    }
}
