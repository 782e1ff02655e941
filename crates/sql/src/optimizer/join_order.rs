//! Greedy ordering of inner joins.
//!
//! The smallest input comes first. Each step adds the input that keeps the estimated result
//! smallest, which prefers lookups by a unique key and leaves cross products for last. Ties keep
//! the order of the query text. The cost is quadratic in the number of inputs.

use std::ops::Range;

use tidemark_expr::{JoinKey, JoinKind, RelationExpr, ScalarExpr};

use super::growth::CopyBudget;
use super::joins::extract_key;
use super::properties::{Analyzer, COLLECTION_ROW_COUNT, FAN_OUT};
use super::scalar::{Constraint, as_join_equality, remap_columns};

/// An expression over one input.
#[derive(Clone, PartialEq)]
struct Member {
    input: usize,
    expression: ScalarExpr,
}

/// Expressions that are equal and not NULL in every result row.
#[derive(Default)]
struct EquivalenceClass {
    members: Vec<Member>,
    facts: Vec<Constraint>,
}

/// The predicates that connect the inputs of an inner join, over their concatenated columns.
pub(super) struct JoinGraph {
    ranges: Vec<Range<usize>>,
    classes: Vec<EquivalenceClass>,
    /// The other predicates, each with the inputs that it reads.
    residuals: Vec<(ScalarExpr, Vec<usize>)>,
}

/// What ordering needs to know about one input.
struct InputSummary {
    row_count: f64,
    /// For each column of a unique key, the class that contains it.
    key_classes: Option<Vec<usize>>,
    /// The classes that have a member on this input.
    classes: Vec<usize>,
}

impl JoinGraph {
    /// Creates the graph of a cross product of inputs with the given column `ranges`.
    pub(super) fn new(ranges: Vec<Range<usize>>) -> Self {
        Self { ranges, classes: Vec::new(), residuals: Vec::new() }
    }

    fn list_read_inputs(&self, expression: &ScalarExpr) -> Vec<usize> {
        let columns = expression.list_columns().into_iter();
        let mut inputs: Vec<usize> =
            columns.map(|column| self.ranges.partition_point(|range| range.end <= column)).collect();
        inputs.dedup();
        inputs
    }

    fn find_class(&self, expression: &ScalarExpr) -> Option<usize> {
        self.classes.iter().position(|class| class.members.iter().any(|member| member.expression == *expression))
    }

    /// Adds a predicate that reads several inputs.
    pub(super) fn add_predicate(&mut self, predicate: ScalarExpr) {
        if let Some((left, right, false)) = as_join_equality(&predicate)
            && let ([left_input], [right_input]) = (&*self.list_read_inputs(left), &*self.list_read_inputs(right))
        {
            let first = self.add_member(*left_input, left);
            let second = self.add_member(*right_input, right);
            if first != second {
                let merged = self.classes.remove(first.max(second));
                self.classes[first.min(second)].members.extend(merged.members);
            }
        } else {
            let inputs = self.list_read_inputs(&predicate);
            self.residuals.push((predicate, inputs));
        }
    }

    fn add_member(&mut self, input: usize, expression: &ScalarExpr) -> usize {
        self.find_class(expression).unwrap_or_else(|| {
            let members = vec![Member { input, expression: expression.clone() }];
            self.classes.push(EquivalenceClass { members, facts: Vec::new() });
            self.classes.len() - 1
        })
    }

    /// Records `facts` about `subject` for the other members of its class.
    pub(super) fn add_facts(&mut self, subject: &ScalarExpr, facts: Vec<Constraint>) {
        let Some(index) = self.find_class(subject) else { return };
        for fact in facts {
            if !self.classes[index].facts.contains(&fact) {
                self.classes[index].facts.push(fact);
            }
        }
    }

    /// Returns the columns in `range` that are members of a class.
    pub(super) fn list_joined_columns(&self, range: &Range<usize>) -> Vec<usize> {
        let members = self.classes.iter().flat_map(|class| &class.members);
        members.filter_map(|member| member.expression.as_column()).filter(|column| range.contains(column)).collect()
    }

    /// Returns the predicates that the classes imply for the input with the columns `range`. Those from facts are
    /// redundant, and are left out when they exceed `budget`.
    pub(super) fn list_implied_predicates(&self, range: &Range<usize>, budget: &CopyBudget) -> Vec<ScalarExpr> {
        let mut predicates = Vec::new();
        for class in &self.classes {
            let members = class.members.iter().filter(|member| self.ranges[member.input] == *range);
            let mut previous = None;
            for Member { expression, .. } in members {
                predicates.extend(class.facts.iter().filter_map(|fact| fact.copy_predicate(expression, budget)));
                if let Some(previous) = previous.replace(expression) {
                    predicates.push(ScalarExpr::new_equality(previous.clone(), expression.clone()));
                }
            }
        }
        predicates
    }

    fn summarize_input(&self, index: usize, input: &RelationExpr, analyzer: &Analyzer<'_>) -> InputSummary {
        let find_class = |column: &usize| self.find_class(&ScalarExpr::Column(self.ranges[index].start + column));
        let has_member = |class: &usize| self.classes[*class].members.iter().any(|member| member.input == index);
        InputSummary {
            row_count: analyzer.estimate_rows(input),
            key_classes: analyzer.find_unique_key(input).and_then(|key| key.iter().map(find_class).collect()),
            classes: (0..self.classes.len()).filter(has_member).collect(),
        }
    }

    /// Estimates the factor by which joining `candidate` multiplies the rows of the `joined` inputs.
    fn estimate_growth(
        &self,
        candidate: usize,
        summaries: &[InputSummary],
        joined: &[usize],
        is_bound: &[bool],
    ) -> f64 {
        let summary = &summaries[candidate];
        let is_applicable = |inputs: &Vec<usize>| {
            inputs.contains(&candidate) && inputs.iter().all(|input| *input == candidate || joined.contains(input))
        };
        let mut residuals = self.residuals.iter().filter(|(_, inputs)| is_applicable(inputs));
        let has_key = summary.classes.iter().any(|class| is_bound[*class])
            || residuals.any(|(predicate, _)| as_join_equality(predicate).is_some());
        if !has_key {
            return summary.row_count;
        }
        let is_key_covered = |input: &usize, is_covered: &dyn Fn(&usize) -> bool| {
            summaries[*input].key_classes.as_ref().is_some_and(|key| key.iter().all(is_covered))
        };
        let match_count = if is_key_covered(&candidate, &|class| is_bound[*class]) {
            1.0
        } else if joined.iter().any(|input| is_key_covered(input, &|class| summary.classes.contains(class))) {
            FAN_OUT
        } else {
            FAN_OUT.powi(3)
        };
        // A filter on the candidate reduces its matches, but never enough to outrank a safer kind of join.
        let selectivity = (summary.row_count / COLLECTION_ROW_COUNT).clamp(2.0 / FAN_OUT, 1.0);
        (match_count * selectivity).min(summary.row_count)
    }

    fn choose_order(&self, inputs: &[RelationExpr], analyzer: &Analyzer<'_>) -> Vec<usize> {
        let summaries: Vec<_> =
            inputs.iter().enumerate().map(|(index, input)| self.summarize_input(index, input, analyzer)).collect();
        let mut pending: Vec<usize> = (0..inputs.len()).collect();
        let mut order = Vec::new();
        let mut is_bound = vec![false; self.classes.len()];
        loop {
            let costs = pending.iter().map(|input| self.estimate_growth(*input, &summaries, &order, &is_bound));
            let Some((index, _)) = costs.enumerate().min_by(|left, right| left.1.total_cmp(&right.1)) else {
                return order;
            };
            let input = pending.remove(index);
            summaries[input].classes.iter().for_each(|class| is_bound[*class] = true);
            order.push(input);
        }
    }

    /// Joins `inputs` in a left-deep tree whose output has the columns in their original order.
    pub(super) fn build_tree(mut self, mut inputs: Vec<RelationExpr>, analyzer: &Analyzer<'_>) -> RelationExpr {
        let order = self.choose_order(&inputs, analyzer);
        let mut positions = vec![0; self.ranges.last().map_or(0, |range| range.end)];
        // The first member of each class in join order. Later members are compared with it.
        let mut representatives: Vec<Option<ScalarExpr>> = vec![None; self.classes.len()];
        let mut tree: Option<RelationExpr> = None;
        let mut left_arity = 0;
        for &index in &order {
            let range = self.ranges[index].clone();
            range.clone().for_each(|column| positions[column] = left_arity + column - range.start);
            let mut keys = Vec::new();
            for (class, representative) in self.classes.iter().zip(&mut representatives) {
                let Some(member) = class.members.iter().find(|member| member.input == index) else { continue };
                let expression = member.expression.clone();
                match representative {
                    Some(left) => keys.push(JoinKey {
                        left: left.clone(),
                        right: remap_columns(expression, |column| column - range.start),
                        nulls_equal: false,
                    }),
                    None => *representative = Some(remap_columns(expression, |column| positions[column])),
                }
            }
            let mut residual = Vec::new();
            self.residuals.iter_mut().for_each(|(_, unjoined)| unjoined.retain(|input| *input != index));
            for (predicate, _) in self.residuals.extract_if(.., |(_, unjoined)| unjoined.is_empty()) {
                let predicate = remap_columns(predicate, |column| positions[column]);
                match extract_key(&predicate, left_arity) {
                    Some(key) => keys.push(key),
                    None => residual.push(predicate),
                }
            }
            let right = inputs[index].take();
            tree = Some(match tree {
                Some(left) => {
                    let (left, right) = (Box::new(left), Box::new(right));
                    RelationExpr::BinaryJoin { kind: JoinKind::Inner, left, right, keys, residual }
                }
                None => right,
            });
            left_arity += range.len();
        }
        let tree = tree.unwrap_or_else(RelationExpr::new_unit);
        tree.project(positions)
    }
}
