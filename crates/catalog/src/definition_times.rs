//! Since when the definitions that a query uses have been in effect.
//!
//! A query is bound in a recent catalog, also if it reads at an earlier timestamp. That is correct only if the parts of
//! the catalog that it uses existed then. Otherwise it would see a transaction's DDL without that transaction's rows.

use tidemark_repr::{Row, SqlError, SqlResult, SqlState, Timestamp};

use crate::*;

/// The parts of the catalog that determine the result of a statement.
#[derive(Clone, Debug, Default)]
pub struct UsedDefinitions {
    /// The relations that it reads, also through plain views. Each has the number of its leading columns among which
    /// are all added columns that the statement uses.
    pub column_counts: BTreeMap<CollectionId, usize>,
    /// The names that the search path tried before it found one of its relations.
    pub skipped_names: BTreeSet<QualifiedName>,
    /// The names that follow one of its relations in the search path, each with the schema of that relation.
    pub hidden_names: BTreeSet<(QualifiedName, String)>,
    /// The role whose privileges decide which schemas count in the search path.
    pub user: String,
    /// Its search path, if it depends on which of those schemas exist.
    pub searched_schemas: Vec<String>,
    /// Whether it depends on the existence of any schema.
    pub reads_schemas: bool,
    /// Whether it reads a system relation that any DDL can change.
    pub reads_all_objects: bool,
}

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
        let definition_times = self.list_definition_times(definitions).map(|(timestamp, ..)| timestamp);
        definition_times.fold(restore_end.max(self.get_name_timestamp(definitions)), Ord::max)
    }

    /// Returns a timestamp since which the statement's names and its reads of the catalog have had their present meaning.
    pub fn get_name_timestamp(&self, definitions: &UsedDefinitions) -> Timestamp {
        let name_times = self.list_alternative_names(definitions).map(|(timestamp, _)| timestamp);
        name_times.fold(self.get_system_timestamp(definitions), Ord::max)
    }

    /// Lists the other relations that an unqualified name can have meant, each with a timestamp since which it has not.
    fn list_alternative_names<'a>(
        &self,
        definitions: &'a UsedDefinitions,
    ) -> impl Iterator<Item = (Timestamp, &'a QualifiedName)> {
        let exists = |name: &QualifiedName| self.find_item(&name.schema, &name.item).is_some();
        let skipped = definitions.skipped_names.iter().map(move |name| {
            let revoked_at = if exists(name) { self.get_search_timestamp(&definitions.user, &name.schema) } else { 0 };
            (revoked_at.max(self.get_drop_timestamp(name)), name)
        });
        let hidden = definitions.hidden_names.iter().map(move |(name, found_schema)| {
            let dropped_at = if exists(name) { Timestamp::MAX } else { self.get_drop_timestamp(name) };
            (dropped_at.min(self.get_search_timestamp(&definitions.user, found_schema)), name)
        });
        skipped.chain(hidden)
    }

    /// Returns a name that the search path has skipped for `definitions` in an earlier catalog, and finds in this one.
    pub fn find_hiding_name<'a>(&self, definitions: &'a UsedDefinitions) -> Option<&'a QualifiedName> {
        definitions.skipped_names.iter().find(|name| {
            self.find_item(&name.schema, &name.item).is_some()
                && self.may_search_schema(&definitions.user, &name.schema)
        })
    }

    /// Returns the time of the last column that a table among `definitions` has gained through `timestamp`, or 0.
    pub fn get_last_column_timestamp(&self, definitions: &UsedDefinitions, timestamp: Timestamp) -> Timestamp {
        let tables = definitions.column_counts.keys().filter_map(|id| self.get_item(*id)?.as_table());
        let column_times = tables.flat_map(|table| &table.column_timestamps).copied();
        column_times.filter(|added_at| *added_at <= timestamp).fold(0, Ord::max)
    }

    /// Returns the time since which the statement's reads of the catalog itself have had their present results.
    fn get_system_timestamp(&self, definitions: &UsedDefinitions) -> Timestamp {
        let get_timestamp =
            |name: &String| self.get_schema_timestamp(name).max(self.get_search_timestamp(&definitions.user, name));
        let searched_at = definitions.searched_schemas.iter().map(get_timestamp).fold(0, Ord::max);
        match definitions {
            UsedDefinitions { reads_all_objects: true, .. } => self.get_change_timestamp(),
            UsedDefinitions { reads_schemas: true, .. } => self.get_schema_change_timestamp().max(searched_at),
            _ => searched_at,
        }
    }

    /// Fails with 72000 if one of `definitions` is newer than `timestamp`, or a restore was loading their rows then.
    pub fn check_definitions(&self, definitions: &UsedDefinitions, timestamp: Timestamp) -> SqlResult<()> {
        let build_error = |cause| {
            SqlError::new(SqlState::SNAPSHOT_TOO_OLD, format!("timestamp {timestamp} is not readable: {cause}"))
        };
        let restore = self.list_restore_intervals().iter().find(|interval| interval.contains(&timestamp));
        if let Some(interval) = restore.filter(|_| !definitions.column_counts.is_empty()) {
            return Err(build_error(format!("it is between a backup and the end of its restore at {}", interval.end)));
        }
        let changed_at = self.get_system_timestamp(definitions);
        if changed_at > timestamp {
            return Err(build_error(format!("the query reads the catalog, which changed at {changed_at}"))
                .with_hint("Read the system relations in a query of their own, at the current timestamp."));
        }
        if let Some((_, name)) = self.list_alternative_names(definitions).find(|(ended_at, _)| *ended_at > timestamp) {
            return Err(build_error(format!("\"{}\" can then have meant {name}, before a drop or a grant", name.item))
                .with_hint("Qualify the name with its schema."));
        }
        match self.list_definition_times(definitions).find(|(defined_at, ..)| *defined_at > timestamp) {
            None => Ok(()),
            Some((created_at, item, None)) => Err(build_error(format!("{} was created at {created_at}", item.name))),
            Some((added_at, item, Some(column))) => {
                let column = &item.get_columns()[column].name;
                Err(build_error(format!("column \"{column}\" of {} was added at {added_at}", item.name))
                    .with_hint("Use only the columns that existed at that timestamp, or a later timestamp."))
            }
        }
    }

    /// Returns a copy in which the tables among `definitions` have only the columns that they had at `timestamp`.
    pub fn remove_later_columns(&self, definitions: &UsedDefinitions, timestamp: Timestamp) -> Self {
        let mut earlier = self.clone();
        for id in definitions.column_counts.keys() {
            let Some(ItemKind::Table(table)) = earlier.items.get_mut(id).map(|item| &mut Arc::make_mut(item).kind)
            else {
                continue;
            };
            let later_count = table.column_timestamps.iter().filter(|added_at| **added_at > timestamp).count();
            let column_count = table.columns.len() - later_count;
            table.columns.truncate(column_count);
            table.defaults.truncate(column_count);
            table.column_timestamps.truncate(table.column_timestamps.len() - later_count);
            table.padding = Row::pack(table.padding.iter().take(table.padding.iter().count() - later_count));
            let indexes =
                self.list_indexes(*id).filter(|(_, index)| index.columns.iter().all(|key| *key < column_count));
            earlier.indexes.insert(*id, Arc::new(indexes.map(|(item, _)| item.id).collect()));
        }
        earlier
    }

    /// Returns `definitions` with those below each of their materialized views that the `committed` catalog lacks. Such a
    /// view is computed at the timestamp of its transaction, and counts as using every column of its inputs.
    pub fn expand_uncommitted_views(&self, definitions: &UsedDefinitions, committed: &Self) -> UsedDefinitions {
        let is_uncommitted = |item: &Item| committed.get_item(item.id).is_none();
        let is_computed = |item: &Item| !item.is_collection() || is_uncommitted(item);
        let items = definitions.column_counts.keys().filter_map(|id| self.get_item(*id));
        let views = items.filter(|item| item.as_materialized_view().is_some() && is_uncommitted(item));
        let inputs = views.flat_map(|view| self.list_reachable_items(view.id, is_computed));
        let mut expanded = definitions.clone();
        expanded.column_counts.extend(inputs.map(|input| (input.id, usize::MAX)));
        expanded
    }

    /// Lists the time of each plain view, and of each table's last used column with its index. The since of a collection
    /// covers its creation. What a transaction's own DDL has added is not in this catalog, and is left out.
    fn list_definition_times(
        &self,
        definitions: &UsedDefinitions,
    ) -> impl Iterator<Item = (Timestamp, &Item, Option<usize>)> {
        definitions.column_counts.iter().filter_map(|(id, column_count)| {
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
