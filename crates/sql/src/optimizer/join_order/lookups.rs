//! The left-deep order of a query, in which each input is looked up by the keys of those before it.
//!
//! The smallest input comes first. Each step adds the input that keeps the estimated result smallest, which prefers lookups
//! by a unique key. Ties keep the order of the query text. The cost is quadratic in the number of inputs.

use tidemark_expr::JoinKind;

use super::{Connection, InputSummary, JoinGraph, JoinStep, SEMI_JOIN_SELECTIVITY};
use crate::optimizer::properties::{COLLECTION_ROW_COUNT, FAN_OUT};

/// The inputs that are joined so far.
struct Prefix<'a> {
    graph: &'a JoinGraph,
    summaries: &'a [InputSummary],
    inputs: Vec<usize>,
    is_joined: Vec<bool>,
    /// For each class, whether one of `inputs` has a member.
    is_bound: Vec<bool>,
    /// The input whose key is unique in the joined rows.
    finest_input: Option<usize>,
}

impl Prefix<'_> {
    fn is_looked_up_by_key(&self, candidate: usize) -> bool {
        self.summaries[candidate].is_key_covered(|class| self.is_bound[*class])
    }

    fn references_key(&self, candidate: usize, input: usize) -> bool {
        self.summaries[input].is_key_covered(|class| self.summaries[candidate].classes.contains(class))
    }

    /// Returns how `candidate` would be joined, and the estimated factor by which that multiplies the rows.
    fn rank_candidate(&self, candidate: usize) -> Option<(Connection, f64)> {
        let summary = &self.summaries[candidate];
        if let Some(join) = self.graph.dependent_joins.get(&candidate) {
            // A left join discards no row, and a limit passes it.
            let growth = if join.kind == JoinKind::Left { f64::INFINITY } else { SEMI_JOIN_SELECTIVITY };
            return join
                .required_inputs
                .iter()
                .all(|input| self.is_joined[*input])
                .then_some((Connection::Key, growth));
        }
        let connection = match summary.classes.iter().any(|class| self.is_bound[*class]) {
            true => Connection::Key,
            false => self.graph.find_residual_connection(|input| self.is_joined[input], |input| input == candidate),
        };
        if connection != Connection::Key {
            return Some((if summary.has_one_row() { Connection::Key } else { connection }, summary.row_count));
        }
        let match_count = if self.is_looked_up_by_key(candidate) {
            1.0
        } else if self.finest_input.is_some_and(|input| self.references_key(candidate, input)) {
            FAN_OUT
        } else if self.inputs.iter().any(|input| self.references_key(candidate, *input)) {
            FAN_OUT.powi(2)
        } else {
            FAN_OUT.powi(3)
        };
        // A filter on the candidate reduces its matches, but never enough to outrank a safer kind of join.
        let selectivity = (summary.row_count / COLLECTION_ROW_COUNT).clamp(2.0 / FAN_OUT, 1.0);
        Some((Connection::Key, (match_count * selectivity).min(summary.row_count.max(FAN_OUT))))
    }

    fn add_input(&mut self, input: usize) {
        if !self.graph.dependent_joins.contains_key(&input) {
            if self.inputs.is_empty() || !self.is_looked_up_by_key(input) {
                self.finest_input = Some(input);
            }
            self.inputs.push(input);
        }
        self.summaries[input].classes.iter().for_each(|class| self.is_bound[*class] = true);
        self.is_joined[input] = true;
    }
}

/// Returns the steps that join the inputs of `graph`, which `summaries` describe.
pub(super) fn choose_steps(graph: &JoinGraph, summaries: &[InputSummary]) -> Vec<JoinStep> {
    let (is_joined, is_bound) = (vec![false; summaries.len()], vec![false; graph.classes.len()]);
    let mut prefix = Prefix { graph, summaries, inputs: Vec::new(), is_joined, is_bound, finest_input: None };
    let mut steps = Vec::new();
    loop {
        let pending = (0..summaries.len()).filter(|input| !prefix.is_joined[*input]);
        let ranks = pending.filter_map(|input| Some((prefix.rank_candidate(input)?, input)));
        let Some((_, input)) = ranks.reduce(|best, next| if next.0 < best.0 { next } else { best }) else {
            return steps;
        };
        steps.extend(prefix.inputs.first().map(|first| [*first, input]));
        prefix.add_input(input);
    }
}
