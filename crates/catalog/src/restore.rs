//! The restore of a backup's catalog.
//!
//! Every item, schema and role keeps its object identifier, because rows and constants can hold one. From the
//! first step to the last, no relation can be used and only clusters can change. Each step can be repeated, so a
//! restore that failed is resumed by running it again.

use std::ops::Range;

use tidemark_expr::RelationExpr;
use tidemark_repr::{SqlError, SqlResult, SqlState, Timestamp};

use crate::*;

/// One step of a restore.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RestoreStep {
    /// Adopts the schemas, roles, clusters and identifier counters of this catalog, which has no items.
    Start(Box<Catalog>),
    /// Adds an item after its dependencies. The cluster of a view is one of the target. A table that exists
    /// adopts a longer retention.
    AddItem(Box<Item>),
    /// Makes the relations usable.
    Finish,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RestoreState {
    /// The timestamp of the backup whose restore has started and not finished.
    incomplete_backup: Option<Timestamp>,
    /// The [`Item::id_offset`] of all items. Logs can still hold the identifiers of the tables that the target has
    /// dropped, so restored items get higher ones.
    pub item_id_offset: u32,
    /// The number of restores. Each can reuse the object identifiers of dropped roles.
    pub count: u32,
    /// The items with lower identifiers come from the last backup.
    #[serde(default)]
    pub first_new_item_id: u32,
    /// The times between each backup and the end of its restore, oldest first. Tables then had only a part of their
    /// rows. A later backup copies that history, so its restore inherits the intervals.
    #[serde(default)]
    intervals: Vec<Range<Timestamp>>,
    /// The default cluster of the last backup. The target's clusters are numbered in the order in which its workers started.
    #[serde(default)]
    default_cluster: Option<ClusterId>,
    /// The times at which the restored history passes to a build with another results version.
    #[serde(default)]
    upgrades: BTreeSet<Timestamp>,
    /// The times at which a release that stored no `intervals` can have been loading the rows of a restore.
    #[serde(default)]
    pub undated_intervals: Vec<Range<Timestamp>>,
    /// See [`Catalog::get_unmarked_history_upper`].
    #[serde(default)]
    unmarked_history_upper: Timestamp,
}

impl Catalog {
    /// Returns the first step of a restore of this catalog.
    pub fn build_restore_start(&self) -> RestoreStep {
        let mut source = Self { items: OrdMap::new(), indexes: OrdMap::new(), ..self.clone() };
        (source.replacements, source.dependents) = Default::default();
        let remove_items = |schema: &Schema| Arc::new(Schema { items: OrdMap::new(), ..schema.clone() });
        source.schemas = self.list_schemas().map(|(name, schema)| (name.to_owned(), remove_items(schema))).collect();
        source.restores.default_cluster = self.get_default_cluster().map(|cluster| cluster.id);
        RestoreStep::Start(source.into())
    }

    /// Returns the cluster of a materialized view that names none: that of the last backup, or else the oldest.
    pub fn get_default_cluster(&self) -> Option<&Cluster> {
        self.restores.default_cluster.and_then(|id| self.clusters.get(&id)).or_else(|| self.clusters.values().next())
    }

    /// Fails with 55000 if the last restore has finished, so that an earlier run of it writes nothing more.
    pub fn check_restore_not_finished(&self) -> SqlResult<()> {
        if self.is_restored() && self.restores.incomplete_backup.is_none() {
            return Err(build_finished_error());
        }
        Ok(())
    }

    /// Returns whether a backup was ever restored into this catalog.
    pub fn is_restored(&self) -> bool {
        self.restores.count > 0
    }

    /// Returns a time before which `item` is not readable. The history that a restore brings precedes its creation.
    pub fn get_first_timestamp(&self, item: &Item) -> Timestamp {
        if self.is_restored_item(item) && item.get_retain_history_ms() > 0 { 0 } else { item.created_at }
    }

    /// Returns whether `item` comes from a backup, so that its `created_at` is the time of the restore.
    pub fn is_restored_item(&self, item: &Item) -> bool {
        item.id.0 < self.restores.first_new_item_id
    }

    /// Adds the times of `upgrades` to those that a restore of this catalog inherits.
    pub fn record_restored_upgrades(&mut self, upgrades: impl IntoIterator<Item = Timestamp>) {
        self.restores.upgrades.extend(upgrades);
    }

    /// Returns the time of the first upgrade after `timestamp` in the restored history.
    pub fn find_restored_upgrade_after(&self, timestamp: Timestamp) -> Option<Timestamp> {
        self.restores.upgrades.iter().copied().find(|upgraded_at| timestamp < *upgraded_at)
    }

    /// Returns whether this deployment can have served other rows for `timestamp`, from relations that were dropped
    /// before the last restore.
    pub fn is_replaced_by_restore(&self, timestamp: Timestamp) -> bool {
        self.restores.item_id_offset > 0 && self.restores.intervals.last().is_some_and(|last| timestamp < last.end)
    }

    /// Lists the times between each backup and the end of its restore. Those of an incomplete restore have no end.
    pub fn list_load_intervals(&self) -> Vec<Range<Timestamp>> {
        let incomplete = self.restores.incomplete_backup.map(|timestamp| timestamp + 1..Timestamp::MAX);
        self.restores.intervals.iter().cloned().chain(incomplete).collect()
    }

    /// Returns the time at which the last restore has finished. It is the maximum while that is incomplete, and 0 if no end
    /// is stored.
    pub fn get_last_restore_end(&self) -> Timestamp {
        self.list_load_intervals().last().map_or(0, |interval| interval.end)
    }

    /// Returns the end of the restore that can have been loading rows at `timestamp`.
    pub(crate) fn find_restore_end(&self, timestamp: Timestamp) -> Option<Timestamp> {
        let mut intervals = self.restores.intervals.iter().chain(&self.restores.undated_intervals);
        intervals.find(|interval| interval.contains(&timestamp)).map(|interval| interval.end)
    }

    /// Bounds the load of a restore whose end was not stored, and which ended before `dated_from`. That release created the
    /// tables, loaded them, and only then created the other items and allowed other DDL.
    pub(crate) fn record_undated_restore(&mut self, dated_from: Timestamp) {
        let is_restored_table =
            |item: &&Arc<Item>| item.as_table().is_some() && item.id.0 < self.restores.first_new_item_id;
        let (tables, others): (Vec<_>, Vec<_>) = self.list_items().partition(is_restored_table);
        let start = tables.iter().map(|table| table.created_at).min();
        let recorded_start = self.list_load_intervals().first().map(|interval| interval.start);
        if let Some(start) = start
            && self.restores.incomplete_backup.is_none()
            && self.find_restore_end(start).is_none()
        {
            let end = others.iter().map(|item| item.created_at).filter(|time| *time > start).fold(dated_from, Ord::min);
            self.restores.undated_intervals.push(start..end);
        }
        self.restores.unmarked_history_upper = recorded_start.or(start).unwrap_or(0);
    }

    /// Returns the time below which the history of table `collection` can contain a restore that this catalog does not
    /// record, because an earlier release has restored that history again. It is 0 for a view.
    pub fn get_unmarked_history_upper(&self, collection: CollectionId) -> Timestamp {
        let upper = self.restores.unmarked_history_upper;
        if upper > 0 && self.get_item(collection).is_some_and(|item| item.as_table().is_some()) { upper } else { 0 }
    }

    /// Returns the time from which the archives of `collection` are kept and copied if reads need them from `since`.
    /// Unmarked history expires as a whole, because its gaps are the only evidence of a restore.
    pub fn round_archive_since(&self, collection: CollectionId, since: Timestamp) -> Timestamp {
        if since < self.get_unmarked_history_upper(collection) { 0 } else { since }
    }

    pub(crate) fn list_restore_intervals(&self) -> &[Range<Timestamp>] {
        &self.restores.intervals
    }

    /// Returns a copy in which queries can be bound even if a restore is incomplete.
    pub fn without_incomplete_restore(&self) -> Self {
        let mut copy = self.clone();
        copy.restores.incomplete_backup = None;
        copy
    }

    /// Fails with 55000 between the first and the last step of a restore.
    pub fn check_no_restore(&self) -> SqlResult<()> {
        let Some(backup_timestamp) = self.restores.incomplete_backup else { return Ok(()) };
        let message = format!("the restore of the backup of timestamp {backup_timestamp} is incomplete");
        Err(build_state_error(message).with_hint("Wait for `tidemark restore`, or run it again with that backup."))
    }

    pub(crate) fn apply_restore_step(
        &mut self,
        backup_timestamp: Timestamp,
        step: &RestoreStep,
        timestamp: Timestamp,
    ) -> SqlResult<()> {
        if self.restores.incomplete_backup != Some(backup_timestamp) {
            self.check_no_restore()?;
            let RestoreStep::Start(source) = step else {
                return Err(build_finished_error());
            };
            self.check_empty()?;
            self.adopt_containers(source, backup_timestamp, timestamp)?;
        }
        match step {
            RestoreStep::Start(_) => {}
            RestoreStep::AddItem(item) => {
                // A plain view has no rows to load, and can read restored history from its original creation on.
                let is_plain_view = matches!(item.kind, ItemKind::View(_));
                let created_at = if is_plain_view { item.created_at.min(timestamp) } else { timestamp };
                let mut item = Item { created_at, ..(**item).clone() };
                set_id_offset(&mut item, self.restores.item_id_offset);
                if !self.items.contains_key(&item.id) {
                    // The history of the backup has the creation of the item.
                    self.check_new_item(&item)?;
                    self.swap_version(history::ObjectVersion::Item(item.id, Some(Arc::new(item))));
                } else if let ItemKind::Table(table) = &mut self.modify_item(item.id)?.kind {
                    table.retain_history_ms = table.retain_history_ms.max(item.get_retain_history_ms());
                }
            }
            RestoreStep::Finish => {
                self.restores.incomplete_backup = None;
                self.restores.intervals.push(backup_timestamp + 1..timestamp);
            }
        }
        Ok(())
    }

    fn check_empty(&self) -> SqlResult<()> {
        let items = self.list_items().map(|item| format!("{} {}", item.kind.get_type(), item.name));
        let schemas = self.list_schemas().filter(|(name, _)| *name != DEFAULT_SCHEMA);
        let roles = self.list_roles().filter(|(_, role)| role.oid >= FIRST_USER_OID);
        let mut objects = items
            .chain(schemas.map(|(name, _)| format!("schema {name}")))
            .chain(self.sources.list_secret_names().map(|name| format!("secret {name}")))
            .chain(self.sources.list_connections().map(|(name, _)| format!("connection {name}")))
            .chain(roles.map(|(name, _)| format!("role {name}")));
        let Some(object) = objects.next() else { return Ok(()) };
        Err(build_state_error(format!("a restore needs an empty deployment, and this one has {object}")))
    }

    fn adopt_containers(&mut self, source: &Self, backup_timestamp: Timestamp, timestamp: Timestamp) -> SqlResult<()> {
        let used_id_count = self.next_item_id - Self::default().next_item_id;
        let mut next = Self {
            next_item_id: source.next_item_id + used_id_count,
            next_oid: source.next_oid,
            restores: RestoreState {
                incomplete_backup: None,
                item_id_offset: source.restores.item_id_offset + used_id_count,
                count: self.restores.count + 1,
                first_new_item_id: source.next_item_id + used_id_count,
                intervals: source.restores.intervals.clone(),
                default_cluster: None,
                upgrades: source.restores.upgrades.clone(),
                undated_intervals: source.restores.undated_intervals.clone(),
                unmarked_history_upper: source.restores.unmarked_history_upper,
            },
            schemas: source.schemas.clone(),
            roles: source.roles.clone(),
            sources: Arc::new(self.sources.adopt_backup(&source.sources, used_id_count)),
            history: source.history.translate_for_restore(used_id_count, timestamp),
            change_times: source.change_times.clone(),
            ..self.clone()
        };
        // If the source never set or removed the superuser's password, it keeps the one that it has in the target.
        let source_role = source.require_role(DEFAULT_ROLE)?;
        if source_role.password_verifier.is_none() && !source_role.is_password_removed {
            let (role, target_role) = (next.modify_role(DEFAULT_ROLE)?, self.require_role(DEFAULT_ROLE)?);
            role.password_verifier.clone_from(&target_role.password_verifier);
            role.is_password_removed = target_role.is_password_removed;
            role.is_password_suspended = target_role.is_password_suspended;
        }
        for Cluster { name, replication_factor, .. } in source.list_clusters() {
            let replication_factor = *replication_factor;
            let operation = match next.find_cluster(name) {
                Some(cluster) => CatalogOp::AlterCluster { id: cluster.id, replication_factor },
                None => CatalogOp::CreateCluster { name: name.clone(), replication_factor, if_not_exists: false },
            };
            next.apply(&operation, timestamp)?;
        }
        let default_cluster = source.restores.default_cluster.and_then(|id| source.clusters.get(&id));
        let adopted =
            next.clusters.values().find(|cluster| default_cluster.is_some_and(|old| old.name == cluster.name));
        next.restores.default_cluster = adopted.map(|cluster| cluster.id);
        next.restores.incomplete_backup = Some(backup_timestamp);
        *self = next;
        Ok(())
    }
}

/// Changes every item identifier in `item` to that of a catalog with `id_offset`.
pub(crate) fn set_id_offset(item: &mut Item, id_offset: u32) {
    let difference = id_offset - item.id_offset;
    let translate_id = |id: CollectionId| CollectionId(id.0 + difference);
    (item.id, item.id_offset) = (translate_id(item.id), id_offset);
    item.dependencies = item.dependencies.iter().copied().map(translate_id).collect();
    item.definition_summary.iter_mut().for_each(|summary| summary.translate_ids(translate_id));
    item.list_inputs_mut()
        .iter_mut()
        .flat_map(|input| &mut input.item)
        .for_each(|input| input.id = translate_id(input.id));
    match &mut item.kind {
        ItemKind::Table(_) => {}
        ItemKind::Index(index) => index.on = translate_id(index.on),
        ItemKind::View(View { plan, .. }) | ItemKind::MaterializedView(MaterializedView { plan, .. }) => {
            plan.visit_mut(&mut |relation| {
                if let RelationExpr::Get { collection, .. } = relation {
                    *collection = translate_id(*collection);
                }
            });
        }
    }
}

fn build_finished_error() -> SqlError {
    build_state_error("another process has finished the restore".into())
}

fn build_state_error(message: String) -> SqlError {
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}
