//! Privileges in the text format of PostgreSQL's `aclitem`: `grantee=letters/grantor`.

use tidemark_catalog::{Grants, PUBLIC_ROLE, Privilege};
use tidemark_repr::{Datum, Row};

/// The privileges on a relation with their letters, in PostgreSQL's order.
pub(super) const RELATION_LETTERS: &[(Privilege, char)] =
    &[(Privilege::Insert, 'a'), (Privilege::Select, 'r'), (Privilege::Update, 'w'), (Privilege::Delete, 'd')];
/// The same for a schema.
pub(super) const SCHEMA_LETTERS: &[(Privilege, char)] = &[(Privilege::Usage, 'U'), (Privilege::Create, 'C')];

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
