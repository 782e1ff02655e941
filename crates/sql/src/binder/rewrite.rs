//! Calls that are rewritten to other calls before they are bound.

use tidemark_repr::{ScalarType, SqlError, SqlResult};

use super::{Binder, Typed};
use crate::ast::{Expr, FunctionCall, ObjectName, OrderItem, WindowSpec};

/// Functions that convert their only argument to JSON, which may be a whole row. Each has the function that converts
/// the row's columns, and the function that takes the result.
const JSON_FUNCTIONS: [(&str, &str, &str); 5] = [
    ("to_jsonb", "jsonb_build_object", "to_jsonb"),
    ("jsonb_agg", "jsonb_build_object", "jsonb_agg"),
    ("to_json", "json_build_row", "to_json"),
    ("row_to_json", "json_build_row", "to_json"),
    ("json_agg", "json_build_row", "json_agg_rows"),
];

/// Window functions in terms of `$1` = `rank()`, `$2` = `row_number()`, `$3` = the number of rows through the last
/// peer, `$4` = the number of rows, and `$5` = the argument.
const DISTRIBUTIONS: [(&str, usize, &str); 3] = [
    ("percent_rank", 0, "($1 - 1)::float8 / greatest($4 - 1, 1)"),
    ("cume_dist", 0, "$3::float8 / $4"),
    // The first `$4 % $5` buckets have one more row than the others.
    (
        "ntile",
        1,
        "CASE WHEN $2 <= $4 % $5 * ($4 / $5 + 1) THEN ($2 - 1) / ($4 / $5 + 1) + 1 \
         ELSE ($2 - 1 - $4 % $5) / ($4 / $5) + 1 END::int4",
    ),
];

impl Binder<'_> {
    /// If `call` converts a whole row to JSON, returns the call with an object of the row's columns instead.
    pub(super) fn rewrite_row_to_json(&mut self, call: &FunctionCall) -> SqlResult<Option<FunctionCall>> {
        let Some((_, constructor, consumer)) = JSON_FUNCTIONS.iter().find(|(name, ..)| *name == call.name) else {
            return Ok(None);
        };
        self.record_row_marker(&call.arguments);
        let name = match &call.arguments[..] {
            [Expr::Wildcard(Some(name))] => name.clone(),
            [Expr::Column { relation: None, name }] if self.find_column_in_frames(name)?.is_none() => {
                ObjectName { schema: None, name: name.clone() }
            }
            _ => return Ok(None),
        };
        let Ok(relation) = self.resolve_relation(&name) else { return Ok(None) };
        if let [only] = &relation.columns[..]
            && self.frames.iter().flat_map(|frame| &frame.scope.scalar_relations).any(|scalar| scalar.id == only.id)
        {
            let arguments = vec![Expr::Column { relation: Some(name), name: only.name.clone() }];
            return Ok(Some(FunctionCall { arguments, ..call.clone() }));
        }
        // The row that an outer join adds is NULL as a whole, which its columns cannot express.
        if relation.columns.iter().any(|column| self.columns[column.id].is_null_extended) {
            return Err(SqlError::unsupported("a whole-row reference to the nullable side of an outer join"));
        }
        self.catalog.get_read_set().reads_column_names = true;
        let build_field = |index| Expr::RowField { relation: name.clone(), index };
        let fields =
            relation.columns.iter().enumerate().filter(|(_, column)| !self.stored.dropped_columns.contains(&column.id));
        let members = fields.clone().flat_map(|(index, column)| {
            // The row of a table or a view has the field names of its type, whatever the alias calls its columns.
            let field_name = self.catalog_names.get(&(name.name.clone(), column.id)).unwrap_or(&column.name);
            [Expr::String(field_name.clone()), build_field(index)]
        });
        let arguments = vec![Expr::new_call(constructor, members.collect())];
        let mut rewritten = FunctionCall { name: consumer.to_string(), arguments, ..call.clone() };
        // `DISTINCT` sorts the records, whose order is not that of their objects.
        if call.is_distinct {
            let build_item =
                |index| OrderItem { expression: build_field(index), descending: false, nulls_first: false };
            rewritten.order_by.extend(fields.map(|(index, _)| build_item(index)));
        }
        let ids = super::scope::list_ids(&relation.columns);
        let added_id = ids.iter().copied().find(|id| self.stored.is_added_column(*id));
        if let Some(analysis) = &mut self.stored.analysis {
            analysis.record_whole_row(&name.name, ids.first().copied(), added_id);
        }
        Ok(Some(rewritten))
    }

    pub(super) fn bind_row_field(&mut self, relation: &ObjectName, index: usize) -> SqlResult<Typed> {
        let column = self.resolve_relation(relation)?.columns[index].clone();
        self.record_reference(column.id, column.scalar_type).map(|()| self.mark_row_field(column.to_value()))
    }

    /// Binds `call` if it is one of the window functions that derive from ranks and counts.
    pub(super) fn bind_distribution(&mut self, call: &FunctionCall, spec: &WindowSpec) -> SqlResult<Option<Typed>> {
        let is_match = |(name, argument_count, _): &&(&str, usize, &str)| {
            *name == call.name && *argument_count == call.arguments.len()
        };
        let Some((_, _, body)) = DISTRIBUTIONS.iter().find(is_match) else { return Ok(None) };
        super::function::refuse_aggregate_clauses(call)?;
        let mut arguments = Vec::new();
        for (name, frame) in
            [("rank", None), ("row_number", None), ("count", None), ("count", Some(super::window::WHOLE_FRAME))]
        {
            let operand = FunctionCall { name: name.to_owned(), has_star: name == "count", ..FunctionCall::default() };
            let spec = WindowSpec { frame, frame_offsets: [None, None], ..spec.clone() };
            arguments.push(self.bind_window_function(&operand, &spec)?);
        }
        for argument in &call.arguments {
            let count = self.bind_constant(argument, "ntile", |binder, value| {
                binder.coerce_argument(value, ScalarType::Int4, "ntile")
            })?;
            if count.as_literal().and_then(|datum| datum.as_int()).is_none_or(|count| count <= 0) {
                return Err(SqlError::unsupported("ntile with an argument that is not a positive constant"));
            }
            arguments.push(Typed::new(count, ScalarType::Int4));
        }
        self.expand_macro(body, arguments).map(Some)
    }
}
