//! The relations from which privileges can be queried.

use std::collections::BTreeSet;

use tidemark_catalog::{Catalog, DefaultScope, Grants, PUBLIC_ROLE, Privilege, list_privileged_roles};

use super::access_list::{RELATION_LETTERS, SCHEMA_LETTERS, pack_access_list};
use super::{Definition, RELATIONS, Rows, SCHEMA_OIDS, define_relation, find_role_oid, get_item_oid, push_row};

/// As in `aclexplode`, this stands for `PUBLIC`.
const PUBLIC_OID: u32 = 0;

pub(super) const DEFINITIONS: &[Definition] = &[
    define_relation("tidemark.privileges", "kind text, object oid, role oid, privilege text", build_privilege_rows),
    define_relation("tidemark.inherited_roles", "member oid, role oid", |catalog, rows| {
        for (name, member) in catalog.list_roles() {
            for role in catalog.list_inherited_roles(name) {
                push_row!(rows, { member: member.oid, role: find_role_oid(catalog, role) });
            }
        }
    }),
    define_relation(
        "pg_catalog.pg_default_acl",
        "oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype char, defaclacl text[]",
        build_default_rows,
    ),
];

fn build_privilege_rows(catalog: &Catalog, rows: &mut Rows<'_>) {
    let mut push_object = |kind: &str, oid: u32, owner: &str, grants: &Grants| {
        for (privilege, _) in if kind == "schema" { SCHEMA_LETTERS } else { RELATION_LETTERS } {
            let name = &format!("{privilege:?}").to_uppercase();
            for role in BTreeSet::from_iter(list_privileged_roles(*privilege, owner, grants)) {
                let role = find_role_oid(catalog, role).unwrap_or(PUBLIC_OID);
                push_row!(rows, { kind: kind, object: oid, role: role, privilege: name });
            }
        }
    };
    let public = Grants::from_iter([(PUBLIC_ROLE.to_owned(), BTreeSet::from([Privilege::Select, Privilege::Usage]))]);
    let superuser = tidemark_catalog::DEFAULT_ROLE;
    RELATIONS.iter().for_each(|relation| push_object("relation", relation.oid, superuser, &public));
    SCHEMA_OIDS.iter().for_each(|(_, oid)| push_object("schema", *oid, superuser, &public));
    catalog.list_items().for_each(|item| push_object("relation", get_item_oid(item), &item.owner, &item.grants));
    catalog.list_schemas().for_each(|(_, schema)| push_object("schema", schema.oid, &schema.owner, &schema.grants));
    for (_, role) in catalog.list_roles().filter(|(name, _)| catalog.check_schema_creation(name).is_ok()) {
        push_row!(rows, { kind: "database", role: role.oid, privilege: "CREATE" });
    }
}

fn build_default_rows(catalog: &Catalog, rows: &mut Rows<'_>) {
    for (name, role) in catalog.list_roles() {
        for scope in BTreeSet::from_iter(role.default_grants.iter().map(|grant| grant.scope)) {
            let (schema_oid, kind, letters) = match scope {
                DefaultScope::Relations => (0, "r", RELATION_LETTERS),
                DefaultScope::RelationsInSchema(oid) => (oid, "r", RELATION_LETTERS),
                DefaultScope::Schemas => (0, "n", SCHEMA_LETTERS),
            };
            let Some(list) = pack_access_list(name, &catalog.collect_default_grants(name, &[scope]), letters) else {
                continue;
            };
            // The list of a schema only adds to the general one, so it omits the owner's entry, which is the first.
            let list = tidemark_repr::Row::pack(list.unpack().into_iter().skip((schema_oid != 0).into()));
            let oid = rows.rows.len() + 1;
            push_row!(rows, { oid: oid, defaclrole: role.oid, defaclnamespace: schema_oid, defaclobjtype: kind, defaclacl: &list });
        }
    }
}
