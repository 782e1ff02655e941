//! Privileges in the text format of PostgreSQL's `aclitem`: `grantee=letters/grantor`.

use tidemark_catalog::{Grants, PUBLIC_ROLE, Privilege};
use tidemark_repr::{Datum, Row};

/// The privileges on a relation with their letters, in PostgreSQL's order.
pub(super) const RELATION_LETTERS: &[(Privilege, char)] =
    &[(Privilege::Insert, 'a'), (Privilege::Select, 'r'), (Privilege::Update, 'w'), (Privilege::Delete, 'd')];
/// The same for a schema.
pub(super) const SCHEMA_LETTERS: &[(Privilege, char)] = &[(Privilege::Usage, 'U'), (Privilege::Create, 'C')];

pub(super) const DEFINITIONS: &[super::Definition] = &[super::define_relation(
    "information_schema.role_table_grants",
    "grantor name, grantee name, table_catalog name, table_schema name, table_name name, privilege_type text",
    |catalog, rows| {
        for item in catalog.list_items().filter(|item| item.as_table().is_some() || item.is_plain_view()) {
            let owned = RELATION_LETTERS.iter().map(|(privilege, _)| (&item.owner, privilege));
            let grants = item.grants.iter().filter(|(grantee, _)| **grantee != item.owner);
            for (grantee, privilege) in
                owned.chain(grants.flat_map(|(grantee, set)| set.iter().map(move |privilege| (grantee, privilege))))
            {
                if [&item.owner, grantee].iter().any(|role| catalog.has_ownership(rows.user, role)) {
                    super::push_row!(rows, {
                        grantor: &item.owner, grantee: if grantee == PUBLIC_ROLE { "PUBLIC" } else { grantee },
                        table_catalog: tidemark_catalog::DATABASE_NAME, table_schema: &item.name.schema,
                        table_name: &item.name.item, privilege_type: &format!("{privilege:?}").to_uppercase(),
                    });
                }
            }
        }
    },
)];

/// Returns the elements of `relacl` or `nspacl`, or `None` if only the owner has privileges.
pub(super) fn pack_access_list(owner: &str, grants: &Grants, letters: &[(Privilege, char)]) -> Option<Row> {
    if grants.is_empty() {
        return None;
    }
    let grantees = std::iter::once(owner).chain(grants.keys().map(String::as_str).filter(|name| *name != owner));
    let format_entry = |grantee: &str| {
        let granted = letters.iter().filter(|(privilege, _)| grantee == owner || grants[grantee].contains(privilege));
        let granted: String = granted.map(|(_, letter)| letter).collect();
        let grantee = if grantee == PUBLIC_ROLE { String::new() } else { quote_role(grantee) };
        format!("{grantee}={granted}/{}", quote_role(owner))
    };
    let entries: Vec<_> = grantees.map(format_entry).collect();
    Some(Row::pack(entries.iter().map(|entry| Datum::Text(entry))))
}

/// Unlike an identifier, a name in an `aclitem` needs no quotes for capital letters or keywords.
fn quote_role(name: &str) -> String {
    if name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_') {
        return name.to_owned();
    }
    format!("\"{}\"", name.replace('"', "\"\""))
}
