//! Properties of plans: facts about columns, unique keys and row estimates.

use std::collections::HashMap;

use tidemark_catalog::Catalog;
use tidemark_expr::{Comparison, JoinKind, LocalId, RelationExpr, ScalarExpr};

use super::scalar::{Constraint, is_constant, rejects_null};

/// The assumed size of every collection. Estimates only rank alternatives; there are no statistics.
pub const COLLECTION_ROW_COUNT: f64 = 1e6;
const SYSTEM_ROW_COUNT: f64 = 1e3;
const EQUALITY_SELECTIVITY: f64 = 1e-3;
const DEFAULT_SELECTIVITY: f64 = 0.3;
/// The assumed number of rows per group and per foreign key value.
pub(super) const FAN_OUT: f64 = 10.0;
/// Bounds the facts of a column, which a chain of joins could otherwise multiply.
const MAX_FACT_COUNT: usize = 8;

/// What is known about the value of a binding.
struct Binding {
    facts: Vec<Vec<Constraint>>,
    is_non_null: Vec<bool>,
    unique_key: Option<Vec<usize>>,
    row_count: f64,
}

/// Derives properties of plans whose bindings have unique identifiers.
pub struct Analyzer<'a> {
    catalog: &'a Catalog,
    bindings: HashMap<LocalId, Binding>,
}

impl<'a> Analyzer<'a> {
    /// Creates an analyzer without bindings.
    pub fn new(catalog: &'a Catalog) -> Self {
        Self { catalog, bindings: HashMap::new() }
    }

    /// Records the properties of `value` for the references to `id`.
    pub fn add_binding(&mut self, id: LocalId, value: &RelationExpr) {
        let columns = 0..value.get_arity();
        let binding = Binding {
            facts: columns.clone().map(|column| self.list_facts(value, column)).collect(),
            is_non_null: columns.map(|column| self.is_non_null(value, column)).collect(),
            unique_key: self.find_unique_key(value),
            row_count: self.estimate_rows(value),
        };
        self.bindings.insert(id, binding);
    }

    /// Returns constraints that every non-NULL value of `column` satisfies.
    pub(super) fn list_facts(&self, plan: &RelationExpr, column: usize) -> Vec<Constraint> {
        let mut facts = match plan {
            RelationExpr::Values { rows, .. } if rows.len() == 1 => list_value_facts(&rows[0][column]),
            RelationExpr::LocalGet { id, .. } => {
                self.bindings.get(id).map(|binding| binding.facts[column].clone()).unwrap_or_default()
            }
            RelationExpr::Map { input, expressions } if column >= input.get_arity() => {
                let expression = &expressions[column - input.get_arity()];
                match expression.as_column() {
                    Some(source) => self.list_facts(plan, source),
                    None => list_value_facts(expression),
                }
            }
            _ => trace_column(plan, column)
                .map(|origin| self.list_facts(origin.input, origin.column))
                .unwrap_or_default(),
        };
        if let RelationExpr::Filter { predicates, .. } = plan {
            for (subject, constraint) in predicates.iter().filter_map(Constraint::from_predicate) {
                if subject.as_column() == Some(column) && !facts.contains(&constraint) {
                    facts.push(constraint);
                }
            }
        }
        facts.truncate(MAX_FACT_COUNT);
        facts
    }

    /// Returns whether `column` is known never to be NULL.
    pub(super) fn is_non_null(&self, plan: &RelationExpr, column: usize) -> bool {
        match plan {
            RelationExpr::Get { collection, .. } => {
                let table = self.catalog.get_item(*collection).and_then(|item| item.as_table());
                table.and_then(|table| table.columns.get(column)).is_some_and(|column| !column.nullable)
            }
            RelationExpr::LocalGet { id, .. } => {
                self.bindings.get(id).is_some_and(|binding| binding.is_non_null[column])
            }
            RelationExpr::Filter { predicates, .. }
                if predicates.iter().any(|predicate| rejects_null(predicate, &(column..column + 1))) =>
            {
                true
            }
            _ => trace_column(plan, column)
                .is_some_and(|origin| !origin.is_padded && self.is_non_null(origin.input, origin.column)),
        }
    }

    /// Returns columns in which no two rows are equal. The empty key means at most one row.
    pub(super) fn find_unique_key(&self, plan: &RelationExpr) -> Option<Vec<usize>> {
        match plan {
            RelationExpr::Values { rows, .. } => (rows.len() <= 1).then(Vec::new),
            RelationExpr::Get { collection, .. } => {
                let key = self.catalog.get_item(*collection)?.get_key_columns();
                (!key.is_empty()).then(|| key.to_vec())
            }
            RelationExpr::LocalGet { id, .. } => self.bindings.get(id)?.unique_key.clone(),
            RelationExpr::Filter { input, predicates } => {
                let mut key = self.find_unique_key(input)?;
                for (subject, constraint) in predicates.iter().filter_map(Constraint::from_predicate) {
                    if matches!(constraint, Constraint::Compare(Comparison::Eq, _)) {
                        key.retain(|column| subject.as_column() != Some(*column));
                    }
                }
                Some(key)
            }
            RelationExpr::Project { input, columns } => {
                let key = self.find_unique_key(input)?;
                key.iter().map(|column| columns.iter().position(|selected| selected == column)).collect()
            }
            RelationExpr::Reduce { group_key, .. } => Some((0..group_key.len()).collect()),
            RelationExpr::Distinct { input } => {
                self.find_unique_key(input).or_else(|| Some((0..input.get_arity()).collect()))
            }
            RelationExpr::BinaryJoin { kind: JoinKind::Inner | JoinKind::Left, left, right, keys, .. } => {
                let is_joined = |column: &usize| keys.iter().any(|key| key.right.as_column() == Some(*column));
                let has_one_match = self.find_unique_key(right)?.iter().all(is_joined);
                has_one_match.then(|| self.find_unique_key(left))?
            }
            RelationExpr::BinaryJoin { kind: JoinKind::Semi | JoinKind::Anti, left: input, .. }
            | RelationExpr::Let { body: input, .. }
            | RelationExpr::Map { input, .. }
            | RelationExpr::TopK { input, .. }
            | RelationExpr::Window { input, .. } => self.find_unique_key(input),
            _ => None,
        }
    }

    /// Estimates the number of rows.
    pub fn estimate_rows(&self, plan: &RelationExpr) -> f64 {
        let row_count = match plan {
            RelationExpr::Values { rows, .. } => rows.len() as f64,
            RelationExpr::Get { .. } => COLLECTION_ROW_COUNT,
            RelationExpr::System { .. } => SYSTEM_ROW_COUNT,
            RelationExpr::LocalGet { id, .. } => self.bindings.get(id).map_or(FAN_OUT, |binding| binding.row_count),
            RelationExpr::Filter { .. } if self.find_unique_key(plan).is_some_and(|key| key.is_empty()) => 1.0,
            RelationExpr::Filter { input, predicates } => {
                self.estimate_rows(input) * predicates.iter().map(estimate_selectivity).product::<f64>()
            }
            RelationExpr::Reduce { group_key, .. } if group_key.is_empty() => 1.0,
            RelationExpr::TopK { group_key, limit: Some(_), .. } if group_key.is_empty() => FAN_OUT,
            RelationExpr::Reduce { input, .. } => self.estimate_rows(input) / FAN_OUT,
            RelationExpr::FlatMap { input, .. } => self.estimate_rows(input) * FAN_OUT,
            RelationExpr::Let { body, .. } => self.estimate_rows(body),
            RelationExpr::BinaryJoin { kind, left, .. } if *kind != JoinKind::Full => self.estimate_rows(left),
            _ => plan.list_inputs().into_iter().map(|input| self.estimate_rows(input)).sum(),
        };
        row_count.max(1.0)
    }
}

fn estimate_selectivity(predicate: &ScalarExpr) -> f64 {
    match Constraint::from_predicate(predicate) {
        Some((_, Constraint::Compare(Comparison::Eq, _) | Constraint::InArray(_))) => EQUALITY_SELECTIVITY,
        _ => DEFAULT_SELECTIVITY,
    }
}

fn list_value_facts(value: &ScalarExpr) -> Vec<Constraint> {
    let fact = is_constant(value).then(|| Constraint::Compare(Comparison::Eq, value.clone()));
    fact.into_iter().collect()
}

/// The input column that an output column copies.
pub(super) struct ColumnOrigin<'a> {
    pub(super) input: &'a RelationExpr,
    pub(super) column: usize,
    /// Whether an outer join can replace the value with NULL.
    pub(super) is_padded: bool,
}

pub(super) fn trace_column(plan: &RelationExpr, column: usize) -> Option<ColumnOrigin<'_>> {
    let (input, column, is_padded) = match plan {
        RelationExpr::Project { input, columns } => (input, columns[column], false),
        RelationExpr::Reduce { input, group_key, .. } => (input, group_key.get(column)?.as_column()?, false),
        RelationExpr::BinaryJoin { kind, left, right, .. } => match column.checked_sub(left.get_arity()) {
            None => (left, column, *kind == JoinKind::Full),
            Some(column) => (right, column, *kind != JoinKind::Inner),
        },
        RelationExpr::Let { body: input, .. }
        | RelationExpr::Filter { input, .. }
        | RelationExpr::Distinct { input }
        | RelationExpr::Barrier { input, .. }
        | RelationExpr::TopK { input, .. } => (input, column, false),
        RelationExpr::Map { input, .. } | RelationExpr::FlatMap { input, .. } | RelationExpr::Window { input, .. }
            if column < input.get_arity() =>
        {
            (input, column, false)
        }
        _ => return None,
    };
    Some(ColumnOrigin { input, column, is_padded })
}
