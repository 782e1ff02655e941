//! `has_table_privilege` and `has_schema_privilege`, as SQL expressions over system relations.

use tidemark_expr::ScalarExpr;
use tidemark_repr::ScalarType::{self, Bool, Oid, RegClass, Text};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::{Binder, Typed};

const ROLE_OID: &str =
    "CASE WHEN $1 = 'public' THEN 0::oid ELSE (SELECT oid FROM pg_catalog.pg_roles WHERE rolname = $1) END";
const SCHEMA_OID: &str = "(SELECT oid FROM pg_catalog.pg_namespace WHERE nspname = $1)";
/// The names in the comma-separated list `$1`.
const PRIVILEGE_NAMES: &str = r"regexp_split_to_array(upper(btrim($1)), '\s*,\s*')";
/// Whether the role `$1` has one of the privileges `$3` on the object `$2` of the kind `$4`. NULL if there is no such object.
const HAS_PRIVILEGE: &str = "(SELECT bool_or(p.privilege = ANY ($3) AND (p.role = 0 \
     OR p.role IN (SELECT i.role FROM tidemark.inherited_roles i WHERE i.member = $1) \
     OR $1 IN (SELECT oid FROM pg_catalog.pg_roles WHERE rolsuper))) \
     FROM tidemark.privileges p WHERE p.object = $2 AND p.kind = $4 AND $1 IS NOT NULL AND $3 IS NOT NULL)";

fn is_name(argument: &Typed) -> bool {
    argument.scalar_type.is_string() || argument.scalar_type == ScalarType::Unknown
}

impl Binder<'_> {
    /// Returns `None` if `name` and `arguments` are not those of one of these functions.
    pub(super) fn apply_privilege_function(&mut self, name: &str, arguments: &[Typed]) -> SqlResult<Option<Typed>> {
        let (kind, valid_names) = match name {
            "has_table_privilege" => ("relation", "SELECT, INSERT, UPDATE, DELETE"),
            "has_schema_privilege" => ("schema", "USAGE, CREATE"),
            _ => return Ok(None),
        };
        let (role, object, privileges) = match arguments {
            [object, privileges] => (self.expand_macro("current_user", Vec::new())?, object, privileges),
            [role, object, privileges] => (role.clone(), object, privileges),
            _ => return Ok(None),
        };
        let build_error = |state, kind| SqlError::new(state, format!("the {kind} in a call of {name} does not exist"));
        let role = self.look_up_oid(role, name, ROLE_OID, build_error(SqlState::UNDEFINED_OBJECT, "role"))?;
        let object = if kind == "schema" {
            self.look_up_oid(object.clone(), name, SCHEMA_OID, build_error(SqlState::INVALID_SCHEMA_NAME, kind))?
        } else {
            Typed::new(self.coerce_argument(object.clone(), if is_name(object) { RegClass } else { Oid }, name)?, Oid)
        };
        let privileges = Typed::new(self.coerce_argument(privileges.clone(), Text, name)?, Text);
        let privileges = self.expand_macro(PRIVILEGE_NAMES, vec![privileges])?;
        let is_invalid = self.expand_macro(&format!("NOT $1 <@ '{{{valid_names}}}'"), vec![privileges.clone()])?;
        let error = SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("unrecognized privilege type in {name}"));
        let error = ScalarExpr::Error(error.with_hint(format!("The privileges on a {kind} are {valid_names}.")));
        let kind = Typed::new(ScalarExpr::new_literal(kind), Text);
        let result = self.expand_macro(HAS_PRIVILEGE, vec![role, object, privileges, kind])?;
        Ok(Some(Typed::new(ScalarExpr::new_if(is_invalid.expression, error, result.expression), Bool)))
    }

    /// Returns `argument` of `function` as an OID. A name is resolved by the SQL expression `lookup`, or gives `error`.
    fn look_up_oid(&mut self, argument: Typed, function: &str, lookup: &str, error: SqlError) -> SqlResult<Typed> {
        if !is_name(&argument) {
            return Ok(Typed::new(self.coerce_argument(argument, Oid, function)?, Oid));
        }
        let name = Typed::new(self.coerce_argument(argument, Text, function)?, Text);
        let is_null = ScalarExpr::new_is_null(self.copy_value(&name)?.expression);
        let missing = ScalarExpr::new_if(is_null, ScalarExpr::new_null(), ScalarExpr::Error(error));
        Ok(Typed::new(ScalarExpr::Coalesce(vec![self.expand_macro(lookup, vec![name])?.expression, missing]), Oid))
    }
}
