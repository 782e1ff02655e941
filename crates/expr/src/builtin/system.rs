//! Functions that clients and catalog queries call, and whose results do not depend on the catalog.

use std::time::UNIX_EPOCH;

use tidemark_repr::{Datum, ScalarType, SqlError, SqlResult, SqlState, parse_text, record};

use super::{Call, Definition, define, define_nullable, define_volatile};

/// PostgreSQL's encodings in the order of their identifiers.
const ENCODING_NAMES: &str = "SQL_ASCII EUC_JP EUC_CN EUC_KR EUC_TW EUC_JIS_2004 UTF8 MULE_INTERNAL LATIN1 LATIN2 LATIN3 \
    LATIN4 LATIN5 LATIN6 LATIN7 LATIN8 LATIN9 LATIN10 WIN1256 WIN1258 WIN866 WIN874 KOI8R WIN1251 WIN1252 ISO_8859_5 \
    ISO_8859_6 ISO_8859_7 ISO_8859_8 WIN1250 WIN1253 WIN1254 WIN1255 WIN1257 KOI8U SJIS BIG5 GBK UHC GB18030 JOHAB \
    SHIFT_JIS_2004";

pub(super) const TABLE: &[Definition] = &[
    define_nullable("format_type(oid, int4) -> text", format_type),
    define("to_regtype(text) -> regtype", |call| {
        let name = call.get_text(0)?;
        if !name.trim_start().starts_with(|first: char| first.is_alphabetic() || matches!(first, '_' | '"')) {
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, format!("invalid type name \"{name}\"")));
        }
        Ok(parse_text(name, ScalarType::RegType, call.zone, call.arena).unwrap_or_default())
    }),
    define("pg_encoding_to_char(int4) -> name", |call| {
        let index = usize::try_from(call.get_int(0)?).ok();
        Ok(index.and_then(|index| ENCODING_NAMES.split(' ').nth(index)).unwrap_or("").into())
    }),
    define("pg_client_encoding() -> name", |_| Ok("UTF8".into())),
    define("getdatabaseencoding() -> name", |_| Ok("UTF8".into())),
    define("pg_is_in_recovery() -> bool", |_| Ok(false.into())),
    // Tidemark has no comments, sequences or advisory locks.
    define("obj_description(oid) -> text", |_| Ok(Datum::Null)),
    define("obj_description(oid, name) -> text", |_| Ok(Datum::Null)),
    define("shobj_description(oid, name) -> text", |_| Ok(Datum::Null)),
    define("col_description(oid, int4) -> text", |_| Ok(Datum::Null)),
    define("pg_get_serial_sequence(text, text) -> text", |_| Ok(Datum::Null)),
    define("pg_advisory_unlock_all() -> void", |_| Ok("".into())),
    define("pg_size_pretty(int8) -> text", |call| call.store_text(&format_size(call.get_int(0)?))),
    define_nullable("num_nulls(any...) -> int4", |call| Ok(count_arguments(call, true))),
    define_nullable("num_nonnulls(any...) -> int4", |call| Ok(count_arguments(call, false))),
    // The binder applies this to some fields of a row constructor.
    define("annotate_record_field(any) -> record", |call| {
        Ok(record::annotate_field(call.get_datum(0), call.get_type(0), call.arena))
    }),
    // The binder applies this to a string with the collation "C" before a function that classifies letters.
    define("require_ascii(text) -> text", |call| match call.get_text(0)? {
        text if text.is_ascii() => Ok(text.into()),
        _ => Err(SqlError::unsupported("initcap or a locale-dependent pattern on a name that is not ASCII")),
    }),
    define_volatile("gen_random_uuid() -> uuid", |_| {
        let mut bytes: [u8; 16] = rand::random();
        (bytes[6], bytes[8]) = (bytes[6] & 0x0f | 0x40, bytes[8] & 0x3f | 0x80);
        Ok(Datum::Uuid(bytes))
    }),
    define_volatile("clock_timestamp() -> timestamptz", |_| {
        Ok(Datum::TimestampTz(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64))
    }),
];

fn format_type<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let Some(oid) = call.get_datum(0).as_int() else { return Ok(Datum::Null) };
    match ScalarType::resolve_oid(oid as u32)? {
        Some(scalar_type) => call.store_text(&format_modified_type(scalar_type, call.get_datum(1).as_int())),
        None => Ok(if oid == 0 { "-" } else { "???" }.into()),
    }
}

fn format_modified_type(scalar_type: ScalarType, modifier: Option<i64>) -> String {
    use ScalarType::*;
    match (scalar_type, modifier) {
        (Array(_), _) => format_modified_type(scalar_type.get_element_type().unwrap_or(Unknown), modifier) + "[]",
        // As a type name, `character` would mean `character(1)`.
        (Char(_), Some(..0)) => "bpchar".to_owned(),
        (_, None | Some(..0)) | (Bool | Int2 | Int4 | Int8 | Float4 | Float8, _) => scalar_type.to_string(),
        // The scale is a signed number of 11 bits, which is wider than that of a `ScalarType`.
        (Numeric(_), Some(modifier @ 4..)) => {
            let bits = modifier - 4;
            format!("numeric({},{})", bits >> 16, (bits & 0x3ff) - (bits & 0x400))
        }
        (Numeric(_) | Varchar(_) | Char(_) | Interval, Some(modifier)) => {
            scalar_type.with_modifier(modifier as i32).to_string()
        }
        (Time | Timestamp | TimestampTz, Some(precision)) => {
            scalar_type.to_string().replacen(' ', &format!("({precision}) "), 1)
        }
        (_, Some(modifier)) => format!("{scalar_type}({modifier})"),
    }
}

fn count_arguments<'a>(call: &Call<'a, '_>, is_null: bool) -> Datum<'a> {
    Datum::Int(call.arguments.iter().filter(|argument| argument.is_null() == is_null).count() as i64)
}

/// Uses the smallest unit in which the rounded size is below 10,240.
fn format_size(byte_count: i64) -> String {
    let round =
        |shift: usize| (i128::from(byte_count) + i128::from(byte_count.signum()) * (1 << shift >> 1)) / (1 << shift);
    let index = (0..5).find(|index| round(index * 10).abs() < 10_240).unwrap_or(5);
    format!("{} {}", round(index * 10), ["bytes", "kB", "MB", "GB", "TB", "PB"][index])
}
