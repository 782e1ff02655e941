//! Converts JSON values to datums. A value whose meaning is not certain is an error: a number is a time only if a schema names its unit.

use std::collections::BTreeMap;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use num_bigint::BigInt;
use serde::Deserialize;
use serde_json::value::RawValue;
use tidemark_repr::datetime::{DAY_US, check_date, check_timestamp};
use tidemark_repr::{Arena, Datum, Interval, ScalarType, SqlResult, TimeZone, apply_modifier, decode_utf8, parse_text};

use super::json::{Schema, build_decoding_error};

/// What Debezium sends for an unchanged TOAST value.
const UNAVAILABLE_VALUE: &str = "__debezium_unavailable_value";
const UNAVAILABLE_VALUE_BASE64: &str = "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==";
/// The name-based UUID of [`UNAVAILABLE_VALUE`].
const UNAVAILABLE_VALUE_UUID: &str = "b68a35a7-17ad-35b3-af2a-ae46edb4545a";
/// What Debezium sends for the timestamps `infinity` and `-infinity`, in any unit.
const INFINITE_TIMESTAMPS: [(i128, i64); 2] =
    [(9_223_372_036_825_200_000, i64::MAX), (-9_223_372_036_832_400_000, i64::MIN)];

/// Returns whether `json` is Debezium's placeholder for a string, a byte string, an `hstore` or an array.
pub fn is_unavailable(json: &str) -> bool {
    let is_placeholder_map = |json: &str| {
        parse_json::<BTreeMap<&str, &str>>(json)
            .is_ok_and(|map| map.into_iter().eq([(UNAVAILABLE_VALUE, UNAVAILABLE_VALUE)]))
    };
    match json.as_bytes() {
        [b'"', b'{', ..] if json.contains(UNAVAILABLE_VALUE) => {
            parse_json::<String>(json).is_ok_and(|text| is_placeholder_map(&text))
        }
        [b'"', text @ .., b'"'] => text == UNAVAILABLE_VALUE.as_bytes() || text == UNAVAILABLE_VALUE_BASE64.as_bytes(),
        [b'{', ..] => json.contains(UNAVAILABLE_VALUE) && is_placeholder_map(json),
        [b'[', ..] => {
            matches!(
                serde_json::from_str::<[&str; 1]>(json),
                Ok([UNAVAILABLE_VALUE | UNAVAILABLE_VALUE_BASE64 | UNAVAILABLE_VALUE_UUID])
            ) || serde_json::from_str::<Vec<u8>>(json).is_ok_and(|bytes| bytes == UNAVAILABLE_VALUE.as_bytes())
        }
        _ => false,
    }
}

fn parse_json<'a, T: Deserialize<'a>>(json: &'a str) -> SqlResult<T> {
    serde_json::from_str(json).map_err(build_decoding_error)
}

/// Returns the contents of a JSON string, and any other value as it is.
fn unquote_json<'a>(json: &'a str, arena: &'a Arena) -> SqlResult<&'a str> {
    match json.strip_prefix('"').and_then(|text| text.strip_suffix('"')) {
        Some(text) if text.contains('\\') => decode_utf8(arena.store_bytes(parse_json::<String>(json)?.as_bytes())),
        text => Ok(text.unwrap_or(json)),
    }
}

fn decode_base64(text: &str) -> SqlResult<Vec<u8>> {
    BASE64_STANDARD.decode(text).map_err(|error| build_decoding_error(format_args!("invalid base64: {error}")))
}

/// Returns the text of the decimal whose coefficient is in base64 and two's complement.
fn format_decimal(coefficient: &str, scale: i16) -> SqlResult<String> {
    /// More than any `numeric` needs. The conversion to digits takes quadratic time.
    const MAX_COEFFICIENT_LENGTH: usize = 100_000;
    if coefficient.len() > MAX_COEFFICIENT_LENGTH {
        return Err(build_decoding_error("value overflows numeric format"));
    }
    let coefficient = BigInt::from_signed_bytes_be(&decode_base64(coefficient)?);
    let shift = usize::from(scale.unsigned_abs());
    if scale <= 0 {
        return Ok(format!("{coefficient}{}", "0".repeat(shift)));
    }
    let mut text = format!("{coefficient:0width$}", width = shift + 1 + usize::from(coefficient < BigInt::ZERO));
    text.insert(text.len() - shift, '.');
    Ok(text)
}

/// Converts the integer `text` if the logical type `name` gives it a unit of time.
fn decode_temporal_value(text: &str, name: &str, scalar_type: ScalarType) -> SqlResult<Option<Datum<'static>>> {
    let name = name.strip_prefix("io.debezium.time.").or_else(|| name.strip_prefix("org.apache.kafka.connect.data."));
    let Some((name, number)) = name.zip(text.parse::<i64>().ok().map(i128::from)) else { return Ok(None) };
    let (kind, value_us) = match (name.strip_prefix("Micro"), name.strip_prefix("Nano")) {
        (Some(kind), _) => (kind, number),
        (_, Some(kind)) => (kind, (number + 500).div_euclid(1000)),
        _ => (name, number * 1000),
    };
    let get_timestamp = || {
        let infinity = INFINITE_TIMESTAMPS.iter().find(|(encoded, _)| *encoded == number);
        infinity.map_or_else(|| check_timestamp(value_us), |(_, timestamp)| Ok(*timestamp))
    };
    Ok(Some(match (kind, scalar_type) {
        ("Date", ScalarType::Date) => Datum::Date(check_date(number as i64)?),
        ("Time", ScalarType::Time) if (0..=DAY_US.into()).contains(&value_us) => Datum::Time(value_us as i64),
        ("Timestamp", ScalarType::Timestamp) => Datum::Timestamp(get_timestamp()?),
        ("Timestamp", ScalarType::TimestampTz) => Datum::TimestampTz(get_timestamp()?),
        ("Duration", ScalarType::Interval) => Datum::Interval(Interval::from_fields(0, 0, value_us)?),
        _ => return Ok(None),
    }))
}

#[derive(Deserialize)]
struct VariableScaleDecimal {
    scale: i16,
    value: String,
}

/// Converts the values of one record.
#[derive(Clone, Copy)]
pub struct ValueDecoder<'a> {
    pub arena: &'a Arena,
    /// Whether values have Debezium's encodings even without a schema.
    pub is_debezium: bool,
}

impl<'a> ValueDecoder<'a> {
    /// Converts the valid JSON text `json` to `scalar_type`.
    pub fn decode_value(self, json: &'a str, schema: Option<&Schema>, scalar_type: ScalarType) -> SqlResult<Datum<'a>> {
        use ScalarType::*;
        if json == "null" {
            return Ok(Datum::Null);
        }
        let (arena, is_string, base_type) = (self.arena, json.starts_with('"'), scalar_type.without_modifier());
        let (physical_type, name) = schema.map_or(("", ""), |schema| (&schema.physical_type, &schema.name));
        let has_implied_schema = self.is_debezium && schema.is_none();
        let mut text = unquote_json(json, arena)?;
        if name == "org.apache.kafka.connect.data.Decimal" && is_string {
            let scale = schema.and_then(|schema| schema.parameters.scale.as_ref()?.parse().ok());
            let scale = scale.ok_or_else(|| build_decoding_error("the schema of a decimal has no valid scale"))?;
            return parse_text(arena.store_text(&format_decimal(text, scale)?), scalar_type, TimeZone::UTC, arena);
        }
        let is_implied_decimal = has_implied_schema && matches!(base_type, Numeric(_)) && json.starts_with('{');
        match base_type {
            _ if name == "io.debezium.data.VariableScaleDecimal" || is_implied_decimal => {
                let VariableScaleDecimal { scale, value } = parse_json(json)?;
                text = arena.store_text(&format_decimal(&value, scale)?);
            }
            Json | Jsonb if name != "io.debezium.data.Json" && !has_implied_schema => text = json,
            Bytea if physical_type == "bytes" || has_implied_schema => {
                return Ok(Datum::Bytes(arena.store_bytes(&decode_base64(text)?)));
            }
            Array(_) if json.starts_with('[') => {
                let (schema, element_type) =
                    (schema.and_then(|schema| schema.items.as_deref()), scalar_type.get_element_type());
                let elements = parse_json::<Vec<&RawValue>>(json)?.into_iter();
                let elements =
                    elements.map(|element| self.decode_value(element.get(), schema, element_type.unwrap_or(Text)));
                return Ok(arena.store_array(elements.collect::<SqlResult<Vec<_>>>()?));
            }
            Date | Time | Timestamp | TimestampTz | Interval if !is_string => {
                let name = if has_implied_schema { "io.debezium.time.Date" } else { name };
                let datum = decode_temporal_value(text, name, base_type)?.ok_or_else(|| {
                    build_decoding_error(format_args!(
                        "no schema in the record gives {json} a unit of type {base_type}"
                    ))
                })?;
                return apply_modifier(datum, scalar_type, false, arena);
            }
            _ => {}
        }
        parse_text(text, scalar_type, TimeZone::UTC, arena)
    }
}
