//! Text input, and the range and length checks of types.

use std::num::IntErrorKind;

use super::report_invalid_syntax;
use crate::datetime::{parse_date, parse_time, parse_timestamp};
use crate::memory::check_growth;
use crate::{Arena, Datum, RowPacker, ScalarType, SqlError, SqlResult, SqlState, TimeZone, jsonb};

/// The greatest length of a `name` in bytes.
const MAX_NAME_BYTES: usize = 63;

/// Checks that `bytes` from a client are UTF-8 without NUL characters.
#[inline]
pub fn decode_utf8(bytes: &[u8]) -> SqlResult<&str> {
    let invalid_byte = match std::str::from_utf8(bytes) {
        Ok(text) if !bytes.contains(&0) => return Ok(text),
        Ok(_) => 0,
        Err(error) => bytes[error.valid_up_to()],
    };
    Err(SqlError::new(
        SqlState::CHARACTER_NOT_IN_REPERTOIRE,
        format!("invalid byte sequence for encoding \"UTF8\": 0x{invalid_byte:02x}"),
    ))
}

/// Rounds `value_us` to `precision` fractional digits. As in PostgreSQL, a half is rounded away from the year 2000.
fn round_timestamp(value_us: i64, precision: u8) -> i64 {
    let (unit_us, epoch_us) = (10_i128.pow(6 - u32::from(precision)), i128::from(crate::datetime::POSTGRES_EPOCH_US));
    let offset_us = i128::from(value_us) - epoch_us;
    let rounded = i64::try_from((offset_us + offset_us.signum() * unit_us / 2) / unit_us * unit_us + epoch_us);
    rounded.ok().filter(|_| !crate::datetime::is_infinite_timestamp(value_us)).unwrap_or(value_us)
}

/// Parses `text` as `scalar_type` and applies the type's modifier as an assignment does.
/// A `timestamptz` without an offset is local time in `zone`.
pub fn parse_text<'a>(
    text: &'a str,
    scalar_type: ScalarType,
    zone: TimeZone,
    arena: &'a Arena,
) -> SqlResult<Datum<'a>> {
    use ScalarType::*;
    let report_syntax = || report_invalid_syntax(scalar_type, text);
    Ok(match scalar_type {
        Text | Unknown => Datum::Text(text),
        Void => Datum::Text(""),
        Varchar(_) | Char(_) | Name | InternalChar => apply_modifier(Datum::Text(text), scalar_type, false, arena)?,
        Bool => Datum::Bool(parse_bool(text).ok_or_else(report_syntax)?),
        Int2 | Int4 | Int8 | MzTimestamp | Oid => parse_integer(text, scalar_type)?,
        RegClass | RegType | RegProc | RegNamespace => parse_object_name(text, scalar_type)?,
        Float4 | Float8 => Datum::Float(parse_float(text, scalar_type)?),
        Numeric(_) => apply_modifier(Datum::Numeric(crate::Numeric::parse(text, arena)?), scalar_type, false, arena)?,
        Date => Datum::Date(parse_date(text)?),
        Time => Datum::Time(parse_time(text)?),
        Timestamp => Datum::Timestamp(parse_timestamp(text, None)?),
        TimestampTz => Datum::TimestampTz(parse_timestamp(text, Some(zone))?),
        RoundedTimestamp(_) | RoundedTimestampTz(_) => {
            apply_modifier(parse_text(text, scalar_type.without_modifier(), zone, arena)?, scalar_type, false, arena)?
        }
        Interval => Datum::Interval(crate::Interval::parse(text)?),
        QualifiedInterval(qualifier) => Datum::Interval(crate::Interval::parse_qualified(text, qualifier)?),
        Uuid => Datum::Uuid(parse_uuid(text).ok_or_else(report_syntax)?),
        Json => jsonb::validate_syntax(text).map(|()| Datum::Json(text))?,
        Jsonb => Datum::Jsonb(arena.store_text(&jsonb::normalize(text)?)),
        Bytea if text.starts_with("\\x") => {
            let report_digits =
                || SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "invalid hexadecimal data for type bytea");
            Datum::Bytes(arena.store_bytes(&decode_hex(&text[2..]).ok_or_else(report_digits)?))
        }
        Bytea => Datum::Bytes(arena.store_bytes(&parse_escaped_bytes(text).ok_or_else(report_syntax)?)),
        Int2Vector => {
            check_growth(text.len() * size_of::<Datum>());
            let elements = text.split_ascii_whitespace().map(|element| parse_integer(element, Int2));
            arena.store_array(elements.collect::<SqlResult<Vec<_>>>()?)
        }
        Array(_) => parse_array(text, scalar_type.get_element_type().unwrap_or(Text), zone, arena)?,
        Record => return Err(SqlError::unsupported("input of an anonymous record")),
    })
}

/// Rounds a number or an interval or limits a string as `scalar_type` requires. A string that is too long is an
/// error, unless `truncates` is set or the excess is spaces.
#[inline]
pub fn apply_modifier<'a>(
    datum: Datum<'a>,
    scalar_type: ScalarType,
    truncates: bool,
    arena: &'a Arena,
) -> SqlResult<Datum<'a>> {
    let limit_text = |text, length: Option<u32>| {
        let text: &str = text;
        match length
            .filter(|length| text.len() > *length as usize)
            .and_then(|length| text.char_indices().nth(length as usize))
        {
            None => Ok(text),
            Some((end, _)) if truncates || text[end..].bytes().all(|byte| byte == b' ') => Ok(&text[..end]),
            Some(_) => Err(SqlError::new(
                SqlState::STRING_DATA_RIGHT_TRUNCATION,
                format!("value too long for type {scalar_type}"),
            )),
        }
    };
    Ok(match (datum, scalar_type) {
        (Datum::Numeric(value), ScalarType::Numeric(Some((precision, scale)))) => {
            Datum::Numeric(value.apply_modifier(precision, scale, arena)?)
        }
        (Datum::Interval(value), ScalarType::QualifiedInterval(qualifier)) => {
            qualifier.restrict_interval(value)?.into()
        }
        (Datum::Timestamp(value), ScalarType::RoundedTimestamp(precision)) => {
            Datum::Timestamp(round_timestamp(value, precision))
        }
        (Datum::TimestampTz(value), ScalarType::RoundedTimestampTz(precision)) => {
            Datum::TimestampTz(round_timestamp(value, precision))
        }
        (Datum::Text(text), ScalarType::Varchar(length)) => Datum::Text(limit_text(text, length)?),
        (Datum::Text(text), ScalarType::Char(None)) if text.ends_with(' ') => Datum::PaddedText(text),
        (Datum::Text(text), ScalarType::Char(length)) => Datum::Text(limit_text(text, length)?.trim_end_matches(' ')),
        (Datum::Text(text), ScalarType::Name) => Datum::Text(&text[..text.floor_char_boundary(MAX_NAME_BYTES)]),
        (Datum::Text(text), ScalarType::InternalChar)
            if text.len() > 1 && text.starts_with(|first: char| first == '\\' || !first.is_ascii()) =>
        {
            return Err(SqlError::unsupported("a \"char\" value that is an escape or not ASCII"));
        }
        (Datum::Text(text), ScalarType::InternalChar) => Datum::Text(&text[..text.ceil_char_boundary(1)]),
        _ => datum,
    })
}

/// Creates the 22003 error of the integer type `scalar_type`.
#[cold]
pub fn report_integer_overflow(scalar_type: ScalarType) -> SqlError {
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, format!("{scalar_type} out of range"))
}

/// Checks that a result, which is `None` if it overflowed 64 bits, fits the integer or OID type
/// `scalar_type`.
#[inline]
pub fn check_integer(value: Option<i64>, scalar_type: ScalarType) -> SqlResult<Datum<'static>> {
    let is_in_range = |value: &i64| match scalar_type {
        ScalarType::Int2 => i16::try_from(*value).is_ok(),
        ScalarType::Int4 => i32::try_from(*value).is_ok(),
        _ => !scalar_type.is_oid() || u32::try_from(*value).is_ok(),
    };
    value.filter(is_in_range).map(Datum::Int).ok_or_else(|| report_integer_overflow(scalar_type))
}

fn report_out_of_range(text: &str, scalar_type: ScalarType) -> SqlError {
    let message = format!("value \"{text}\" is out of range for type {scalar_type}");
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)
}

fn parse_integer(text: &str, scalar_type: ScalarType) -> SqlResult<Datum<'static>> {
    match text.trim_ascii().parse::<i64>() {
        Err(error) if matches!(error.kind(), IntErrorKind::Empty | IntErrorKind::InvalidDigit) => {
            Err(report_invalid_syntax(scalar_type, text))
        }
        // A negative OID stands for the one with the same 32 bits.
        Ok(value) if scalar_type.is_oid() && i32::try_from(value).is_ok() => Ok((value as u32).into()),
        value => check_integer(value.ok(), scalar_type).map_err(|_| report_out_of_range(text, scalar_type)),
    }
}

fn parse_object_name(text: &str, scalar_type: ScalarType) -> SqlResult<Datum<'static>> {
    if text == "-" {
        return Ok(Datum::Int(0));
    }
    if text.bytes().all(|byte| byte.is_ascii_digit()) {
        if let (ScalarType::RegType, Ok(oid)) = (scalar_type, text.parse()) {
            ScalarType::resolve_oid(oid)?;
        }
        return parse_integer(text, ScalarType::Oid);
    }
    if scalar_type != ScalarType::RegType {
        return Err(SqlError::unsupported(format!("resolving the {scalar_type} name \"{text}\" at run time")));
    }
    let lowercase = text.trim_ascii().to_ascii_lowercase();
    let name = lowercase.strip_prefix("pg_catalog.").unwrap_or(&lowercase);
    let (head, rest) = name.split_once('(').unwrap_or((name, ")"));
    let (modifier, tail) = rest.split_once(')').unwrap_or(("", "("));
    let name = [head.trim_end(), tail].concat();
    let (element_name, brackets) = name.split_at(name.find('[').unwrap_or(name.len()));
    let element_name = match element_name.trim_end() {
        "char" if !lowercase.starts_with("pg_catalog.") => "bpchar",
        "float" if modifier.trim().parse().is_ok_and(|bit_count: u32| bit_count <= f32::MANTISSA_DIGITS) => "float4",
        other => other.trim_matches('"'),
    };
    match ScalarType::from_name(&[element_name, brackets].concat()) {
        Some(named) => Ok(named.get_oid().into()),
        None => Err(SqlError::new(SqlState::UNDEFINED_OBJECT, format!("type \"{text}\" does not exist"))),
    }
}

fn parse_bool(text: &str) -> Option<bool> {
    let text = text.trim_ascii();
    let words = [
        ("true", true),
        ("false", false),
        ("yes", true),
        ("no", false),
        ("on", true),
        ("off", false),
        ("1", true),
        ("0", false),
    ];
    let mut matches =
        words.iter().filter(|(word, _)| word.get(..text.len()).is_some_and(|prefix| prefix.eq_ignore_ascii_case(text)));
    matches.next().filter(|_| matches.next().is_none()).map(|(_, value)| *value)
}

fn parse_float(text: &str, scalar_type: ScalarType) -> SqlResult<f64> {
    let trimmed = text.trim_ascii();
    let value = match scalar_type {
        ScalarType::Float4 => trimmed.parse::<f32>().map(f64::from),
        _ => trimmed.parse(),
    };
    let value = value.map_err(|_| report_invalid_syntax(scalar_type, text))?;
    let mut mantissa = trimmed.bytes().take_while(|byte| !byte.eq_ignore_ascii_case(&b'e'));
    if (value == 0.0 || value.is_infinite()) && mantissa.any(|byte| matches!(byte, b'1'..=b'9')) {
        return Err(report_out_of_range(text, scalar_type));
    }
    Ok(value)
}

fn decode_hex_pair(high: u8, low: u8) -> Option<u8> {
    Some((char::from(high).to_digit(16)? * 16 + char::from(low).to_digit(16)?) as u8)
}

/// Decodes pairs of hexadecimal digits, between which whitespace is allowed.
pub fn decode_hex(text: &str) -> Option<Vec<u8>> {
    let mut bytes = Vec::with_capacity(text.len() / 2);
    let mut digits = text.bytes();
    while let Some(high) = digits.find(|byte| !b" \t\r\n".contains(byte)) {
        bytes.push(decode_hex_pair(high, digits.next()?)?);
    }
    Some(bytes)
}

fn parse_uuid(text: &str) -> Option<[u8; 16]> {
    let mut rest = text.strip_prefix('{').map_or(Some(text), |inner| inner.strip_suffix('}'))?.as_bytes();
    let mut uuid = [0; 16];
    for (index, byte) in uuid.iter_mut().enumerate() {
        if index > 0 && index % 2 == 0 {
            rest = rest.strip_prefix(b"-").unwrap_or(rest);
        }
        *byte = decode_hex_pair(*rest.split_off_first()?, *rest.split_off_first()?)?;
    }
    rest.is_empty().then_some(uuid)
}

fn parse_escaped_bytes(text: &str) -> Option<Vec<u8>> {
    let (mut rest, mut bytes) = (text.as_bytes(), Vec::new());
    loop {
        let (byte, length) = match *rest {
            [] => return Some(bytes),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', high @ b'0'..=b'3', middle @ b'0'..=b'7', low @ b'0'..=b'7', ..] => {
                ((high & 7) << 6 | (middle & 7) << 3 | low & 7, 4)
            }
            [b'\\', ..] => return None,
            [byte, ..] => (byte, 1),
        };
        bytes.push(byte);
        rest = &rest[length..];
    }
}

fn parse_array<'a>(text: &str, element_type: ScalarType, zone: TimeZone, arena: &'a Arena) -> SqlResult<Datum<'a>> {
    let report_malformed =
        || SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, format!("malformed array literal: \"{text}\""));
    if text.trim_ascii_start().starts_with('[') && text.contains("]=") {
        return Err(SqlError::unsupported("an array with explicit bounds"));
    }
    let contents = text.trim_ascii().strip_prefix('{').and_then(|rest| rest.strip_suffix('}'));
    let mut rest = contents.ok_or_else(report_malformed)?.trim_ascii_start();
    if rest.starts_with('{') {
        return Err(SqlError::unsupported("a multidimensional array"));
    }
    let mut elements = RowPacker::new();
    while !rest.is_empty() {
        if !elements.as_row().is_empty() {
            rest = rest.strip_prefix(',').ok_or_else(report_malformed)?.trim_ascii_start();
        }
        match scan_array_element(&mut rest).ok_or_else(report_malformed)? {
            Some(element) => elements.push(parse_text(&element, element_type, zone, arena)?),
            None => elements.push(Datum::Null),
        }
        check_growth(elements.as_row().as_bytes().len());
    }
    Ok(Datum::Array(arena.store_row(elements.as_row())))
}

/// Consumes one element and the whitespace after it. The inner `None` is NULL.
fn scan_array_element(input: &mut &str) -> Option<Option<String>> {
    let is_quoted = input.starts_with('"');
    let mut characters = input[usize::from(is_quoted)..].chars();
    let mut element = String::new();
    let mut protected_length = 0;
    loop {
        if !is_quoted && (characters.as_str().is_empty() || characters.as_str().starts_with(',')) {
            element.truncate(element.trim_ascii_end().len().max(protected_length));
            break;
        }
        match characters.next()? {
            '\\' => {
                element.push(characters.next()?);
                protected_length = element.len();
            }
            '"' if is_quoted => break,
            '"' | '{' | '}' if !is_quoted => return None,
            character => element.push(character),
        }
    }
    *input = characters.as_str().trim_ascii_start();
    let is_null = !is_quoted && protected_length == 0 && element.eq_ignore_ascii_case("null");
    (is_quoted || !element.is_empty()).then_some((!is_null).then_some(element))
}
