//! The metadata changes of one cut, while the leader collects them.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};

use tidemark_catalog::metadata::{
    Metadata, MetadataChange, MetadataUpdate, NodeDescriptor, NodeStatus, PROCESS_ID_RANGE, Role, Termination,
};
use tidemark_catalog::{CatalogDependencies, CatalogOp};
use tidemark_protocol::control::Registration;
use tidemark_repr::panic_scope::contain_panics;
use tidemark_repr::{NodeId, SqlError, SqlResult, SqlState, Timestamp};
use tidemark_timeline::LostCuts;

use crate::cluster_version::plan_activation;
use crate::drains::{check_drain, discard_history};

/// Lower identifiers are reserved for coordinators.
const FIRST_ASSIGNED_NODE_ID: u32 = crate::MAX_COORDINATOR_COUNT;
/// The number of ranges of process identifiers that fit into a positive 32-bit integer.
const RANGE_COUNT: u32 = (i32::MAX / PROCESS_ID_RANGE) as u32;

/// A request that changes the metadata.
#[derive(Clone, Debug)]
pub(crate) enum ChangeRequest {
    Register(Registration),
    ExecuteDdl(Vec<CatalogOp>),
    Drain(String),
    DiscardHistory(String),
    RecordLostCut { name: String, seen: Timestamp },
    ResetWitnesses,
    ActivateVersion(u32),
    RecordTerminations(Vec<Termination>),
}

/// The next metadata version, and the changes that lead to it.
pub(crate) struct MetadataDraft {
    metadata: Metadata,
    changes: Vec<MetadataChange>,
    last_node_id: u32,
}

impl MetadataDraft {
    pub(crate) fn new(current: &Metadata, last_node_id: u32, timestamp: Timestamp) -> Self {
        let metadata = Metadata { version: current.version + 1, timestamp, ..current.clone() };
        Self { metadata, changes: Vec::new(), last_node_id: last_node_id.max(FIRST_ASSIGNED_NODE_ID - 1) }
    }

    pub(crate) fn get_metadata(&self) -> &Metadata {
        &self.metadata
    }

    pub(crate) fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    fn try_push_change(&mut self, change: MetadataChange) -> SqlResult<()> {
        self.metadata.apply_change(&change, self.metadata.timestamp)?;
        self.changes.push(change);
        Ok(())
    }

    /// Adds changes to nodes, logs or placements, which cannot fail.
    pub(crate) fn push_changes(&mut self, changes: impl IntoIterator<Item = MetadataChange>) {
        for change in changes {
            self.try_push_change(change).expect("only a change to the catalog can fail");
        }
    }

    /// Checks the `dependencies` of a transaction and adds its DDL. On an error nothing changes.
    pub(crate) fn commit_transaction(&mut self, dependencies: &CatalogDependencies) -> SqlResult<()> {
        dependencies.check_catalog(&self.metadata.catalog)?;
        if dependencies.operations.is_empty() {
            return Ok(());
        }
        self.try_push_ddl(dependencies.operations.clone())
    }

    /// Adds a client's DDL. A panic refuses it, because the client would send it to each further leader too.
    fn try_push_ddl(&mut self, operations: Vec<CatalogOp>) -> SqlResult<()> {
        let previous_catalog = self.metadata.catalog.clone();
        let push_change = AssertUnwindSafe(|| self.try_push_change(MetadataChange::Ddl(operations)));
        contain_panics(|| catch_unwind(push_change)).unwrap_or_else(|_| {
            self.metadata.catalog = previous_catalog;
            Err(SqlError::internal("the coordinator panicked while applying the DDL, and refused it"))
        })
    }

    /// Adds the changes of `request`. `reset_witnesses` builds the one that depends on the nodes' reports.
    pub(crate) fn handle_request(
        &mut self,
        request: ChangeRequest,
        reset_witnesses: impl FnOnce(&Metadata) -> SqlResult<MetadataChange>,
    ) -> SqlResult<()> {
        match request {
            ChangeRequest::Register(registration) => self.register_node(registration),
            ChangeRequest::ExecuteDdl(operations) => self.try_push_ddl(operations),
            ChangeRequest::RecordLostCut { name, seen } => {
                tracing::error!(node = name, "an ingest worker has stopped because {}", LostCuts { seen });
                let node = NodeDescriptor { lost_cut: Some(seen), ..self.require_node(&name)?.clone() };
                self.try_push_change(MetadataChange::SetNode(node))
            }
            ChangeRequest::DiscardHistory(name) => {
                discard_history(&self.metadata, self.require_node(&name)?).map(|changes| self.push_changes(changes))
            }
            ChangeRequest::ActivateVersion(version) => {
                plan_activation(&self.metadata, version).map(|change| self.push_changes(change))
            }
            ChangeRequest::RecordTerminations(terminations) => {
                self.push_changes(terminations.into_iter().map(MetadataChange::RecordTermination));
                Ok(())
            }
            ChangeRequest::ResetWitnesses => self.try_push_change(reset_witnesses(&self.metadata)?),
            ChangeRequest::Drain(name) => {
                let node = self.require_node(&name)?;
                if node.role == Role::Coordinator {
                    let message = format!("node \"{name}\" is a coordinator and cannot be drained");
                    return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
                }
                check_drain(&self.metadata, node)?;
                self.try_push_change(MetadataChange::SetNode(NodeDescriptor { is_draining: true, ..node.clone() }))
            }
        }
    }

    fn require_node(&self, name: &str) -> SqlResult<&NodeDescriptor> {
        let node = self.metadata.find_node(name);
        node.ok_or_else(|| SqlError::new(SqlState::UNDEFINED_OBJECT, format!("node \"{name}\" does not exist")))
    }

    fn register_node(&mut self, registration: Registration) -> SqlResult<()> {
        let Registration {
            name,
            role,
            address,
            coordinator_index,
            cluster,
            is_draining,
            zone,
            versions,
            memory_limit_bytes,
        } = registration;
        versions
            .check_cluster_version(self.metadata.cluster_version)
            .map_err(|error| SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, error.to_string()))?;
        let existing = self.metadata.find_node(&name).cloned();
        let is_same_node =
            |node: &NodeDescriptor| node.role == role && coordinator_index.is_none_or(|index| index == node.id.0);
        if let Some(node) = existing.as_ref().filter(|node| !is_same_node(node)) {
            let message = format!("the name \"{name}\" belongs to {} node {}", node.role, node.id);
            return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
        }
        // Both processes would get the same incarnation.
        if existing.as_ref().is_some_and(|node| node.incarnation == self.metadata.version) {
            let message = format!("another process is registering as \"{name}\"; give each node its own --name");
            return Err(SqlError::new(SqlState::DUPLICATE_OBJECT, message));
        }
        if let Some((name, replication_factor)) = cluster.clone()
            && self.metadata.catalog.find_cluster(&name).is_none()
        {
            let create = CatalogOp::CreateCluster { name, replication_factor, if_not_exists: false };
            self.try_push_change(MetadataChange::Catalog(vec![create]))?;
        }
        let id = existing.as_ref().map(|node| node.id.0).or(coordinator_index).unwrap_or_else(|| {
            self.last_node_id += 1;
            self.last_node_id
        });
        let process_id_range = match existing.as_ref().and_then(|node| node.process_id_range) {
            None if role == Role::Frontend => Some(self.select_process_id_range(id)?),
            range => range,
        };
        self.try_push_change(MetadataChange::SetNode(NodeDescriptor {
            id: NodeId(id),
            lane: existing.as_ref().and_then(|node| node.lane),
            name,
            role,
            address,
            cluster: cluster.map(|(name, _)| name),
            incarnation: self.metadata.version,
            status: NodeStatus::Up,
            is_draining: is_draining || existing.is_some_and(|node| node.is_draining),
            has_stored_identity: true,
            lost_cut: None,
            process_id_range,
            zone,
            max_protocol_version: versions.max,
            memory_limit_bytes,
        }))
    }

    /// Returns a range that no node has. The search starts at `node_id`, so a removed frontend's range is reused late.
    fn select_process_id_range(&self, node_id: u32) -> SqlResult<u32> {
        let used_ranges: BTreeSet<_> = self.metadata.nodes.values().filter_map(|node| node.process_id_range).collect();
        let start = node_id % RANGE_COUNT;
        (start..RANGE_COUNT).chain(0..start).find(|range| !used_ranges.contains(range)).ok_or_else(|| {
            let message =
                format!("the deployment has {RANGE_COUNT} frontends, which is the limit; drain a stopped one");
            SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
        })
    }

    pub(crate) fn into_update(self) -> Option<MetadataUpdate> {
        let Metadata { version, timestamp, .. } = self.metadata;
        self.has_changes().then_some(MetadataUpdate { version, timestamp, changes: self.changes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frontends_keep_distinct_process_id_ranges_after_any_number_of_registrations() {
        let mut metadata = Metadata { cluster_version: tidemark_runtime::PROTOCOL_VERSION, ..Metadata::default() };
        let mut register_frontend = |name: &str, last_node_id| {
            let mut draft = MetadataDraft::new(&metadata, last_node_id, 1);
            let registration = Registration::new(name, Role::Frontend, "");
            draft.register_node(registration).unwrap();
            metadata = draft.metadata;
            metadata.find_node(name).unwrap().process_id_range.unwrap()
        };
        // All new identifiers are congruent to the last range.
        let ranges = [("a", 1), ("b", 2), ("c", 5), ("b", 6), ("a", 7)]
            .map(|(name, cycle)| register_frontend(name, cycle * RANGE_COUNT - 2));
        assert_eq!(ranges, [RANGE_COUNT - 1, 0, 1, 0, RANGE_COUNT - 1]);
    }

    #[test]
    fn ddl_that_panics_is_refused_and_changes_nothing() {
        let mut draft = MetadataDraft::new(&Metadata::default(), 0, 1);
        let create_schema = |name: &str| CatalogOp::CreateSchema {
            name: name.into(),
            owner: tidemark_catalog::DEFAULT_ROLE.into(),
            if_not_exists: false,
        };
        // The next identifier overflows, which panics in a test build.
        let overflow = CatalogOp::CreateWithId { id: u32::MAX, operation: Box::new(create_schema("second")) };
        let dependencies =
            CatalogDependencies { operations: vec![create_schema("first"), overflow], ..Default::default() };
        assert!(draft.commit_transaction(&dependencies).unwrap_err().message.contains("panicked"));
        assert!(!draft.has_changes());
        assert_eq!(draft.get_metadata().catalog, Metadata::default().catalog);
    }

    #[test]
    #[should_panic(expected = "only a change to the catalog can fail")]
    fn the_error_of_a_change_that_must_not_fail_is_not_dropped() {
        let change = MetadataChange::Catalog(vec![tidemark_catalog::CatalogOp::DropSchema {
            name: "absent".into(),
            cascade: false,
        }]);
        MetadataDraft::new(&Metadata::default(), 0, 1).push_changes([change]);
    }
}
