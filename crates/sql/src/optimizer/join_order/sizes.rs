//! The order that keeps intermediate results small.
//!
//! A maintained join stores both of its inputs, so the state of a tree is its leaves plus its intermediate results. A query
//! streams its first input through hash tables of the others. Neither the estimates nor the ties between different collections
//! depend on the order of the query text.

use std::collections::BTreeMap;

use tidemark_expr::{JoinKind, RelationExpr};

use super::{Connection, InputSummary, JoinGraph, JoinStep, SEMI_JOIN_SELECTIVITY};
use crate::optimizer::properties::{Analyzer, DEFAULT_SELECTIVITY, FAN_OUT};

/// The search is cubic in the number of inputs, and a set of them is one word.
pub(super) const MAX_INPUT_COUNT: usize = 32;
/// The assumed number of values in a join column that is neither measured nor equal to a unique key.
const DEFAULT_DISTINCT_COUNT: f64 = 1000.0;
/// A join without a unique key grows faster than its tables, so it must look this much better to be chosen.
const MANY_TO_MANY_PENALTY: f64 = 10.0;
/// The cost of a row in the hash table of a query, relative to that of a streamed row.
const HASHED_ROW_COST: f64 = 2.0;
/// The most steps of foreign keys over which an unmeasured input is assumed to shrink.
const MAX_DIMENSION_DEPTH: usize = 4;

/// The estimates for a join of some inputs.
#[derive(Clone)]
pub(super) struct Subtree {
    /// The leftmost input.
    first_input: usize,
    /// A bit for each input.
    input_mask: u32,
    /// The sum of the identifiers of its collections.
    tie_breaker: u64,
    row_count: f64,
    /// The rows of its finest input before any filter, which is the number of values that its key can have.
    unfiltered_row_count: f64,
    key_classes: Option<Vec<usize>>,
    /// For each class that has a member here, the number of its values before any filter.
    distinct_counts: BTreeMap<usize, f64>,
}

/// A possible next step.
struct Candidate {
    connection: Connection,
    cost: f64,
    step: JoinStep,
    result: Subtree,
}

impl Candidate {
    fn compare_cost(&self, other: &Self) -> std::cmp::Ordering {
        // Single precision hides the rounding errors, which depend on the order of the factors.
        let get_rank =
            |candidate: &Self| (candidate.connection, (candidate.cost as f32).to_bits(), candidate.result.tie_breaker);
        get_rank(self).cmp(&get_rank(other))
    }
}

impl Subtree {
    fn has_input(&self, input: usize) -> bool {
        self.input_mask >> input & 1 == 1
    }

    /// Returns the classes of the unique key, if `other` has them all.
    fn find_covered_key(&self, other: &Self) -> Option<&[usize]> {
        self.key_classes.as_deref().filter(|key| key.iter().all(|class| other.distinct_counts.contains_key(class)))
    }

    /// Returns the join with `right`, unless a dependent input forbids it.
    fn estimate_join(&self, right: &Self, graph: &JoinGraph) -> Option<Candidate> {
        if graph.dependent_joins.contains_key(&self.first_input) {
            return None;
        }
        let step = [self.first_input, right.first_input];
        let mut result = Self {
            input_mask: self.input_mask | right.input_mask,
            tie_breaker: self.tie_breaker + right.tie_breaker,
            ..self.clone()
        };
        if let Some(join) = graph.dependent_joins.get(&right.first_input) {
            // A left join discards no row and widens all, so it follows the inner joins of the same size.
            result.row_count *= if join.kind == JoinKind::Left { 1.5 } else { SEMI_JOIN_SELECTIVITY };
            let is_ready = join.required_inputs.iter().all(|input| self.has_input(*input));
            return is_ready.then_some(Candidate { connection: Connection::Key, cost: result.row_count, step, result });
        }
        let mut shared_counts = BTreeMap::new();
        for (&class, &count) in &right.distinct_counts {
            shared_counts.extend(self.distinct_counts.get(&class).map(|own_count| (class, own_count.max(count))));
            result
                .distinct_counts
                .entry(class)
                .and_modify(|own_count| *own_count = own_count.min(count))
                .or_insert(count);
        }
        let multiply_counts = |excluded: &[usize]| -> f64 {
            shared_counts.iter().filter(|(class, _)| !excluded.contains(class)).map(|(_, count)| count).product()
        };
        let lookups = [(right, self), (self, right)].into_iter();
        let lookup = lookups
            .filter_map(|(unique, other)| Some((unique.find_covered_key(other)?, unique.unfiltered_row_count, other)))
            .max_by(|first, second| first.1.total_cmp(&second.1));
        let mut connection = Connection::Key;
        let divisor = if let Some((key, key_count, other)) = lookup {
            (result.key_classes, result.unfiltered_row_count) = (other.key_classes.clone(), other.unfiltered_row_count);
            if key.is_empty() { multiply_counts(key) } else { key_count * multiply_counts(key) }
        } else {
            result.key_classes = None;
            result.unfiltered_row_count = self.unfiltered_row_count.max(right.unfiltered_row_count);
            if shared_counts.is_empty() {
                connection =
                    graph.find_residual_connection(|input| self.has_input(input), |input| right.has_input(input));
            }
            match connection {
                Connection::Key if shared_counts.is_empty() => {
                    self.unfiltered_row_count.min(right.unfiltered_row_count)
                }
                // The columns of a composite key are correlated.
                Connection::Key => multiply_counts(&[]).min(result.unfiltered_row_count),
                Connection::Predicate => 1.0 / DEFAULT_SELECTIVITY,
                Connection::None => 1.0,
            }
        };
        result.row_count = (self.row_count * right.row_count / divisor).max(1.0);
        let cost = result.row_count * if lookup.is_some() { 1.0 } else { MANY_TO_MANY_PENALTY };
        Some(Candidate { connection, cost, step, result })
    }
}

/// Returns for each input the length of the longest chain of foreign keys that ends at its key.
fn compute_dimension_depths(summaries: &[InputSummary]) -> Vec<i32> {
    let references_key = |source: &InputSummary, target: &InputSummary| {
        !target.has_one_row() && target.is_key_covered(|class| source.classes.contains(class))
    };
    (0..MAX_DIMENSION_DEPTH).fold(vec![0; summaries.len()], |depths, _| {
        let compute_depth = |target| {
            let sources = summaries.iter().zip(&depths);
            let sources =
                sources.filter(|(source, _)| references_key(source, target) && !references_key(target, source));
            sources.map(|(_, depth)| depth + 1).max().unwrap_or(0)
        };
        summaries.iter().map(compute_depth).collect()
    })
}

/// Returns a subtree for each of the `inputs` of `graph`, which `summaries` describe.
pub(super) fn estimate_leaves(
    graph: &JoinGraph,
    inputs: &[RelationExpr],
    summaries: &[InputSummary],
    analyzer: &Analyzer<'_>,
) -> Vec<Subtree> {
    let mut leaves = Vec::new();
    for (index, depth) in compute_dimension_depths(summaries).into_iter().enumerate() {
        let size = analyzer.estimate_size(&inputs[index]);
        let scale = if size.is_measured { 1.0 } else { FAN_OUT.powi(-depth) };
        leaves.push(Subtree {
            first_input: index,
            input_mask: 1 << index,
            tie_breaker: inputs[index].list_collections().into_iter().map(|id| u64::from(id.0)).sum(),
            row_count: if summaries[index].has_one_row() { 1.0 } else { (size.row_count * scale).max(1.0) },
            unfiltered_row_count: (size.unfiltered_row_count * scale).max(1.0),
            key_classes: summaries[index].key_classes.clone(),
            distinct_counts: BTreeMap::new(),
        });
    }
    for (class_index, class) in graph.classes.iter().enumerate() {
        let unique_leaves = leaves.iter().filter(|leaf| leaf.key_classes.as_deref() == Some(&[class_index]));
        let default_count = unique_leaves.map(|leaf| leaf.unfiltered_row_count).reduce(f64::min);
        for member in &class.members {
            let (input, start) = (&inputs[member.input], graph.ranges[member.input].start);
            let columns = member.expression.list_columns().into_iter().map(|column| column - start);
            let count = analyzer.estimate_distinct_count(input, columns).or(default_count);
            let leaf = &mut leaves[member.input];
            leaf.distinct_counts
                .insert(class_index, count.unwrap_or(DEFAULT_DISTINCT_COUNT).min(leaf.unfiltered_row_count));
        }
    }
    leaves
}

/// Extends each possible first input greedily, and returns the order that transfers and joins the fewest rows.
pub(super) fn choose_left_deep_steps(graph: &JoinGraph, leaves: Vec<Subtree>) -> Vec<JoinStep> {
    let extend_leaf = |first: &Subtree| {
        let (mut tree, mut steps, mut total_cost) = (first.clone(), Vec::new(), first.row_count);
        loop {
            let pending = leaves.iter().filter(|leaf| !tree.has_input(leaf.first_input));
            let Some(best) = pending.filter_map(|leaf| tree.estimate_join(leaf, graph)).min_by(Candidate::compare_cost)
            else {
                return (total_cost, steps);
            };
            // Only the rows with a matching key are fetched.
            total_cost += best.cost + HASHED_ROW_COST * leaves[best.step[1]].row_count.min(best.result.row_count);
            steps.push(best.step);
            tree = best.result;
        }
    };
    let orders = leaves.iter().filter(|leaf| !graph.is_dependent(leaf.first_input)).map(extend_leaf);
    orders.min_by(|first, second| first.0.total_cmp(&second.0)).map(|(_, steps)| steps).unwrap_or_default()
}

/// Repeatedly joins the two `subtrees` with the smallest result.
pub(super) fn choose_bushy_steps(graph: &JoinGraph, mut subtrees: Vec<Subtree>) -> Vec<JoinStep> {
    let mut steps = Vec::new();
    loop {
        let pairs = subtrees.iter().flat_map(|left| subtrees.iter().map(move |right| (left, right)));
        let best = pairs
            .filter(|(left, right)| left.first_input < right.first_input)
            .filter_map(|(left, right)| left.estimate_join(right, graph))
            .min_by(Candidate::compare_cost);
        let Some(Candidate { step, result, .. }) = best else { return steps };
        subtrees.retain(|subtree| !step.contains(&subtree.first_input));
        subtrees.insert(subtrees.partition_point(|subtree| subtree.first_input < result.first_input), result);
        steps.push(step);
    }
}
