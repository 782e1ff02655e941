//! Row constructors as values.

use std::collections::BTreeMap;

use tidemark_expr::{CastContext, Function, ScalarExpr};
use tidemark_repr::{ScalarType, SqlError, SqlResult, record};

use super::{Binder, Typed};
use crate::ast::Expr;

/// The field types of the row constructors that a statement has bound so far.
#[derive(Default)]
pub(super) struct RecordTypes {
    /// For each field count and field index, the type of the first field that is not a bare NULL.
    field_types: BTreeMap<(usize, usize), ScalarType>,
    /// Two types that occur at one field index.
    conflict: Option<[ScalarType; 2]>,
}

impl RecordTypes {
    fn record_fields(&mut self, fields: &[Typed]) {
        for (index, field) in fields.iter().enumerate() {
            let field_type = match field.scalar_type {
                // A nested constructor has recorded its own fields.
                ScalarType::Record => continue,
                ScalarType::Unknown if field.expression == ScalarExpr::new_null() => continue,
                ScalarType::Unknown => ScalarType::Text,
                other => other.without_modifier(),
            };
            let first_type = *self.field_types.entry((fields.len(), index)).or_insert(field_type);
            if first_type != field_type {
                self.conflict = Some([first_type, field_type]);
            }
        }
    }

    /// Fails if values of `operand_types`, which are compared or merged into one column, can be records with
    /// different field types. The type `record` does not say which constructor made a value, so all must agree.
    pub fn check_operands(&self, operand_types: &[ScalarType]) -> SqlResult<()> {
        let is_record = |operand: &&ScalarType| operand.get_element_type().unwrap_or(**operand) == ScalarType::Record;
        match self.conflict {
            Some([first, second]) if operand_types.iter().filter(is_record).count() > 1 => {
                let construct =
                    format!("combining records in a statement whose records have {first} and {second} in one field");
                Err(SqlError::unsupported(construct)
                    .with_hint("Cast the fields to one type, or compare them separately."))
            }
            _ => Ok(()),
        }
    }
}

impl Binder<'_> {
    pub(super) fn bind_row(&mut self, fields: &[Expr]) -> SqlResult<Typed> {
        let mut values = Vec::new();
        let fields = self.bind_expressions(fields)?;
        if !self.stored.is_existing_view {
            self.record_types.record_fields(&fields);
        }
        for field in fields {
            let element_type = field.scalar_type.get_element_type().unwrap_or(field.scalar_type);
            self.stored.has_instant_field |= element_type.without_modifier() == ScalarType::TimestampTz;
            values.push(match field.scalar_type {
                ScalarType::Char(_) => self.coerce_value(field, ScalarType::Char(None), CastContext::Implicit)?,
                other if other.get_printable_type() != other => self.annotate_object_name(field)?,
                other if record::needs_annotation(other) => {
                    self.apply_function("annotate_record_field", vec![field])?.expression
                }
                _ => field.expression,
            });
        }
        Ok(Typed::new(ScalarExpr::new_call(Function::MakeArray, values), ScalarType::Record))
    }

    /// Builds the field that [`record::unpack_printable_field`] reads.
    fn annotate_object_name(&mut self, field: Typed) -> SqlResult<ScalarExpr> {
        let type_oid = ScalarExpr::new_literal(i64::from(field.scalar_type.get_oid()));
        self.append_names(vec![ScalarExpr::new_literal(true), type_oid], field)
    }
}
