//! Bounds the sum of the rows and the operator state of a worker's views.
//!
//! The views may have what the node's pool has left, and at most `--total-view-memory-limit-bytes`. If they grow past
//! that, the largest ones stop. That is the last reaction to a shortage, so history that can move to disk does not count.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidemark_repr::memory::{MemoryClass, MemoryKind, NodeMemory};
use tidemark_repr::{PartitionId, SqlError, SqlResult, SqlState};
use tidemark_runtime::timing::MAINTENANCE_INTERVAL;
use tokio::sync::oneshot;

/// No view stops unless the node exceeds its limit at more consecutive checks than this.
const TOLERATED_SHORTAGE_COUNT: usize = 5;
/// The same if a pending partition has loaded its snapshot meanwhile. Such a build fails by itself in a shortage, and frees its memory.
const TOLERATED_BUILD_SHORTAGE_COUNT: usize = 50;

/// One measurement of a partition. Greater ones stop first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Usage {
    /// Whether the partition is only to replace others or has been replaced, so that its stop fails no read of the present.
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
    /// The consecutive checks at which the node has exceeded its limit.
    shortage_count: usize,
    /// The number of [`PendingBuild`]s.
    pending_build_count: usize,
    /// Whether one has existed during the current shortage. Its pages become free only after its end.
    has_build_in_shortage: bool,
}

/// The memory of the hydrated views of one worker.
pub(crate) struct ViewMemory {
    node: &'static NodeMemory,
    configured_limit_bytes: usize,
    state: Mutex<State>,
}

impl ViewMemory {
    /// `configured_limit_bytes` is the value of `--total-view-memory-limit-bytes`.
    pub fn new(node: &'static NodeMemory, configured_limit_bytes: Option<usize>) -> Self {
        Self { node, configured_limit_bytes: configured_limit_bytes.unwrap_or(usize::MAX), state: Mutex::default() }
    }

    /// Returns the most that the views could ever have.
    pub fn get_limit_bytes(&self) -> usize {
        self.configured_limit_bytes.min(self.node.get_pool().get_limit_bytes())
    }

    /// Returns the memory for further replicas.
    pub fn get_free_bytes(&self) -> usize {
        let used_bytes = self.state.lock().used_bytes;
        self.compute_limit_bytes(MemoryClass::Growth, used_bytes).saturating_sub(used_bytes)
    }

    /// Returns what views of `used_bytes` may have as `class`, once history has moved to disk. The reserves above the pool's
    /// limit cover only one step of history until then.
    fn compute_limit_bytes(&self, class: MemoryClass, used_bytes: usize) -> usize {
        let (pool, usages) = (self.node.get_pool(), self.node.list_usage());
        let history = usages.iter().filter(|usage| matches!(usage.kind, MemoryKind::History | MemoryKind::Hold));
        let history_bytes = history.map(|usage| usage.byte_count as usize).sum::<usize>();
        let ignored_bytes =
            if class == MemoryClass::Growth { history_bytes } else { history_bytes.min(pool.get_step_bytes()) };
        self.configured_limit_bytes.min(pool.get_attainable_bytes(class, used_bytes + ignored_bytes))
    }

    /// Returns the error of a view that does not fit.
    pub fn build_error(&self) -> SqlError {
        let limit_bytes = self.get_limit_bytes();
        let flag = if limit_bytes == self.configured_limit_bytes { "total-view-memory" } else { "memory" };
        let message = format!("the views of its worker exceed --{flag}-limit-bytes={limit_bytes}");
        SqlError::new(SqlState::OUT_OF_MEMORY, message)
            .with_hint("Drop or change views, or add compute workers or memory.")
    }

    /// Returns the limit for the computation of a snapshot, apart from the pool. It can need more than the view that
    /// results, so it may take the configured limit once more.
    pub fn get_build_limit_bytes(&self) -> usize {
        self.configured_limit_bytes
            .saturating_sub(self.state.lock().used_bytes)
            .saturating_add(self.configured_limit_bytes)
    }

    /// Counts the partition `id` until the result is dropped. Fails if it does not fit. One that is not pending takes
    /// the memory of those that are, which stop at the next check.
    pub fn register_view(
        &self,
        id: PartitionId,
        measure_usage: impl Fn() -> Usage + Send + 'static,
    ) -> SqlResult<Registration<'_>> {
        let (usage, mut state) = (measure_usage(), self.state.lock());
        if usage.byte_count > self.configured_limit_bytes.saturating_sub(state.used_bytes) {
            let retained = state.entries.values().filter(|entry| usage.is_pending || !entry.usage.is_pending);
            if retained.map(|entry| entry.usage.byte_count).sum::<usize>() + usage.byte_count
                > self.configured_limit_bytes
            {
                return Err(self.build_error());
            }
        }
        let (stop_sender, stop_receiver) = oneshot::channel();
        let entry = Entry { usage, measure_usage: Box::new(measure_usage), stop_sender: Some(stop_sender) };
        assert!(state.entries.insert(id, entry).is_none(), "the partition {id:?} has two builds");
        state.used_bytes += usage.byte_count;
        Ok(Registration { memory: self, id, stop_receiver })
    }

    /// Records that a pending partition loads its snapshot, until the result is dropped.
    pub fn register_pending_build(&self) -> PendingBuild<'_> {
        self.state.lock().pending_build_count += 1;
        PendingBuild(self)
    }

    /// Measures all views, and stops pending ones and then the largest ones until the others fit.
    pub fn enforce_limit(&self) {
        let mut state = self.state.lock();
        state.entries.values_mut().for_each(|entry| entry.usage = (entry.measure_usage)());
        state.used_bytes = state.entries.values().map(|entry| entry.usage.byte_count).sum();
        // A large step or a failing build frees its buffers within a few checks.
        let is_short = self.node.get_pool().get_excess_bytes(MemoryClass::Serving) > 0;
        state.shortage_count = if is_short { state.shortage_count + 1 } else { 0 };
        state.has_build_in_shortage = is_short && (state.has_build_in_shortage || state.pending_build_count > 0);
        let tolerated_count =
            if state.has_build_in_shortage { TOLERATED_BUILD_SHORTAGE_COUNT } else { TOLERATED_SHORTAGE_COUNT };
        let is_tolerated =
            state.shortage_count <= tolerated_count && self.node.get_pool().get_excess_bytes(MemoryClass::Cut) == 0;
        let mut free_bytes = match is_tolerated {
            true => self.configured_limit_bytes,
            false => self.compute_limit_bytes(MemoryClass::Serving, state.used_bytes),
        };
        if state.used_bytes <= free_bytes {
            return;
        }
        state.shortage_count = 0;
        let mut running: Vec<_> = state.entries.values_mut().filter(|entry| entry.stop_sender.is_some()).collect();
        running.sort_by_key(|entry| entry.usage);
        for entry in running {
            if entry.usage.byte_count <= free_bytes {
                free_bytes -= entry.usage.byte_count;
            } else if let Some(sender) = entry.stop_sender.take() {
                sender.send(()).ok();
            }
        }
    }
}

/// The result of [`ViewMemory::register_pending_build`].
pub(crate) struct PendingBuild<'a>(&'a ViewMemory);

impl PendingBuild<'_> {
    /// Returns once the node exceeds its limit. The build must then stop, so that no serving view has to.
    pub async fn wait_for_shortage(&self) -> SqlError {
        while self.0.state.lock().shortage_count <= TOLERATED_SHORTAGE_COUNT {
            tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        }
        self.0.build_error()
    }
}

impl Drop for PendingBuild<'_> {
    fn drop(&mut self) {
        self.0.state.lock().pending_build_count -= 1;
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
    fn only_a_lasting_shortage_of_the_node_stops_the_largest_view() {
        let node = NodeMemory::create();
        node.get_pool().set_limit_bytes(60 * GIB);
        let memory = ViewMemory::new(node, None);
        let mut views = [(0, 40), (1, 17)].map(|(index, size)| register_view(&memory, index, size, false).unwrap());
        for excess_bytes in [[1; TOLERATED_SHORTAGE_COUNT], [0; _], [1; _]].concat() {
            node.get_pool().record_sample(60 * GIB + excess_bytes);
            assert_eq!(list_stops(&memory, &mut views), [false, false]);
        }
        assert_eq!(list_stops(&memory, &mut views), [true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_shortage_stops_a_pending_build_before_a_serving_view() {
        let node = NodeMemory::create();
        node.get_pool().set_limit_bytes(60 * GIB);
        let memory = ViewMemory::new(node, None);
        let mut views = [register_view(&memory, 0, 40, false).unwrap()];
        let build = memory.register_pending_build();
        node.get_pool().record_sample(60 * GIB + 1);
        (0..TOLERATED_BUILD_SHORTAGE_COUNT - 1).for_each(|_| assert_eq!(list_stops(&memory, &mut views), [false]));
        assert_eq!(build.wait_for_shortage().await, memory.build_error());
        drop(build);
        assert_eq!(list_stops(&memory, &mut views), [false]);
        assert_eq!(list_stops(&memory, &mut views), [true]);
    }

    #[test]
    fn a_pending_partition_yields_to_larger_ones_that_serve() {
        let memory = ViewMemory::new(NodeMemory::create(), Some(10 * GIB));
        let mut views = [(0, 5, false), (1, 2, true), (2, 4, false)]
            .map(|(index, size, is_pending)| register_view(&memory, index, size, is_pending).unwrap());
        assert!(register_view(&memory, 3, 1, true).is_none() && register_view(&memory, 3, 2, false).is_none());
        assert_eq!(list_stops(&memory, &mut views), [false, true, false]);
    }
}
