//! Converts the upstream's rows to changes of one table.

use std::sync::Arc;

use tidemark_catalog::Item;
use tidemark_protocol::write::{ADD_COPY, DELETE, MOVE, REMOVE_COPY, UPSERT};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Arena, Datum, Diff, RowPacker, TimeZone, decode_utf8, parse_text};

use super::messages::{OldRow, Relation, Value};
use super::object_names::ObjectNames;
use super::receiver::MAX_UNRESERVED_BYTES;
use super::schema::{TableDescription, find_scalar_type};
use crate::changes::{Changes, compute_hidden_key};
use crate::definition::truncate_name;
use crate::error::{SourceError, SourceResult, VALUE_REMEDY};

/// Errors quote at most this much of their cause, which contains the value.
const MAX_CAUSE_LENGTH: usize = 200;

pub struct RowConverter {
    item: Arc<Item>,
    /// The index of each stored column among the upstream's values, or `None` for the hidden key. It omits the last columns if the
    /// rows are older than those.
    value_indexes: Vec<Option<usize>>,
    value_count: usize,
    has_key: bool,
    /// A new key with such a character may have the text of another key.
    is_ambiguous: Option<fn(char) -> bool>,
    /// The index and the type of each value that contains names of objects.
    name_columns: Vec<(usize, String)>,
    packer: RowPacker,
    arena: Arena,
}

impl RowConverter {
    /// Creates a converter for values with the given `names`, unless those are not the first columns of `item` in some order.
    pub fn new(item: &Arc<Item>, names: &[&str]) -> Option<Self> {
        let hidden_key = item.as_table()?.hidden_key;
        let columns = item.get_columns().get(..names.len() + usize::from(hidden_key.is_some()))?;
        let value_indexes = columns.iter().enumerate().map(|(index, column)| match hidden_key == Some(index) {
            true => Some(None),
            false => names.iter().position(|name| truncate_name(name) == truncate_name(&column.name)).map(Some),
        });
        item.get_key_columns().iter().all(|index| *index < columns.len()).then_some(Self {
            item: item.clone(),
            value_indexes: value_indexes.collect::<Option<_>>()?,
            value_count: names.len(),
            has_key: hidden_key.is_none(),
            is_ambiguous: None,
            name_columns: Vec::new(),
            packer: RowPacker::new(),
            arena: Arena::new(),
        })
    }

    /// Creates a converter for the rows of `relation`, unless `item` could lose a value or miss an old key.
    pub fn for_relation(item: &Arc<Item>, description: &TableDescription, relation: &Relation) -> Option<Self> {
        let names = Vec::from_iter(relation.columns.iter().map(|column| column.name.as_str()));
        // In any other order, a name has meant another column.
        if !description.columns.get(..names.len())?.iter().map(|column| &column.name).eq(&names) {
            return None;
        }
        let name_columns = description
            .columns
            .iter()
            .enumerate()
            .filter_map(|(index, column)| Some((index, column.object_name_type.clone()?)))
            .collect();
        let converter =
            Self { is_ambiguous: description.find_key_ambiguity_test(), name_columns, ..Self::new(item, &names)? };
        let sends_keys = !relation.has_full_identity() && relation.columns.iter().any(|column| column.is_identity);
        for (index, value_index) in converter.value_indexes.iter().enumerate() {
            let Some(column) = value_index.map(|value_index| &relation.columns[value_index]) else { continue };
            let sent_type = (column.type_oid, column.type_modifier);
            let is_described =
                description.columns.iter().any(|other| other.name == column.name && other.declared_type == sent_type);
            let own_type = item.get_columns()[index].scalar_type;
            let fits_type = is_described
                || find_scalar_type(sent_type).is_some_and(|sent| tidemark_sql::is_widening(sent, own_type));
            if !fits_type || (sends_keys && item.get_key_columns().contains(&index) && !column.is_identity) {
                return None;
            }
        }
        Some(converter)
    }

    /// Appends the stored column `index` of the row with `values` to the packer. An unchanged value becomes NULL.
    fn pack_column(&mut self, index: usize, values: &[Value<'_>]) -> SourceResult<()> {
        let column = &self.item.get_columns()[index];
        let datum = match self.value_indexes[index].map(|value_index| values[value_index]) {
            Some(Value::Text(bytes)) => {
                decode_utf8(bytes).and_then(|text| parse_text(text, column.scalar_type, TimeZone::UTC, &self.arena))
            }
            Some(Value::Null | Value::Unchanged) => Ok(Datum::Null),
            None => Ok(compute_hidden_key(values.iter().map(|value| match value {
                Value::Text(bytes) => Some(*bytes),
                Value::Null | Value::Unchanged => None,
            }))),
        };
        datum.map(|datum| self.packer.push(datum)).and_then(|()| self.packer.check_size()).map_err(|error| {
            let (table, name, cause) = (&self.item.name, &column.name, &error.message);
            SourceError::new_fatal(
                format!("column \"{name}\" of {table} cannot store an upstream value: {cause:.MAX_CAUSE_LENGTH$}"),
                VALUE_REMEDY,
            )
        })
    }

    /// Starts a new row in the packer with the key of `key_values`, if any, followed by all columns of `row_values`, if any.
    fn pack_row(&mut self, key_values: Option<&[Value<'_>]>, row_values: Option<&[Value<'_>]>) -> SourceResult<()> {
        charge_rows(self.value_count);
        self.packer.clear();
        self.arena.reset();
        if let Some(values) = key_values {
            (0..self.item.get_key_columns().len())
                .try_for_each(|index| self.pack_column(self.item.get_key_columns()[index], values))?;
        }
        row_values.map_or(Ok(()), |values| {
            (0..self.value_indexes.len()).try_for_each(|index| self.pack_column(index, values))
        })
    }

    /// Adds the names of objects among the `values` of a new row to `names`. Returns false if the table needs a snapshot instead.
    pub fn record_object_names(&self, values: &[Value<'_>], names: &mut ObjectNames) -> bool {
        names.record_row(self.item.id, &self.name_columns, values)
    }

    /// Appends the insert of a row with all its `values`.
    pub fn insert_row(&mut self, values: &[Value<'_>], changes: &mut Changes) -> SourceResult<()> {
        self.pack_row(None, Some(values))?;
        self.push_packed_row(if self.has_key { UPSERT } else { ADD_COPY }, &[], changes)
    }

    fn push_packed_row(&mut self, kind: Diff, kept_columns: &[usize], changes: &mut Changes) -> SourceResult<()> {
        changes.push_change(&self.item, self.packer.as_row(), kind, kept_columns)?;
        if self.packer.as_row().as_bytes().len() > MAX_UNRESERVED_BYTES {
            (self.packer, self.arena) = (RowPacker::new(), Arena::new());
        }
        Ok(())
    }

    /// Appends one change of the stream. Returns false if the upstream has omitted a value that the table does not have either, or if
    /// the new key may collide with another.
    pub fn convert_change<'a>(
        &mut self,
        is_insert: bool,
        old_row: Option<OldRow<'a>>,
        mut new_row: Option<Vec<Value<'a>>>,
        changes: &mut Changes,
    ) -> SourceResult<bool> {
        let old_values = old_row.as_ref().map(|row| &row.values[..]);
        let has_wrong_length =
            old_values.into_iter().chain(new_row.as_deref()).any(|values| values.len() != self.value_count);
        if has_wrong_length || old_values.is_some_and(|values| values.contains(&Value::Unchanged)) {
            return Ok(false);
        }
        for (new_value, old_value) in new_row.iter_mut().flatten().zip(old_values.unwrap_or_default()) {
            if let (Value::Unchanged, Value::Text(_)) = (*new_value, old_value) {
                *new_value = *old_value;
            }
        }
        let new_values = new_row.as_deref();
        let get_value =
            |values: &[Value<'a>], index: usize| self.value_indexes[index].map(|value_index| values[value_index]);
        let is_kept =
            |index: &usize| new_values.is_some_and(|values| get_value(values, *index) == Some(Value::Unchanged));
        let kept_columns = Vec::from_iter((0..self.value_indexes.len()).filter(is_kept));
        // An update becomes an insert when its row enters a row filter.
        if (is_insert && !kept_columns.is_empty()) || self.item.get_key_columns().iter().any(is_kept) {
            return Ok(false);
        }
        if !self.has_key {
            if !is_insert && !old_row.as_ref().is_some_and(|row| row.is_complete) {
                let message = format!(
                    "{} has no key, and the upstream has sent a change without the whole old row",
                    self.item.name
                );
                return Err(SourceError::new_fatal(
                    message,
                    "Set REPLICA IDENTITY FULL upstream and run ALTER SOURCE ... REFRESH. If the upstream table has gained a key, you can \
                     instead drop the table here and run ALTER SOURCE ... ADD TABLES.",
                ));
            }
            if old_values.is_some() {
                self.pack_row(None, old_values)?;
                self.push_packed_row(REMOVE_COPY, &[], changes)?;
            }
            return new_values
                .map_or(Ok(()), |values| self.insert_row(values, changes))
                .map(|()| kept_columns.is_empty());
        }
        let has_key_of = |old: &[Value<'a>], new| {
            self.item.get_key_columns().iter().all(|index| get_value(old, *index) == get_value(new, *index))
        };
        let old_key = old_values.filter(|old| !new_values.is_some_and(|new| has_key_of(old, new)));
        // The upstream has logged another replica identity than it has announced.
        let is_null = |values, index: &usize| get_value(values, *index) == Some(Value::Null);
        if old_values.is_some_and(|values| self.item.get_key_columns().iter().any(|index| is_null(values, index))) {
            return Ok(false);
        }
        if let Some((is_ambiguous, values)) =
            self.is_ambiguous.zip(new_values).filter(|_| is_insert || old_key.is_some())
        {
            let may_collide = |index: &usize| matches!(get_value(values, *index), Some(Value::Text(bytes)) if String::from_utf8_lossy(bytes).contains(is_ambiguous));
            if self.item.get_key_columns().iter().any(may_collide) {
                return Ok(false);
            }
        }
        let steps = match old_key.is_some() && !kept_columns.is_empty() {
            true => [(old_key, new_values, MOVE), (None, None, UPSERT)],
            false => [(old_key, None, DELETE), (None, new_values, UPSERT)],
        };
        for (key_values, row_values, kind) in steps.into_iter().filter(|(key, row, _)| key.or(*row).is_some()) {
            self.pack_row(key_values, row_values)?;
            self.push_packed_row(kind, &kept_columns, changes)?;
        }
        Ok(true)
    }
}
