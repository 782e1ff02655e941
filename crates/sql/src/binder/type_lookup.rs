//! Recognizes a driver's lookup of types, whose rows no DDL changes.
//!
//! No DDL creates a type. A lookup also reads the schema of a type and the fields of composite types, of which there are
//! none. So each such entry of `FROM` must be filtered by an equality that leads to a row of `pg_type`.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_expr::{Comparison, ScalarExpr};

use super::scope::ScopeColumn;
use crate::logical::ColumnId;
use crate::system::SystemRelation;

/// The relations of a lookup that DDL does not change.
const CONSTANT_RELATIONS: [&str; 4] = ["pg_type", "pg_range", "pg_enum", "pg_proc"];

/// A relation and one of its columns.
type SystemColumn = (&'static str, &'static str);

/// If the first column equals the second, and DDL does not change the rows of the second, it changes neither those of the first.
const REFERENCES: [[SystemColumn; 2]; 6] = [
    [("pg_namespace", "oid"), ("pg_type", "typnamespace")],
    [("pg_namespace", "oid"), ("pg_proc", "pronamespace")],
    [("pg_class", "oid"), ("pg_type", "typrelid")],
    [("pg_class", "reltype"), ("pg_type", "oid")],
    [("pg_attribute", "attrelid"), ("pg_type", "typrelid")],
    [("pg_attribute", "attrelid"), ("pg_class", "oid")],
];

/// The system relations of a statement, and the equalities between them.
#[derive(Default)]
pub(super) struct TypeLookup {
    /// The relation of each entry of `FROM`.
    entries: Vec<&'static str>,
    /// The columns among the [`REFERENCES`], each with the index of its entry.
    columns: BTreeMap<ColumnId, (usize, SystemColumn)>,
    /// The indexes of the entries that an equality filters.
    filtered_entries: BTreeSet<usize>,
}

impl TypeLookup {
    pub fn record_entry(&mut self, relation: &'static SystemRelation, columns: &[ScopeColumn]) {
        for column in columns {
            let mut known = REFERENCES.into_iter().flatten();
            let reference = known.find(|known| *known == (relation.name, column.name.as_str()));
            self.columns.extend(reference.map(|reference| (column.id, (self.entries.len(), reference))));
        }
        self.entries.push(relation.name);
    }

    /// Records the `outputs` of a query in which no row depends on another, so that a filter above it counts.
    /// That does not hold for the columns of outer queries, which fail `is_input`.
    pub fn record_outputs(&mut self, outputs: &[(ColumnId, ScalarExpr)], is_input: impl Fn(&ColumnId) -> bool) {
        for (id, expression) in outputs {
            let source = expression
                .as_column()
                .and_then(|source_id| self.columns.get(&source_id).copied().filter(|_| is_input(&source_id)));
            self.columns.extend(source.map(|source| (*id, source)));
        }
    }

    /// Undoes [`Self::record_outputs`] for the `columns` of a query with a limit.
    pub fn remove_outputs(&mut self, columns: &[ScopeColumn]) {
        columns.iter().for_each(|column| _ = self.columns.remove(&column.id));
    }

    /// Records the `conjuncts` of a condition that removes rows of the columns for which `is_filtered` holds.
    pub fn record_filter(&mut self, conjuncts: &[ScalarExpr], is_filtered: impl Fn(&ColumnId) -> bool) {
        let equalities = conjuncts.iter().filter_map(|conjunct| match conjunct.as_comparison()? {
            (Comparison::Eq, left, right) => Some((left.as_column()?, right.as_column()?)),
            _ => None,
        });
        for (id, other_id) in equalities.flat_map(|(left, right)| [(left, right), (right, left)]) {
            if let (Some((entry, column)), Some((_, other))) = (self.columns.get(&id), self.columns.get(&other_id))
                && is_filtered(&id)
                && REFERENCES.contains(&[*column, *other])
            {
                self.filtered_entries.insert(*entry);
            }
        }
    }

    /// The [`REFERENCES`] have no cycle, so all entries lead to a constant relation if each one is filtered.
    pub fn is_lookup(&self) -> bool {
        let is_constant = |(index, name)| CONSTANT_RELATIONS.contains(name) || self.filtered_entries.contains(&index);
        self.entries.contains(&"pg_type") && self.entries.iter().enumerate().all(is_constant)
    }
}
