//! Conversion of SQL values to `json` and `jsonb`, for functions and aggregates.

use serde::{Deserialize, Serialize};
use tidemark_repr::memory::check_growth;
use tidemark_repr::work::charge_work;
use tidemark_repr::{Arena, Datum, RowRef, ScalarType, SqlResult, TimeZone, jsonb, record, try_to_text};

use super::{check_value_size, report_invalid_parameter};
use crate::cost::{CALL_WORK, charge_bytes};

/// One of the two JSON types.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum JsonType {
    /// Keeps key order, duplicate keys and whitespace.
    Json,
    /// Is always normalized.
    Jsonb,
}

/// The whitespace in a `json` container, which in PostgreSQL depends on the function that builds it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Spacing {
    /// `{"a":1,"b":2}`, as from `to_json`.
    Compact,
    /// `{"a" : 1, "b" : 2}`, as from `json_build_object`.
    Spaced,
    /// `{ "a" : 1, "b" : 2 }`, as from `json_object_agg`.
    Padded,
}

impl Spacing {
    /// Returns the comma, the colon and the text next to each brace.
    fn get_punctuation(self) -> (&'static str, &'static str, &'static str) {
        match self {
            Self::Compact => (",", ":", ""),
            Self::Spaced => (", ", " : ", ""),
            Self::Padded => (", ", " : ", " "),
        }
    }
}

impl JsonType {
    pub fn wrap_document(self, document: Option<&str>) -> Datum<'_> {
        document.map(if self == Self::Json { Datum::Json } else { Datum::Jsonb }).into()
    }

    /// Checks the limits of a new `document` and copies it into `arena`.
    pub(super) fn store_document<'a>(self, document: &str, arena: &'a Arena) -> SqlResult<Datum<'a>> {
        check_value_size(document.len())?;
        charge_bytes(document.len());
        jsonb::check_depth(document)?;
        Ok(self.wrap_document(Some(arena.store_text(document))))
    }

    pub(super) fn build_array(self, elements: Vec<String>, spacing: Spacing) -> String {
        match self {
            Self::Jsonb => jsonb::build_array(elements),
            Self::Json => format!("[{}]", elements.join(spacing.get_punctuation().0)),
        }
    }

    /// Builds an object of decoded keys and their values.
    pub(super) fn build_object(self, members: Vec<(String, String)>, spacing: Spacing) -> String {
        if self == Self::Jsonb {
            return jsonb::build_object(members);
        }
        let (comma, colon, padding) = spacing.get_punctuation();
        let members: Vec<_> = members.iter().map(|(key, value)| jsonb::encode_string(key) + colon + value).collect();
        format!("{{{padding}{}{padding}}}", members.join(comma))
    }

    /// Implements `to_json` and `to_jsonb`.
    pub(super) fn convert_value(self, datum: Datum<'_>, scalar_type: ScalarType, zone: TimeZone) -> SqlResult<String> {
        let format_text = || try_to_text(datum, scalar_type, zone);
        Ok(match datum {
            Datum::Null => "null".to_owned(),
            Datum::Bool(value) => value.to_string(),
            Datum::Json(text) if self == Self::Jsonb => jsonb::normalize(text)?,
            Datum::Json(_) | Datum::Jsonb(_) => format_text()?,
            Datum::Int(_) | Datum::Float(_) | Datum::Numeric(_) if !scalar_type.is_oid() => {
                let text = format_text()?;
                match (jsonb::normalize(&text), self) {
                    (Ok(normalized), Self::Jsonb) => normalized,
                    (Ok(_), Self::Json) => text,
                    // JSON has no NaN and no infinities.
                    (Err(_), _) => jsonb::encode_string(&text),
                }
            }
            Datum::Timestamp(_) | Datum::TimestampTz(_) => jsonb::encode_string(&convert_to_iso_8601(&format_text()?)),
            Datum::Array(fields) if scalar_type == ScalarType::Record => {
                let members =
                    fields.iter().map(record::unpack_printable_field).zip(1..).map(|((value, field_type), number)| {
                        Ok((format!("f{number}"), self.convert_value(value, field_type, zone)?))
                    });
                self.build_object(collect_members(members)?, Spacing::Compact)
            }
            Datum::Array(elements) => {
                let element_type = scalar_type.get_element_type().unwrap_or(ScalarType::Unknown);
                let elements = elements.iter().map(|element| self.convert_value(element, element_type, zone));
                self.build_array(collect_elements(elements)?, Spacing::Compact)
            }
            _ => jsonb::encode_string(&format_text()?),
        })
    }

    /// Returns the decoded object key that stands for `datum`.
    pub(super) fn convert_key(datum: Datum<'_>, scalar_type: ScalarType, zone: TimeZone) -> SqlResult<String> {
        match datum {
            Datum::Null | Datum::Json(_) | Datum::Jsonb(_) | Datum::Array(_) => {
                Err(report_invalid_parameter("a JSON object key must be a scalar that is not null"))
            }
            _ => Ok(jsonb::decode_text(&Self::Json.convert_value(datum, scalar_type, zone)?).into_owned()),
        }
    }
}

/// Collects the `parts` of a container, and stops as soon as their sizes exceed that of a value.
fn collect_parts<T>(parts: impl Iterator<Item = SqlResult<T>>, measure_part: fn(&T) -> usize) -> SqlResult<Vec<T>> {
    let (mut byte_count, mut list_bytes) = (0, 0);
    let check_part = |part: SqlResult<T>| {
        let part = part?;
        charge_work(CALL_WORK);
        charge_bytes(measure_part(&part));
        byte_count += measure_part(&part);
        list_bytes += size_of::<T>();
        check_growth(list_bytes);
        check_value_size(byte_count).map(|()| part)
    };
    parts.map(check_part).collect()
}

pub(super) fn collect_elements(elements: impl Iterator<Item = SqlResult<String>>) -> SqlResult<Vec<String>> {
    collect_parts(elements, String::len)
}

pub(super) fn collect_members(
    members: impl Iterator<Item = SqlResult<(String, String)>>,
) -> SqlResult<Vec<(String, String)>> {
    collect_parts(members, |(key, value)| key.len() + value.len())
}

/// Rewrites the text output of a timestamp with a `T`, and with minutes in its offset.
fn convert_to_iso_8601(timestamp: &str) -> String {
    let mut text = timestamp.replacen(' ', "T", 1);
    let end = text.strip_suffix(" BC").unwrap_or(&text).len();
    if text[..end - 2].ends_with(['+', '-']) {
        text.insert_str(end, ":00");
    }
    text
}

/// `json_agg`, `json_object_agg` or one of their `jsonb` forms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JsonAggregate {
    pub(crate) json_type: JsonType,
    /// The type of the keys, if the result is an object.
    pub(crate) key_type: Option<ScalarType>,
    pub(crate) value_type: ScalarType,
    pub(crate) zone: TimeZone,
}

impl JsonAggregate {
    /// Returns the result for the arguments in `rows`, in their order.
    pub(crate) fn collect_rows<'a>(self, rows: &[&RowRef], arena: &'a Arena) -> SqlResult<Datum<'a>> {
        let Self { json_type, value_type, zone, .. } = self;
        let Some(key_type) = self.key_type else {
            return json_type.store_document(&self.build_array(rows)?, arena);
        };
        let members = rows.iter().map(|row| {
            let key = JsonType::convert_key(row.get_datum(0), key_type, zone)?;
            Ok((key, json_type.convert_value(row.get_datum(1), value_type, zone)?))
        });
        json_type.store_document(&json_type.build_object(collect_members(members)?, Spacing::Padded), arena)
    }

    fn build_array(self, rows: &[&RowRef]) -> SqlResult<String> {
        let is_composite = self.value_type == ScalarType::Record || self.value_type.get_element_type().is_some();
        let elements = rows.iter().map(|row| row.get_datum(0)).enumerate().map(|(index, value)| {
            let mut element = self.json_type.convert_value(value, self.value_type, self.zone)?;
            // `json_agg` starts a line for each row or array after the first.
            if self.json_type == JsonType::Json && is_composite && !value.is_null() && index > 0 {
                element.insert_str(0, "\n ");
            }
            Ok(element)
        });
        Ok(self.json_type.build_array(collect_elements(elements)?, Spacing::Spaced))
    }
}
