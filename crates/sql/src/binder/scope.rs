//! The names that an expression can see, and the work that binding an expression leaves for its query.

use tidemark_expr::{AggregateExpr, JoinKind, ScalarExpr};
use tidemark_repr::{ScalarType, SqlError, SqlResult, SqlState};

use super::grouping::SetKey;
use super::window::TableCall;
use super::{Binder, Typed, has_one_representation};
use crate::ast::{Alias, Expr, ObjectName, WindowSpec};
use crate::logical::{ColumnId, ColumnSet, Node, Operator, Window};

#[derive(Clone, Debug)]
pub(super) struct ScopeColumn {
    pub name: String,
    pub id: ColumnId,
    pub scalar_type: ScalarType,
}

impl ScopeColumn {
    pub fn to_value(&self) -> Typed {
        Typed::new(ScalarExpr::Column(self.id), self.scalar_type)
    }
}

pub(super) fn list_ids(columns: &[ScopeColumn]) -> Vec<ColumnId> {
    columns.iter().map(|column| column.id).collect()
}

/// An entry of a `FROM` clause.
#[derive(Clone, Debug)]
pub(super) struct ScopeRelation {
    /// The schema is known only for a catalog item without an alias.
    pub name: ObjectName,
    pub columns: Vec<ScopeColumn>,
    /// The primary key of a table, which makes its other columns usable after `GROUP BY`.
    pub primary_key: Option<Vec<ColumnId>>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Scope {
    /// What qualified names can refer to.
    pub relations: Vec<ScopeRelation>,
    /// What unqualified names can refer to, in the order of `*`.
    pub columns: Vec<ScopeColumn>,
    /// The result of each function in `FROM` that returns a scalar, under the name of its entry.
    pub scalar_relations: Vec<ScopeColumn>,
}

impl Scope {
    /// Creates the scope of one relation, which `alias` renames.
    pub fn new(mut relation: ScopeRelation, alias: Option<&Alias>) -> SqlResult<Self> {
        if let Some(alias) = alias {
            rename_columns(&mut relation.columns, alias)?;
            relation.name = ObjectName { schema: None, name: alias.name.clone() };
        }
        Ok(Self { columns: relation.columns.clone(), relations: vec![relation], scalar_relations: Vec::new() })
    }

    /// Creates the scope of `columns`, which only `alias` can qualify.
    pub fn new_derived(columns: Vec<ScopeColumn>, alias: Option<&Alias>) -> SqlResult<Self> {
        let name = ObjectName { schema: None, name: String::new() };
        Self::new(ScopeRelation { name, columns, primary_key: None }, alias)
    }

    pub fn append(&mut self, other: Self) -> SqlResult<()> {
        for ScopeRelation { name, .. } in other.relations.iter().filter(|relation| !relation.name.name.is_empty()) {
            let is_duplicate = |existing: &ObjectName| {
                existing.name == name.name
                    && (existing.schema == name.schema || existing.schema.is_none() || name.schema.is_none())
            };
            if self.relations.iter().any(|existing| is_duplicate(&existing.name)) {
                let message = format!("table name \"{}\" specified more than once", name.name);
                return Err(SqlError::new(SqlState::DUPLICATE_ALIAS, message));
            }
        }
        self.relations.extend(other.relations);
        self.columns.extend(other.columns);
        self.scalar_relations.extend(other.scalar_relations);
        Ok(())
    }

    pub fn contains_column(&self, id: ColumnId) -> bool {
        self.relations.iter().flat_map(|relation| &relation.columns).chain(&self.columns).any(|column| column.id == id)
    }

    fn find_relation(&self, name: &ObjectName) -> SqlResult<Option<&ScopeRelation>> {
        let mut matches = self.relations.iter().filter(|relation| {
            relation.name.name == name.name && (name.schema.is_none() || relation.name.schema == name.schema)
        });
        match (matches.next(), matches.next()) {
            (first, None) => Ok(first),
            _ => Err(SqlError::new(SqlState(*b"42P09"), format!("table reference \"{name}\" is ambiguous"))),
        }
    }
}

pub(super) fn rename_columns(columns: &mut [ScopeColumn], alias: &Alias) -> SqlResult<()> {
    if alias.columns.len() > columns.len() {
        let (name, available, specified) = (&alias.name, columns.len(), alias.columns.len());
        let message = format!("table \"{name}\" has {available} columns available but {specified} columns specified");
        return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
    }
    columns.iter_mut().zip(&alias.columns).for_each(|(column, name)| column.name.clone_from(name));
    Ok(())
}

/// Returns the only one of `columns` that is called `name`.
pub(super) fn find_column<'a>(columns: &'a [ScopeColumn], name: &str) -> SqlResult<Option<&'a ScopeColumn>> {
    let mut matches = columns.iter().filter(|column| column.name == name);
    match (matches.next(), matches.next()) {
        (first, None) => Ok(first),
        _ => Err(SqlError::new(SqlState::AMBIGUOUS_COLUMN, format!("column reference \"{name}\" is ambiguous"))),
    }
}

pub(super) fn build_undefined_column_error(name: &str) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist"))
}

/// The part of a statement that an expression belongs to, and what may appear there.
#[derive(Clone, Copy, Debug)]
pub(super) struct Clause {
    pub name: &'static str,
    pub allows_subqueries: bool,
    pub allows_aggregates: bool,
    pub allows_windows: bool,
    pub allows_table_functions: bool,
}

impl Clause {
    pub const SELECT: Self =
        Self { allows_aggregates: true, allows_windows: true, allows_table_functions: true, ..Self::new("SELECT") };

    pub const FROM_FUNCTION: Self = Self::new("functions in FROM");

    /// Creates a clause that allows subqueries, but no aggregate, window or table function.
    pub const fn new(name: &'static str) -> Self {
        Self {
            name,
            allows_subqueries: true,
            allows_aggregates: false,
            allows_windows: false,
            allows_table_functions: false,
        }
    }

    /// Creates a clause that is evaluated on one row, without a relational plan.
    pub const fn new_scalar(name: &'static str) -> Self {
        Self { allows_subqueries: false, ..Self::new(name) }
    }
}

/// An operator that must be added below an expression, to compute a column that the expression reads.
pub(super) enum Step {
    /// A subquery that has at most one row for each input row, and the Boolean columns that are true where it is needed.
    Subquery(Node, Vec<ColumnId>),
    /// A volatile expression that is read several times but must be evaluated once.
    Value(ColumnId, ScalarExpr),
    /// The condition under which later steps are needed.
    Guard(ColumnId, ScalarExpr),
    Window(Window),
    TableFunction(TableCall),
}

impl Step {
    pub fn list_scalars_mut(&mut self) -> Vec<&mut ScalarExpr> {
        let mut scalars = Vec::new();
        match self {
            Self::Subquery(node, _) => node.collect_scalars_mut(&mut scalars),
            Self::Value(_, expression) | Self::Guard(_, expression) => scalars.push(expression),
            Self::Window(window) => {
                scalars.extend(window.order.iter_mut().map(|(key, _)| key).chain(&mut window.partition_key));
                scalars.extend(window.functions.iter_mut().flat_map(|(_, function)| function.list_scalars_mut()));
            }
            Self::TableFunction(call) => scalars.extend(&mut call.arguments),
        }
        scalars
    }
}

impl Step {
    pub fn attach(self, input: Node) -> Node {
        match self {
            Self::Subquery(subquery, guards) => {
                input.join(JoinKind::Left, subquery, guards.into_iter().map(ScalarExpr::Column).collect())
            }
            Self::Value(id, expression) | Self::Guard(id, expression) => input.map(vec![(id, expression)]),
            Self::Window(window) => input.apply(Operator::Window(window)),
            Self::TableFunction(call) => call.attach(input),
        }
    }
}

pub(super) fn attach_steps(input: Node, steps: Vec<Step>) -> Node {
    steps.into_iter().fold(input, |input, step| step.attach(input))
}

/// A group key with a subquery, which a second binding would give other columns.
pub(super) struct SubqueryKey {
    pub syntax: Expr,
    pub column: Typed,
    /// Whether its only subqueries are the definitions of catalog functions, which are plain calls in PostgreSQL.
    pub is_catalog_lookup: bool,
    /// The columns of the grouping's input that it reads.
    pub input_columns: ColumnSet,
    /// Whether every grouping set has the key, and only the key has its value after the grouping.
    pub is_required: bool,
}

/// The state of one query level.
pub(super) struct Frame {
    pub scope: Scope,
    pub clause: Clause,
    /// Whether the frame holds earlier entries of a `FROM` clause, which only `LATERAL` entries can see.
    pub is_lateral: bool,
    /// What the expressions bound so far need, in dependency order.
    pub steps: Vec<Step>,
    /// The windows, and what their keys and arguments need.
    pub window_steps: Vec<Step>,
    /// What the group keys and the arguments of aggregates need.
    pub input_steps: Vec<Step>,
    pub aggregates: Vec<(ColumnId, AggregateExpr)>,
    /// The calls of `GROUPING`, with their arguments.
    pub grouping_calls: Vec<(ColumnId, Vec<ScalarExpr>)>,
    /// With several grouping sets, the keys in the order of `GROUP BY`.
    pub set_keys: Vec<SetKey>,
    pub subquery_keys: Vec<SubqueryKey>,
    /// Whether there are several grouping sets. It is set before their keys are bound.
    pub has_grouping_sets: bool,
    /// Whether an earlier operand of `CASE`, `COALESCE`, `AND` or `OR` can skip the expression that is being bound.
    pub is_guarded: bool,
    pub named_windows: Vec<(String, WindowSpec)>,
}

impl Frame {
    pub fn new(scope: Scope, clause: Clause) -> Self {
        Self {
            scope,
            clause,
            is_lateral: false,
            steps: Vec::new(),
            window_steps: Vec::new(),
            input_steps: Vec::new(),
            aggregates: Vec::new(),
            grouping_calls: Vec::new(),
            set_keys: Vec::new(),
            subquery_keys: Vec::new(),
            has_grouping_sets: false,
            is_guarded: false,
            named_windows: Vec::new(),
        }
    }
}

impl Binder<'_> {
    pub(super) fn get_frame(&mut self) -> &mut Frame {
        self.frames.last_mut().expect("expressions are bound inside a frame")
    }

    /// Runs `action` with `frame` as the innermost frame, and returns the frame too.
    pub(super) fn bind_in_frame<T>(
        &mut self,
        frame: Frame,
        action: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<(T, Frame)> {
        self.frames.push(frame);
        let result = action(self)?;
        Ok((result, self.frames.pop().expect("the frame was pushed")))
    }

    /// Runs `action` with `clause` as the clause of the innermost frame.
    pub(super) fn bind_in_clause<T>(
        &mut self,
        clause: Clause,
        action: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<T> {
        let outer = std::mem::replace(&mut self.get_frame().clause, clause);
        let result = action(self)?;
        self.get_frame().clause = outer;
        Ok(result)
    }

    pub(super) fn take_steps(&mut self) -> Vec<Step> {
        std::mem::take(&mut self.get_frame().steps)
    }

    pub(super) fn resolve_relation(&self, name: &ObjectName) -> SqlResult<&ScopeRelation> {
        for frame in self.frames.iter().rev() {
            if let Some(relation) = frame.scope.find_relation(name)? {
                return Ok(relation);
            }
        }
        let message = format!("missing FROM-clause entry for table \"{}\"", name.name);
        Err(SqlError::new(SqlState::UNDEFINED_TABLE, message))
    }

    /// Returns the column `name`, or else the result of the scalar function in `FROM` with that name.
    pub(super) fn find_column_in_frames(&self, name: &str) -> SqlResult<Option<&ScopeColumn>> {
        let mut scopes = self.frames.iter().rev().map(|frame| &frame.scope);
        if let Some(column) = scopes.clone().find_map(|scope| find_column(&scope.columns, name).transpose()) {
            return column.map(Some);
        }
        let owner = scopes.find(|scope| scope.relations.iter().any(|relation| relation.name.name == name));
        owner.map_or(Ok(None), |scope| find_column(&scope.scalar_relations, name))
    }

    pub(super) fn resolve_column(&mut self, relation: Option<&ObjectName>, name: &str) -> SqlResult<Typed> {
        if name == "tableoid"
            && self.find_column_in_frames(name)?.is_none()
            && let Some(oid) = self.find_system_oid(relation)
        {
            return Ok(oid);
        }
        relation.inspect(|relation| self.record_column_marker(relation, name));
        let column = match relation {
            Some(relation) => find_column(&self.resolve_relation(relation)?.columns, name)?.ok_or_else(|| {
                SqlError::new(SqlState::UNDEFINED_COLUMN, format!("column {}.{name} does not exist", relation.name))
            })?,
            None => self.find_column_in_frames(name)?.ok_or_else(|| {
                match self.resolve_relation(&ObjectName { schema: None, name: name.to_owned() }) {
                    Ok(_) => SqlError::unsupported(format_args!("the whole-row reference \"{name}\"")),
                    Err(_) => build_undefined_column_error(name),
                }
            })?,
        };
        let (id, value) = (column.id, column.to_value());
        self.record_reference(id, value.scalar_type)?;
        Ok(value)
    }

    /// Returns the `tableoid` of `relation`, or of the only entry of `FROM`, if that is a system relation.
    fn find_system_oid(&self, relation: Option<&ObjectName>) -> Option<Typed> {
        let relation = match (relation, &self.frames.last()?.scope.relations[..]) {
            (Some(name), _) => self.resolve_relation(name).ok()?,
            (None, [only]) => only,
            _ => return None,
        };
        let id = relation.columns.first()?.id;
        let oid = ScalarExpr::new_literal(tidemark_repr::Datum::Int((*self.stored.system_oids.get(&id)?).into()));
        let is_null_extended = ScalarExpr::new_is_null(ScalarExpr::Column(id));
        Some(Typed::new(ScalarExpr::new_if(is_null_extended, ScalarExpr::new_null(), oid), ScalarType::Oid))
    }

    /// Records a use of the column `id` by its name.
    pub(super) fn record_reference(&mut self, id: ColumnId, scalar_type: ScalarType) -> SqlResult<()> {
        self.references.push(id);
        self.record_column_use(id);
        self.read_column(id, scalar_type).map(drop)
    }

    /// Returns the value of the column `id`, and records how to distinguish its equal values. Any expression can become
    /// part of a correlated join input, as the left operand of `IN` does, so each column that it reads must pass here.
    pub(super) fn read_column(&mut self, id: ColumnId, scalar_type: ScalarType) -> SqlResult<Typed> {
        let value = Typed::new(ScalarExpr::Column(id), scalar_type);
        if !has_one_representation(scalar_type) && !self.lowering.representations.contains_key(&id) {
            // Unlike a cast to `text`, `concat` keeps the padding of a `bpchar`.
            let text = self.apply_function("concat", vec![value.clone()])?.expression;
            self.lowering.representations.insert(id, text);
        }
        Ok(value)
    }

    /// Runs `action` while the earlier entries of the innermost `FROM` clause are not visible.
    pub(super) fn bind_without_lateral<T>(&mut self, action: impl FnOnce(&mut Self) -> SqlResult<T>) -> SqlResult<T> {
        let hidden_count = self.frames.iter().rev().take_while(|frame| frame.is_lateral).count();
        let hidden_frames = self.frames.split_off(self.frames.len() - hidden_count);
        let result = action(self)?;
        self.frames.extend(hidden_frames);
        Ok(result)
    }

    /// Returns the columns of `*` or `relation.*`.
    pub(super) fn expand_wildcard(&mut self, relation: Option<&ObjectName>) -> SqlResult<Vec<ScopeColumn>> {
        let columns: Vec<ScopeColumn> = match relation {
            Some(name) => {
                let columns = self.resolve_relation(name)?.columns.iter();
                Ok(columns.filter(|column| !self.stored.is_added_column(column.id)).cloned().collect())
            }
            None if self.get_frame().scope.relations.is_empty() => {
                Err(super::build_syntax_error("SELECT * with no tables specified is not valid"))
            }
            None => Ok(self.get_frame().scope.columns.clone()),
        }?;
        self.stored.uses_dropped_column |=
            columns.iter().any(|column| self.stored.dropped_columns.contains(&column.id));
        Ok(columns)
    }
}
