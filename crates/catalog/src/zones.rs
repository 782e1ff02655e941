//! Zones: the failure domains above the hosts.
//!
//! A node without a zone shares one with no other node, so a deployment without zones is placed by its hosts alone.

use std::collections::BTreeSet;

use tidemark_repr::{LogId, NodeId};

use crate::metadata::{Metadata, NodeStatus, Role, has_majority};

impl Metadata {
    /// Returns the `--zone` of `node`.
    pub fn get_zone(&self, node: NodeId) -> Option<&str> {
        self.get_node(node)?.zone.as_deref()
    }

    /// Returns how many others of `nodes` are in the zone of `node`.
    pub fn count_zone_peers(&self, nodes: &[NodeId], node: NodeId) -> usize {
        let Some(zone) = self.get_zone(node) else { return 0 };
        nodes.iter().filter(|other| **other != node && self.get_zone(**other) == Some(zone)).count()
    }

    /// Returns whether each of `nodes` has a zone, and two have different ones. While the nodes of a deployment restart
    /// one by one with their first `--zone`, it is false, so that nothing moves before all zones are known.
    pub fn spans_zones(&self, nodes: &[NodeId]) -> bool {
        let mut zones = nodes.iter().map(|node| self.get_zone(*node));
        zones.clone().all(|zone| zone.is_some()) && zones.next().is_some_and(|first| zones.any(|zone| zone != first))
    }

    /// Returns a log that has two replicas in one zone and none in that of the ingest worker `node`, if one of them can move.
    pub fn find_log_awaiting_zone(&self, node: NodeId) -> Option<LogId> {
        let eligible = self.list_nodes(Role::Ingest).filter(|node| node.status == NodeStatus::Up && !node.is_draining);
        let workers = Vec::from_iter(eligible.map(|worker| worker.id));
        let mut logs = self.logs.iter().filter(|_| workers.contains(&node) && self.spans_zones(&workers));
        let awaits_zone = |replicas: &[NodeId]| {
            replicas.iter().all(|replica| workers.contains(replica) && self.get_zone(*replica) != self.get_zone(node))
                && replicas.iter().any(|replica| self.count_zone_peers(replicas, *replica) > 0)
        };
        logs.find(|(_, log)| log.is_initialized && awaits_zone(&log.replicas)).map(|(id, _)| *id)
    }

    /// Lists each group with a zone whose loss stops it: `coordinators`, `witnesses`, `log-N`, and `cluster-NAME` for a
    /// range of a view. Nodes that are down count as lost already. It is empty unless the deployment has several zones.
    pub fn list_indispensable_zones(&self) -> BTreeSet<(String, &str)> {
        let zones = BTreeSet::from_iter(self.nodes.values().filter_map(|node| node.zone.as_deref()));
        if zones.len() < 2 {
            return BTreeSet::new();
        }
        let coordinators = self.list_nodes(Role::Coordinator).map(|node| node.id);
        let mut groups = vec![("coordinators".to_owned(), Vec::from_iter(coordinators))];
        for names in self.witnesses.previous.iter().chain([&self.witnesses.members]) {
            let members = names.iter().filter_map(|name| Some(self.find_node(name)?.id));
            groups.push(("witnesses".into(), members.collect()));
        }
        for (id, log) in self.logs.iter() {
            groups
                .extend([log.replicas.clone(), log.list_previous_voters()].map(|voters| (format!("log-{id}"), voters)));
        }
        let is_up = |node| self.get_node(node).is_some_and(|node| node.status == NodeStatus::Up);
        let list_live_nodes = |nodes: &[NodeId]| Vec::from_iter(nodes.iter().copied().filter(|node| is_up(*node)));
        let mut indispensable = BTreeSet::new();
        for (group, voters) in &groups {
            let live_zones = list_live_nodes(voters).into_iter().filter_map(|node| self.get_zone(node));
            let is_indispensable =
                |zone: &&str| !has_majority(voters, |node| is_up(node) && self.get_zone(node) != Some(zone));
            indispensable.extend(live_zones.filter(is_indispensable).map(|zone| (group.clone(), zone)));
        }
        let current = self.layouts.iter().flat_map(|(view, layout)| layout.get_current().list_partitions(*view));
        indispensable.extend(current.filter_map(|(partition, replicas)| {
            let live = list_live_nodes(replicas);
            let (first, others) = live.split_first()?;
            let zone = self.get_zone(*first).filter(|_| self.count_zone_peers(others, *first) == others.len())?;
            let view = self.catalog.get_item(partition.collection)?.as_materialized_view()?;
            Some((format!("cluster-{}", self.catalog.get_cluster(view.cluster)?.name), zone))
        }));
        indispensable
    }
}
