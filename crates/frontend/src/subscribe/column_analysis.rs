//! Follows added columns through a plan, and decides whether they can split its groups or break its ties.
//!
//! Both need functional dependencies. A variable stands for the value of a column, up to SQL equality, or for the
//! identity of a row of some input. The copies of a row have different identities.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_catalog::Catalog;
use tidemark_expr::{ColumnOrder, JoinKey, JoinKind, LocalId, RelationExpr, ScalarExpr, WindowExpr};
use tidemark_repr::{CollectionId, Datum};

/// Replaces an added column. No statement has this parameter, and the optimizer removes it if nothing needs it.
pub(super) const MARKER: ScalarExpr = ScalarExpr::Parameter(usize::MAX);

/// Each join of a shared subplan with itself doubles its variables. Beyond this count, the dependencies are discarded,
/// which only ends more subscriptions.
const MAX_VARIABLE_COUNT: usize = 4096;

type Variable = usize;

#[derive(Clone, Copy)]
struct ColumnProperties {
    variable: Variable,
    /// Whether it is an added column or is computed from one.
    is_added: bool,
}

/// What is known about the rows of an operator.
#[derive(Clone, Default)]
struct RowProperties {
    columns: Vec<ColumnProperties>,
    /// No two rows agree in this variable, and it determines all others.
    identity: Variable,
    last_variable: Variable,
    /// Two rows that agree in all variables of a list agree in the other variable too.
    dependencies: Vec<(Vec<Variable>, Variable)>,
    /// Whether a row can have values that are not computed from one row of one table.
    combines_rows: bool,
}

impl RowProperties {
    /// Describes rows without a known key. `added_flags` has one entry for each column.
    fn new(added_flags: impl IntoIterator<Item = bool>, combines_rows: bool) -> Self {
        let mut properties = Self { combines_rows, ..Self::default() };
        added_flags.into_iter().for_each(|is_added| properties.append_column(is_added));
        properties
    }

    fn append_column(&mut self, is_added: bool) {
        self.last_variable += 1;
        self.columns.push(ColumnProperties { variable: self.last_variable, is_added });
        self.dependencies.push((vec![self.identity], self.last_variable));
    }

    fn append_expression(&mut self, expression: &ScalarExpr) {
        match expression.as_column() {
            Some(index) => self.columns.push(self.columns[index]),
            None => self.append_column(self.reads_added_column([expression])),
        }
    }

    fn reads_added_column<'a>(&self, expressions: impl IntoIterator<Item = &'a ScalarExpr>) -> bool {
        expressions.into_iter().flat_map(ScalarExpr::list_columns).any(|index| self.columns[index].is_added)
    }

    fn list_added_flags(&self) -> impl Iterator<Item = bool> {
        self.columns.iter().map(|column| column.is_added)
    }

    fn add_unique_key(&mut self, indexes: impl IntoIterator<Item = usize>) {
        let variables = indexes.into_iter().map(|index| self.columns[index].variable).collect();
        self.dependencies.push((variables, self.identity));
    }

    /// Returns the variables that the columns at `indexes` determine.
    fn compute_closure(&self, indexes: impl IntoIterator<Item = usize>) -> BTreeSet<Variable> {
        let mut closure = BTreeSet::from_iter(indexes.into_iter().map(|index| self.columns[index].variable));
        loop {
            let previous_count = closure.len();
            for (determinants, dependent) in &self.dependencies {
                if determinants.iter().all(|variable| closure.contains(variable)) {
                    closure.insert(*dependent);
                }
            }
            if closure.len() == previous_count {
                return closure;
            }
        }
    }

    fn join_input(mut self, right: Self, kind: JoinKind, keys: &[JoinKey]) -> Self {
        if !kind.has_right_columns() {
            return self;
        }
        if kind == JoinKind::Full || self.last_variable + right.last_variable > MAX_VARIABLE_COUNT {
            return Self::new(self.list_added_flags().chain(right.list_added_flags()), true);
        }
        let offset = self.last_variable + 1;
        // The dependencies of the right input fail for padded rows, but a padded row is the only one of its left row.
        let condition = (kind == JoinKind::Left).then_some(self.identity);
        for (determinants, dependent) in &right.dependencies {
            let determinants = determinants.iter().map(|variable| variable + offset).chain(condition);
            self.dependencies.push((determinants.collect(), dependent + offset));
        }
        let identities = [self.identity, right.identity + offset];
        for key in keys {
            let left_column = key.left.as_column().map(|index| self.columns[index].variable);
            let left_column = left_column.filter(|_| kind == JoinKind::Inner);
            let right_column = key.right.as_column().map(|index| right.columns[index].variable + offset);
            self.dependencies.extend(right_column.map(|column| (vec![left_column.unwrap_or(identities[0])], column)));
            self.dependencies.extend(left_column.map(|column| (vec![right_column.unwrap_or(identities[1])], column)));
        }
        let shift_column = |column: ColumnProperties| ColumnProperties { variable: column.variable + offset, ..column };
        self.columns.extend(right.columns.into_iter().map(shift_column));
        let identity = offset + right.last_variable + 1;
        self.dependencies.push((identities.to_vec(), identity));
        self.dependencies.extend(identities.map(|input| (vec![identity], input)));
        Self { identity, last_variable: identity, combines_rows: true, ..self }
    }

    /// Returns whether an added column can order two rows that are equal in `key` and `order`, but differ in an earlier
    /// column. Ties are broken by the whole row, in which an added column follows the earlier ones of its own table, but
    /// can precede those of another input. It is compared only between rows that are equal in all columns before it.
    fn has_changed_ties<'a>(&self, key: &[usize], order: impl IntoIterator<Item = &'a ColumnOrder>) -> bool {
        let sort_columns = Vec::from_iter(order.into_iter().map(|item| item.column).chain(key.iter().copied()));
        let last_earlier_index = self.columns.iter().rposition(|column| !column.is_added).unwrap_or(0);
        let can_break_tie = |index: usize| {
            let tied_variables = self.compute_closure((0..index).chain(sort_columns.iter().copied()));
            !tied_variables.contains(&self.columns[index].variable)
        };
        self.combines_rows && (0..last_earlier_index).filter(|index| self.columns[*index].is_added).any(can_break_tie)
    }
}

/// One pass over the optimized plan of a statement whose tables have gained columns.
pub(super) struct ColumnAnalysis<'a> {
    /// The catalog without the added columns.
    earlier_catalog: &'a Catalog,
    bindings: BTreeMap<LocalId, RowProperties>,
    /// Whether an added column can select among rows that differ in the earlier columns.
    pub has_changed_ties: bool,
}

impl<'a> ColumnAnalysis<'a> {
    /// Analyzes `plan`, and replaces the added columns of its group keys with [`MARKER`] where they split no group.
    pub fn analyze_plan(plan: &mut RelationExpr, earlier_catalog: &'a Catalog) -> Self {
        let mut analysis = Self { earlier_catalog, bindings: BTreeMap::new(), has_changed_ties: false };
        analysis.analyze_subplan(plan);
        analysis
    }

    fn analyze_subplan(&mut self, plan: &mut RelationExpr) -> RowProperties {
        if let RelationExpr::Let { id, value, body } = plan {
            let value = self.analyze_subplan(value);
            self.bindings.insert(*id, value);
            return self.analyze_subplan(body);
        }
        let mut inputs = Vec::from_iter(plan.list_inputs_mut().into_iter().map(|input| self.analyze_subplan(input)));
        match plan {
            RelationExpr::Get { collection, arity, .. } => self.analyze_collection(*collection, *arity),
            RelationExpr::LocalGet { id, .. } if let Some(value) = self.bindings.get(id) => value.clone(),
            RelationExpr::BinaryJoin { kind, keys, .. } => inputs.remove(0).join_input(inputs.remove(0), *kind, keys),
            RelationExpr::Union { .. } => {
                let is_added = |index: usize| inputs.iter().any(|input| input.columns[index].is_added);
                RowProperties::new((0..plan.get_arity()).map(is_added), true)
            }
            _ if inputs.len() == 1 => self.analyze_unary_operator(plan, inputs.remove(0)),
            _ => {
                // The other operators of an optimized subscription have no input.
                self.has_changed_ties |= !inputs.is_empty();
                RowProperties::new(vec![false; plan.get_arity()], false)
            }
        }
    }

    fn analyze_collection(&self, id: CollectionId, arity: usize) -> RowProperties {
        let item = self.earlier_catalog.get_item(id);
        let column_count = item.and_then(|item| item.as_table()).map_or(arity, |table| table.columns.len());
        let mut properties = RowProperties::new((0..arity).map(|index| index >= column_count), false);
        let key = item.map(|item| item.get_key_columns()).unwrap_or_default();
        if !key.is_empty() && key.iter().all(|index| *index < arity) {
            properties.add_unique_key(key.iter().copied());
        }
        properties
    }

    fn analyze_unary_operator(&mut self, plan: &mut RelationExpr, mut rows: RowProperties) -> RowProperties {
        let input_arity = rows.columns.len();
        match plan {
            RelationExpr::Project { columns, .. } => {
                rows.columns = columns.iter().map(|index| rows.columns[*index]).collect();
            }
            RelationExpr::Map { expressions, .. } => expressions.iter().for_each(|value| rows.append_expression(value)),
            RelationExpr::FlatMap { arguments, .. } => {
                let appended = vec![rows.reads_added_column(&*arguments); plan.get_arity() - input_arity];
                return RowProperties::new(rows.list_added_flags().chain(appended), true);
            }
            // Any row of a group can represent it, so the dependencies of the input still hold.
            RelationExpr::Reduce { group_key, aggregates, .. } => {
                group_key.iter().for_each(|key| rows.append_expression(key));
                aggregates.iter().for_each(|call| rows.append_column(rows.reads_added_column(call.list_scalars())));
                rows.columns.drain(..input_arity);
                rows.add_unique_key(0..group_key.len());
                remove_dependent_keys(plan, &rows);
            }
            RelationExpr::Distinct { .. } => rows.add_unique_key(0..input_arity),
            RelationExpr::TopK { group_key, order, limit, .. } => {
                self.has_changed_ties |= rows.has_changed_ties(group_key, &*order);
                if limit.as_ref().and_then(ScalarExpr::as_literal) == Some(Datum::Int(1)) {
                    rows.add_unique_key(group_key.iter().copied());
                }
            }
            RelationExpr::Window { partition_key, order, peer_order, functions, .. } => {
                if functions.iter().any(WindowExpr::follows_peer_order) {
                    self.has_changed_ties |= rows.has_changed_ties(partition_key, order.iter().chain(&*peer_order));
                    // Rows that differ only in an added column can get different results.
                    rows.combines_rows = true;
                }
                for (index, function) in functions.iter().enumerate() {
                    rows.append_column(rows.reads_added_column(function.list_scalars()));
                    if matches!(function, WindowExpr::RowNumber | WindowExpr::Position) {
                        rows.add_unique_key(partition_key.iter().copied().chain([input_arity + index]));
                    }
                }
            }
            // The other operators only select rows.
            _ => {}
        }
        rows
    }
}

/// Takes those added columns out of the key of the `Reduce` operator `plan` that its earlier key columns determine, as
/// in `SELECT c.*, count(*) ... GROUP BY c.id`. `rows` describes its output, which keeps its arity.
fn remove_dependent_keys(plan: &mut RelationExpr, rows: &RowProperties) {
    let RelationExpr::Reduce { group_key, .. } = plan else { return };
    let (added, earlier): (Vec<_>, Vec<_>) = (0..group_key.len()).partition(|index| rows.columns[*index].is_added);
    // Without any key, an empty input has a group too.
    if added.is_empty() || earlier.is_empty() {
        return;
    }
    let closure = rows.compute_closure(earlier.iter().copied());
    if !added.iter().all(|index| closure.contains(&rows.columns[*index].variable)) {
        return;
    }
    *group_key = earlier.iter().map(|index| group_key[*index].clone()).collect();
    let marker_index = rows.columns.len() - added.len();
    let find_source = |index| added.binary_search(&index).map_or_else(|count| index - count, |_| marker_index);
    *plan = plan.take().map(vec![MARKER]).project((0..rows.columns.len()).map(find_source).collect());
}
