//! Finds the columns of each node and source that any consumer reads, so that no other is decoded, copied or stored.
//!
//! A chain of joins keeps every column at its index. Most are needed by one stage only, and are NULL after it.

use super::GraphBuilder;
use crate::graph::{Consumers, Edge, Node};

impl GraphBuilder {
    /// Sets the needed columns of the complete graph, from its result backwards.
    pub(super) fn propagate_demand(&mut self) {
        for node_index in (0..self.nodes.len()).rev() {
            let (earlier_nodes, later_nodes) = self.nodes.split_at_mut(node_index + 1);
            let Node { operator, consumers } = &mut earlier_nodes[node_index];
            mark_needed_columns(consumers, later_nodes, node_index + 1);
            if matches!(consumers.edges[..], [Edge::Result]) {
                self.fused_result_columns
                    .iter()
                    .for_each(|run| consumers.is_needed[run.start + 1..run.end].fill(false));
            }
            operator.set_needed_columns(&consumers.is_needed);
        }
        self.inputs.iter_mut().for_each(|consumers| mark_needed_columns(consumers, &self.nodes, 0));
    }
}

/// `nodes` start at `first_node_index`, and their own needed columns are final.
fn mark_needed_columns(consumers: &mut Consumers, nodes: &[Node], first_node_index: usize) {
    for edge in &consumers.edges {
        let Edge::Node { node_index, port } = *edge else {
            return consumers.is_needed.fill(true);
        };
        let node = &nodes[node_index - first_node_index];
        for column in node.operator.list_input_columns(port, &node.consumers.is_needed) {
            consumers.is_needed[column] = true;
        }
    }
}
