//! Converts records to changes of the table of a topic. A record that cannot be converted becomes a row of the error table instead, in
//! the same batch, so each record is in exactly one place or has been replaced by a later one.

use serde_json::value::RawValue;
use tidemark_catalog::{Envelope, Item};
use tidemark_protocol::write::{CLEAR, DELETE, UPSERT};
use tidemark_repr::work::{charge_work, estimate_row_work};
use tidemark_repr::{
    Arena, Column, Datum, Diff, Key, RowPacker, ScalarType, SqlError, SqlResult, TimeZone, decode_utf8, parse_text,
};

use super::json::{Object, Schema, SchemaCache, build_decoding_error};
use super::topic::Record;
use super::values::{ValueDecoder, is_unavailable};
use crate::changes::Changes;
use crate::supervisor::read_clock_us;

/// A cause can quote a value of any size.
const MAX_CAUSE_BYTES: usize = 500;
/// The error table keeps at most this much of a key or a value.
const MAX_KEPT_BYTES: usize = 16 << 20;

/// Lists the columns of an error table.
pub fn list_error_columns() -> Vec<Column> {
    use ScalarType::*;
    let columns = [
        ("partition", Int4),
        ("offset", Int8),
        ("error", Text),
        ("key", Bytea),
        ("value", Bytea),
        ("received_at", TimestampTz),
    ];
    columns.map(|(name, scalar_type)| Column::new(name, scalar_type)).into()
}

/// Returns the hidden key of the row of `record`. This is an on-disk format.
fn build_hidden_key(record: &Record) -> Datum<'static> {
    Datum::Uuid(((record.partition as u128) << 64 | record.offset as u128).to_be_bytes())
}

fn build_column_error(column: &Column, cause: &str) -> SqlError {
    build_decoding_error(format_args!("column \"{}\": {cause}", column.name))
}

/// Returns the value of `column` in `object`, or `None` if that has no such field.
fn decode_field<'a>(
    values: ValueDecoder<'a>,
    object: &Object<'a>,
    schema: Option<&Schema>,
    column: &Column,
) -> SqlResult<Option<Datum<'a>>> {
    let Some((name, json)) = object.find_field(&column.name) else { return Ok(None) };
    let result = values.decode_value(json, schema.and_then(|schema| schema.find_field(name)), column.scalar_type);
    result.map(Some).map_err(|error| build_column_error(column, &error.message))
}

pub struct Decoder<'t> {
    table: &'t Item,
    error_table: &'t Item,
    envelope: Envelope,
    key_schemas: SchemaCache,
    value_schemas: SchemaCache,
    /// The entry of the current record.
    packer: RowPacker,
    /// The columns whose values the current record omits because they are unchanged.
    kept_columns: Vec<usize>,
    /// Why the current record belongs in the error table, although its entry is applied.
    warning: Option<SqlError>,
}

impl<'t> Decoder<'t> {
    pub fn new(table: &'t Item, error_table: &'t Item, envelope: Envelope) -> Self {
        let (key_schemas, value_schemas, kept_columns, warning) = Default::default();
        Self {
            table,
            error_table,
            envelope,
            key_schemas,
            value_schemas,
            packer: RowPacker::new(),
            kept_columns,
            warning,
        }
    }

    /// Returns the changes of both tables. It fails only if those cannot be spilled.
    pub fn decode_records(mut self, records: &[Record]) -> SqlResult<Changes> {
        let (mut changes, mut arena) = (Changes::default(), Arena::new());
        for record in records {
            charge_work(estimate_row_work(self.table.get_columns().len(), record.get_byte_size()));
            arena.reset();
            self.packer.clear();
            self.kept_columns.clear();
            match self
                .decode_record(record, ValueDecoder { arena: &arena, is_debezium: self.envelope == Envelope::Debezium })
            {
                Ok(kind) => changes.push_change(self.table, self.packer.as_row(), kind, &self.kept_columns)?,
                Err(error) => self.warning = Some(error),
            }
            if let Some(error) = self.warning.take() {
                let cause = error.message[..error.message.floor_char_boundary(MAX_CAUSE_BYTES)].replace('\0', "");
                let [key, value] = [&record.key, &record.value].map(|bytes| {
                    bytes.as_ref().map_or(Datum::Null, |bytes| Datum::Bytes(&bytes[..bytes.len().min(MAX_KEPT_BYTES)]))
                });
                let (partition, offset) = (Datum::Int(record.partition as i64), Datum::Int(record.offset));
                let row = self.packer.pack([
                    partition,
                    offset,
                    Datum::Text(&cause),
                    key,
                    value,
                    Datum::TimestampTz(read_clock_us()),
                    build_hidden_key(record),
                ]);
                changes.push_change(self.error_table, row, UPSERT, &[])?;
            }
        }
        Ok(changes)
    }

    /// Packs the entry of `record`, and returns its kind.
    fn decode_record<'a>(&mut self, record: &'a Record, values: ValueDecoder<'a>) -> SqlResult<Diff> {
        let parse_object = |json| (json != "null").then(|| Object::parse_text(json)).transpose();
        let (mut object, mut schema) =
            (record.value.as_deref().map_or(Ok("null"), decode_utf8).and_then(parse_object)?, None);
        if let Some((payload, payload_schema)) =
            object.as_ref().and_then(|object| self.value_schemas.unwrap_payload(object))
        {
            (object, schema) = (parse_object(payload)?, payload_schema);
        }
        let key = match (&record.key, self.envelope) {
            (_, Envelope::None) => Some(vec![build_hidden_key(record)]),
            (Some(bytes), _) => {
                let result = decode_utf8(bytes).and_then(|text| self.decode_key(text, values));
                Some(result.map_err(|error| build_decoding_error(format_args!("in the key: {}", error.message)))?)
            }
            (None, _) => None,
        };
        match (object, self.envelope) {
            (None, Envelope::None) => Err(build_decoding_error("the record has no value")),
            (None, _) => {
                self.pack_delete(key.ok_or_else(|| build_decoding_error("the record has no key and no value"))?)
            }
            (Some(event), Envelope::Debezium) => self.decode_change_event(&event, schema.as_deref(), key, values),
            (Some(object), _) => self.pack_upsert(&object, schema.as_deref(), key, values),
        }
    }

    /// Returns the values of the primary key. `text` is an object, or for a single column also a JSON scalar or plain text.
    fn decode_key<'a>(&mut self, mut text: &'a str, values: ValueDecoder<'a>) -> SqlResult<Vec<Datum<'a>>> {
        let parse_object =
            |text: &'a str| text.trim_start().starts_with('{').then(|| Object::parse_text(text)).transpose();
        let (mut object, mut schema) = (parse_object(text)?, None);
        if let Some(payload) = object.as_ref().and_then(|object| self.key_schemas.unwrap_payload(object)) {
            (text, schema) = payload;
            object = parse_object(text)?;
        }
        let scalar_type = match (object, self.table.get_key_columns()) {
            (Some(object), _) => return self.extract_key(&object, schema.as_deref(), values),
            (None, [index]) => self.table.get_columns()[*index].scalar_type,
            (None, _) => return Err(build_decoding_error("a key of several columns must be a JSON object")),
        };
        let is_json = schema.is_some() || (text.starts_with('"') && serde_json::from_str::<&RawValue>(text).is_ok());
        let datum = match is_json {
            true => values.decode_value(text.trim_end(), schema.as_deref(), scalar_type)?,
            false => parse_text(text, scalar_type, TimeZone::UTC, values.arena)?,
        };
        if datum.is_null() { Err(build_decoding_error("the value is null")) } else { Ok(vec![datum]) }
    }

    fn extract_key<'a>(
        &self,
        object: &Object<'a>,
        schema: Option<&Schema>,
        values: ValueDecoder<'a>,
    ) -> SqlResult<Vec<Datum<'a>>> {
        let datums = self.table.get_key_columns().iter().map(|index| {
            let column = &self.table.get_columns()[*index];
            let datum = decode_field(values, object, schema, column)?.filter(|datum| !datum.is_null());
            datum.ok_or_else(|| build_column_error(column, "the value is missing or null"))
        });
        datums.collect()
    }

    fn decode_change_event<'a>(
        &mut self,
        event: &Object<'a>,
        schema: Option<&Schema>,
        key: Option<Vec<Datum<'a>>>,
        values: ValueDecoder<'a>,
    ) -> SqlResult<Diff> {
        let parse_row = |name| {
            let json = event
                .get_value(name)
                .ok_or_else(|| build_decoding_error(format_args!("the event has no \"{name}\"")))?;
            SqlResult::Ok((Object::parse_text(json)?, schema.and_then(|schema| schema.find_field(name))))
        };
        match (event.get_value("op").unwrap_or("null").trim_matches('"'), key) {
            ("t", _) => Ok(CLEAR),
            ("d", Some(key)) => self.pack_delete(key),
            ("d", None) => {
                parse_row("before").and_then(|(row, schema)| self.pack_delete(self.extract_key(&row, schema, values)?))
            }
            (operation @ ("c" | "r" | "u"), key) => {
                let kind = parse_row("after").and_then(|(row, schema)| self.pack_upsert(&row, schema, key, values))?;
                // An update of the primary key arrives as a delete and an insert, in any two partitions.
                if let Some(index) = self.kept_columns.first().filter(|_| operation != "u") {
                    let cause = "the row was stored without this value, which Debezium has omitted. Set REPLICA IDENTITY FULL upstream";
                    self.warning = Some(build_column_error(&self.table.get_columns()[*index], cause));
                }
                Ok(kind)
            }
            (operation, _) => Err(build_decoding_error(format_args!(
                "the value is no change event of Debezium: \"op\" is {operation}"
            ))),
        }
    }

    fn pack_delete(&mut self, key: Vec<Datum<'_>>) -> SqlResult<Diff> {
        self.packer.try_extend(key).map(|()| DELETE)
    }

    /// Packs the row `object`. Its key columns must agree with `key`, because a tombstone has only that.
    fn pack_upsert<'a>(
        &mut self,
        object: &Object<'a>,
        schema: Option<&Schema>,
        key: Option<Vec<Datum<'a>>>,
        values: ValueDecoder<'a>,
    ) -> SqlResult<Diff> {
        for (index, column) in self.table.get_columns().iter().enumerate() {
            let key_index = self.table.get_key_columns().iter().position(|other| *other == index);
            let key_datum = key.as_ref().zip(key_index).map(|(key, key_index)| key[key_index]);
            let is_omitted = values.is_debezium && object.get_value(&column.name).is_some_and(is_unavailable);
            let is_hidden = self.envelope == Envelope::None && key_index.is_some();
            let datum = if is_omitted || is_hidden { None } else { decode_field(values, object, schema, column)? };
            if datum.zip(key_datum).is_some_and(|(datum, key_datum)| Key::pack([datum]) != Key::pack([key_datum])) {
                return Err(build_column_error(column, "the key and the value of the record differ"));
            }
            let datum = datum.or(key_datum).unwrap_or_default();
            if datum.is_null() && !column.nullable {
                return Err(build_column_error(column, "the value is missing or null"));
            }
            self.kept_columns.extend((is_omitted && key_index.is_none()).then_some(index));
            self.packer.try_extend([datum])?;
        }
        Ok(UPSERT)
    }
}
