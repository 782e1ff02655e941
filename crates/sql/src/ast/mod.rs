//! The syntax tree. It represents only supported SQL: the parser refuses every other clause, so the binder cannot
//! ignore one by accident. Identifiers are already folded to lower case unless they were quoted.

mod query;
mod source;
mod statement;

use tidemark_catalog::QualifiedName;

pub(crate) use query::*;
pub(crate) use source::*;
pub(crate) use statement::*;

/// A possibly schema-qualified name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ObjectName {
    pub schema: Option<String>,
    pub name: String,
}

impl std::fmt::Display for ObjectName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match &self.schema {
            Some(schema) => write!(formatter, "{schema}.{}", self.name),
            None => formatter.write_str(&self.name),
        }
    }
}

impl From<&QualifiedName> for ObjectName {
    fn from(name: &QualifiedName) -> Self {
        Self { schema: Some(name.schema.clone()), name: name.item.clone() }
    }
}
