//! Bounds the sum of the rows and the operator state of a worker's views.
//!
//! A build gets only the bytes that the running views leave. If those grow past the limit, the largest ones stop.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidemark_repr::{PartitionId, SqlError, SqlResult, SqlState};
use tokio::sync::oneshot;

struct Entry {
    /// The last result of `measure_bytes`.
    byte_count: usize,
    measure_bytes: Box<dyn Fn() -> usize + Send>,
    /// Absent once the view has been told to stop.
    stop_sender: Option<oneshot::Sender<()>>,
}

#[derive(Default)]
struct State {
    entries: BTreeMap<PartitionId, Entry>,
    /// The sum of [`Entry::byte_count`].
    used_bytes: usize,
}

/// The memory of the hydrated views of one worker.
pub(crate) struct ViewMemory {
    limit_bytes: usize,
    state: Mutex<State>,
}

impl ViewMemory {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, state: Mutex::default() }
    }

    pub fn get_free_bytes(&self) -> usize {
        self.limit_bytes.saturating_sub(self.state.lock().used_bytes)
    }

    /// Returns the error of a view that does not fit.
    pub fn build_error(&self) -> SqlError {
        let message = format!("the views of its worker exceed --total-view-memory-limit-bytes={}", self.limit_bytes);
        SqlError::new(SqlState::OUT_OF_MEMORY, message)
            .with_hint("Drop or change views, or add compute workers or memory.")
    }

    /// Counts the partition `id` until the result is dropped. Fails if it does not fit.
    pub fn register_view(
        &self,
        id: PartitionId,
        measure_bytes: impl Fn() -> usize + Send + 'static,
    ) -> SqlResult<Registration<'_>> {
        let (byte_count, mut state) = (measure_bytes(), self.state.lock());
        if byte_count > self.limit_bytes.saturating_sub(state.used_bytes) {
            return Err(self.build_error());
        }
        let (stop_sender, stop_receiver) = oneshot::channel();
        let entry = Entry { byte_count, measure_bytes: Box::new(measure_bytes), stop_sender: Some(stop_sender) };
        assert!(state.entries.insert(id, entry).is_none(), "the partition {id:?} has two builds");
        state.used_bytes += byte_count;
        Ok(Registration { memory: self, id, stop_receiver })
    }

    /// Measures all views, and stops the largest ones until the others fit.
    pub fn enforce_limit(&self) {
        let mut state = self.state.lock();
        state.entries.values_mut().for_each(|entry| entry.byte_count = (entry.measure_bytes)());
        state.used_bytes = state.entries.values().map(|entry| entry.byte_count).sum();
        let mut running: Vec<_> = state.entries.values_mut().filter(|entry| entry.stop_sender.is_some()).collect();
        running.sort_by_key(|entry| entry.byte_count);
        let mut total_bytes = 0;
        for entry in running {
            total_bytes += entry.byte_count;
            if let Some(sender) = entry.stop_sender.take_if(|_| total_bytes > self.limit_bytes) {
                sender.send(()).ok();
            }
        }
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
        state.used_bytes -= entry.byte_count;
    }
}
