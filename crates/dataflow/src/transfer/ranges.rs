//! Finds the part of a wider dataflow's state that belongs to one hash range.
//!
//! Each source of a split stage selects its rows by the hash of some columns. If copies of those columns are part of the key
//! of every stateful operator, and reach the output, each entry and each output row derives from the input of one range only.

use serde::{Deserialize, Serialize};
use tidemark_expr::HashTest;
use tidemark_repr::{HashRange, KeyPacker, RowRef, hash_key};

use super::{Graph, OperatorState};
use crate::Source;
use crate::graph::{Consumers, Edge};

/// For each argument of the hash, the columns that have its value.
pub(crate) type RangeColumns = Vec<Vec<usize>>;

/// Returns the range columns after `projection`.
pub(crate) fn project_range_columns(input: &RangeColumns, projection: &[usize]) -> RangeColumns {
    let list_copies =
        |part: &Vec<usize>| (0..projection.len()).filter(|index| part.contains(&projection[*index])).collect();
    input.iter().map(list_copies).collect()
}

/// Returns one column for each argument of the hash that all `candidates` have.
pub(crate) fn select_range_columns(candidates: &[RangeColumns]) -> Option<Vec<usize>> {
    let first = candidates.first().filter(|first| candidates.iter().all(|other| other.len() == first.len()))?;
    let select_column = |index: usize| {
        first[index].iter().copied().find(|column| candidates.iter().all(|other| other[index].contains(column)))
    };
    (0..first.len()).map(select_column).collect()
}

/// Selects rows by the hash of some of their columns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowFilter {
    range: HashRange,
    columns: Vec<usize>,
    #[serde(skip)]
    packer: KeyPacker,
}

impl RowFilter {
    /// Returns whether `row` belongs to the range.
    pub fn accepts_row(&mut self, row: &RowRef) -> bool {
        self.packer.clear();
        self.columns.iter().for_each(|column| self.packer.push(row.get_datum(*column)));
        self.range.contains(hash_key(self.packer.as_bytes()))
    }
}

/// The state of one hash range within that of a dataflow for a wider range.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RangeSelection {
    /// Selects the rows of the output. Its errors cannot be attributed to a range.
    pub output_filter: RowFilter,
    /// Selects the keys of each stateful operator.
    pub(super) key_filters: Vec<RowFilter>,
}

/// The range columns on the edges that have been visited.
struct EdgeColumns {
    /// For each node, those of its ports.
    nodes: Vec<Vec<RangeColumns>>,
    result: Option<RangeColumns>,
}

impl EdgeColumns {
    fn record_output(&mut self, consumers: &Consumers, columns: &RangeColumns) {
        for edge in &consumers.edges {
            let Edge::Node { node_index, port } = *edge else {
                self.result = Some(columns.clone());
                continue;
            };
            let ports = &mut self.nodes[node_index];
            ports.resize(ports.len().max(port + 1), Vec::new());
            ports[port].clone_from(columns);
        }
    }
}

impl Graph<'_> {
    pub fn select_range(&mut self, sources: &[Source], range: HashRange) -> Option<RangeSelection> {
        let create_filter = |columns| RowFilter { range, columns, packer: KeyPacker::new() };
        let mut edges = EdgeColumns { nodes: vec![Vec::new(); self.nodes.len()], result: None };
        for (Source { mfp, .. }, consumers) in sources.iter().zip(&*self.inputs) {
            let is_range_test = |test: &HashTest| matches!(test, HashTest::InRange(tested, _) if *tested == range);
            let (_, key, _) = mfp.list_hash_tests().find(|(.., test)| is_range_test(test))?;
            let columns = key.into_iter().map(|column| vec![column]).collect();
            edges.record_output(consumers, &project_range_columns(&columns, &mfp.projection));
        }
        let mut key_filters = Vec::new();
        for (index, node) in self.nodes.iter_mut().enumerate() {
            let inputs = std::mem::take(&mut edges.nodes[index]);
            if let OperatorState::Transferable(state) = node.operator.get_state() {
                key_filters.push(create_filter(state.find_filter_columns(&inputs, &node.consumers.is_needed)?));
            }
            edges.record_output(&node.consumers, &node.operator.map_range_columns(&inputs)?);
        }
        let output_filter = create_filter(select_range_columns(edges.result.as_slice())?);
        Some(RangeSelection { output_filter, key_filters })
    }
}
