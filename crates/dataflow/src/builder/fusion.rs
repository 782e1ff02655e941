//! Finds the runs of source columns that reach the result unread, as in `SELECT orders.*, name FROM orders JOIN ...`.
//!
//! Such a run is *fused*: its first column holds the encoding of all its values as one `bytea`, and the others are not
//! needed. The result writes those bytes, or NULLs where an outer join has padded the run. Operators compare stored
//! values only for identity, which fusing preserves.

use super::{GraphBuilder, Producer};
use crate::graph::{Consumers, Edge};

impl GraphBuilder {
    /// Sets the fused columns of the sources and of the result, which is the output of the node at `root_index`.
    pub(super) fn fuse_copied_columns(&mut self, root_index: usize) {
        let mut producers = vec![Vec::new(); self.nodes.len()];
        let inputs = self.inputs.iter().enumerate().map(|(index, consumers)| (Producer::Input(index), consumers));
        let nodes = self.nodes.iter().enumerate().map(|(index, node)| (Producer::Node(index), &node.consumers));
        for (producer, Consumers { edges, .. }) in inputs.chain(nodes) {
            if let [Edge::Node { node_index, port }] = edges[..] {
                producers[node_index].push((port, producer));
            }
        }
        let find_origin = |mut column| {
            let mut node_index = root_index;
            loop {
                let port;
                (port, column) = self.nodes[node_index].operator.find_copied_column(column)?;
                match producers[node_index].iter().find(|(connected_port, _)| *connected_port == port)?.1 {
                    Producer::Node(index) => node_index = index,
                    Producer::Input(index) => return Some((index, column)),
                    Producer::Collection(_) => return None,
                }
            }
        };
        let root = &self.nodes[root_index].consumers;
        let columns = (0..root.is_needed.len()).filter(|_| root.edges.len() == 1);
        let origins = Vec::from_iter(columns.filter_map(|column| Some((column, find_origin(column)?))));
        let runs = origins.chunk_by(|(column, (source, origin)), next| *next == (column + 1, (*source, origin + 1)));
        for run in runs.filter(|run| run.len() > 1) {
            let (column, (source_index, source_column)) = run[0];
            self.fused_result_columns.push(column..column + run.len());
            self.inputs[source_index].fused_columns.push(source_column..source_column + run.len());
        }
    }
}
