//! Name resolution, type checking and privilege checks, by PostgreSQL's rules.
//!
//! The binder builds a [`Node`](crate::logical::Node) and lowers it to a positional plan. Its result depends only
//! on the statement, the catalog, the [`BindContext`] and the parameter hints, so it can be cached.

mod aggregate;
mod alter;
mod alter_table;
mod catalog_function;
mod catalog_reader;
mod collation;
mod comparison;
mod constant_keys;
mod copy;
mod ddl;
mod dependents;
mod dump_analysis;
mod dumped_query;
mod expression;
mod from;
mod function;
mod grouping;
mod guard;
mod inexact_constants;
mod integral;
mod literal_casts;
mod literal_names;
mod literal_offsets;
mod names;
mod offset_cache;
mod order;
mod parameters;
mod portable_syntax;
mod postponement;
mod primary_key;
mod privilege_function;
mod qualifiers;
mod query;
mod record;
mod repair;
mod replacement;
mod rewrite;
mod roles;
mod schema_oids;
mod scope;
mod search_path;
mod select;
mod size;
mod source;
mod statement;
mod steps;
mod stored;
mod subquery;
mod table;
mod type_lookup;
mod upgrade;
mod view;
mod widening;
mod window;
mod with;
mod write;

use std::collections::{BTreeMap, BTreeSet};

use catalog_reader::CatalogReader;
pub(crate) use ddl::generate_name;
pub(crate) use dump_analysis::{QueryAnalysis, analyze_stored_query};
pub(crate) use dumped_query::{DumpedQuery, prepare_dumped_query};
pub(crate) use literal_names::{format_check_text, format_default_text};
pub(crate) use portable_syntax::{format_portable_default, format_portable_expression};
pub(crate) use qualifiers::find_qualified_input;
use scope::{Frame, ScopeColumn};
use size::check_expression_height;
pub(crate) use size::{check_plan_size, count_nodes, count_plan_nodes};
pub use source::append_view_changes;
use stored::StoredState;
pub(crate) use stored::bind_in_environment;
use tidemark_catalog::{Catalog, CatalogReadSet};
use tidemark_expr::{CastContext, LocalId, RelationExpr, ScalarExpr};
use tidemark_repr::{CollectionId, Column, ScalarType, SqlError, SqlResult, SqlState};
pub use upgrade::list_upgrade_operations;
pub use widening::{is_widening, is_wider_type};

use crate::ast::{StatementKind, Step, WindowSpec};
use crate::limits::{MAX_COPIED_NODE_COUNT, MAX_RELATION_COUNT, build_limit_error};
use crate::logical::{ColumnId, Lowering, Node, Operator};
use crate::{BindContext, BoundStatement, Statement};

/// Resolves the names and types of `statement` and checks the privileges of the context's user.
///
/// `parameter_hints` holds the parameter types that the client declared. The other types are inferred.
pub fn bind(
    catalog: &Catalog,
    context: &BindContext,
    statement: &Statement,
    parameter_hints: &[Option<ScalarType>],
) -> SqlResult<BoundStatement> {
    bind_with_reader(&CatalogReader::new(catalog, context), context, statement, parameter_hints)
}

/// Returns what [`bind`] reads from `catalog`, also if it fails.
pub fn collect_read_set(
    catalog: &Catalog,
    context: &BindContext,
    statement: &Statement,
    parameter_hints: &[Option<ScalarType>],
) -> CatalogReadSet {
    let reader = CatalogReader::new(catalog, context);
    bind_with_reader(&reader, context, statement, parameter_hints).ok();
    std::mem::take(&mut reader.get_read_set())
}

/// Returns the `AS OF` time of `statement`, if it has one that needs no parameter and no catalog.
pub fn bind_as_of(context: &BindContext, statement: &Statement) -> Option<ScalarExpr> {
    let catalog = Catalog::default();
    let mut binder = Binder::new(CatalogReader::new(&catalog, context), context, &statement.text);
    binder.bind_as_of(&statement.kind).filter(|_| !binder.has_parameters && binder.catalog.get_read_set().is_empty())
}

fn bind_with_reader<'a>(
    reader: &CatalogReader<'a>,
    context: &'a BindContext,
    statement: &'a Statement,
    parameter_hints: &[Option<ScalarType>],
) -> SqlResult<BoundStatement> {
    let inputs = match &statement.kind {
        StatementKind::Step(step) if let Step::InsertQuery { inputs, .. } = &**step => &inputs[..],
        _ => &[],
    };
    let create_binder = |parameter_types| Binder {
        parameter_types,
        ..Binder::new(reader.create_nested(context, inputs), context, &statement.text)
    };
    let mut binder = create_binder(parameter_hints.iter().map(|hint| hint.unwrap_or(ScalarType::Unknown)).collect());
    let is_untyped = |index: &usize| binder.parameter_types.get(*index).is_none_or(|hint| *hint == ScalarType::Unknown);
    if statement.repeated_parameters.iter().any(is_untyped) {
        binder.is_inferring_types = true;
        binder.bind_statement(&statement.kind)?;
        binder = create_binder(binder.parameter_types);
    }
    binder.bind_statement(&statement.kind)
}

/// A bound expression and its type. Its columns are [`ColumnId`]s.
#[derive(Clone, Debug, PartialEq)]
struct Typed {
    expression: ScalarExpr,
    scalar_type: ScalarType,
}

impl Typed {
    fn new(expression: ScalarExpr, scalar_type: ScalarType) -> Self {
        Self { expression, scalar_type }
    }

    fn new_bool(expression: ScalarExpr) -> Self {
        Self::new(expression, ScalarType::Bool)
    }
}

fn list_types(values: &[Typed]) -> Vec<ScalarType> {
    values.iter().map(|value| value.scalar_type).collect()
}

struct ColumnFacts {
    is_nullable: bool,
    /// Whether the column is on the nullable side of an outer join.
    is_null_extended: bool,
}

struct Binder<'a> {
    catalog: CatalogReader<'a>,
    context: &'a BindContext,
    statement_text: &'a str,
    /// `Unknown` until a use decides the type.
    parameter_types: Vec<ScalarType>,
    /// Whether the plan is discarded, and only the types of parameters or literals are used. See [`parameters`].
    is_inferring_types: bool,
    /// While types are inferred, the windows of the calls so far. Their keys are bound at the end of their query.
    deferred_windows: Vec<WindowSpec>,
    has_parameters: bool,
    /// Indexed by [`ColumnId`].
    columns: Vec<ColumnFacts>,
    /// The fields of the columns that hold a record of a table function.
    record_fields: BTreeMap<ColumnId, Vec<Column>>,
    record_types: record::RecordTypes,
    /// The value of each column that `USING` computes from the inputs of its join.
    merged_columns: BTreeMap<ColumnId, grouping::MergedColumn>,
    /// For a relation's alias and a column that it renames, the name of that column in the catalog.
    catalog_names: BTreeMap<(String, ColumnId), String>,
    /// The name and the value of each call of `set_config` in the select list so far.
    assigned_settings: Vec<[Typed; 2]>,
    /// Whether the plan has a constant that `search_path` decides.
    reads_search_path: bool,
    /// The columns of the type `name` that the statement has named so far.
    name_columns: BTreeSet<ColumnId>,
    derived_names: collation::DerivedNames,
    /// The literal or parameter behind each output column whose type `UNION` or `INSERT` may still decide.
    untyped_values: BTreeMap<ColumnId, ScalarExpr>,
    /// The enclosing scopes, outermost first.
    frames: Vec<Frame>,
    /// Each column that the statement has named so far, in order. They decide which query an aggregate belongs to.
    references: Vec<ColumnId>,
    /// The visible `WITH` queries, outermost first.
    common_tables: Vec<with::CommonTable>,
    /// While a function that is defined in SQL is expanded, the values of its `$n`.
    macro_arguments: Option<Vec<Typed>>,
    /// Uncorrelated plans that become `Let`s around the statement. Each reads only earlier ones.
    shared_plans: Vec<(LocalId, RelationExpr)>,
    lowering: Lowering,
    /// The items that the statement names.
    dependencies: BTreeSet<CollectionId>,
    stored: StoredState,
    relation_count: usize,
    copied_node_count: usize,
    /// Grows with each call that PostgreSQL declares `STABLE`. See [`constant_keys`].
    stable_call_count: usize,
    /// The number of steps that functions which are defined in SQL have added.
    macro_step_count: usize,
}

impl<'a> Binder<'a> {
    fn new(catalog: CatalogReader<'a>, context: &'a BindContext, statement_text: &'a str) -> Self {
        Self {
            catalog,
            context,
            statement_text,
            parameter_types: Vec::new(),
            is_inferring_types: false,
            deferred_windows: Vec::new(),
            has_parameters: false,
            columns: Vec::new(),
            record_fields: BTreeMap::new(),
            record_types: record::RecordTypes::default(),
            merged_columns: BTreeMap::new(),
            catalog_names: BTreeMap::new(),
            assigned_settings: Vec::new(),
            reads_search_path: false,
            name_columns: BTreeSet::new(),
            derived_names: collation::DerivedNames::default(),
            untyped_values: BTreeMap::new(),
            frames: Vec::new(),
            references: Vec::new(),
            common_tables: Vec::new(),
            macro_arguments: None,
            shared_plans: Vec::new(),
            lowering: Lowering::default(),
            dependencies: BTreeSet::new(),
            stored: StoredState::default(),
            relation_count: 0,
            copied_node_count: 0,
            stable_call_count: 0,
            macro_step_count: 0,
        }
    }

    fn allocate_column(&mut self, is_nullable: bool) -> ColumnId {
        self.columns.push(ColumnFacts { is_nullable, is_null_extended: false });
        self.columns.len() - 1
    }

    /// Allocates an identifier for each of `columns`.
    fn allocate_scope_columns(&mut self, columns: &[Column]) -> Vec<ScopeColumn> {
        let allocate = |column: &Column| ScopeColumn {
            name: column.name.clone(),
            id: self.allocate_column(column.nullable),
            scalar_type: column.scalar_type,
        };
        columns.iter().map(allocate).collect()
    }

    /// Returns false only if `expression` is never NULL.
    fn is_nullable(&self, expression: &ScalarExpr) -> bool {
        match expression {
            ScalarExpr::Column(id) => self.columns[*id].is_nullable,
            other => other.as_literal().is_none_or(|datum| datum.is_null()),
        }
    }

    /// Converts `value` to `target`. This decides the type of a parameter that has none yet.
    fn coerce_value(&mut self, mut value: Typed, target: ScalarType, context: CastContext) -> SqlResult<ScalarExpr> {
        if value.scalar_type == ScalarType::Unknown && target != ScalarType::Unknown {
            if let Some(original) = value.expression.as_column().and_then(|id| self.untyped_values.get(&id)) {
                value.expression = original.clone();
            }
            if let ScalarExpr::Parameter(index) = value.expression {
                value.scalar_type = self.infer_parameter_type(index, target)?;
            }
            self.record_literal_conversion(&value.expression, target);
        }
        if value.scalar_type == ScalarType::Int2Vector && matches!(target, ScalarType::Array(_)) {
            value.expression = self.refuse_lower_bound(value.expression)?;
        }
        self.count_stable_cast(&value, target);
        let literal_zone = self.stored.literal_zone.or(self.context.literal_time_zone);
        let literal_zone = literal_zone.filter(|_| value.scalar_type == ScalarType::Unknown);
        match self.cast_object_name(&value, target, context)? {
            Some(converted) => Ok(converted),
            None => value.expression.cast(
                value.scalar_type,
                target,
                context,
                literal_zone.unwrap_or(self.context.time_zone),
            ),
        }
    }

    /// Converts each of `values` to its type in `targets` with an implicit cast.
    fn coerce_all(&mut self, values: Vec<Typed>, targets: &[ScalarType]) -> SqlResult<Vec<ScalarExpr>> {
        let pairs = values.into_iter().zip(targets);
        pairs.map(|(value, target)| self.coerce_value(value, *target, CastContext::Implicit)).collect()
    }

    /// Like [`Self::coerce_all`], for a function whose result does not have the bounds of an array among `values`.
    fn coerce_elements(&mut self, mut values: Vec<Typed>, targets: &[ScalarType]) -> SqlResult<Vec<ScalarExpr>> {
        for (value, target) in values.iter_mut().zip(targets) {
            if value.scalar_type == ScalarType::Int2Vector && matches!(target, ScalarType::Array(_)) {
                value.scalar_type = ScalarType::Int2.to_array()?;
            }
        }
        self.coerce_all(values, targets)
    }

    /// Converts `value` to `target` with an assignment cast, and reports a missing cast as the type of `subject`.
    fn coerce_argument(&mut self, value: Typed, target: ScalarType, subject: &str) -> SqlResult<ScalarExpr> {
        let source = value.scalar_type;
        self.coerce_value(value, target, CastContext::Assignment).map_err(|error| match error.state {
            SqlState::CANNOT_COERCE => SqlError::new(
                SqlState::DATATYPE_MISMATCH,
                format!("argument of {subject} must be type {target}, not type {source}"),
            ),
            _ => error,
        })
    }

    /// Gives `value` the type `text` if it has no type yet.
    fn resolve_unknown(&mut self, value: Typed) -> SqlResult<Typed> {
        match value.scalar_type {
            ScalarType::Unknown => {
                Ok(Typed::new(self.coerce_value(value, ScalarType::Text, CastContext::Assignment)?, ScalarType::Text))
            }
            _ => Ok(value),
        }
    }

    /// Counts one relation or subquery. The limit also bounds the height of chains of joins.
    fn count_relation(&mut self) -> SqlResult<()> {
        self.relation_count += 1;
        if self.relation_count > MAX_RELATION_COUNT {
            return Err(build_limit_error(
                SqlState::STATEMENT_TOO_COMPLEX,
                MAX_RELATION_COUNT,
                "relations and subqueries",
            ));
        }
        Ok(())
    }

    /// Counts nodes that are about to be copied. Without this limit, nested copies would grow exponentially.
    fn count_copies(&mut self, node_count: usize) -> SqlResult<()> {
        self.copied_node_count += node_count;
        if self.copied_node_count > MAX_COPIED_NODE_COUNT {
            return Err(build_limit_error(
                SqlState::STATEMENT_TOO_COMPLEX,
                MAX_COPIED_NODE_COUNT,
                "expanded plan nodes",
            ));
        }
        Ok(())
    }

    fn copy_value(&mut self, value: &Typed) -> SqlResult<Typed> {
        self.count_copies(count_nodes([&value.expression]))?;
        Ok(value.clone())
    }

    fn copy_node(&mut self, node: &Node) -> SqlResult<Node> {
        let mut node_count = 0;
        node.visit(&mut |node| match node {
            Node::Leaf { plan, .. } => node_count += count_plan_nodes(plan),
            _ => node_count += 1 + count_nodes(node.list_scalars()),
        });
        self.count_copies(node_count)?;
        Ok(node.clone())
    }

    /// Returns a leaf that reads `columns` of the uncorrelated `node`. All its copies share one computation.
    fn share_node(&mut self, node: Node, columns: Vec<ColumnId>) -> SqlResult<Node> {
        let key = node.find_key(&columns);
        let (id, plan) = (self.lowering.allocate_local_id(), self.lowering.lower(node, &columns)?);
        self.shared_plans.push((id, plan));
        Ok(Node::new_leaf(RelationExpr::LocalGet { id, arity: columns.len() }, columns, key))
    }

    /// Returns `node` in a form whose copies have the same values of `columns`, if they are all below one union.
    fn share_union_input(&mut self, node: Node, columns: Vec<ColumnId>) -> SqlResult<Node> {
        if !node.is_correlated() {
            return self.share_node(node, columns);
        }
        Ok(if node.is_volatile() {
            node.apply(Operator::Shared(self.lowering.allocate_local_id()))
        } else {
            node.keep_tie_breakers(&columns)
        })
    }

    /// Wraps `plan` in the shared plans that it needs.
    fn attach_shared_plans(&mut self, mut plan: RelationExpr) -> RelationExpr {
        let mut needed = BTreeSet::new();
        if !self.shared_plans.is_empty() {
            collect_local_ids(&plan, &mut needed);
        }
        for (id, value) in self.shared_plans.drain(..).rev() {
            if needed.contains(&id) {
                collect_local_ids(&value, &mut needed);
                plan = RelationExpr::Let { id, value: Box::new(value), body: Box::new(plan) };
            }
        }
        plan
    }

    /// Returns the complete plan for `columns` of the statement's root `node`.
    fn finish_plan(&mut self, node: Node, columns: &[ColumnId]) -> SqlResult<RelationExpr> {
        let plan = self.lowering.lower(node, columns)?;
        let plan = self.attach_shared_plans(plan);
        check_plan_size(&plan).map(|()| plan)
    }
}

fn collect_local_ids(plan: &RelationExpr, ids: &mut BTreeSet<LocalId>) {
    plan.visit(&mut |operator| {
        if let RelationExpr::LocalGet { id, .. } = operator {
            ids.insert(*id);
        }
    });
}

fn build_syntax_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::SYNTAX_ERROR, message)
}

/// Returns whether equal values of `scalar_type` are always identical, unlike `1.0` and `1.00`.
pub(crate) fn has_one_representation(scalar_type: ScalarType) -> bool {
    use ScalarType::*;
    let element_type = scalar_type.get_element_type().unwrap_or(scalar_type);
    !matches!(
        element_type,
        Numeric(None) | Float4 | Float8 | Interval | QualifiedInterval(_) | Json | Jsonb | Char(None) | Record
    )
}
