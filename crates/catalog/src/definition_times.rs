//! Since when the definitions that a query uses have been in effect.
//!
//! A query is bound in a recent catalog, also if it reads at an earlier timestamp. That is correct only if the parts of
//! the catalog that it uses existed then. Otherwise it would see a transaction's DDL without that transaction's rows.

use tidemark_repr::{SqlError, SqlResult, SqlState, Timestamp};

use crate::*;

/// The relations that a statement reads, also through plain views. Each has the number of its leading columns among
/// which are all added columns that the statement uses.
pub type UsedDefinitions = BTreeMap<CollectionId, usize>;

impl Table {
    /// Returns the timestamp at which the column `index` was added, unless it is as old as the table or that is unknown.
    pub fn find_column_timestamp(&self, index: usize) -> Option<Timestamp> {
        self.column_timestamps.get(index.checked_sub(self.columns.len() - self.column_timestamps.len())?).copied()
    }
}

impl Catalog {
    /// Returns a timestamp from which [`Self::check_definitions`] always succeeds.
    pub fn get_definition_timestamp(&self, definitions: &UsedDefinitions) -> Timestamp {
        let restore_end = self.list_restore_intervals().last().map_or(0, |interval| interval.end);
        self.list_definition_times(definitions).map(|(timestamp, ..)| timestamp).fold(restore_end, Ord::max)
    }

    /// Fails with 72000 if one of `definitions` is newer than `timestamp`, or a restore was loading their rows then.
    pub fn check_definitions(&self, definitions: &UsedDefinitions, timestamp: Timestamp) -> SqlResult<()> {
        let build_error = |cause| {
            SqlError::new(SqlState::SNAPSHOT_TOO_OLD, format!("timestamp {timestamp} is not readable: {cause}"))
        };
        let restore = self.list_restore_intervals().iter().find(|interval| interval.contains(&timestamp));
        if let Some(interval) = restore.filter(|_| !definitions.is_empty()) {
            return Err(build_error(format!("it is between a backup and the end of its restore at {}", interval.end)));
        }
        match self.list_definition_times(definitions).find(|(defined_at, ..)| *defined_at > timestamp) {
            None => Ok(()),
            Some((created_at, item, None)) => Err(build_error(format!("{} was created at {created_at}", item.name))),
            Some((added_at, item, Some(column))) => {
                let column = &item.get_columns()[column].name;
                Err(build_error(format!("column \"{column}\" of {} was added at {added_at}", item.name))
                    .with_hint("List the columns that existed at that timestamp, without * or a whole-row reference."))
            }
        }
    }

    /// Lists the time of each plain view, and of each table's last used column with its index. The since of a collection
    /// covers its creation. What a transaction's own DDL has added is not in this catalog, and is left out.
    fn list_definition_times(
        &self,
        definitions: &UsedDefinitions,
    ) -> impl Iterator<Item = (Timestamp, &Item, Option<usize>)> {
        definitions.iter().filter_map(|(id, column_count)| {
            let item: &Item = self.get_item(*id)?;
            match &item.kind {
                ItemKind::View(_) => Some((item.created_at, item, None)),
                ItemKind::Table(table) => {
                    let column = table.columns.len().min(*column_count).checked_sub(1)?;
                    Some((table.find_column_timestamp(column)?, item, Some(column)))
                }
                _ => None,
            }
        })
    }
}
