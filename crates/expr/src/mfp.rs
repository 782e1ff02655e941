//! Map, filter, project: the stateless transformation of one row into at most one row.
//!
//! A map expression is evaluated only if a predicate or the output needs it. A row that any
//! predicate rejects raises no error, so the order of predicates affects only the cost.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidemark_repr::{Datum, Row};

use crate::{Context, ScalarExpr};

/// The description of a transformation. [`MfpEvaluator`](crate::MfpEvaluator) executes it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mfp {
    /// The number of input columns. Further columns of an input row are ignored.
    pub input_arity: usize,
    /// The values of the last input columns for rows written before those columns were added.
    pub padding: Row,
    /// Expression `i` defines column `input_arity + i` from earlier columns.
    pub expressions: Vec<ScalarExpr>,
    /// Conditions over the input and mapped columns, all of which must be TRUE.
    pub predicates: Vec<ScalarExpr>,
    /// The input or mapped column of each output column.
    pub projection: Vec<usize>,
}

impl Mfp {
    /// Creates the transformation that keeps the first `input_arity` columns of every row.
    pub fn new(input_arity: usize) -> Self {
        Self { input_arity, projection: (0..input_arity).collect(), ..Self::default() }
    }

    /// Sets [`padding`](Self::padding).
    #[must_use]
    pub fn with_padding(self, padding: Row) -> Self {
        Self { padding, ..self }
    }

    /// Returns the number of output columns.
    pub fn get_output_arity(&self) -> usize {
        self.projection.len()
    }

    /// Returns whether rows of exactly `input_arity` columns pass unchanged, without padding.
    pub fn is_identity(&self) -> bool {
        self.predicates.is_empty() && self.padding.is_empty() && self.projection.iter().copied().eq(0..self.input_arity)
    }

    /// Appends output columns. Each expression reads the current output and its predecessors.
    #[must_use]
    pub fn map(mut self, expressions: impl IntoIterator<Item = ScalarExpr>) -> Self {
        for mut expression in expressions {
            expression.map_columns(|column| self.projection[column]);
            let column = self.define_column(expression);
            self.projection.push(column);
        }
        self
    }

    /// Returns a column with the value of `expression`, which reads input and mapped columns.
    fn define_column(&mut self, expression: ScalarExpr) -> usize {
        expression.as_column().unwrap_or_else(|| {
            self.expressions.push(expression);
            self.input_arity + self.expressions.len() - 1
        })
    }

    /// Adds predicates over the current output columns.
    #[must_use]
    pub fn filter(mut self, predicates: impl IntoIterator<Item = ScalarExpr>) -> Self {
        for mut predicate in predicates {
            predicate.map_columns(|column| self.projection[column]);
            predicate.split_conjuncts(&mut self.predicates);
        }
        self
    }

    /// Selects among the current output columns.
    #[must_use]
    pub fn project(mut self, columns: impl IntoIterator<Item = usize>) -> Self {
        self.projection = columns.into_iter().map(|column| self.projection[column]).collect();
        self
    }

    /// Returns the transformation that applies `next`, without its padding, to this one's output.
    #[must_use]
    pub fn compose(self, next: Mfp) -> Self {
        self.project(0..next.input_arity).map(next.expressions).filter(next.predicates).project(next.projection)
    }

    /// Returns `columns` and all input and mapped columns that they depend on.
    pub fn add_dependencies(&self, mut columns: BTreeSet<usize>) -> BTreeSet<usize> {
        for (index, expression) in self.expressions.iter().enumerate().rev() {
            if columns.contains(&(self.input_arity + index)) {
                columns.extend(expression.list_columns());
            }
        }
        columns
    }

    /// Returns the input columns that affect the result.
    pub fn list_input_columns(&self) -> BTreeSet<usize> {
        let filtered = self.predicates.iter().flat_map(ScalarExpr::list_columns);
        let mut columns = self.add_dependencies(filtered.chain(self.projection.clone()).collect());
        columns.retain(|column| *column < self.input_arity);
        columns
    }

    /// Returns the map expressions and the predicates.
    pub fn list_scalars(&self) -> impl Iterator<Item = &ScalarExpr> {
        self.expressions.iter().chain(&self.predicates)
    }

    /// Returns the map expressions and the predicates for modification.
    pub fn list_scalars_mut(&mut self) -> impl Iterator<Item = &mut ScalarExpr> {
        self.expressions.iter_mut().chain(&mut self.predicates)
    }

    /// Applies [`ScalarExpr::bind`] to every expression.
    pub fn bind(&mut self, parameters: &[Datum<'_>], context: &dyn Context) {
        self.list_scalars_mut().for_each(|expression| expression.bind(parameters, context));
    }
}
