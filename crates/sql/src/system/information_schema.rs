//! The relations of `information_schema`. As in PostgreSQL, they omit materialized views, indexes, and the objects
//! on which the reader has no privilege.

use tidemark_catalog::{Catalog, DATABASE_NAME, DEFAULT_ROLE, Grants, ItemKind, Privilege};
use tidemark_repr::ScalarType;

use super::access_list::{RELATION_LETTERS, SCHEMA_LETTERS};
use super::objects::format_view_definition;
use super::relations::{Attribute, Class, ConstraintEntry, list_classes, list_constraints};
use super::{Definition, Rows, SCHEMA_OIDS, define_relation, push_row};

pub(super) const DEFINITIONS: &[Definition] = &[
    define_relation(
        "information_schema.schemata",
        "catalog_name name, schema_name name, schema_owner name",
        |catalog, rows| {
            let system = SCHEMA_OIDS.into_iter().map(|(name, _)| (name, DEFAULT_ROLE));
            let user = rows.user;
            let schemas = catalog.list_schemas().filter(|(_, schema)| {
                SCHEMA_LETTERS
                    .iter()
                    .any(|(privilege, _)| catalog.has_privilege(user, *privilege, &schema.owner, &schema.grants))
            });
            for (name, owner) in system.chain(schemas.map(|(name, schema)| (name, schema.owner.as_str()))) {
                push_row!(rows, { catalog_name: DATABASE_NAME, schema_name: name, schema_owner: owner });
            }
        },
    ),
    define_relation(
        "information_schema.tables",
        "table_catalog name, table_schema name, table_name name, table_type varchar, is_insertable_into varchar",
        |catalog, rows| {
            for class in list_tables(catalog, rows.user, |_| true) {
                push_row!(rows, {
                    table_catalog: DATABASE_NAME, table_schema: class.schema, table_name: &*class.name,
                    table_type: if class.kind == "r" { "BASE TABLE" } else { "VIEW" }, is_insertable_into: format_flag(class.kind == "r"),
                });
            }
        },
    ),
    define_relation(
        "information_schema.views",
        "table_catalog name, table_schema name, table_name name, view_definition varchar",
        |catalog, rows| {
            for item in catalog.list_items().filter(|item| matches!(item.kind, ItemKind::View(_))) {
                if list_privileges(catalog, rows.user, &item.owner, &item.grants).is_empty() {
                    continue;
                }
                let definition =
                    format_view_definition(catalog, item).filter(|_| catalog.has_ownership(rows.user, &item.owner));
                push_row!(rows, {
                    table_catalog: DATABASE_NAME, table_schema: &item.name.schema, table_name: &item.name.item,
                    view_definition: definition.as_ref(),
                });
            }
        },
    ),
    define_relation(
        "information_schema.columns",
        "table_catalog name, table_schema name, table_name name, column_name name, ordinal_position int4, \
         column_default varchar, is_nullable varchar, data_type varchar, character_maximum_length int4, \
         numeric_precision int4, numeric_scale int4, udt_schema name, udt_name name",
        build_columns,
    ),
    define_relation(
        "information_schema.table_constraints",
        "constraint_catalog name, constraint_schema name, constraint_name name, table_catalog name, table_schema name, \
         table_name name, constraint_type varchar",
        |catalog, rows| {
            // The standard shows a table's constraints only to those who may change the table.
            for constraint in list_visible_constraints(catalog, rows.user, |privilege| privilege != Privilege::Select) {
                let table = &constraint.on.name;
                push_row!(rows, {
                    constraint_catalog: DATABASE_NAME, constraint_schema: &table.schema, constraint_name: &*constraint.name,
                    table_catalog: DATABASE_NAME, table_schema: &table.schema, table_name: &table.item,
                    constraint_type: if constraint.index_oid.is_some() { "PRIMARY KEY" } else { "CHECK" },
                });
            }
        },
    ),
    define_relation(
        "information_schema.key_column_usage",
        "constraint_catalog name, constraint_schema name, constraint_name name, table_catalog name, table_schema name, \
         table_name name, column_name name, ordinal_position int4",
        |catalog, rows| {
            let constraints = list_visible_constraints(catalog, rows.user, |_| true);
            for key in constraints.iter().filter(|constraint| constraint.index_oid.is_some()) {
                let table = &key.on.name;
                for (column, position) in key.columns.iter().zip(1..) {
                    push_row!(rows, {
                        constraint_catalog: DATABASE_NAME, constraint_schema: &table.schema, constraint_name: &*key.name,
                        table_catalog: DATABASE_NAME, table_schema: &table.schema, table_name: &table.item,
                        column_name: &key.on.get_columns()[*column].name, ordinal_position: position,
                    });
                }
            }
        },
    ),
];

fn format_flag(flag: bool) -> &'static str {
    if flag { "YES" } else { "NO" }
}

/// Returns the privileges of the role `user` on a relation with the given `owner` and `grants`.
fn list_privileges(catalog: &Catalog, user: &str, owner: &str, grants: &Grants) -> Vec<Privilege> {
    let privileges = RELATION_LETTERS.iter().map(|(privilege, _)| *privilege);
    privileges.filter(|privilege| catalog.has_privilege(user, *privilege, owner, grants)).collect()
}

/// Returns the tables and views on which the role `user` has a privilege that `is_sufficient`.
fn list_tables<'a>(
    catalog: &'a Catalog,
    user: &'a str,
    is_sufficient: fn(Privilege) -> bool,
) -> impl Iterator<Item = Class<'a>> {
    let tables = list_classes(catalog).filter(|class| matches!(class.kind, "r" | "v"));
    tables.filter(move |class| {
        class
            .grants
            .is_none_or(|grants| list_privileges(catalog, user, class.owner, grants).into_iter().any(is_sufficient))
    })
}

/// Returns the constraints of the tables on which the role `user` has a privilege that `is_sufficient`.
fn list_visible_constraints<'a>(
    catalog: &'a Catalog,
    user: &str,
    is_sufficient: fn(Privilege) -> bool,
) -> Vec<ConstraintEntry<'a>> {
    let mut constraints = list_constraints(catalog);
    constraints.retain(|ConstraintEntry { on, .. }| {
        list_privileges(catalog, user, &on.owner, &on.grants).into_iter().any(is_sufficient)
    });
    constraints
}

/// Returns `numeric_precision` and `numeric_scale`.
fn get_precision(scalar_type: ScalarType) -> (Option<i32>, Option<i32>) {
    match scalar_type {
        ScalarType::Numeric(Some((precision, scale))) => (Some(precision.into()), Some(scale.into())),
        ScalarType::Float4 => (Some(24), None),
        ScalarType::Float8 => (Some(53), None),
        _ if scalar_type.is_integer() => (Some(i32::from(scalar_type.get_length()) * 8), Some(0)),
        _ => (None, None),
    }
}

fn build_columns(catalog: &Catalog, rows: &mut Rows<'_>) {
    for class in list_tables(catalog, rows.user, |privilege| privilege != Privilege::Delete) {
        for (Attribute { column, default }, position) in class.attributes.iter().zip(1..) {
            let scalar_type = column.scalar_type;
            let (data_type, type_name) = match scalar_type {
                ScalarType::Array(_) => ("ARRAY".to_owned(), format!("_{}", scalar_type.get_name())),
                _ => (scalar_type.without_modifier().to_string(), scalar_type.get_name().to_owned()),
            };
            let length =
                if let ScalarType::Varchar(length) | ScalarType::Char(length) = scalar_type { length } else { None };
            let (precision, scale) = get_precision(scalar_type);
            push_row!(rows, {
                table_catalog: DATABASE_NAME, table_schema: class.schema, table_name: &*class.name, column_name: &column.name,
                ordinal_position: position, column_default: default.as_deref(), is_nullable: format_flag(column.nullable),
                data_type: &data_type, character_maximum_length: length, numeric_precision: precision, numeric_scale: scale,
                udt_schema: "pg_catalog", udt_name: &type_name,
            });
        }
    }
}
