//! The objects of the catalog.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use tidemark_expr::{Mfp, RelationExpr, ScalarExpr};
use tidemark_repr::{
    ClusterId, CollectionId, Column, Datum, LogId, Row, RowRef, TimeZone, Timestamp, compute_partition,
};

use crate::{DefinitionSummary, Revision, RowOrder, ViewEnvironment};

/// The name of an item.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QualifiedName {
    /// The schema.
    pub schema: String,
    /// The name within the schema.
    pub item: String,
}

impl fmt::Display for QualifiedName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.schema, self.item)
    }
}

/// A table, view, materialized view or index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Item {
    /// The identifier, which is never reused.
    pub id: CollectionId,
    /// What restores have added to `id`. The object identifier derives from the difference, which never changes.
    #[serde(default)]
    pub id_offset: u32,
    /// The [ordinal](Self::get_ordinal) of the view that this one replaced.
    #[serde(default)]
    pub inherited_ordinal: Option<u32>,
    /// The name.
    pub name: QualifiedName,
    /// The timestamp of the operation that created the item.
    pub created_at: Timestamp,
    /// The time of the `ALTER` that first retained its history, or the first time of a restored history. It is 0 if an
    /// earlier release did either, or if there was neither.
    #[serde(default)]
    pub retention_start: Timestamp,
    /// The time at which it got its name, or 0 if it has always had it.
    #[serde(default)]
    pub renamed_at: Timestamp,
    /// When its meaning has changed.
    #[serde(default)]
    pub revision: Revision,
    /// What a view remembers of its earlier definitions.
    #[serde(default)]
    pub definition_summary: Option<Box<DefinitionSummary>>,
    /// The owning role.
    pub owner: String,
    /// The privileges of other roles.
    pub grants: Grants,
    /// The statement that created the item. That of an altered table creates it in its current state.
    pub create_sql: String,
    /// The comment on each stored column that has one, and under `None` that on the item.
    #[serde(default)]
    pub comments: BTreeMap<Option<usize>, String>,
    /// The items that the definition names directly.
    pub dependencies: BTreeSet<CollectionId>,
    /// The definition.
    pub kind: ItemKind,
}

/// The definition of an [`Item`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ItemKind {
    /// A collection that clients write.
    Table(Table),
    /// A collection that a cluster maintains.
    MaterializedView(MaterializedView),
    /// A named query, which the binder inlines.
    View(View),
    /// A secondary index of a collection.
    Index(Index),
}

/// The kind of an [`Item`] without its definition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ItemType {
    /// A table.
    Table,
    /// A materialized view.
    MaterializedView,
    /// A view.
    View,
    /// An index.
    Index,
}

impl fmt::Display for ItemType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Table => "table",
            Self::MaterializedView => "materialized view",
            Self::View => "view",
            Self::Index => "index",
        })
    }
}

/// A table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    /// All stored columns, the hidden key included.
    pub columns: Vec<Column>,
    /// The primary key. It is never empty.
    pub key_columns: Vec<usize>,
    /// The `uuid` key column of a table that was declared without a primary key. Writers fill it.
    pub hidden_key: Option<usize>,
    /// The hashed columns, a subset of `key_columns`. Empty for an unpartitioned table.
    pub partition_columns: Vec<usize>,
    /// The number of partitions, or `None` for an unpartitioned table.
    pub partition_count: Option<u32>,
    /// The default of each column.
    pub defaults: Vec<Option<StoredExpr>>,
    /// The `CHECK` constraints.
    pub checks: Vec<Check>,
    /// The name of the primary key constraint.
    pub key_name: String,
    /// The values of the last columns for rows that were stored before `ADD COLUMN` added those columns.
    pub padding: Row,
    /// When `ADD COLUMN` added each of the last columns. An earlier release did not record that.
    #[serde(default)]
    pub column_timestamps: Vec<Timestamp>,
    /// The columns that `DROP COLUMN` has hidden. They keep their index in the stored row, which identifies a column for good.
    #[serde(default)]
    pub dropped_columns: BTreeSet<usize>,
    /// The columns that have become `NOT NULL`, and so can be NULL at earlier times.
    #[serde(default)]
    pub formerly_nullable_columns: BTreeSet<usize>,
    /// How long history stays readable.
    pub retain_history_ms: u64,
}

impl Table {
    /// Returns whether SQL can name the stored column `index`.
    pub fn is_visible(&self, index: usize) -> bool {
        self.hidden_key != Some(index) && !self.dropped_columns.contains(&index)
    }

    /// Returns the number of columns that `CREATE TABLE` defined.
    pub fn count_original_columns(&self) -> usize {
        self.columns.len() - self.padding.count_columns()
    }

    /// Returns the value of every column in `row`, which may predate some of them.
    pub fn unpack_padded_row<'a>(&'a self, row: &'a RowRef) -> Vec<Datum<'a>> {
        let mut datums = Vec::from_iter(row.iter());
        let missing_count = self.columns.len().saturating_sub(datums.len());
        datums.extend(self.padding.iter().skip(self.padding.count_columns().saturating_sub(missing_count)));
        datums.resize(self.columns.len(), Datum::Null);
        datums
    }
}

/// A bound expression with its source text.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredExpr {
    /// The expression, as bound by the session that created it.
    pub expression: ScalarExpr,
    /// The text, which each writing session binds again.
    pub sql: String,
    /// The zone of the literals in `sql`, or `None` if that must be recovered from `expression`.
    #[serde(default)]
    pub time_zone: Option<TimeZone>,
}

/// A `CHECK` constraint. A row violates it if the predicate is false; NULL passes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Check {
    /// The name of the constraint.
    pub name: String,
    /// The predicate, over the stored row.
    pub predicate: StoredExpr,
}

/// A materialized view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MaterializedView {
    /// The columns.
    pub columns: Vec<Column>,
    /// Columns that are unique by construction, and may contain NULL. Empty if the view has no key.
    pub key_columns: Vec<usize>,
    /// The unoptimized plan. It reads only tables and materialized views.
    pub plan: RelationExpr,
    /// The text of the query.
    pub query_sql: String,
    /// What `query_sql` refers to, or `None` if that must be recovered from `plan`.
    #[serde(default)]
    pub environment: Option<ViewEnvironment>,
    /// Whether the plan uses `mz_now()`, so that the view can change without a write.
    pub is_temporal: bool,
    /// The cluster that maintains the view.
    pub cluster: ClusterId,
    /// How long history stays readable.
    pub retain_history_ms: u64,
    /// The `PARTITIONS` option. Without it, the coordinator chooses the number.
    #[serde(default)]
    pub partition_count: Option<u32>,
    /// When replacements added each of the last columns. The rows of earlier times lack them.
    #[serde(default)]
    pub column_timestamps: Vec<Timestamp>,
    /// Whether some replacement has changed `key_columns`.
    #[serde(default)]
    pub has_replaced_key: bool,
}

/// A view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    /// The columns.
    pub columns: Vec<Column>,
    /// Columns that are unique by construction. Empty if the view has no key.
    pub key_columns: Vec<usize>,
    /// The unoptimized plan, with other views inlined, as bound by the session that created the view. The sort columns that are not among `columns` follow them.
    pub plan: RelationExpr,
    /// The order of the rows, by the columns of `plan`.
    #[serde(default)]
    pub order: RowOrder,
    /// The text of the query, which each reading session binds again.
    pub query_sql: String,
    /// What `query_sql` refers to, or `None` if that must be recovered from `plan`.
    #[serde(default)]
    pub environment: Option<ViewEnvironment>,
    /// Whether the view is an optimizer barrier also for roles that may read its tables.
    #[serde(default)]
    pub is_security_barrier: bool,
}

/// A secondary index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Index {
    /// The table or materialized view.
    pub on: CollectionId,
    /// The indexed columns.
    pub columns: Vec<usize>,
}

impl ItemKind {
    /// Returns the kind without the definition.
    pub fn get_type(&self) -> ItemType {
        match self {
            Self::Table(_) => ItemType::Table,
            Self::MaterializedView(_) => ItemType::MaterializedView,
            Self::View(_) => ItemType::View,
            Self::Index(_) => ItemType::Index,
        }
    }

    /// See [`Item::get_columns`].
    pub fn get_columns(&self) -> &[Column] {
        match self {
            Self::Table(Table { columns, .. })
            | Self::MaterializedView(MaterializedView { columns, .. })
            | Self::View(View { columns, .. }) => columns,
            Self::Index(_) => &[],
        }
    }
}

impl Item {
    /// Returns the number from which the object identifier derives. It survives restores and `OR REPLACE`.
    pub fn get_ordinal(&self) -> u32 {
        self.inherited_ordinal.unwrap_or(self.id.0 - self.id_offset)
    }

    /// Returns the definition if the item is a table.
    pub fn as_table(&self) -> Option<&Table> {
        match &self.kind {
            ItemKind::Table(table) => Some(table),
            _ => None,
        }
    }

    /// Returns the definition if the item is a materialized view.
    pub fn as_materialized_view(&self) -> Option<&MaterializedView> {
        match &self.kind {
            ItemKind::MaterializedView(view) => Some(view),
            _ => None,
        }
    }

    /// Returns the definition if the item is an index.
    pub fn as_index(&self) -> Option<&Index> {
        match &self.kind {
            ItemKind::Index(index) => Some(index),
            _ => None,
        }
    }

    /// Returns whether the item is a view that is not materialized.
    pub fn is_plain_view(&self) -> bool {
        matches!(self.kind, ItemKind::View(_))
    }

    /// Returns whether the item stores rows: a table or a materialized view.
    pub fn is_collection(&self) -> bool {
        matches!(self.kind, ItemKind::Table(_) | ItemKind::MaterializedView(_))
    }

    /// Returns the columns, a hidden key included. An index has none.
    pub fn get_columns(&self) -> &[Column] {
        self.kind.get_columns()
    }

    /// Returns the columns that SQL can name, each with its index in the stored row.
    pub fn list_visible_columns(&self) -> impl Iterator<Item = (usize, &Column)> {
        let is_visible = |index| self.as_table().is_none_or(|table| table.is_visible(index));
        self.get_columns().iter().enumerate().filter(move |(index, _)| is_visible(*index))
    }

    /// Returns the unique key of a collection. It is empty if there is none.
    pub fn get_key_columns(&self) -> &[usize] {
        match &self.kind {
            ItemKind::Table(table) => &table.key_columns,
            ItemKind::MaterializedView(view) => &view.key_columns,
            _ => &[],
        }
    }

    /// Returns the item without a key or a `NOT NULL` that it has lacked at some time. A dataflow may rely only on the
    /// others, because it can run at any time.
    pub fn without_changed_constraints(&self) -> Cow<'_, Self> {
        let has_changes = self.as_materialized_view().is_some_and(|view| view.has_replaced_key)
            || self.as_table().is_some_and(|table| !table.formerly_nullable_columns.is_empty());
        let mut item = Cow::Borrowed(self);
        match has_changes.then(|| &mut item.to_mut().kind) {
            Some(ItemKind::MaterializedView(view)) => view.key_columns.clear(),
            Some(ItemKind::Table(table)) => {
                table
                    .formerly_nullable_columns
                    .range(..table.columns.len())
                    .for_each(|index| table.columns[*index].nullable = true);
            }
            _ => {}
        }
        item
    }

    /// Returns the number of partitions that readers name, which is 1 unless it is a partitioned table. The clients of
    /// peeks and streams resolve the partition of a view to those of its current generation.
    pub fn get_partition_count(&self) -> u32 {
        self.as_table().and_then(|table| table.partition_count).unwrap_or(1)
    }

    /// Returns the log of the partition at `index`, or `None` if the item is no table.
    pub(crate) fn get_log(&self, index: u32) -> Option<LogId> {
        Some(self.as_table()?.partition_count.map_or(crate::metadata::Metadata::DEFAULT_LOG, |_| LogId(index + 1)))
    }

    /// Returns the only partition of a table whose rows can pass the filter of `mfp`, if that fixes its partition columns.
    pub fn find_fixed_partition(&self, mfp: &Mfp) -> Option<u32> {
        let table = self.as_table()?;
        Some(compute_partition(mfp.find_fixed_values(&table.partition_columns)?, table.partition_count?))
    }

    /// Returns the `RETAIN HISTORY` duration of a collection, or 0.
    pub fn get_retain_history_ms(&self) -> u64 {
        match &self.kind {
            ItemKind::Table(table) => table.retain_history_ms,
            ItemKind::MaterializedView(view) => view.retain_history_ms,
            _ => 0,
        }
    }

    /// Returns the plan that reads all stored columns of a collection.
    pub fn build_get(&self) -> RelationExpr {
        RelationExpr::Get {
            collection: self.id,
            arity: self.get_columns().len(),
            padding: self.as_table().map(|table| table.padding.clone()).unwrap_or_default(),
        }
    }
}

/// A namespace of items.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Schema {
    /// The object identifier in `pg_catalog`.
    pub oid: u32,
    /// The owning role.
    pub owner: String,
    /// The privileges of other roles.
    pub grants: Grants,
    /// The text of `COMMENT ON SCHEMA`.
    #[serde(default)]
    pub comment: Option<String>,
    /// The items by name.
    pub items: imbl::OrdMap<String, CollectionId>,
}

/// A pool of compute workers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cluster {
    /// The identifier.
    pub id: ClusterId,
    /// The name.
    pub name: String,
    /// The number of replicas of each view.
    pub replication_factor: u32,
}

/// A user or a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Role {
    /// The object identifier in `pg_catalog`.
    pub oid: u32,
    /// Whether the role may connect.
    pub can_login: bool,
    /// Whether the role passes every privilege check.
    pub is_superuser: bool,
    /// The SCRAM verifier in PostgreSQL's format: `SCRAM-SHA-256$iterations:salt$stored_key:server_key`.
    pub password_verifier: Option<String>,
    /// Whether the last change to the password removed it. A password file then no longer applies.
    #[serde(default)]
    pub is_password_removed: bool,
    /// Whether the password admits nobody, because an earlier release can have removed it.
    #[serde(default)]
    pub is_password_suspended: bool,
    /// Whether the role has `CREATE` on the database.
    #[serde(default)]
    pub can_create_schemas: bool,
    /// The settings with which its sessions start, by name in lower case.
    #[serde(default)]
    pub settings: BTreeMap<String, String>,
    /// The grants with which its objects start.
    #[serde(default)]
    pub default_grants: imbl::OrdSet<crate::DefaultGrant>,
    /// The roles whose privileges this role inherits.
    pub member_of: BTreeSet<String>,
}

/// A privilege on an item or a schema.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Privilege {
    /// Read or subscribe to a relation.
    Select,
    /// Insert rows into a table.
    Insert,
    /// Update rows of a table.
    Update,
    /// Delete rows of a table.
    Delete,
    /// Use the items of a schema.
    Usage,
    /// Create items in a schema.
    Create,
}

/// The privileges of each role. The name `public` stands for every role.
pub type Grants = BTreeMap<String, BTreeSet<Privilege>>;
