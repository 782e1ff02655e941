//! The limit on former definitions from which an archive is still to be computed.
//!
//! # Invariant
//!
//! The catalog discards the oldest former definition of a view at [`MAX_FORMER_DEFINITION_COUNT`]. The leader admits no
//! replacement beyond a lower limit, so no archive needs that definition. Applying a command never depends on this check.

use tidemark_repr::{CollectionId, SqlError, SqlResult, SqlState, Timestamp};
use tidemark_timeline::{CollectionGraph, Compaction, HoldKind, sort_by_dependencies};

use crate::metadata::Metadata;
use crate::replacement::MAX_FORMER_DEFINITION_COUNT;
use crate::{CatalogOp, Item};

/// The remaining former definitions are for a `DROP` and for upgrades, which are never refused.
const MAX_UNARCHIVED_DEFINITION_COUNT: usize = MAX_FORMER_DEFINITION_COUNT - 6;

impl Metadata {
    /// Fails with 54000 if `operations` replace a view that has reached the limit under the holds of `compaction`. One cut
    /// ends at most one definition of each view.
    pub fn check_unarchived_definitions(&self, compaction: &Compaction, operations: &[CatalogOp]) -> SqlResult<()> {
        for operation in operations {
            if let CatalogOp::ReplaceDefinition { id, .. } = operation
                && let Some((end, _)) =
                    self.catalog.list_former_definitions(*id).nth_back(MAX_UNARCHIVED_DEFINITION_COUNT - 1)
                && let Some(view) = self.catalog.get_item(*id)
                && self.is_needed_by_archive(compaction, *id, end)
            {
                let message = format!(
                    "retained history is still to be computed from {MAX_UNARCHIVED_DEFINITION_COUNT} former definitions of \
                     materialized view {}, which is the limit",
                    view.name
                );
                return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint(
                    "Retry once the archives of this view and of its dependents have advanced in tidemark.archives.",
                ));
            }
        }
        Ok(())
    }

    /// Returns whether the archive of `view` or of a dependent can lack a retained time at or before `end`.
    fn is_needed_by_archive(&self, compaction: &Compaction, view: CollectionId, end: Timestamp) -> bool {
        let is_lagging = |item: &Item| {
            // The hold of an archive without a file precedes the start of the retention.
            let hold = compaction.find_hold(HoldKind::Archive, item.id).unwrap_or(0);
            item.get_retain_history_ms() > 0 && hold.max(item.created_at).max(item.retention_start) <= end
        };
        let roots = self.catalog.list_collections().filter(|item| is_lagging(item)).map(|item| item.id);
        sort_by_dependencies(roots, |id| self.list_inputs(id)).contains(&view)
    }
}
