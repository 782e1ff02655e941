//! The collections from which a query fetches rows that its role may not see.
//!
//! The optimizer moves the role's comparisons below a barrier. Which hidden rows pass them must not show in the keys that the
//! query looks up outside the barrier, or in the conflicts of its transaction.

use std::collections::BTreeSet;

use tidemark_catalog::Catalog;
use tidemark_expr::RelationExpr;
use tidemark_repr::CollectionId;
use tidemark_sql::optimizer::is_single_scan;

/// The inputs of those barriers of a query that have a table on which the role lacks `SELECT`.
#[derive(Clone, Debug, Default)]
pub(crate) struct HiddenRows {
    pub collections: BTreeSet<CollectionId>,
    /// Those of `collections` whose hidden rows can pass the filter of their fetch, because a later operator discards them.
    pub unfiltered_collections: BTreeSet<CollectionId>,
}

impl HiddenRows {
    /// Analyzes the unoptimized `relation` for the role `user`.
    pub fn new(relation: &RelationExpr, catalog: &Catalog, user: &str) -> Self {
        let mut hidden_rows = Self::default();
        relation.visit(&mut |operator| {
            if let RelationExpr::Barrier { input, .. } = operator
                && has_hidden_tables(input, catalog, user)
            {
                hidden_rows.collections.extend(input.list_collections());
                if !is_single_scan(input) {
                    hidden_rows.unfiltered_collections.extend(input.list_collections());
                }
            }
        });
        hidden_rows
    }

    /// Treats any fetched row of `collections` as hidden.
    pub fn from_collections(collections: BTreeSet<CollectionId>) -> Self {
        Self { unfiltered_collections: collections.clone(), collections }
    }

    pub fn is_empty(&self) -> bool {
        self.collections.is_empty()
    }
}

/// Returns whether `user` lacks `SELECT` on a table that `relation` reads, directly or through materialized views.
pub(crate) fn has_hidden_tables(relation: &RelationExpr, catalog: &Catalog, user: &str) -> bool {
    relation.list_collections().into_iter().any(|id| !catalog.list_hidden_tables(user, id).is_empty())
}
