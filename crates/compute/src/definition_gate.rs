//! Keeps a pipeline from passing the time at which its definition is replaced.
//!
//! # Invariant
//!
//! No path, idle or not, completes a time unless the worker has the metadata of that time. Inputs can be ahead of the feed,
//! and any cut that the worker has not seen can have replaced the view.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tidemark_catalog::Item;
use tidemark_catalog::metadata::Metadata;
use tidemark_client::ControlClient;
use tidemark_repr::{PartitionId, Timestamp, planted};
use tidemark_timeline::OracleValue;
use tokio::sync::watch;

/// The end of a definition that the metadata no longer has.
pub(crate) const UNKNOWN_END: Timestamp = 0;

/// The interval in which one pipeline may complete times. Its task and the network thread share it.
pub(crate) struct DefinitionGate {
    control: ControlClient,
    closed: watch::Receiver<OracleValue>,
    partition: PartitionId,
    /// The definition number, unless the definition is that of the partition's generation.
    earlier_number: Option<u32>,
    /// The last metadata version that was checked, and the end of the definition in it.
    checked_end: Mutex<Option<(u64, Timestamp)>>,
    /// The first time that the pipeline has not returned.
    upper: AtomicU64,
}

impl DefinitionGate {
    /// Creates the gate of a pipeline that starts at `as_of` with the `earlier` definition, or else with that of its generation.
    pub fn new(control: &ControlClient, partition: PartitionId, earlier: Option<&Item>, as_of: Timestamp) -> Arc<Self> {
        Arc::new(Self {
            control: control.clone(),
            closed: control.watch_closed(),
            partition,
            earlier_number: earlier.map(|item| item.revision.definition_number),
            checked_end: Mutex::default(),
            upper: AtomicU64::new(as_of),
        })
    }

    pub fn get_upper(&self) -> Timestamp {
        self.upper.load(Ordering::Acquire)
    }

    pub fn set_upper(&self, upper: Timestamp) {
        self.upper.store(upper, Ordering::Release);
    }

    /// Returns the time at which the definition was replaced, or [`Timestamp::MAX`] if no cut so far has replaced it.
    pub fn get_end(&self) -> Timestamp {
        let version = self.closed.borrow().metadata_version;
        self.get_end_in_version(version)
    }

    fn get_end_in_version(&self, version: u64) -> Timestamp {
        let mut checked_end = self.checked_end.lock();
        checked_end.take_if(|(checked_version, _)| *checked_version < version);
        let check_metadata = || {
            let metadata = self.control.get_metadata();
            (metadata.version, self.find_end(&metadata).unwrap_or(UNKNOWN_END))
        };
        checked_end.get_or_insert_with(check_metadata).1
    }

    fn find_end(&self, metadata: &Metadata) -> Option<Timestamp> {
        let (catalog, view) = (&metadata.catalog, self.partition.collection);
        let generation = metadata.get_generation(self.partition)?;
        let Some(number) = self.earlier_number else {
            let end = catalog.find_generation_definition(view, generation)?.0;
            return Some(end.filter(|_| !planted::is_active("old-plan-after-switch")).unwrap_or(Timestamp::MAX));
        };
        let current = catalog.get_item(view).map(|item| (Timestamp::MAX, item));
        let mut definitions = catalog.list_former_definitions(view).chain(current);
        definitions.find(|(_, item)| item.revision.definition_number == number).map(|(end, _)| end)
    }

    /// Returns the greatest upper that the pipeline may reach now. A copy has no definition of its own.
    pub fn get_limit(&self) -> Timestamp {
        if self.partition.is_copy() {
            return Timestamp::MAX;
        }
        let closed = *self.closed.borrow();
        self.get_end_in_version(closed.metadata_version).min(closed.timestamp + 1)
    }

    /// Waits until `is_ready` holds, which is tested after each cut.
    pub async fn wait_until(&self, is_ready: impl Fn() -> bool) {
        if is_ready() {
            return;
        }
        let mut closed = self.control.watch_closed();
        while !is_ready() {
            closed.changed().await.expect("the control client owns the feed");
        }
    }

    /// Returns whether the pipeline has returned every time of its definition.
    pub fn has_ended(&self) -> bool {
        self.get_upper() >= self.get_end() && !self.partition.is_copy()
    }
}
