//! The relations of `pg_catalog` that describe schemas, roles, relations, columns, indexes and constraints.

use std::borrow::Cow;

use tidemark_catalog::{Grants, Item, ItemKind};
use tidemark_expr::quote_identifier;
use tidemark_repr::{Column, Datum, Row};

use super::access_list::{RELATION_LETTERS, SCHEMA_LETTERS, pack_access_list};
use super::objects::format_view_definition;
use super::static_catalog::{BTREE_OID, HEAP_OID};
use super::types::{get_collation_oid, get_storage};
use super::*;
use crate::binder::{format_check_text, format_default_text, format_portable_default, format_portable_expression};

/// `CHECK` constraints and defaults are numbered from here, in the order of the catalog.
const FIRST_DERIVED_OID: u32 = 1 << 30;

pub(super) const DEFINITIONS: &[Definition] = &[
    define_relation(
        "pg_catalog.pg_namespace",
        "oid oid, nspname name, nspowner oid, nspacl text[]",
        |catalog, rows| {
            for (name, oid) in SCHEMA_OIDS {
                push_row!(rows, { oid: oid, nspname: name, nspowner: SUPERUSER_OID });
            }
            for (name, schema) in catalog.list_schemas() {
                let access_list = pack_access_list(&schema.owner, &schema.grants, SCHEMA_LETTERS);
                push_row!(rows, {
                    oid: schema.oid, nspname: name, nspowner: find_role_oid(catalog, &schema.owner), nspacl: access_list.as_ref(),
                });
            }
        },
    ),
    define_relation(
        "pg_catalog.pg_class",
        "oid oid, relname name, relnamespace oid, reltype oid, reloftype oid, relowner oid, relam oid, relfilenode oid, \
         reltablespace oid, relpages int4, reltuples float4, relallvisible int4, reltoastrelid oid, relhasindex bool, \
         relisshared bool, relpersistence char, relkind char, relnatts int2, relchecks int2, relhasrules bool, \
         relhastriggers bool, relhassubclass bool, relrowsecurity bool, relforcerowsecurity bool, relispopulated bool, \
         relreplident char, relispartition bool, relrewrite oid, relacl text[], reloptions text[], relpartbound text, \
         relfrozenxid oid, relminmxid oid",
        build_classes,
    ),
    define_relation(
        "pg_catalog.pg_attribute",
        "attrelid oid, attname name, atttypid oid, attstattarget int4, attlen int2, attnum int2, attndims int4, \
         atttypmod int4, attbyval bool, attalign char, attstorage char, attcompression char, attnotnull bool, \
         atthasdef bool, atthasmissing bool, attidentity char, attgenerated char, attisdropped bool, attislocal bool, \
         attinhcount int4, attcollation oid, attacl text[], attoptions text[], attfdwoptions text[], attmissingval text",
        build_attributes,
    ),
    define_relation("pg_catalog.pg_attrdef", "oid oid, adrelid oid, adnum int2, adbin text", |catalog, rows| {
        for class in list_classes(catalog) {
            for (attribute, number) in class.attributes.iter().zip(1..) {
                let Some(default) = attribute.default.as_deref() else { continue };
                let oid = FIRST_DERIVED_OID + rows.rows.len() as u32;
                push_row!(rows, { oid: oid, adrelid: class.oid, adnum: number, adbin: default });
            }
        }
    }),
    define_relation(
        "pg_catalog.pg_index",
        "indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool, indnullsnotdistinct bool, \
         indisprimary bool, indisexclusion bool, indimmediate bool, indisclustered bool, indisvalid bool, \
         indcheckxmin bool, indisready bool, indislive bool, indisreplident bool, indkey int2vector, \
         indcollation int2vector, indclass int2vector, indoption int2vector, indexprs text, indpred text",
        build_indexes,
    ),
    define_relation(
        "pg_catalog.pg_constraint",
        "oid oid, conname name, connamespace oid, contype char, condeferrable bool, condeferred bool, convalidated bool, \
         conrelid oid, contypid oid, conindid oid, conparentid oid, confrelid oid, confupdtype char, confdeltype char, \
         confmatchtype char, conislocal bool, coninhcount int4, connoinherit bool, conkey int2[], confkey int2[], conbin text",
        build_constraints,
    ),
    define_relation(
        "pg_catalog.pg_roles",
        "oid oid, rolname name, rolsuper bool, rolinherit bool, rolcreaterole bool, rolcreatedb bool, rolcanlogin bool, \
         rolreplication bool, rolconnlimit int4, rolpassword text, rolvaliduntil timestamptz, rolbypassrls bool, rolconfig text[]",
        |catalog, rows| {
            for (name, role) in catalog.list_roles() {
                let settings = Vec::from_iter(role.settings.iter().map(|(name, value)| format!("{name}={value}")));
                let settings = (!settings.is_empty()).then(|| Row::pack(settings.iter().map(|text| Datum::Text(text))));
                push_row!(rows, {
                    rolconfig: settings.as_ref(), oid: role.oid, rolname: name, rolsuper: role.is_superuser, rolinherit: true,
                    rolcreaterole: role.is_superuser, rolcanlogin: role.can_login, rolconnlimit: -1, rolpassword: "********",
                });
            }
        },
    ),
    define_relation(
        "pg_catalog.pg_user",
        "usename name, usesysid oid, usecreatedb bool, usesuper bool, passwd text",
        |catalog, rows| {
            for (name, role) in catalog.list_roles().filter(|(_, role)| role.can_login) {
                push_row!(rows, { usename: name, usesysid: role.oid, usesuper: role.is_superuser, passwd: "********" });
            }
        },
    ),
    define_relation(
        "pg_catalog.pg_auth_members",
        "roleid oid, member oid, grantor oid, admin_option bool",
        |catalog, rows| {
            for (_, role) in catalog.list_roles() {
                for group in &role.member_of {
                    push_row!(rows, { roleid: find_role_oid(catalog, group), member: role.oid, grantor: SUPERUSER_OID });
                }
            }
        },
    ),
    define_relation(
        "pg_catalog.pg_tables",
        "schemaname name, tablename name, tableowner name, tablespace name, hasindexes bool",
        |catalog, rows| {
            for class in list_classes(catalog).filter(|class| class.kind == "r") {
                push_row!(rows, { schemaname: class.schema, tablename: &*class.name, tableowner: class.owner, hasindexes: class.has_index });
            }
        },
    ),
    define_relation(
        "pg_catalog.pg_views",
        "schemaname name, viewname name, viewowner name, definition text",
        |catalog, rows| {
            for item in catalog.list_items().filter(|item| matches!(item.kind, ItemKind::View(_))) {
                let definition = format_view_definition(catalog, item);
                push_row!(rows, { schemaname: &item.name.schema, viewname: &item.name.item, viewowner: &item.owner, definition: definition.as_ref() });
            }
        },
    ),
    define_relation(
        "pg_catalog.pg_matviews",
        "schemaname name, matviewname name, matviewowner name, ispopulated bool, definition text",
        |catalog, rows| {
            for item in catalog.list_items().filter(|item| item.as_materialized_view().is_some()) {
                let definition = format_view_definition(catalog, item);
                push_row!(rows, {
                    schemaname: &item.name.schema, matviewname: &item.name.item, matviewowner: &item.owner, ispopulated: true,
                    definition: definition.as_ref(),
                });
            }
        },
    ),
    define_relation(
        "pg_catalog.pg_indexes",
        "schemaname name, tablename name, indexname name, tablespace name, indexdef text",
        |catalog, rows| {
            for index in list_indexes(catalog) {
                let (table, definition) = (&index.on.name, index.format_definition());
                push_row!(rows, { schemaname: &table.schema, tablename: &table.item, indexname: &*index.name, indexdef: &definition });
            }
        },
    ),
];

/// An entry of `pg_class`.
pub(super) struct Class<'a> {
    pub oid: u32,
    pub schema: &'a str,
    pub name: Cow<'a, str>,
    pub owner: &'a str,
    /// `None` for a system relation, which every role may read, and for an index.
    pub grants: Option<&'a Grants>,
    /// `relkind`.
    pub kind: &'static str,
    pub attributes: Vec<Attribute<'a>>,
    pub has_index: bool,
    pub check_count: usize,
    pub is_security_barrier: bool,
}

pub(super) struct Attribute<'a> {
    pub column: &'a Column,
    pub default: Option<Cow<'a, str>>,
}

/// A secondary index or a primary key.
pub(super) struct IndexEntry<'a> {
    pub oid: u32,
    pub name: Cow<'a, str>,
    pub on: &'a Item,
    pub columns: &'a [usize],
    pub is_primary: bool,
}

pub(super) struct ConstraintEntry<'a> {
    pub oid: u32,
    pub name: Cow<'a, str>,
    pub on: &'a Item,
    pub columns: Vec<usize>,
    /// The index of a primary key, or `None` for a `CHECK` constraint.
    pub index_oid: Option<u32>,
    pub definition: String,
}

impl IndexEntry<'_> {
    fn format_columns(&self) -> String {
        self.on.format_columns(self.columns.iter().copied())
    }

    pub fn format_definition(&self) -> String {
        let [name, schema, table] = [&*self.name, &self.on.name.schema, &self.on.name.item].map(quote_identifier);
        let unique = if self.is_primary { "UNIQUE " } else { "" };
        format!("CREATE {unique}INDEX {name} ON {schema}.{table} USING btree ({})", self.format_columns())
    }
}

pub(super) fn list_indexes(catalog: &Catalog) -> impl Iterator<Item = IndexEntry<'_>> {
    let mut key_names = super::key_names::list_unique_key_names(catalog);
    catalog.list_items().filter_map(move |item| {
        let oid = get_item_oid(item);
        match &item.kind {
            ItemKind::Index(index) => Some(IndexEntry {
                oid,
                name: Cow::Borrowed(&item.name.item),
                on: catalog.get_item(index.on)?,
                columns: &index.columns,
                is_primary: false,
            }),
            ItemKind::Table(table) if table.hidden_key.is_none() => Some(IndexEntry {
                oid: oid + 1,
                name: key_names.remove(&item.id).map_or(Cow::Borrowed(&*table.key_name), Cow::Owned),
                on: item,
                columns: &table.key_columns,
                is_primary: true,
            }),
            _ => None,
        }
    })
}

pub(super) fn list_constraints(catalog: &Catalog) -> Vec<ConstraintEntry<'_>> {
    let keys = list_indexes(catalog).filter(|index| index.is_primary).map(|index| ConstraintEntry {
        oid: get_item_oid(index.on) + KEY_CONSTRAINT_OID_OFFSET,
        name: index.name.clone(),
        on: index.on,
        columns: index.columns.to_vec(),
        index_oid: Some(index.oid),
        definition: format!("PRIMARY KEY ({})", index.format_columns()),
    });
    let checks = catalog
        .list_items()
        .filter_map(|item| Some((item, item.as_table()?)))
        .flat_map(|(item, table)| table.checks.iter().map(move |check| (item, table, check)));
    let checks = checks.zip(FIRST_DERIVED_OID..).map(|((item, table, check), oid)| ConstraintEntry {
        oid,
        name: Cow::Borrowed(&check.name),
        on: item,
        columns: check.predicate.expression.list_columns().into_iter().collect(),
        index_oid: None,
        definition: format!("CHECK ({})", format_portable_expression(&format_check_text(catalog, item, table, check))),
    });
    keys.chain(checks).collect()
}

fn describe_item<'a>(catalog: &Catalog, item: &'a Item) -> Option<Class<'a>> {
    let table = item.as_table();
    let describe_column = |(index, column): (usize, &'a Column)| Attribute {
        column,
        default: table
            .and_then(|table| table.defaults[index].as_ref())
            .map(|default| format_portable_default(&format_default_text(catalog, column, default)).into()),
    };
    Some(Class {
        oid: get_item_oid(item),
        schema: &item.name.schema,
        name: Cow::Borrowed(&item.name.item),
        owner: &item.owner,
        grants: Some(&item.grants),
        kind: match item.kind {
            ItemKind::Table(_) => "r",
            ItemKind::MaterializedView(_) => "m",
            ItemKind::View(_) => "v",
            ItemKind::Index(_) => return None,
        },
        attributes: item.list_visible_columns().map(describe_column).collect(),
        has_index: table.is_some_and(|table| table.hidden_key.is_none()) || catalog.has_index(item.id),
        is_security_barrier: matches!(&item.kind, ItemKind::View(view) if view.is_security_barrier),
        check_count: table.map_or(0, |table| table.checks.len()),
    })
}

pub(super) fn list_classes(catalog: &Catalog) -> impl Iterator<Item = Class<'_>> {
    let system = RELATIONS.iter().map(|relation| Class {
        oid: relation.oid,
        schema: relation.schema,
        name: Cow::Borrowed(relation.name),
        owner: tidemark_catalog::DEFAULT_ROLE,
        grants: None,
        kind: "v",
        attributes: relation.columns.iter().map(|column| Attribute { column, default: None }).collect(),
        has_index: false,
        check_count: 0,
        is_security_barrier: false,
    });
    let indexes = list_indexes(catalog).map(|index| Class {
        oid: index.oid,
        schema: &index.on.name.schema,
        name: index.name.clone(),
        owner: &index.on.owner,
        grants: None,
        kind: "i",
        attributes: index
            .columns
            .iter()
            .map(|column| Attribute { column: &index.on.get_columns()[*column], default: None })
            .collect(),
        has_index: false,
        check_count: 0,
        is_security_barrier: false,
    });
    system.chain(catalog.list_items().filter_map(|item| describe_item(catalog, item))).chain(indexes)
}

fn build_classes(catalog: &Catalog, rows: &mut Rows<'_>) {
    let barrier_options = Row::pack([Datum::Text("security_barrier=true")]);
    for class in list_classes(catalog) {
        let access_method = match class.kind {
            "i" => BTREE_OID,
            "v" => 0,
            _ => HEAP_OID,
        };
        let access_list = class.grants.and_then(|grants| pack_access_list(class.owner, grants, RELATION_LETTERS));
        push_row!(rows, {
            oid: class.oid, relname: &*class.name, relnamespace: find_schema_oid(catalog, class.schema),
            relowner: find_role_oid(catalog, class.owner), relam: access_method, reltuples: Datum::Float(-1.0),
            relhasindex: class.has_index, relpersistence: "p", relkind: class.kind, relnatts: class.attributes.len(),
            relchecks: class.check_count, relispopulated: true, relreplident: "d", relacl: access_list.as_ref(),
            reloptions: class.is_security_barrier.then_some(&barrier_options),
        });
    }
}

fn build_attributes(catalog: &Catalog, rows: &mut Rows<'_>) {
    for class in list_classes(catalog) {
        for (Attribute { column, default }, number) in class.attributes.iter().zip(1..) {
            let scalar_type = column.scalar_type;
            push_row!(rows, {
                attrelid: class.oid, attname: &column.name, atttypid: scalar_type.get_oid(), attstattarget: -1,
                attlen: i32::from(scalar_type.get_length()), attnum: number, atttypmod: scalar_type.get_modifier(),
                attndims: i32::from(scalar_type.get_element_type().is_some()), attalign: "i", attstorage: get_storage(scalar_type),
                attcompression: "", attnotnull: !column.nullable && class.kind != "i", atthasdef: default.is_some(),
                attidentity: "", attgenerated: "", attislocal: true, attcollation: get_collation_oid(scalar_type),
            });
        }
    }
}

/// Returns the `attnum` of each of the stored `columns` of `item`. A hidden key has no number.
fn pack_attribute_numbers(item: &Item, columns: &[usize]) -> Row {
    let count_visible = |column: &usize| item.list_visible_columns().take_while(|(index, _)| index <= column).count();
    Row::pack(columns.iter().map(|column| Datum::Int(count_visible(column) as i64)))
}

fn build_indexes(catalog: &Catalog, rows: &mut Rows<'_>) {
    for index in list_indexes(catalog) {
        let (numbers, zeros) =
            (pack_attribute_numbers(index.on, index.columns), Row::pack(index.columns.iter().map(|_| Datum::Int(0))));
        push_row!(rows, {
            indexrelid: index.oid, indrelid: get_item_oid(index.on), indnatts: index.columns.len(),
            indnkeyatts: index.columns.len(), indisunique: index.is_primary, indisprimary: index.is_primary,
            indimmediate: true, indisvalid: true, indisready: true, indislive: true, indkey: &numbers,
            indcollation: &zeros, indclass: &zeros, indoption: &zeros,
        });
    }
}

fn build_constraints(catalog: &Catalog, rows: &mut Rows<'_>) {
    for constraint in list_constraints(catalog) {
        let (numbers, is_key) =
            (pack_attribute_numbers(constraint.on, &constraint.columns), constraint.index_oid.is_some());
        push_row!(rows, {
            oid: constraint.oid, conname: &*constraint.name, connamespace: find_schema_oid(catalog, &constraint.on.name.schema),
            contype: if is_key { "p" } else { "c" }, convalidated: true, conrelid: get_item_oid(constraint.on),
            conindid: constraint.index_oid.unwrap_or(0), confupdtype: " ", confdeltype: " ", confmatchtype: " ",
            conislocal: true, connoinherit: is_key, conkey: &numbers, conbin: constraint.definition.strip_prefix("CHECK "),
        });
    }
}
