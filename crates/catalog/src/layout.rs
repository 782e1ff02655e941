//! The generations of each materialized view: how it is split, and which workers hold its partitions.
//!
//! A generation is added, hydrates, and becomes valid at the timestamp of the cut that switches to it. That ends the
//! interval of its predecessor, which is removed once no reader needs it. Otherwise only its replicas change,
//! and at an upgrade its stages.
//!
//! The output of every generation has the rows of the view at each time that it covers, so the oldest remaining one also
//! answers for the removed ones. One whose definition is replaced covers no time from the replacement on. Its successor
//! has the rows of the former definition before that time, and the difference as a change at it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_repr::{CollectionId, HashRange, NodeId, PartitionId, SqlError, SqlResult, SqlState, Stage, Timestamp};

use crate::metadata::Metadata;
use crate::{MAX_PARTITION_COUNT, PhysicalPlan};

/// Returns `count` if a table or a view can have that many partitions.
pub fn check_partition_count(count: u32) -> SqlResult<u32> {
    if !(1..=MAX_PARTITION_COUNT).contains(&count) {
        let message = format!("PARTITIONS {count} is outside the range 1 to {MAX_PARTITION_COUNT}");
        return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
    }
    Ok(count)
}

/// One way to compute a view and to split it into hash ranges.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Generation {
    /// The number in its [`PartitionId`]s.
    pub id: u32,
    /// The timestamp of the cut that added it.
    pub created_at: Timestamp,
    /// The first timestamp of its interval, or `None` while it hydrates.
    pub valid_from: Option<Timestamp>,
    /// The stages. Without them there is one partition, and its workers optimize the view's definition.
    pub plan: Option<Arc<PhysicalPlan>>,
    /// The workers of each hash range. They run that range of every stage, and the first ones also the stages that
    /// are not split.
    pub replicas: Vec<Vec<NodeId>>,
    /// The [token](crate::StagedView::token) of the staged definition for which it was added.
    #[serde(default)]
    pub staging_token: Option<u64>,
}

impl Generation {
    /// Returns whether it hydrates a definition whose transaction has not committed.
    pub fn is_staged(&self) -> bool {
        self.valid_from.is_none() && self.staging_token.is_some()
    }

    /// Returns the number of hash ranges.
    pub fn get_range_count(&self) -> u32 {
        self.replicas.len() as u32
    }

    /// Returns the number of partitions of `stage`.
    pub fn count_partitions(&self, stage: Stage) -> u32 {
        let is_split = self.plan.as_ref().and_then(|plan| plan.get_stage(stage)).is_some_and(|stage| stage.is_split);
        if is_split { self.get_range_count() } else { 1 }
    }

    /// Returns the hash range of `partition`, which belongs to this generation.
    pub fn get_range(&self, partition: PartitionId) -> HashRange {
        HashRange::split_evenly(partition.index, self.count_partitions(partition.stage))
    }

    /// Lists the partitions of one `stage` of `view`.
    pub fn list_stage(&self, view: CollectionId, stage: Stage) -> impl Iterator<Item = PartitionId> + Clone + use<> {
        let generation = self.id;
        (0..self.count_partitions(stage)).map(move |index| PartitionId { collection: view, generation, stage, index })
    }

    /// Lists the partitions of all stages of `view`, each with its workers.
    pub fn list_partitions(&self, view: CollectionId) -> impl Iterator<Item = (PartitionId, &[NodeId])> + Clone {
        let exchange_count = self.plan.as_ref().map_or(0, |plan| plan.exchanges.len() as u16);
        let stages = (0..exchange_count).map(Stage::Exchange).chain([Stage::Output]);
        let partitions = stages.flat_map(move |stage| self.list_stage(view, stage));
        partitions.map(|partition| (partition, self.replicas[partition.index as usize].as_slice()))
    }
}

/// The generations of one view, oldest first. The first one is valid, and only the last one can be hydrating.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout(Vec<Generation>);

impl Layout {
    /// Returns all generations.
    pub fn list_generations(&self) -> &[Generation] {
        &self.0
    }

    /// Returns the generation `id`, unless it has been removed.
    pub fn get_generation(&self, id: u32) -> Option<&Generation> {
        self.0.iter().find(|generation| generation.id == id)
    }

    /// Returns the generation that answers at `timestamp`.
    pub fn find_generation(&self, timestamp: Timestamp) -> &Generation {
        let has_started = |generation: &&Generation| generation.valid_from.is_some_and(|start| start <= timestamp);
        self.0.iter().rfind(has_started).unwrap_or(&self.0[0])
    }

    /// Returns the generation that answers at new timestamps.
    pub fn get_current(&self) -> &Generation {
        self.find_generation(Timestamp::MAX)
    }

    /// Returns the generation that hydrates.
    pub fn get_pending(&self) -> Option<&Generation> {
        self.0.last().filter(|generation| generation.valid_from.is_none())
    }

    /// Lists the partitions of all generations and stages of `view`, each with its workers.
    pub fn list_partitions(&self, view: CollectionId) -> impl Iterator<Item = (PartitionId, &[NodeId])> {
        self.0.iter().flat_map(move |generation| generation.list_partitions(view))
    }
}

/// One change to the [`Layout`] of a view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LayoutChange {
    /// Adds a generation without replicas, in place of one that hydrates. The first one of a view is valid at once.
    Add {
        /// Its identifier.
        generation: u32,
        /// Its number of hash ranges.
        range_count: u32,
        /// Its stages.
        plan: Option<Arc<PhysicalPlan>>,
    },
    /// Replaces the workers of one hash range.
    SetReplicas {
        /// The identifier of the generation.
        generation: u32,
        /// The index of the range.
        index: u32,
        /// The workers.
        nodes: Vec<NodeId>,
    },
    /// Makes the generation that hydrates valid from the timestamp of this cut.
    Switch,
    /// Removes the oldest generation, whose successor must be valid.
    Retire,
    /// Removes the layout of a dropped view.
    Drop,
    /// Replaces the stages of a generation that no worker maintains yet.
    SetStages {
        /// The identifier of the generation.
        generation: u32,
        /// Its stages. Without any, it runs as one partition.
        plan: Option<Arc<PhysicalPlan>>,
    },
    /// Assigns the generation that was just added to the staged definition with this token.
    Stage(u64),
    /// Removes the generation that hydrates.
    Cancel,
}

impl Metadata {
    pub(crate) fn change_layout(&mut self, view: CollectionId, change: &LayoutChange, timestamp: Timestamp) {
        let layouts = Arc::make_mut(&mut self.layouts);
        let generations = &mut layouts.entry(view).or_insert(Layout(Vec::new())).0;
        match change {
            LayoutChange::Add { generation, range_count, plan } => {
                self.last_generation = self.last_generation.max(*generation);
                generations.retain(|generation| generation.valid_from.is_some());
                generations.push(Generation {
                    id: *generation,
                    created_at: timestamp,
                    valid_from: generations.is_empty().then_some(timestamp),
                    plan: plan.clone(),
                    replicas: vec![Vec::new(); *range_count as usize],
                    staging_token: None,
                });
            }
            LayoutChange::SetReplicas { generation: id, index, nodes } => {
                let generation = generations.iter_mut().find(|generation| generation.id == *id);
                generation.expect("the leader places only existing generations").replicas[*index as usize] =
                    nodes.clone();
            }
            LayoutChange::SetStages { generation: id, plan } => {
                let generation = generations.iter_mut().find(|generation| generation.id == *id);
                generation.expect("the leader plans only existing generations").plan.clone_from(plan);
            }
            LayoutChange::Switch => {
                for generation in generations.iter_mut().filter(|generation| generation.valid_from.is_none()) {
                    generation.valid_from = Some(timestamp);
                    // Streams need its changes at `timestamp`, also if this cut has added it.
                    generation.created_at = generation.created_at.min(timestamp.saturating_sub(1));
                }
            }
            LayoutChange::Stage(token) => {
                generations.last_mut().expect("the leader has added a generation").staging_token = Some(*token);
            }
            LayoutChange::Cancel => generations.retain(|generation| generation.valid_from.is_some()),
            LayoutChange::Retire => drop(generations.remove(0)),
            LayoutChange::Drop => generations.clear(),
        }
        if generations.is_empty() {
            layouts.remove(&view);
        }
    }

    /// Makes `view` one partition on `nodes`, or removes its layout if there are none.
    pub(crate) fn set_placement(&mut self, view: CollectionId, nodes: &[NodeId]) {
        let layouts = Arc::make_mut(&mut self.layouts);
        layouts.remove(&view);
        if !nodes.is_empty() {
            let replicas = vec![nodes.to_vec()];
            let generation =
                Generation { id: 0, created_at: 0, valid_from: Some(0), plan: None, replicas, staging_token: None };
            layouts.insert(view, Layout(vec![generation]));
        }
    }

    /// Returns the generation of `partition`, if it is a partition of a view that has not been removed.
    pub fn get_generation(&self, partition: PartitionId) -> Option<&Generation> {
        self.layouts.get(&partition.collection).filter(|_| !partition.is_copy())?.get_generation(partition.generation)
    }

    /// Returns whether the view of `partition` exists, but no longer has its generation.
    pub fn is_retired(&self, partition: PartitionId) -> bool {
        self.layouts.contains_key(&partition.collection) && self.get_generation(partition).is_none()
    }

    /// Lists the partitions that hold the rows of `partition` at `timestamp`. That is `partition` itself, unless it stands
    /// for a whole view.
    pub fn resolve_partition(
        &self,
        partition: PartitionId,
        timestamp: Timestamp,
    ) -> impl ExactSizeIterator<Item = PartitionId> + Clone + use<> {
        let layout = self.layouts.get(&partition.collection).filter(|_| partition == partition.get_logical_id());
        let (generation, indexes) = match layout.map(|layout| layout.find_generation(timestamp)) {
            Some(generation) => (generation.id, 0..generation.count_partitions(Stage::Output)),
            None => (partition.generation, partition.index..partition.index + 1),
        };
        indexes.map(move |index| PartitionId { generation, index, ..partition })
    }

    /// Lists the partitions of all generations and stages of all views, each with its workers.
    pub fn list_view_partitions(&self) -> impl Iterator<Item = (PartitionId, &[NodeId])> {
        self.layouts.iter().flat_map(|(view, layout)| layout.list_partitions(*view))
    }
}
