//! Starts and stops views as the placements change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use anyhow::Context;
use tidemark_catalog::metadata::Metadata;
use tidemark_client::{ControlClient, IntrospectionClient, NodeContext, StreamClient};
use tidemark_dataplane::PartitionHost;
use tidemark_protocol::control::Report;
use tidemark_protocol::load::{SAMPLE_INTERVAL, SATURATED_PERCENT, collect_sizes};
use tidemark_repr::PartitionId;
use tidemark_repr::memory::{MemoryClass, MemoryPart, MemoryPool, NodeMemory};
use tidemark_runtime::pool::{self, Task};
use tidemark_runtime::timing::MAINTENANCE_INTERVAL;
use tidemark_timeline::WorkerFrontiers;
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;

use crate::Config;
use crate::copies::{define_copy, list_copies};
use crate::frontiers::FrontierReporter;
use crate::hydration::HydrationQueue;
use crate::hydration::snapshot_budget::SnapshotBudget;
use crate::input_sinces::InputSinces;
use crate::skipping::MIN_ESTIMATE_MS;
use crate::view::View;
use crate::view_memory::ViewMemory;

/// The number of views that replay their history at the same time.
const MAX_CONCURRENT_RESTORATIONS: usize = 2;

/// What the views of one worker share.
pub(crate) struct Worker {
    pub config: Config,
    pub control: ControlClient,
    pub host: PartitionHost,
    pub view_memory: ViewMemory,
    pub view_snapshots: SnapshotBudget,
    /// Separate, so that no view waits for the replay of another's history.
    pub replay_snapshots: SnapshotBudget,
    pub input_sinces: InputSinces,
    pub reporter: FrontierReporter,
    /// Each view holds a receiver until it has loaded its snapshot, except while it waits for that of another view.
    pub hydrating_views: watch::Sender<()>,
    pub restoration_slots: Semaphore,
    pub hydration_queue: HydrationQueue,
    /// The number of other saturated views with which each one shares its core.
    pub competitor_count: AtomicU64,
    pub step_histogram: metrics::Histogram,
}

struct RunningView {
    view: Arc<View>,
    _task: Task<()>,
}

/// The views that are placed on this worker.
struct Placements {
    worker: Arc<Worker>,
    /// The metadata that was applied last.
    previous_metadata: Option<Arc<Metadata>>,
    running_views: BTreeMap<PartitionId, RunningView>,
    core_count: usize,
    /// The last [`Report::Utilizations`], and when it was sampled.
    utilizations: (BTreeMap<PartitionId, u8>, Instant),
    /// A view's task holds its lock. A cancelled task may still be in a step when the view is
    /// placed here again, and must end before its successor registers the partition.
    task_locks: BTreeMap<PartitionId, Weak<tokio::sync::Mutex<()>>>,
}

impl Placements {
    fn apply_metadata(&mut self, metadata: &Metadata, frontiers: &mut WorkerFrontiers) {
        let node_id = self.worker.control.get_node_id();
        let views = metadata.list_view_partitions().filter(|(_, nodes)| nodes.contains(&node_id)).map(|(id, _)| id);
        let placed_ids: BTreeSet<PartitionId> = views.chain(list_copies(metadata, node_id)).collect();
        for (_, removed) in self.running_views.extract_if(.., |id, _| !placed_ids.contains(id)) {
            tracing::info!(view = %removed.view.item.name, "stopping the view");
            removed.view.is_cancelled.store(true, Ordering::Relaxed);
            frontiers.remove_partition(removed.view.get_partition_id());
        }
        self.task_locks.retain(|_, lock| lock.strong_count() > 0);
        for id in placed_ids {
            if !self.running_views.contains_key(&id) {
                self.start_view(id, metadata, frontiers);
            }
        }
        frontiers.set_metadata_version(metadata.version);
        metrics::gauge!("tidemark_compute_views").set(self.running_views.len() as f64);
    }

    fn notify_lagging_views(&self, frontiers: &WorkerFrontiers) {
        let timestamp = self.worker.control.get_published().timestamp.saturating_sub(MIN_ESTIMATE_MS);
        // The readers of a copy do not wait for it.
        let views = frontiers.list_partitions_behind(timestamp).filter(|id| !id.is_copy());
        for RunningView { view, .. } in views.filter_map(|id| self.running_views.get(&id)) {
            view.has_fallen_behind.notify_one();
            if view.find_definition_end().is_some() {
                view.may_have_ended.notify_one();
            }
        }
    }

    fn report_utilizations(&mut self) {
        let elapsed = self.utilizations.1.elapsed().max(MAINTENANCE_INTERVAL);
        let views = self.running_views.iter().filter(|(id, _)| !id.is_copy());
        let percents = BTreeMap::from_iter(
            views.filter_map(|(id, running)| Some((*id, running.view.sample_utilization(elapsed)?))),
        );
        if percents != self.utilizations.0 {
            let saturated_count = percents.values().filter(|percent| **percent >= SATURATED_PERCENT).count();
            let competitor_count = saturated_count.saturating_sub(1) / self.core_count;
            self.worker.competitor_count.store(competitor_count as u64, Ordering::Relaxed);
            self.worker.control.send_report(Report::Utilizations(percents.clone()));
        }
        self.utilizations = (percents, Instant::now());
    }

    fn report_loads(&self) {
        let statuses = self.worker.host.list_statuses().into_iter().map(|status| (status.partition, status));
        let statuses: BTreeMap<_, _> = statuses.collect();
        let views = self.running_views.iter().filter(|(id, _)| !id.is_copy());
        let loads = views.map(|(id, running)| running.view.sample_load(statuses.get(id))).collect();
        let free_bytes = self.worker.view_memory.get_free_bytes() as u64;
        self.worker.control.send_report(Report::Loads { loads, free_bytes });
        self.worker.control.send_report(Report::Sizes(collect_sizes(statuses.values())));
    }

    fn start_view(&mut self, id: PartitionId, metadata: &Metadata, frontiers: &mut WorkerFrontiers) {
        let item = match id.is_copy() {
            true => define_copy(metadata, self.worker.control.get_node_id(), id),
            false => metadata.get_generation(id).and_then(|generation| {
                Some(metadata.catalog.find_generation_definition(id.collection, generation)?.1.clone())
            }),
        };
        let Some(item) = item else {
            return;
        };
        let view = View::new(self.worker.clone(), id, item, metadata);
        let is_new = self.previous_metadata.as_ref().is_some_and(|previous| previous.get_replicas(id).is_empty());
        // Views that are placed together start at one timestamp, so their snapshots can share scans.
        let as_of = view.select_first_as_of(is_new && !id.is_copy());
        frontiers.insert_partition(view.get_partition_id(), as_of + 1);
        if is_new {
            frontiers.mark_first_hydration(view.get_partition_id());
        }
        let lock = self.task_locks.get(&id).and_then(Weak::upgrade).unwrap_or_default();
        self.task_locks.insert(id, Arc::downgrade(&lock));
        let maintained_view = view.clone();
        let task = pool::spawn_task(view.task_control.clone(), async move {
            let _guard = lock.lock_owned().await;
            maintained_view.maintain_view(as_of).await;
        });
        self.running_views.insert(id, RunningView { view, _task: task });
    }
}

pub(crate) async fn run_worker(context: NodeContext, config: Config) -> anyhow::Result<()> {
    let control = context.control.clone();
    let host = PartitionHost::start(&context, config.host.clone(), &context.data_directory)?;
    let streams = StreamClient::with_shared_budget(&context);
    let worker = Arc::new(Worker {
        host: host.clone(),
        view_memory: ViewMemory::new(NodeMemory::get_current(), config.total_view_memory_limit_bytes),
        view_snapshots: SnapshotBudget::new(streams.clone()),
        replay_snapshots: SnapshotBudget::new(streams.clone()),
        input_sinces: InputSinces::new(IntrospectionClient::new(&context)),
        reporter: FrontierReporter::new(control.clone(), host),
        hydrating_views: watch::Sender::new(()),
        restoration_slots: Semaphore::new(MAX_CONCURRENT_RESTORATIONS),
        hydration_queue: HydrationQueue::new(),
        competitor_count: AtomicU64::new(0),
        step_histogram: metrics::histogram!("tidemark_view_step_seconds"),
        control: control.clone(),
        config,
    });
    control.send_report(Report::Utilizations(BTreeMap::new()));
    control.send_report(Report::CopyCapacity(MemoryPart::Copies.bound_bytes(worker.config.copy_bytes)));
    // Without a published timestamp, every view would start from its creation.
    control.wait_until_published(1).await;
    let mut placements = Placements {
        worker: worker.clone(),
        previous_metadata: None,
        running_views: BTreeMap::new(),
        core_count: tidemark_runtime::thread::get_core_count(),
        utilizations: (BTreeMap::new(), Instant::now()),
        task_locks: BTreeMap::new(),
    };
    let (mut metadata_watch, mut published_watch) = (control.watch_metadata(), control.watch_published());
    metadata_watch.mark_changed();
    let mut utilization_timer = tokio::time::interval(MAINTENANCE_INTERVAL);
    utilization_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let mut closed_watch = control.watch_closed();
    closed_watch.mark_changed();
    let mut sample_timer = tokio::time::interval(SAMPLE_INTERVAL);
    sample_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let mut memory_timer = tokio::time::interval(MAINTENANCE_INTERVAL);
    memory_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let mut is_near_limit = false;
    loop {
        tokio::select! {
            biased;
            changed = closed_watch.changed() => {
                changed.context("the feed of cuts has ended")?;
                let closed = *closed_watch.borrow_and_update();
                streams.set_idle_limit(closed.timestamp + 1, closed.metadata_version);
            }
            changed = metadata_watch.changed() => {
                changed.context("the metadata feed has ended")?;
                let metadata = metadata_watch.borrow_and_update().clone();
                worker.reporter.update_frontiers(|frontiers| placements.apply_metadata(&metadata, frontiers));
                placements.previous_metadata = Some(metadata);
            }
            _ = utilization_timer.tick() => placements.report_utilizations(),
            _ = sample_timer.tick() => {
                worker.view_memory.enforce_limit();
                is_near_limit = worker.view_memory.get_free_bytes() < worker.view_memory.get_limit_bytes() / 2;
                placements.report_loads();
            }
            _ = memory_timer.tick() => {
                if is_near_limit || MemoryPool::get_current().get_excess_bytes(MemoryClass::Spillable) > 0 {
                    worker.view_memory.enforce_limit();
                }
            }
            changed = published_watch.changed() => {
                changed.context("the feed of published timestamps has ended")?;
                let pace = control.get_pace();
                worker.reporter.update_frontiers(|frontiers| {
                    frontiers.classify_partitions(&pace);
                    placements.notify_lagging_views(frontiers);
                });
            }
        }
    }
}
