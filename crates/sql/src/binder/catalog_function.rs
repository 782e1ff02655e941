//! Functions and casts that read the catalog. Each is defined as an SQL expression over system relations, which
//! the binder expands, so the evaluator needs no access to the catalog.

use tidemark_expr::{CastContext, Function, ScalarExpr};
use tidemark_repr::{Datum, ScalarType, SqlError, SqlResult, SqlState};

use super::catalog_reader::Relation;
use super::scope::{Frame, Scope};
use super::{Binder, Typed};
use crate::ast::{FunctionCall, ObjectName, Query};
use crate::parser::{parse_expression, parse_object_name, parse_query};
use crate::system::{find_procedure_oid, get_item_oid};

use ScalarType::{Bool, Int4, Oid, RegClass, RegNamespace, Text};

/// A function that is defined in SQL. Arguments after the first `required_count` are optional formatting flags.
struct Macro {
    names: &'static [&'static str],
    parameter_types: &'static [ScalarType],
    required_count: usize,
    body: &'static str,
}

const fn define_function(
    names: &'static [&'static str],
    parameter_types: &'static [ScalarType],
    required_count: usize,
    body: &'static str,
) -> Macro {
    Macro { names, parameter_types, required_count, body }
}

/// Whether the unqualified name of the `pg_class` row `c` resolves to it, rather than to an earlier one on the search path.
macro_rules! class_is_visible {
    () => {
        "c.oid IS NOT DISTINCT FROM (SELECT o.oid FROM pg_catalog.pg_class o JOIN pg_catalog.pg_namespace s \
         ON s.oid = o.relnamespace WHERE o.relname = c.relname AND s.nspname = ANY (current_schemas(true)) \
         ORDER BY array_position(current_schemas(true), s.nspname) LIMIT 1)"
    };
}

const REGCLASS_NAME: &str = concat!(
    "coalesce((SELECT CASE WHEN ",
    class_is_visible!(),
    " THEN '' ELSE quote_ident(n.nspname) || '.' END || quote_ident(c.relname) FROM pg_catalog.pg_class c \
     JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace WHERE c.oid = $1), \
     CASE WHEN $1 = 0 THEN '-' ELSE $1::int8::text END)"
);
const REGNAMESPACE_NAME: &str = "coalesce((SELECT quote_ident(nspname) FROM pg_catalog.pg_namespace WHERE oid = $1), \
     CASE WHEN $1 = 0 THEN '-' ELSE $1::int8::text END)";
const REGPROC_NAME: &str = "coalesce((SELECT proname::text FROM pg_catalog.pg_proc WHERE oid = $1), \
     CASE WHEN $1 = 0 THEN '-' ELSE $1::int8::text END)";
const ELEMENT_NAMES: &str = "CASE WHEN $1 IS NOT NULL THEN \
     ARRAY(SELECT element::text FROM unnest($1) WITH ORDINALITY AS elements (element, number) ORDER BY number) END";
const REGCLASS_OID: &str = "(SELECT c.oid FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n \
     ON n.oid = c.relnamespace WHERE parse_object_name($1) IN (ARRAY[n.nspname, c.relname]::text[], \
     CASE WHEN n.nspname = ANY (current_schemas(true)) THEN ARRAY[c.relname]::text[] END) \
     ORDER BY array_position(current_schemas(true), n.nspname) LIMIT 1)::regclass";
/// The OID that a text spells, or NULL if it is a name.
const NUMERIC_OID: &str = "(CASE WHEN $1 = '-' THEN '0' WHEN $1 ~ '^[0-9]+$' THEN $1 END)::oid";

const MACROS: &[Macro] = &[
    define_function(&["to_regclass"], &[Text], 1, REGCLASS_OID),
    define_function(&["pg_get_userbyid"], &[Oid], 1, "(SELECT rolname FROM pg_catalog.pg_roles WHERE oid = $1)"),
    define_function(&["pg_get_expr"], &[Text, Oid, Bool], 2, "$1"),
    define_function(
        &["pg_get_viewdef", "pg_get_constraintdef"],
        &[Oid, Bool],
        1,
        "(SELECT coalesce(CASE WHEN current_schema IS NULL THEN qualified_definition END, definition) \
         FROM tidemark.definitions WHERE oid = $1)",
    ),
    define_function(&["obj_description"], &[Oid], 1, "col_description($1, 0)"),
    define_function(
        &["obj_description"],
        &[Oid, Text],
        2,
        "(SELECT description FROM pg_catalog.pg_description WHERE objoid = $1 AND objsubid = 0 \
         AND $2 = CASE classoid WHEN 'pg_catalog.pg_class'::regclass THEN 'pg_class' ELSE 'pg_namespace' END)",
    ),
    define_function(
        &["col_description"],
        &[Oid, Int4],
        2,
        "(SELECT min(description) FROM pg_catalog.pg_description WHERE objoid = $1 AND objsubid = $2)",
    ),
    define_function(
        &["acldefault"],
        &[Text, Oid],
        2,
        "(SELECT ARRAY[owner || CASE $1 WHEN 'r' THEN '=arwd/' WHEN 'n' THEN '=UC/' ELSE '=U/' END || owner] \
         FROM (SELECT oid, CASE WHEN rolname ~ '^[A-Za-z0-9_]+$' THEN rolname::text ELSE quote_ident(rolname) END AS owner \
         FROM pg_catalog.pg_roles) roles WHERE oid = $2)",
    ),
    define_function(&["pg_get_indexdef"], &[Oid], 1, "(SELECT definition FROM tidemark.definitions WHERE oid = $1)"),
    define_function(
        &["pg_get_indexdef"],
        &[Oid, Int4, Bool],
        3,
        "CASE WHEN $2 <> 0 THEN (SELECT quote_ident(attname) FROM pg_catalog.pg_attribute WHERE attrelid = $1 AND attnum = $2) \
         ELSE (SELECT CASE WHEN $3 THEN replace(definition, ' ON public.', ' ON ') ELSE definition END \
         FROM tidemark.definitions WHERE oid = $1) END",
    ),
    define_function(
        &["pg_table_is_visible"],
        &[Oid],
        1,
        concat!("(SELECT ", class_is_visible!(), " FROM pg_catalog.pg_class c WHERE c.oid = $1)"),
    ),
    define_function(&["pg_type_is_visible", "pg_function_is_visible", "pg_collation_is_visible"], &[Oid], 1, "true"),
    // No object of these kinds exists.
    define_function(&["pg_get_serial_sequence"], &[Text, Text], 2, "NULL::text"),
    define_function(
        &[
            "pg_get_partkeydef",
            "pg_get_ruledef",
            "pg_get_triggerdef",
            "pg_get_statisticsobjdef_columns",
            "pg_tablespace_location",
        ],
        &[Oid, Bool],
        1,
        "NULL::text",
    ),
    define_function(&["pg_relation_is_publishable", "pg_is_other_temp_schema"], &[Oid], 1, "false"),
    // Rows are not stored in files of their relation. `tidemark.nodes` shows the memory in use.
    define_function(
        &["pg_table_size", "pg_relation_size", "pg_total_relation_size", "pg_indexes_size"],
        &[Oid],
        1,
        "NULL::int8",
    ),
    define_function(&["pg_database_size"], &[Text], 1, "NULL::int8"),
    define_function(&["pg_get_function_result", "pg_get_function_arguments"], &[Oid], 1, "NULL::text"),
    define_function(
        &["has_database_privilege"],
        &[Text, Text],
        2,
        "upper($2) = 'CONNECT' OR (SELECT rolsuper OR oid IN (SELECT role FROM tidemark.privileges \
         WHERE kind = 'database' AND privilege = upper($2)) FROM pg_catalog.pg_roles WHERE rolname = current_user)",
    ),
    define_function(&["pg_is_in_recovery"], &[], 0, "false"),
    define_function(&["pg_my_temp_schema"], &[], 0, "0::oid"),
];

/// Returns the type of a parameter that is converted to `target`.
pub(super) fn get_input_type(target: ScalarType) -> ScalarType {
    match target {
        RegClass => Text,
        ScalarType::MzTimestamp => ScalarType::Int8,
        other => other.without_modifier(),
    }
}

/// Returns the query behind `call` if it is a table function that is defined in SQL.
pub(super) fn find_table_macro(call: &FunctionCall) -> SqlResult<Option<Box<Query>>> {
    match (call.name.as_str(), call.arguments.len()) {
        ("pg_get_keywords", 0) => parse_query("SELECT * FROM tidemark.keywords").map(Some),
        // No object has options of a foreign-data wrapper.
        ("pg_options_to_table", 1) => {
            parse_query("SELECT NULL::text AS option_name, NULL::text AS option_value WHERE false").map(Some)
        }
        // No table is a partition in the sense of `pg_inherits`.
        ("pg_partition_ancestors", 1) => parse_query("SELECT NULL::regclass AS relid WHERE false").map(Some),
        _ => Ok(None),
    }
}

impl Binder<'_> {
    pub(super) fn apply_catalog_function(&mut self, name: &str, arguments: &[Typed]) -> SqlResult<Option<Typed>> {
        if let ("current_schemas", [flag]) = (name, arguments) {
            return self.apply_current_schemas(flag.clone()).map(Some);
        }
        let accepts = |candidate: &&Macro| {
            candidate.names.contains(&name)
                && (candidate.required_count..=candidate.parameter_types.len()).contains(&arguments.len())
        };
        let Some(found) = MACROS.iter().find(accepts) else { return self.apply_privilege_function(name, arguments) };
        let mut converted = Vec::new();
        for (argument, target) in arguments.iter().zip(found.parameter_types) {
            // A name, as in `pg_get_viewdef('v')`, stands for its relation.
            let is_name = *target == Oid
                && (argument.scalar_type.is_string()
                    || argument.expression.as_literal().is_some_and(|datum| datum.as_text().is_some()));
            let expression = self.coerce_argument(argument.clone(), if is_name { RegClass } else { *target }, name)?;
            converted.push(Typed::new(expression, *target));
        }
        self.expand_macro(found.body, converted).map(Some)
    }

    fn apply_current_schemas(&mut self, includes_implicit: Typed) -> SqlResult<Typed> {
        self.reads_search_path = true;
        let explicit: Vec<_> = self.list_search_path().collect();
        let implicit =
            ["pg_catalog"].into_iter().filter(|name| !explicit.contains(name)).chain(explicit.iter().copied());
        let build_array = |names: Vec<&str>| {
            ScalarExpr::new_call(Function::MakeArray, names.into_iter().map(ScalarExpr::new_literal).collect())
        };
        let condition = self.coerce_argument(includes_implicit, Bool, "current_schemas")?;
        let value = ScalarExpr::new_if(condition, build_array(implicit.collect()), build_array(explicit));
        Ok(Typed::new(value, ScalarType::Name.to_array()?))
    }

    /// Binds the SQL expression `body`, in which `$n` stands for one of `arguments`.
    pub(super) fn expand_macro(&mut self, body: &str, arguments: Vec<Typed>) -> SqlResult<Typed> {
        let expression = parse_expression(body)?;
        let clause = self
            .frames
            .last()
            .map(|frame| frame.clause)
            .ok_or_else(|| SqlError::unsupported("a catalog lookup in this position"))?;
        let earlier_count = self.macro_step_count;
        let outer_arguments = self.macro_arguments.replace(arguments);
        let (value, frame) =
            self.bind_in_frame(Frame::new(Scope::default(), clause), |binder| binder.bind_expression(&expression))?;
        self.macro_arguments = outer_arguments;
        self.macro_step_count = earlier_count + frame.steps.len();
        self.get_frame().steps.extend(frame.steps);
        Ok(value)
    }

    /// Returns the conversion of `value` if it is one between an object identifier and the name of the object.
    pub(super) fn cast_object_name(
        &mut self,
        value: &Typed,
        target: ScalarType,
        context: CastContext,
    ) -> SqlResult<Option<ScalarExpr>> {
        let source = value.scalar_type;
        if source.get_element_type().is_some_and(ScalarType::is_object_name)
            && target.get_element_type().is_some_and(ScalarType::is_string)
        {
            let names = self.expand_macro(ELEMENT_NAMES, vec![value.clone()])?;
            return self.coerce_value(names, target, context).map(Some);
        }
        if source.is_object_name() && target.is_string() {
            let body = match source {
                RegClass => REGCLASS_NAME,
                RegNamespace => REGNAMESPACE_NAME,
                _ => REGPROC_NAME,
            };
            let name = self.expand_macro(body, vec![Typed::new(value.expression.clone(), Oid)])?;
            return self.coerce_value(name, target, context).map(Some);
        }
        if !target.is_object_name() || !(source.is_string() || source == ScalarType::Unknown) {
            return Ok(None);
        }
        match value.expression.as_literal() {
            Some(Datum::Text(name)) => {
                Ok(Some(ScalarExpr::new_literal(i64::from(self.resolve_object_oid(name, target)?))))
            }
            Some(_) => Ok(Some(ScalarExpr::new_null())),
            None if target == RegClass => {
                // As in PostgreSQL, only the input function reads numbers, and a cast from `text` does not.
                let number = match &value.expression {
                    parameter @ ScalarExpr::Parameter(_) => {
                        self.expand_macro(NUMERIC_OID, vec![Typed::new(parameter.clone(), Text)])?.expression
                    }
                    _ => ScalarExpr::new_null(),
                };
                let oid = self.expand_macro(REGCLASS_OID, vec![Typed::new(value.expression.clone(), Text)])?.expression;
                let error = ScalarExpr::Error(SqlError::new(
                    SqlState::UNDEFINED_TABLE,
                    "relation named by a regclass value does not exist",
                ));
                let missing = ScalarExpr::new_if(
                    ScalarExpr::new_is_null(self.copy_value(value)?.expression),
                    ScalarExpr::new_null(),
                    error,
                );
                Ok(Some(ScalarExpr::Coalesce(vec![number, oid, missing])))
            }
            None => Err(SqlError::unsupported(format_args!("a cast to {target} of a name that is not a literal"))),
        }
    }

    fn resolve_object_oid(&mut self, text: &str, target: ScalarType) -> SqlResult<u32> {
        if text == "-" {
            return Ok(0);
        }
        if let Ok(oid) = text.parse() {
            return Ok(oid);
        }
        let name = parse_object_name(text)?;
        match target {
            RegClass => self.resolve_relation_oid(&name),
            RegNamespace => {
                let recorded_oid = self.stored.schema_oids.get(&name.name).copied();
                let oid = recorded_oid.or_else(|| self.catalog.find_schema_oid(&name.name)).ok_or_else(|| {
                    SqlError::new(SqlState::INVALID_SCHEMA_NAME, format!("schema \"{name}\" does not exist"))
                })?;
                self.stored.schema_oids.insert(name.name, oid);
                Ok(oid)
            }
            _ => find_procedure_oid(&name.name).ok_or_else(|| {
                SqlError::new(SqlState::UNDEFINED_FUNCTION, format!("function \"{name}\" does not exist"))
            }),
        }
    }

    pub(super) fn resolve_relation_oid(&mut self, name: &ObjectName) -> SqlResult<u32> {
        Ok(match self.resolve_relation_name(name)? {
            Relation::Item(item) => {
                self.dependencies.insert(item.id);
                get_item_oid(item)
            }
            Relation::System(relation) => relation.oid,
        })
    }
}
