//! The relations of `information_schema`. As in PostgreSQL, they omit materialized views and indexes.

use tidemark_repr::ScalarType;

use super::objects::format_view_definition;
use super::relations::{Attribute, Class, list_classes, list_constraints};
use super::{Definition, Rows, SCHEMA_OIDS, define_relation, push_row};
use crate::catalog::{Catalog, DATABASE_NAME, DEFAULT_ROLE, ItemKind};

pub(super) const DEFINITIONS: &[Definition] = &[
    define_relation(
        "information_schema.schemata",
        "catalog_name name, schema_name name, schema_owner name",
        |catalog, rows| {
            let system = SCHEMA_OIDS.into_iter().map(|(name, _)| (name, DEFAULT_ROLE));
            for (name, owner) in
                system.chain(catalog.list_schemas().map(|(name, schema)| (name, schema.owner.as_str())))
            {
                push_row!(rows, { catalog_name: DATABASE_NAME, schema_name: name, schema_owner: owner });
            }
        },
    ),
    define_relation(
        "information_schema.tables",
        "table_catalog name, table_schema name, table_name name, table_type varchar, is_insertable_into varchar",
        |catalog, rows| {
            for class in list_tables(catalog) {
                push_row!(rows, {
                    table_catalog: DATABASE_NAME, table_schema: class.schema, table_name: class.name,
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
                let definition = format_view_definition(item);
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
            for constraint in list_constraints(catalog) {
                let table = &constraint.on.name;
                push_row!(rows, {
                    constraint_catalog: DATABASE_NAME, constraint_schema: &table.schema, constraint_name: constraint.name,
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
            for key in list_constraints(catalog).iter().filter(|constraint| constraint.index_oid.is_some()) {
                let table = &key.on.name;
                for (column, position) in key.columns.iter().zip(1..) {
                    push_row!(rows, {
                        constraint_catalog: DATABASE_NAME, constraint_schema: &table.schema, constraint_name: key.name,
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

fn list_tables(catalog: &Catalog) -> impl Iterator<Item = Class<'_>> {
    list_classes(catalog).filter(|class| matches!(class.kind, "r" | "v"))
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
    for class in list_tables(catalog) {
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
                table_catalog: DATABASE_NAME, table_schema: class.schema, table_name: class.name, column_name: &column.name,
                ordinal_position: position, column_default: *default, is_nullable: format_flag(column.nullable),
                data_type: &data_type, character_maximum_length: length, numeric_precision: precision, numeric_scale: scale,
                udt_schema: "pg_catalog", udt_name: &type_name,
            });
        }
    }
}
