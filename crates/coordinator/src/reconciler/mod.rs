//! Orders every operation that builds a replica of a view or a log: a pure state machine.
//!
//! The policies for generations, views and logs say what should change, and have no limits or delays of their own. In
//! each review, the reconciler sorts their proposals by cause, and starts those for which the [`Budget`] has capacity.
//!
//! # Invariants
//!
//! 1. Every replica that is being built belongs to exactly one running operation, whose demands are charged. Replicas
//!    that this leader has not placed are adopted from the workers' reports, so nothing needs to be stored.
//! 2. Unless reads wait for it, an operation starts only if its replicas fit beside those of all running ones.
//! 3. A requested or optional operation starts in one lane while none runs in the other, so pacing has an undisturbed lane.
//! 4. None of those starts while lag rises, except that requested ones pause for at most half of the time.
//!
//! An operation that is not optional waits only for memory or for other operations. Those are charged for a bounded
//! time, so a view that never hydrates delays no repair for good.

mod budget;
mod costs;
mod operation;
mod progress;

use std::collections::{BTreeMap, BTreeSet};

use tidemark_catalog::metadata::{LayoutChange, Metadata, MetadataChange};
use tidemark_protocol::operation::{Cause, OperationDescription, Subject, Wait, WaitReason};
use tidemark_repr::{NodeId, planted};
use tidemark_timeline::Lane;

pub(crate) use costs::CostModel;
pub(crate) use operation::{Action, Demand, Operation, Proposals, Replica};

use crate::generations::{GenerationPolicy, Review};
use crate::metadata_draft::MetadataDraft;
use crate::placement::{WorkerHealth, build_log_operation, is_up, place_logs};
use crate::view_placement::{build_hydration, place_views};
use budget::Budget;
use operation::Priority;
use progress::{LagTrend, PauseBudget, is_placed, list_building_replicas};

/// A built replica's memory stays charged for this long, until the reports of its worker include it.
const REPORT_DELAY_MS: u64 = 2_000;
/// An operation is overdue after this time plus [`OVERDUE_FACTOR`] times its longest snapshot. It then keeps only its
/// memory, and counts by the CPU time that its nodes report.
const MIN_OVERDUE_MS: u64 = 10_000;
const OVERDUE_FACTOR: u64 = 20;

struct RunningOperation {
    operation: Operation,
    /// The targets that have not caught up.
    building: Vec<Replica>,
    /// The metadata version that has placed the targets. An earlier report says nothing about them.
    version: u64,
    overdue_at_ms: u64,
    /// The last review before which a target was being built.
    built_at_ms: u64,
}

impl RunningOperation {
    fn new(operation: Operation, version: u64, now_ms: u64) -> Self {
        let snapshot_ms = operation.demands.values().map(|demand| demand.snapshot_cpu_us / 1000).max().unwrap_or(0);
        let overdue_at_ms = now_ms + MIN_OVERDUE_MS + OVERDUE_FACTOR * snapshot_ms;
        Self { building: operation.targets.clone(), operation, version, overdue_at_ms, built_at_ms: now_ms }
    }

    /// Returns whether it occupies cores, the network and its lanes.
    fn is_active(&self, now_ms: u64) -> bool {
        !self.building.is_empty() && now_ms < self.overdue_at_ms
    }

    fn list_charged_demands(&self, now_ms: u64) -> impl Iterator<Item = (NodeId, Demand)> {
        let demands = self.operation.demands.iter().filter(move |_| now_ms < self.built_at_ms + REPORT_DELAY_MS);
        demands.map(move |(node, demand)| match self.is_active(now_ms) {
            true => (*node, *demand),
            false => (*node, Demand { memory_bytes: demand.memory_bytes, ..Demand::default() }),
        })
    }
}

/// What the next operation of one review must fit into.
struct Admission<'a> {
    budget: Budget<'a>,
    /// The priorities that wait because lag rises.
    paused_priorities: &'static [Priority],
    disturbed_lanes: BTreeSet<Lane>,
    /// Whether an operation that is not optional waits for what optional ones would take.
    has_backlog: bool,
}

impl Admission<'_> {
    fn charge_operation(&mut self, running: &RunningOperation, now_ms: u64) {
        self.budget.charge_demands(running.list_charged_demands(now_ms));
        self.disturbed_lanes.extend(running.operation.lanes.iter().filter(|_| running.is_active(now_ms)));
    }

    fn check_operation(&mut self, operation: &Operation) -> Result<(), Wait> {
        let priority = operation.get_priority();
        let is_deferrable = priority >= Priority::Requested;
        let needs_other_lane = !operation.lanes.is_empty()
            && !self.disturbed_lanes.is_subset(&operation.lanes)
            && !planted::is_active("both-lanes-disturbed");
        let result = match self.budget.check_operation(operation) {
            _ if priority == Priority::Immediate => Ok(()),
            Err(wait @ (WaitReason::Memory, _)) => Err(wait),
            _ if self.paused_priorities.contains(&priority) => Err((WaitReason::Lag, None)),
            Err(wait) => Err(wait),
            Ok(()) if is_deferrable && needs_other_lane => Err((WaitReason::Lane, None)),
            Ok(()) if priority == Priority::Optional && self.has_backlog => Err((WaitReason::OtherOperation, None)),
            Ok(()) => Ok(()),
        };
        // The split of an overloaded view can lack cores for good, and moves may be what frees them.
        self.has_backlog |= priority < Priority::Optional
            && operation.cause != Cause::Overload
            && matches!(result, Err((WaitReason::Cpu | WaitReason::Network | WaitReason::Lane, _)));
        result
    }
}

/// Returns whether a generation that has been added to `metadata` makes `operation` impossible or useless.
fn is_superseded(operation: &Operation, metadata: &Metadata) -> bool {
    let Subject::View(view, generation) = operation.subject else { return false };
    let layout = &metadata.layouts[&view];
    layout.get_generation(generation).is_none()
        || operation.cause == Cause::UnevenLoad && layout.get_pending().is_some()
}

/// The leader's running and waiting operations. Its state is volatile.
#[derive(Default)]
pub(crate) struct Reconciler {
    pub generations: GenerationPolicy,
    running: Vec<RunningOperation>,
    /// The proposals that the last review has not started. The next one derives them again.
    waiting: Vec<OperationDescription>,
    lag_trend: LagTrend,
    pause_budget: PauseBudget,
}

impl Reconciler {
    /// Adds the due changes of generations, views and logs to `draft`. Returns whether the replicas of a view have changed.
    pub(crate) fn review_placement(&mut self, review: &Review<impl WorkerHealth>, draft: &mut MetadataDraft) -> bool {
        draft.push_changes(crate::replacements::settle_replacements(review, &mut self.generations));
        let review = &Review { metadata: &draft.get_metadata().clone(), ..*review };
        let (changes, repartitions) = self.generations.review_layouts(review);
        draft.push_changes(changes);
        let review = &Review { metadata: &draft.get_metadata().clone(), ..*review };
        let Review { metadata, frontiers, last_cut, now_ms, .. } = *review;
        let building = list_building_replicas(metadata, frontiers);
        self.update_running(review, building.clone());
        let is_lag_rising = self.lag_trend.record_sample(metadata, frontiers, last_cut, now_ms);
        let mut admission = Admission {
            budget: Budget::new(metadata, review.loads),
            paused_priorities: match self.pause_budget.record_sample(is_lag_rising, now_ms) {
                true => &[Priority::Requested, Priority::Optional],
                false if is_lag_rising => &[Priority::Optional],
                false => &[],
            },
            disturbed_lanes: BTreeSet::new(),
            has_backlog: false,
        };
        self.running.iter().for_each(|running| admission.charge_operation(running, now_ms));

        let (mut proposals, free_bytes) = (Proposals::default(), admission.budget.list_free_bytes());
        let operations = self.running.iter().map(|running| &running.operation);
        let replaced = operations.filter_map(|operation| Some((operation.subject, operation.replaced?))).collect();
        place_views(review, repartitions, &replaced, free_bytes.clone(), &mut proposals);
        let mut has_view_changes = !proposals.changes.is_empty();
        place_logs(review, &building, free_bytes, &mut proposals);
        draft.push_changes(proposals.changes);

        let earlier_count = self.running.len();
        self.waiting.clear();
        // The data of a log cannot be computed again, so it precedes the views. Otherwise the policies' order stays.
        proposals
            .operations
            .sort_by_key(|(operation, _)| (operation.cause, matches!(operation.subject, Subject::View(..))));
        for (operation, action) in proposals.operations {
            let mut running = RunningOperation::new(operation, metadata.version, now_ms);
            match self.start_operation(&mut running, action, &mut admission, draft, now_ms) {
                Ok(()) => {
                    has_view_changes |= matches!(running.operation.subject, Subject::View(..));
                    self.running.push(running);
                }
                Err(wait) => self.waiting.push(running.operation.build_description(Some(wait))),
            }
        }
        self.assert_invariants(review, earlier_count, admission.paused_priorities);
        has_view_changes
    }

    /// Ends the operations whose targets are no longer among the `building` replicas, and adopts the other ones.
    fn update_running(&mut self, review: &Review<impl WorkerHealth>, mut building: BTreeSet<(Subject, Replica)>) {
        let Review { metadata, frontiers, now_ms, .. } = *review;
        self.running.retain_mut(|running| {
            let Operation { subject, replaced, .. } = running.operation;
            if !running.building.is_empty() {
                running.built_at_ms = now_ms;
            }
            running.building.retain(|&replica @ (_, node)| {
                let is_reported =
                    frontiers.get_report(node).is_some_and(|report| report.metadata_version >= running.version);
                building.remove(&(subject, replica))
                    || !is_reported && is_up(metadata, node) && is_placed(metadata, subject, replica)
            });
            let awaits_removal = replaced.is_some_and(|replaced| {
                running
                    .operation
                    .targets
                    .iter()
                    .chain([&replaced])
                    .all(|replica| is_placed(metadata, subject, *replica))
            });
            running.operation.replaced = replaced.filter(|_| awaits_removal);
            awaits_removal || now_ms < running.built_at_ms + REPORT_DELAY_MS
        });
        let adopted = building.into_iter().filter_map(|(subject, replica)| match subject {
            Subject::Log(log) => Some(build_log_operation(review, log, Cause::Hydration, &[], replica.1)),
            Subject::View(view, generation) => build_hydration(review, view, generation, replica),
        });
        self.running.extend(adopted.map(|operation| RunningOperation::new(operation, 0, now_ms)));
    }

    fn start_operation(
        &mut self,
        running: &mut RunningOperation,
        action: Action,
        admission: &mut Admission,
        draft: &mut MetadataDraft,
        now_ms: u64,
    ) -> Result<(), Wait> {
        let mut admit_operation =
            || admission.check_operation(&running.operation).inspect(|()| admission.charge_operation(running, now_ms));
        match action {
            Action::Wait(wait) => return Err(wait),
            Action::Change(_) if is_superseded(&running.operation, draft.get_metadata()) => {
                return Err((WaitReason::OtherOperation, None));
            }
            Action::Change(changes) => {
                admit_operation()?;
                draft.push_changes(changes);
            }
            Action::AddGeneration(repartition) => {
                // It stays charged while it is planned, so that only the stages of views that can start are requested.
                admit_operation()?;
                let change = self.generations.take_generation(draft.get_metadata(), &repartition);
                draft.push_changes([change.ok_or((WaitReason::Plan, None))?]);
                let (view, generation) = (repartition.item.id, draft.get_metadata().last_generation);
                running.operation.subject = Subject::View(view, generation);
                draft.push_changes(running.operation.targets.chunk_by(|left, right| left.0 == right.0).map(|range| {
                    let (index, nodes) = (range[0].0 as u32, range.iter().map(|(_, node)| *node).collect());
                    MetadataChange::ChangeLayout(view, LayoutChange::SetReplicas { generation, index, nodes })
                }));
            }
        }
        let Operation { subject, cause, targets, .. } = &running.operation;
        let (kind, reason) = cause.get_labels();
        tracing::info!(kind, reason, ?subject, ?targets, "starting an operation");
        metrics::counter!("tidemark_operations_started_total", "kind" => kind).increment(1);
        Ok(())
    }

    /// Asserts the module's invariants, after a review that has started the operations from `earlier_count` on.
    fn assert_invariants(
        &self,
        review: &Review<impl WorkerHealth>,
        earlier_count: usize,
        paused_priorities: &[Priority],
    ) {
        let (mut replicas, mut lanes, mut reserved_bytes) =
            (BTreeSet::new(), BTreeSet::new(), BTreeMap::<_, u64>::new());
        for (index, running @ RunningOperation { operation, .. }) in self.running.iter().enumerate() {
            let is_unique = running.building.iter().all(|replica| replicas.insert((operation.subject, *replica)));
            assert!(is_unique, "another operation builds a replica of {operation:?}");
            lanes.extend(operation.lanes.iter().copied().filter(|_| running.is_active(review.now_ms)));
            let priority = if index < earlier_count { Priority::Immediate } else { operation.get_priority() };
            for (node, demand) in running.list_charged_demands(review.now_ms) {
                let total_bytes = reserved_bytes.entry(node).or_default();
                *total_bytes = total_bytes.saturating_add(demand.memory_bytes);
                let fits =
                    review.loads.memory.find_free_bytes(node).is_none_or(|free_bytes| *total_bytes <= free_bytes);
                let is_exempt = priority == Priority::Immediate || demand.memory_bytes == 0;
                assert!(fits || is_exempt, "{operation:?} has started without memory on node {node}");
            }
            if priority >= Priority::Requested {
                assert!(operation.lanes.is_empty() || lanes.len() == 1, "{operation:?} disturbs a second lane");
                assert!(!paused_priorities.contains(&priority), "{operation:?} has started while lag rises");
            }
        }
    }

    /// Lists the running operations, and then the waiting ones in the order in which they would start.
    pub(crate) fn describe_operations(&self, now_ms: u64) -> Vec<OperationDescription> {
        let unfinished =
            self.running.iter().filter(|running| !running.building.is_empty() || running.operation.replaced.is_some());
        let describe_running = |running: &RunningOperation| {
            let description = running.operation.build_description(None);
            OperationDescription { lane: description.lane.filter(|_| running.is_active(now_ms)), ..description }
        };
        unfinished.map(describe_running).chain(self.waiting.iter().cloned()).collect()
    }
}
