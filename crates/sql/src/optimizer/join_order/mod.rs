//! The graph of a [flat join](super::flat_join), and the tree that is built from it.
//!
//! **Invariant:** two subtrees are joined without a predicate only if no other step is possible, or if one of them has at
//! most one row by its keys. An estimate, however small, never causes a cross product.

mod lookups;
mod sizes;
mod tree;

use std::collections::BTreeMap;
use std::ops::Range;

use tidemark_expr::{JoinKind, RelationExpr, ScalarExpr};

use super::flat_join::{DependentJoin, list_read_inputs};
use super::growth::CopyBudget;
use super::movement::{Movement, can_move_all};
use super::predicates::Pushdown;
use super::scalar::{Constraint, as_join_equality, derive_local_predicate};

/// The assumed share of the rows that pass a semi or anti join.
const SEMI_JOIN_SELECTIVITY: f64 = 0.5;

/// Joins two subtrees, each named by its leftmost input.
type JoinStep = [usize; 2];

/// What relates two subtrees, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Connection {
    Key,
    Predicate,
    None,
}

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

/// The predicates that connect the inputs of a join, over their concatenated columns.
pub(super) struct JoinGraph {
    ranges: Vec<Range<usize>>,
    classes: Vec<EquivalenceClass>,
    /// The other predicates, each with the inputs that it reads.
    residuals: Vec<(ScalarExpr, Vec<usize>)>,
    /// By the index of the input. No class has a member on such an input.
    dependent_joins: BTreeMap<usize, DependentJoin>,
}

/// What ordering needs to know about one input.
struct InputSummary {
    row_count: f64,
    /// For each column of a unique key, the class that contains it.
    key_classes: Option<Vec<usize>>,
    /// The classes that have a member on this input.
    classes: Vec<usize>,
}

impl InputSummary {
    fn is_key_covered(&self, is_covered: impl Fn(&usize) -> bool) -> bool {
        self.key_classes.as_ref().is_some_and(|key| key.iter().all(is_covered))
    }

    fn has_one_row(&self) -> bool {
        self.is_key_covered(|_| false)
    }
}

impl JoinGraph {
    /// Creates the graph of inputs with the given column `ranges`, without predicates.
    pub(super) fn new(ranges: Vec<Range<usize>>, dependent_joins: BTreeMap<usize, DependentJoin>) -> Self {
        Self { ranges, classes: Vec::new(), residuals: Vec::new(), dependent_joins }
    }

    pub(super) fn is_dependent(&self, input: usize) -> bool {
        self.dependent_joins.contains_key(&input)
    }

    pub(super) fn reads_dependent_input(&self, expression: &ScalarExpr) -> bool {
        self.list_read_inputs(expression).into_iter().any(|input| self.is_dependent(input))
    }

    fn list_read_inputs(&self, expression: &ScalarExpr) -> Vec<usize> {
        list_read_inputs(&self.ranges, expression)
    }

    fn find_class(&self, expression: &ScalarExpr) -> Option<usize> {
        self.classes.iter().position(|class| class.members.iter().any(|member| member.expression == *expression))
    }

    /// Adds a predicate that reads several inputs, or a dependent one.
    pub(super) fn add_predicate(&mut self, predicate: ScalarExpr) {
        if let Some((left, right, false)) = as_join_equality(&predicate)
            && let ([left_input], [right_input]) = (&*self.list_read_inputs(left), &*self.list_read_inputs(right))
            && !self.reads_dependent_input(&predicate)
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

    /// Returns the predicates that the classes and the disjunctions imply for `input`. The redundant ones are left out when
    /// they exceed `budget`.
    pub(super) fn list_implied_predicates(&self, input: usize, budget: &CopyBudget) -> Vec<ScalarExpr> {
        let residuals = self.residuals.iter().filter(|(_, inputs)| inputs.contains(&input));
        let mut predicates = Vec::from_iter(
            residuals.filter_map(|(predicate, _)| derive_local_predicate(predicate, &self.ranges[input], budget)),
        );
        for class in &self.classes {
            let members = class.members.iter().filter(|member| member.input == input);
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

    fn summarize_input(&self, index: usize, inputs: &[RelationExpr], pushdown: &Pushdown<'_>) -> InputSummary {
        let (input, analyzer) = (&inputs[index], &pushdown.analyzer);
        let find_class = |column: &usize| self.find_class(&ScalarExpr::Column(self.ranges[index].start + column));
        let has_member = |class: &usize| self.classes[*class].members.iter().any(|member| member.input == index);
        let semi_joins = self.dependent_joins.iter().filter(|(_, join)| {
            join.kind == JoinKind::Semi && join.residual.is_empty() && join.required_inputs == [index]
        });
        let lookup_counts = semi_joins.filter(|_| !pushdown.is_maintained).filter_map(|(right, join)| {
            let columns = join.keys.iter().filter_map(|key| Some(key.left.as_column()? - self.ranges[index].start));
            analyzer.estimate_lookup_count(input, columns, &inputs[*right])
        });
        InputSummary {
            row_count: lookup_counts.fold(analyzer.estimate_rows(input), f64::min),
            key_classes: analyzer.find_unique_key(input).and_then(|key| key.iter().map(find_class).collect()),
            classes: (0..self.classes.len()).filter(has_member).collect(),
        }
    }

    /// Returns the best predicate outside the classes that reads inputs on both sides, and no others.
    fn find_residual_connection(
        &self,
        is_left: impl Fn(usize) -> bool,
        is_right: impl Fn(usize) -> bool,
    ) -> Connection {
        let is_applicable = |inputs: &[usize]| {
            let left_count = inputs.iter().filter(|input| is_left(**input)).count();
            let right_count = inputs.iter().filter(|input| is_right(**input)).count();
            left_count > 0 && right_count > 0 && left_count + right_count == inputs.len()
        };
        let classify_predicate = |predicate| match as_join_equality(predicate) {
            Some(_) => Connection::Key,
            None => Connection::Predicate,
        };
        let residuals = self.residuals.iter().filter(|(_, inputs)| is_applicable(inputs));
        residuals.map(|(predicate, _)| classify_predicate(predicate)).min().unwrap_or(Connection::None)
    }

    fn choose_steps(&self, inputs: &[RelationExpr], pushdown: &Pushdown<'_>) -> Vec<JoinStep> {
        let analyzer = &pushdown.analyzer;
        let summaries: Vec<_> = (0..inputs.len()).map(|index| self.summarize_input(index, inputs, pushdown)).collect();
        // The order decides on which rows a key such as `code::int` fails, which statistics must not change.
        let members = self.classes.iter().flat_map(|class| &class.members).map(|member| &member.expression);
        let residuals = self.residuals.iter().map(|(predicate, _)| predicate);
        let keys = members.chain(residuals.filter(|predicate| as_join_equality(predicate).is_some()));
        let uses_sizes = if pushdown.is_maintained { inputs.len() > 2 } else { !analyzer.statistics.is_empty() };
        let steps = if uses_sizes && inputs.len() <= sizes::MAX_INPUT_COUNT && can_move_all(keys, Movement::Reordering)
        {
            let choose_steps =
                if pushdown.is_maintained { sizes::choose_bushy_steps } else { sizes::choose_left_deep_steps };
            choose_steps(self, sizes::estimate_leaves(self, inputs, &summaries, analyzer))
        } else {
            lookups::choose_steps(self, &summaries)
        };
        assert_eq!(steps.len(), inputs.len().saturating_sub(1), "every input is joined once");
        steps
    }
}
