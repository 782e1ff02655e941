//! Which replicas have the state of a partition: its own, and after a split those of the range that contains it.

use bytes::Bytes;
use tidemark_catalog::PhysicalPlan;
use tidemark_catalog::metadata::Metadata;
use tidemark_dataflow::Dataflow;
use tidemark_expr::{Function, RelationExpr, ScalarExpr};
use tidemark_repr::{HashRange, NodeId, PartitionId, Stage};

use super::compute_fingerprint;
use crate::view::View;

/// A partition to copy from.
#[derive(Clone)]
pub(super) struct CopySource {
    pub partition: PartitionId,
    pub fingerprint: u64,
    /// The encoded selection, if the partition has a wider range.
    pub selection: Option<Bytes>,
    /// The fraction of its hashes that is copied.
    pub share: f64,
}

/// Returns `plan` for the range of all hashes, as a view without stages runs it.
fn remove_range_tests(mut plan: RelationExpr) -> RelationExpr {
    plan.visit_mut(&mut |operator| {
        if let RelationExpr::Filter { input, predicates } = operator
            && matches!(predicates[..], [ScalarExpr::Call { function: Function::IsInRange(..), .. }])
        {
            *operator = input.take();
        }
    });
    plan
}

impl View {
    /// Lists the replicas to copy from, best first.
    pub(super) fn list_copy_sources(&self) -> Vec<(NodeId, CopySource)> {
        let (metadata, partition) = (self.worker.control.get_metadata(), self.get_partition_id());
        let list_nodes = |partition| {
            let nodes = metadata.get_replicas(partition).iter().copied();
            Vec::from_iter(nodes.filter(|node| self.is_replica_current(partition, *node)))
        };
        let find_own_source = || {
            let plan = list_nodes(partition).first().and_then(|_| self.build_plan().ok())?;
            let fingerprint = compute_fingerprint(&plan, &Dataflow::new(&plan).ok()?);
            Some(CopySource { partition, fingerprint, selection: None, share: 1.0 })
        };
        let sources = find_own_source().into_iter().chain(self.find_wider_source(&metadata));
        sources.flat_map(|source| list_nodes(source.partition).into_iter().zip(std::iter::repeat(source))).collect()
    }

    /// Returns whether `node` serves `partition`, and is no further behind than a snapshot of the inputs would start.
    /// A wider range must not lag at all, because its split is to end the backlog and not to inherit it.
    pub(super) fn is_replica_current(&self, partition: PartitionId, node: NodeId) -> bool {
        let control = &self.worker.control;
        let recent =
            control.get_published().timestamp.saturating_sub(self.worker.config.rebuild_lookback.as_millis() as u64);
        self.is_served_by(partition, node)
            && control
                .get_summary()
                .get_lagging_upper(partition, node)
                .is_none_or(|upper| upper > recent && partition == self.get_partition_id())
    }

    /// Returns the partition of the current generation that runs this pending one's plan for a wider range. A stage that
    /// reads another one has none, because that stage may start after the copy ends.
    fn find_wider_source(&self, metadata: &Metadata) -> Option<CopySource> {
        let (own, range) = (self.get_partition_id(), self.get_range()?);
        let layout = metadata.layouts.get(&own.collection)?;
        let pending = layout.get_pending().filter(|pending| pending.id == own.generation)?;
        let (stage, current) = (pending.plan.as_ref()?.get_stage(own.stage)?, layout.get_current());
        if stage.relation.list_collections().into_iter().any(|id| PhysicalPlan::find_exchange(id).is_some()) {
            return None;
        }
        let source_stage = if current.plan.is_some() { own.stage } else { Stage::Output };
        let contains_range = |wider: HashRange| wider.start <= range.start && range.end <= wider.end;
        let partition =
            current.list_stage(own.collection, source_stage).find(|id| contains_range(current.get_range(*id)))?;
        let wider_range = current.get_range(partition);
        let plan = match &current.plan {
            Some(plan) => plan.get_stage(own.stage).filter(|other| *other == stage)?.bind_range(wider_range),
            None => remove_range_tests(stage.relation.clone()),
        };
        let (mut own_dataflow, dataflow) = (Dataflow::new(&stage.bind_range(range)).ok()?, Dataflow::new(&plan).ok()?);
        let has_same_sources = own_dataflow.get_sources().len() == dataflow.get_sources().len();
        let selection = own_dataflow.select_range(range).filter(|_| has_same_sources)?;
        Some(CopySource {
            partition,
            fingerprint: compute_fingerprint(&plan, &dataflow),
            selection: Some(postcard::to_stdvec(&selection).ok()?.into()),
            share: f64::from(range.get_width()) / f64::from(wider_range.get_width()),
        })
    }
}
