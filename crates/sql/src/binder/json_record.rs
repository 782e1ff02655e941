//! `jsonb_to_record`, `jsonb_to_recordset` and their `json` forms, whose columns the query declares.

use tidemark_expr::{CastContext, ScalarExpr};
use tidemark_repr::{Column, ScalarType, SqlError, SqlResult, SqlState};

use super::scope::{Clause, Frame, Scope, ScopeRelation, attach_steps, list_ids};
use super::{Binder, Typed, build_syntax_error};
use crate::ast::{FunctionCall, ObjectName};
use crate::logical::Node;

impl Binder<'_> {
    /// Binds `call AS name (columns)`.
    pub(super) fn bind_record_function(
        &mut self,
        call: &FunctionCall,
        name: &str,
        columns: &[Column],
    ) -> SqlResult<(Node, Scope)> {
        super::table::check_columns(columns)?;
        super::function::refuse_aggregate_clauses(call)?;
        let results = self.allocate_scope_columns(columns);
        let (node, _) = self.bind_in_frame(Frame::new(Scope::default(), Clause::FROM_FUNCTION), |binder| {
            let (node, object) = binder.bind_json_objects(call)?;
            let fields = columns.iter().map(|column| binder.extract_json_field(&object, column));
            Ok(node.map(list_ids(&results).into_iter().zip(fields.collect::<SqlResult<Vec<_>>>()?).collect()))
        })?;
        let name = ObjectName { schema: None, name: name.to_owned() };
        Ok((node, Scope::new(ScopeRelation { name, columns: results, primary_key: None }, None)?))
    }

    /// Returns a relation with a row for each object that `call` converts, and that object.
    fn bind_json_objects(&mut self, call: &FunctionCall) -> SqlResult<(Node, Typed)> {
        let (Some((prefix @ ("json" | "jsonb"), form @ ("record" | "recordset"))), [document]) =
            (call.name.split_once("_to_"), &call.arguments[..])
        else {
            return Err(build_syntax_error(format!(
                "{} with these arguments takes no column definition list",
                call.name
            )));
        };
        let json_type = if prefix == "json" { ScalarType::Json } else { ScalarType::Jsonb };
        let (node, id) = if form == "recordset" {
            let (elements, _) = self.bind_table_call(&format!("{prefix}_array_elements"), &call.arguments, false)?;
            let id = elements.columns[0];
            (elements.attach(attach_steps(Node::new_unit(), self.take_steps())), id)
        } else {
            let (value, id) = (self.bind_expression(document)?, self.allocate_column(true));
            let value = self.coerce_argument(value, json_type, &call.name)?;
            (attach_steps(Node::new_unit(), self.take_steps()).map(vec![(id, value)]), id)
        };
        let object = self.read_column(id, json_type)?;
        let error = SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("{} can convert only objects", call.name));
        let body = format!("CASE WHEN {prefix}_typeof($1) <> 'object' THEN $2 ELSE true END");
        let is_object = self.expand_macro(&body, vec![object.clone(), Typed::new_bool(ScalarExpr::Error(error))])?;
        Ok((node.filter(vec![is_object.expression]), object))
    }

    fn extract_json_field(&mut self, object: &Typed, column: &Column) -> SqlResult<ScalarExpr> {
        let (target, json_type) = (column.scalar_type, object.scalar_type);
        let body = match target {
            ScalarType::Array(_) => {
                return Err(SqlError::unsupported("an array in the column definition list of a JSON record"));
            }
            ScalarType::Json | ScalarType::Jsonb => {
                format!("CASE WHEN {json_type}_typeof($1 -> $2) <> 'null' THEN $1 -> $2 END")
            }
            _ => "$1 ->> $2".to_owned(),
        };
        let key = Typed::new(ScalarExpr::new_literal(column.name.as_str()), ScalarType::Text);
        let field = self.expand_macro(&body, vec![object.clone(), key])?;
        // Unlike an explicit cast, the input of a type refuses a string that is too long.
        let value = self.coerce_value(field, target.without_modifier(), CastContext::Explicit)?;
        self.coerce_value(Typed::new(value, target.without_modifier()), target, CastContext::Assignment)
    }
}
