//! What the upstream's catalog says about a publication, and what a change of that means for the tables that follow it.
//!
//! Much DDL changes rows without sending anything: a rewrite, a change of partitions or of the publication, or a renamed enum label.
//! Each leaves a trace in the description, also if it was reverted: the description has the versions of catalog rows, and not only their
//! content. Unless a difference is known to leave all rows as they were, the table needs a new snapshot.

use std::collections::{BTreeMap, BTreeSet};

use postgres_protocol::escape::escape_literal;
use serde::{Deserialize, Serialize};
use tidemark_catalog::{CatalogOp, Item, QualifiedName};
use tidemark_repr::{Arena, Column, Datum, Row, ScalarType, SqlResult, TimeZone, parse_text};

use super::client::{Client, build_connection_error};
use super::filter_traces::{FilterTraces, fetch_invisible_rows};
use crate::definition::{TableLayout, truncate_name};
use crate::error::{SourceError, SourceResult};

/// Lower object identifiers mean the same type in every database.
const FIRST_UNSTABLE_OID: u32 = 10_000;

/// The object identifier and the modifier of an upstream type.
pub type UpstreamType = (u32, i32);

/// The result of `describe.sql`.
#[derive(Deserialize)]
pub struct Publication {
    oid: u32,
    publishes_all_changes: bool,
    pub tables: Vec<TableDescription>,
}

/// A published table. The catalog stores it as JSON, so a new field needs a default.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableDescription {
    /// A table whose description has an earlier format may have missed changes, so it needs a snapshot.
    #[serde(default)]
    format: u32,
    pub name: QualifiedName,
    pub oid: u32,
    pub is_partitioned: bool,
    pub row_filter: Option<String>,
    /// Identifies the versions of the catalog rows through which the table is published.
    memberships: Vec<u32>,
    /// Identifies the versions of the catalog rows that attach its partitions, and that attach it to its ancestors.
    #[serde(default)]
    attachment_version: Option<String>,
    /// Identifies the versions of the indexes that its partitions use as their replica identity, if it has a column list. Without
    /// one, the `Relation` messages show another identity.
    #[serde(default)]
    identity_version: Option<String>,
    /// Changes if a table with a row filter moves to another schema, whose publication would suspend the filter.
    #[serde(default)]
    filter_version: Option<String>,
    #[serde(default)]
    pub filter_traces: FilterTraces,
    /// The name of the table itself or of a partition, if that is unlogged or foreign.
    #[serde(default)]
    unlogged_member: Option<String>,
    /// The encoding of the database.
    #[serde(default)]
    encoding: String,
    /// The `relfilenode` of the table, or of each of its partitions.
    pub files: BTreeMap<u32, u32>,
    /// The transaction that last changed the table's row of `pg_class`, unless it may have rewritten rows.
    pub last_transaction_id: Option<u32>,
    has_mixed_identities: bool,
    /// The index of the replica identity, or else the primary key unless that is deferrable.
    key_index: Option<u32>,
    key_names: Vec<String>,
    /// It includes dropped and unpublished columns.
    attribute_count: usize,
    pub columns: Vec<ColumnDescription>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnDescription {
    pub number: usize,
    pub name: String,
    pub declared_type: UpstreamType,
    /// It differs from `declared_type` for a domain.
    base_type: UpstreamType,
    /// The transaction that last changed its row of `pg_attribute`.
    #[serde(default)]
    version: u32,
    /// Covers what decides the text of its values: enum labels, attributes of composite types, names of objects and the currency.
    #[serde(default)]
    type_version: Option<String>,
    /// The name of its type in SQL, if the values contain names of objects.
    #[serde(default)]
    pub object_name_type: Option<String>,
    /// Whether different values can have one text, as two functions of one name have as a `regproc`.
    #[serde(default)]
    has_overloaded_names: bool,
    /// The value in the rows that are older than the column, until the table is rewritten.
    missing_value: Option<String>,
}

/// Returns Tidemark's equivalent of an upstream type, if it has one.
pub fn find_scalar_type((oid, modifier): UpstreamType) -> Option<ScalarType> {
    let base = ScalarType::from_oid(oid).filter(|base| oid < FIRST_UNSTABLE_OID && !base.has_object_names())?;
    Some(match base.with_modifier(modifier) {
        // The scale can also be negative.
        ScalarType::Numeric(Some((precision, scale))) if u16::from(scale) > precision => base,
        modified => Some(modified).filter(|modified| modified.get_modifier() == modifier).unwrap_or(base),
    })
}

/// Returns whether the stored values of `old` print without their trailing spaces as `new`. Only the length restores those.
fn loses_padding(old: ScalarType, new: ScalarType) -> bool {
    let [old, new] = [old, new].map(|scalar_type| scalar_type.get_element_type().unwrap_or(scalar_type));
    matches!((old, new), (ScalarType::Char(Some(_)), ScalarType::Char(None)))
}

/// Returns a test for the characters that have several codes in `encoding`, or `None` if its conversion to UTF-8 is injective.
fn find_ambiguity_test(encoding: &str) -> Option<fn(char) -> bool> {
    match encoding {
        // The extensions of NEC and IBM repeat these.
        "EUC_JP" => Some(|character| "№℡ⅠⅡⅢⅣⅤⅥⅦⅧⅨⅩ√∠∩∪∫∵≒≡⊥㈱".contains(character)),
        // These have their own codes, and are also part of codes for two characters.
        "EUC_JIS_2004" => Some(|character| matches!(character, '\u{2e5}' | '\u{2e9}' | '\u{300}' | '\u{301}')),
        // The whole first plane has a short and a long form.
        "EUC_TW" => Some(|character| !character.is_ascii()),
        _ => None,
    }
}

impl ColumnDescription {
    fn to_column(&self) -> Column {
        Column::new(truncate_name(&self.name), find_scalar_type(self.base_type).unwrap_or(ScalarType::Text))
    }
}

impl Publication {
    /// Reads the publication `name` in the snapshot of `client`.
    pub async fn fetch_description(client: &mut Client, name: &str) -> SourceResult<Self> {
        let (_comment, query) = include_str!("describe.sql").split_once('\n').expect("the file starts with a comment");
        let Some([json]) = client.query_optional_row(&query.replace("$1", &escape_literal(name))).await? else {
            let remedy = "Create it upstream. An existing source then needs ALTER SOURCE ... REFRESH.";
            return Err(SourceError::new_fatal(format!("the upstream has no publication \"{name}\""), remedy));
        };
        let publication: Self = serde_json::from_str(&json).map_err(build_connection_error)?;
        if !publication.publishes_all_changes {
            let remedy = "Set publish = 'insert, update, delete, truncate' upstream. An existing source then needs ALTER SOURCE ... RESUME.";
            return Err(SourceError::new_fatal(
                format!("the publication \"{name}\" omits some kinds of changes"),
                remedy,
            ));
        }
        Ok(publication)
    }

    /// Completes the description with the invisible catalog rows. `client` must not be in a transaction.
    pub async fn add_invisible_rows(mut self, client: &mut Client) -> SqlResult<Self> {
        let traces = self.tables.iter_mut().map(|table| &mut table.filter_traces).collect();
        fetch_invisible_rows(client, self.oid, traces).await?;
        Ok(self)
    }

    /// Completes the description with the invisible catalog rows of `earlier`.
    pub fn copy_invisible_rows(&mut self, earlier: &Self) {
        let rows =
            BTreeMap::from_iter(earlier.tables.iter().map(|table| (table.oid, table.filter_traces.invisible_rows)));
        for table in &mut self.tables {
            table.filter_traces.invisible_rows = rows.get(&table.oid).copied().unwrap_or_default();
        }
    }

    pub fn require_table(&self, name: &QualifiedName) -> SourceResult<&TableDescription> {
        self.tables.iter().find(|table| table.name == *name).ok_or_else(|| {
            let remedy = "Publish it again, or drop its table here. Then run ALTER SOURCE ... RESUME.";
            SourceError::new_fatal(
                format!("the upstream table {name} was dropped, renamed or removed from the publication"),
                remedy,
            )
        })
    }
}

impl TableDescription {
    /// Returns the layout of a new table for this one. Only key columns are `NOT NULL`, because the stream does not show when the
    /// upstream drops that constraint.
    pub fn build_layout(&self) -> SourceResult<TableLayout> {
        if self.has_mixed_identities {
            // The stream would send NULL for the columns that a partition does not log.
            let message =
                format!("the upstream table {} and its partitions differ in their replica identity", self.name);
            let remedy = "Give all the same primary key and REPLICA IDENTITY. An existing source then needs ALTER SOURCE ... RESUME.";
            return Err(SourceError::new_fatal(message, remedy));
        }
        if let Some(member) = &self.unlogged_member {
            let message =
                format!("the upstream sends no changes of \"{member}\", an unlogged or foreign part of {}", self.name);
            let remedy = "Run ALTER TABLE ... SET LOGGED upstream, or detach it. An existing source then needs ALTER SOURCE ... RESUME.";
            return Err(SourceError::new_fatal(message, remedy));
        }
        let mut names = BTreeSet::new();
        if let Some(column) = self.columns.iter().find(|column| !names.insert(truncate_name(&column.name))) {
            let name = truncate_name(&column.name);
            let message = format!(
                "the names of two columns of the upstream table {} are both truncated to \"{name}\"",
                self.name
            );
            let remedy = "Rename one upstream. An existing source then needs ALTER SOURCE ... RESUME.";
            return Err(SourceError::new_fatal(message, remedy));
        }
        let find_column =
            |name: &String| self.columns.iter().position(|column| column.name == *name && !column.has_overloaded_names);
        let key_columns = self.key_names.iter().map(find_column).collect::<Option<_>>().unwrap_or_default();
        Ok(TableLayout { columns: self.columns.iter().map(ColumnDescription::to_column).collect(), key_columns })
    }

    /// Returns a test for the characters through which different keys of the upstream can have one text in UTF-8, if there are any.
    pub fn find_key_ambiguity_test(&self) -> Option<fn(char) -> bool> {
        use ScalarType::{Int2, Int4, Int8, Uuid};
        let mut key_columns = self.columns.iter().filter(|column| self.key_names.contains(&column.name));
        let may_have_text =
            key_columns.any(|column| !matches!(find_scalar_type(column.base_type), Some(Int2 | Int4 | Int8 | Uuid)));
        find_ambiguity_test(&self.encoding).filter(|_| may_have_text)
    }

    pub fn get_key_names(&self) -> &[String] {
        &self.key_names
    }

    /// Returns whether the stream has all changes of the rows of `item` between this description and `later`. `truncation` is the last
    /// transaction in the stream that has truncated the table.
    pub fn is_continued_by(&self, later: &Self, item: &Item, truncation: Option<u32>) -> bool {
        let Some((kept_columns, added_columns)) = later.columns.split_at_checked(self.columns.len()) else {
            return false;
        };
        // A type changes without a rewrite only if all values keep their bytes, which fixes the text of a known type.
        let is_same_column = |(old, new): (&ColumnDescription, &ColumnDescription)| {
            let types = find_scalar_type(old.base_type).zip(find_scalar_type(new.base_type));
            let are_types_known = types.is_some_and(|(old, new)| !loses_padding(old, new));
            (old.number, &old.name, &old.type_version) == (new.number, &new.name, &new.type_version)
                && (old.base_type == new.base_type || are_types_known)
        };
        // Each partition has its own missing values, and the hidden key of a row depends on all its columns. The stream may have printed
        // the values of an added column under any earlier version of its type.
        let are_added_values_known = !self.is_partitioned
            && item.as_table().is_some_and(|table| table.hidden_key.is_none())
            && added_columns.iter().all(|column| column.type_version.is_none())
            && added_columns.iter().map(|column| column.number).eq(self.attribute_count + 1..=later.attribute_count);
        // A rewrite that changes values also changes the version of a column.
        let is_only_truncated = !self.is_partitioned
            && truncation.is_some()
            && truncation == later.last_transaction_id
            && self.columns == later.columns;
        (self.format, self.oid, &self.row_filter, &self.memberships, &self.attachment_version, self.key_index)
            == (
                later.format,
                later.oid,
                &later.row_filter,
                &later.memberships,
                &later.attachment_version,
                later.key_index,
            )
            && (&self.identity_version, &self.filter_version) == (&later.identity_version, &later.filter_version)
            && self.filter_traces.is_continued_by(&later.filter_traces)
            && (self.files == later.files || is_only_truncated)
            && self.columns.iter().zip(kept_columns).all(is_same_column)
            && (added_columns.is_empty() || are_added_values_known)
    }

    /// Returns whether the values of a snapshot have had one text until `later`, except for the names of objects. The upstream prints
    /// them with its current catalog, whatever the snapshot.
    pub fn has_type_versions_of(&self, later: &Self) -> bool {
        let columns = self.columns.iter().zip(&later.columns);
        columns.filter(|(old, _)| old.object_name_type.is_none()).all(|(old, new)| old.type_version == new.type_version)
    }

    /// Returns the DDL that gives `item` the columns of this table, or fails if that would break its readers.
    pub fn plan_alterations(&self, item: &Item) -> SourceResult<Vec<CatalogOp>> {
        let report = |change: String| {
            let remedy = "Undo that upstream and run ALTER SOURCE ... RESUME, or drop the table here and run ALTER SOURCE ... ADD TABLES.";
            SourceError::new_fatal(
                format!("the upstream table {} has an incompatible schema: {change}", self.name),
                remedy,
            )
        };
        let TableLayout { columns, key_columns } = self.build_layout()?;
        let original = item.as_table().expect("a source has only tables");
        let own_key = original.key_columns.iter();
        // Without a key, the table can follow any upstream table that logs whole rows.
        if original.hidden_key.is_none()
            && !own_key
                .map(|index| truncate_name(&original.columns[*index].name))
                .eq(key_columns.iter().map(|index| columns[*index].name.as_str()))
        {
            let own_names =
                Vec::from_iter(original.key_columns.iter().map(|index| truncate_name(&original.columns[*index].name)));
            if self.key_names.iter().eq(&own_names) {
                let message = format!(
                    "the key of the upstream table {} has a regproc or regoper column, whose text is not unique",
                    self.name
                );
                let remedy =
                    "Set REPLICA IDENTITY FULL upstream, drop the table here and run ALTER SOURCE ... ADD TABLES.";
                return Err(SourceError::new_fatal(message, remedy));
            }
            return Err(report("its primary key or replica identity has changed".into()));
        }
        let mut table = original.clone();
        for (index, Column { name, scalar_type: old_type, .. }) in item.list_visible_columns() {
            let column = columns.iter().find(|column| column.name == truncate_name(name));
            let new_type =
                column.ok_or_else(|| report(format!("column \"{name}\" was dropped or renamed")))?.scalar_type;
            let new_type = match (*old_type, new_type) {
                // The rows of earlier times keep their scale.
                (old @ ScalarType::Numeric(_), new @ ScalarType::Numeric(_))
                    if !tidemark_sql::is_widening(old, new) =>
                {
                    ScalarType::Numeric(None)
                }
                (old @ (ScalarType::Interval | ScalarType::QualifiedInterval(_)), ScalarType::QualifiedInterval(_))
                    if old != new_type =>
                {
                    ScalarType::Interval
                }
                _ => new_type,
            };
            if !tidemark_sql::is_wider_type(*old_type, new_type) {
                return Err(report(format!("column \"{name}\" has changed from {old_type} to {new_type}")));
            }
            table.columns[index].scalar_type = new_type;
        }
        let mut operations =
            Vec::from_iter((table != *original).then(|| CatalogOp::AlterTable { id: item.id, table: table.into() }));
        for (column, description) in columns.into_iter().zip(&self.columns) {
            if item.list_visible_columns().all(|(_, own)| truncate_name(&own.name) != column.name) {
                let arena = Arena::new();
                let parse_value = |text| parse_text(text, column.scalar_type, TimeZone::UTC, &arena);
                let value = description.missing_value.as_deref().map_or(Ok(Datum::Null), parse_value);
                let existing_value = Row::pack([value.map_err(|error| report(error.message.clone()))?]);
                operations.push(CatalogOp::AddColumn { table: item.id, column, default: None, existing_value });
            }
        }
        Ok(operations)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_catalog::{Catalog, DEFAULT_SCHEMA, build_source_table};

    use super::*;

    /// As commit 86331099 stored it.
    const EARLIER_DESCRIPTION: &str = r#"{"name": {"schema": "public", "item": "docks"}, "oid": 16384, "is_partitioned": false,
        "row_filter": null, "memberships": [730], "object_name_hash": null, "files": {"16384": 16384}, "last_transaction_id": null,
        "has_mixed_identities": false, "key_index": 16387, "key_names": ["id"], "attribute_count": 1,
        "columns": [{"number": 1, "name": "id", "declared_type": [23, -1], "base_type": [23, -1], "missing_value": null}]}"#;

    #[test]
    fn a_table_that_an_earlier_release_has_loaded_needs_a_snapshot() {
        let earlier: TableDescription = serde_json::from_str(EARLIER_DESCRIPTION).unwrap();
        let (current, mut catalog) = (TableDescription { format: 1, ..earlier.clone() }, Catalog::default());
        let TableLayout { columns, key_columns } = current.build_layout().unwrap();
        catalog.apply(&build_source_table(&current.name, "postgres", columns, key_columns).unwrap(), 0).unwrap();
        let item = catalog.find_item(DEFAULT_SCHEMA, "docks").unwrap();
        assert!(current.is_continued_by(&current, item, None));
        assert!(!earlier.is_continued_by(&current, item, None));
    }

    #[test]
    fn a_key_that_an_earlier_release_has_accepted_is_refused_with_its_cause() {
        let (mut description, mut catalog) =
            (serde_json::from_str::<TableDescription>(EARLIER_DESCRIPTION).unwrap(), Catalog::default());
        let TableLayout { columns, key_columns } = description.build_layout().unwrap();
        catalog.apply(&build_source_table(&description.name, "postgres", columns, key_columns).unwrap(), 0).unwrap();
        description.columns[0].has_overloaded_names = true;
        let error = description.plan_alterations(catalog.find_item(DEFAULT_SCHEMA, "docks").unwrap()).unwrap_err();
        assert!(format!("{error:?}").contains("has a regproc or regoper column"), "{error:?}");
    }
}
