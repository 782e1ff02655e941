//! String and `bytea` functions. Positions count characters from 1.

use base64::Engine;
use base64::engine::general_purpose::{GeneralPurpose, PAD};
use md5::{Digest, Md5};
use sha2::Sha256;
use tidemark_repr::memory::check_growth;
use tidemark_repr::{
    Datum, ScalarType, SqlError, SqlResult, SqlState, check_integer, decode_hex, decode_utf8, encode_hex, try_to_text,
};

use super::regex::is_word_character;
use super::{Call, Definition, check_value_size, define, define_nullable, report_invalid_parameter};
use crate::cast::cast_to_text;
use crate::cost::{charge_bytes, list_charged_characters};

pub(super) const TABLE: &[Definition] = &[
    define("||(text, text) -> text", |call| call.store_text(&[call.get_text(0)?, call.get_text(1)?].concat())),
    define("||(text, anynonarray) -> text", concatenate_casts),
    define("||(anynonarray, text) -> text", concatenate_casts),
    define_nullable("concat(any...) -> text", |call| join_arguments(call, 0, "")),
    define_nullable("concat_ws(text, any...) -> text", |call| {
        call.get_datum(0).as_text().map_or(Ok(Datum::Null), |separator| join_arguments(call, 1, separator))
    }),
    define("length(text) -> int4", count_characters),
    define("char_length(text) -> int4", count_characters),
    define("character_length(text) -> int4", count_characters),
    define("octet_length(text) -> int4", |call| Ok(Datum::Int(call.get_text(0)?.len() as i64))),
    define("octet_length(bpchar) -> int4", |call| Ok(Datum::Int(call.get_padded_text(0)?.len() as i64))),
    define("bit_length(text) -> int4", |call| Ok(Datum::Int(call.get_text(0)?.len() as i64 * 8))),
    define("lower(text) -> text", |call| map_characters(call, |character| change_case(character, false))),
    define("upper(text) -> text", |call| map_characters(call, |character| change_case(character, true))),
    define("initcap(text) -> text", |call| {
        let mut is_in_word = false;
        map_characters(call, |character| {
            change_case(
                character,
                !std::mem::replace(&mut is_in_word, character != '_' && is_word_character(character)),
            )
        })
    }),
    define("reverse(text) -> text", |call| {
        call.store_text(&list_charged_characters(call.get_text(0)?).rev().collect::<String>())
    }),
    define("substr(text, int4) -> text", extract_substring),
    define("substr(text, int4, int4) -> text", extract_substring),
    define("substring(text, int4) -> text", extract_substring),
    define("substring(text, int4, int4) -> text", extract_substring),
    define("left(text, int4) -> text", |call| {
        let (text, count) = (call.get_text(0)?, call.get_int(1)?);
        Ok(split_at_character(text, if count < 0 { count + text.chars().count() as i64 } else { count }).0.into())
    }),
    define("right(text, int4) -> text", |call| {
        let (text, count) = (call.get_text(0)?, call.get_int(1)?);
        Ok(split_at_character(
            text,
            if count < 0 { (count as i32).wrapping_neg().into() } else { text.chars().count() as i64 - count },
        )
        .1
        .into())
    }),
    define("overlay(text, text, int4) -> text", overlay_text),
    define("overlay(text, text, int4, int4) -> text", overlay_text),
    define("position(text, text) -> int4", find_position),
    define("strpos(text, text) -> int4", find_position),
    define("starts_with(text, text) -> bool", |call| Ok(call.get_text(0)?.starts_with(call.get_text(1)?).into())),
    define("^@(text, text) -> bool", |call| Ok(call.get_text(0)?.starts_with(call.get_text(1)?).into())),
    define("btrim(text) -> text", |call| trim_text(call, true, true)),
    define("btrim(text, text) -> text", |call| trim_text(call, true, true)),
    define("ltrim(text) -> text", |call| trim_text(call, true, false)),
    define("ltrim(text, text) -> text", |call| trim_text(call, true, false)),
    define("rtrim(text) -> text", |call| trim_text(call, false, true)),
    define("rtrim(text, text) -> text", |call| trim_text(call, false, true)),
    define("lpad(text, int4) -> text", |call| pad_text(call, true)),
    define("lpad(text, int4, text) -> text", |call| pad_text(call, true)),
    define("rpad(text, int4) -> text", |call| pad_text(call, false)),
    define("rpad(text, int4, text) -> text", |call| pad_text(call, false)),
    define("repeat(text, int4) -> text", |call| {
        let (text, count) = (call.get_text(0)?, call.get_int(1)?.max(0) as usize);
        check_value_size(text.len().saturating_mul(count))?;
        charge_bytes(text.len() * count);
        // The charge can suspend the computation for long.
        check_growth(text.len() * count);
        call.store_text(&text.repeat(count))
    }),
    define("replace(text, text, text) -> text", replace_text),
    define("translate(text, text, text) -> text", |call| {
        let (from, to) = (call.get_text(1)?, call.get_text(2)?);
        let translate = |character| {
            charge_bytes(from.len());
            from.chars().position(|entry| entry == character).map_or(Some(character), |index| to.chars().nth(index))
        };
        call.store_text(&list_charged_characters(call.get_text(0)?).filter_map(translate).collect::<String>())
    }),
    define("split_part(text, text, int4) -> text", select_field),
    define("ascii(text) -> int4", |call| Ok(call.get_text(0)?.chars().next().map_or(0, u32::from).into())),
    define("chr(int4) -> text", convert_code_point),
    define("to_hex(int4) -> text", |call| call.store_text(&format!("{:x}", call.get_int(0)? as i32))),
    define("to_hex(int8) -> text", |call| call.store_text(&format!("{:x}", call.get_int(0)?))),
    define("quote_ident(text) -> text", |call| call.store_text(&quote_identifier(call.get_text(0)?))),
    define("quote_literal(any) -> text", quote_argument),
    define_nullable("quote_nullable(any) -> text", quote_argument),
    define("md5(text) -> text", |call| {
        call.store_text(&encode_hex(&compute_digest::<Md5>(call.get_text(0)?.as_bytes())))
    }),
    define("md5(bytea) -> text", |call| call.store_text(&encode_hex(&compute_digest::<Md5>(call.get_bytes(0)?)))),
    define("sha256(bytea) -> bytea", |call| store_bytes(call, &compute_digest::<Sha256>(call.get_bytes(0)?))),
    define("||(bytea, bytea) -> bytea", |call| store_bytes(call, &[call.get_bytes(0)?, call.get_bytes(1)?].concat())),
    define("length(bytea) -> int4", |call| Ok(Datum::Int(call.get_bytes(0)?.len() as i64))),
    define("octet_length(bytea) -> int4", |call| Ok(Datum::Int(call.get_bytes(0)?.len() as i64))),
    define("encode(bytea, text) -> text", encode_bytes),
    define("decode(text, text) -> bytea", decode_bytes),
    define("convert_to(text, name) -> bytea", |call| {
        require_utf8(call).and(Ok(Datum::Bytes(call.get_text(0)?.as_bytes())))
    }),
    define("convert_from(bytea, name) -> text", |call| {
        require_utf8(call).and(decode_utf8(call.get_bytes(0)?).map(Datum::Text))
    }),
];

const BASE64: GeneralPurpose =
    GeneralPurpose::new(&base64::alphabet::STANDARD, PAD.with_decode_allow_trailing_bits(true));

/// The keywords that PostgreSQL 15 does not accept as every kind of name.
const RESTRICTED_KEYWORDS: &str = "\
    all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both case \
    cast char character check coalesce collate collation column concurrently constraint create cross \
    current_catalog current_date current_role current_schema current_time current_timestamp current_user dec \
    decimal default deferrable desc distinct do else end except exists extract false fetch float for foreign \
    freeze from full grant greatest group grouping having ilike in initially inner inout int integer intersect \
    interval into is isnull join lateral leading least left like limit localtime localtimestamp national natural \
    nchar none normalize not notnull null nullif numeric offset on only or order out outer overlaps overlay \
    placing position precision primary real references returning right row select session_user setof similar \
    smallint some substring symmetric table tablesample then time timestamp to trailing treat trim true union \
    unique user using values varchar variadic verbose when where window with xmlattributes xmlconcat xmlelement \
    xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable";

/// Quotes `name` if SQL would not read it back unchanged without quotes.
pub fn quote_identifier(name: &str) -> String {
    let is_plain = name.starts_with(|first: char| !first.is_ascii_digit())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && !RESTRICTED_KEYWORDS.split(' ').any(|keyword| keyword == name);
    if is_plain { name.to_owned() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

pub(super) fn quote_literal(text: Option<&str>) -> String {
    let Some(text) = text else { return "NULL".to_owned() };
    let prefix = if text.contains('\\') { "E" } else { "" };
    format!("{prefix}'{}'", text.replace('\'', "''").replace('\\', "\\\\"))
}

fn quote_argument<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    call.store_text(&quote_literal(cast_argument(call, 0)?.as_text()))
}

fn cast_argument<'a>(call: &Call<'a, '_>, index: usize) -> SqlResult<Datum<'a>> {
    cast_to_text(call.get_datum(index), call.get_type(index), call.zone, call.arena)
}

/// Returns the text output of an argument that is not NULL.
pub(super) fn format_argument(call: &Call<'_, '_>, index: usize) -> Option<SqlResult<String>> {
    let datum = call.get_datum(index);
    (!datum.is_null()).then(|| try_to_text(datum, call.get_type(index), call.zone))
}

fn concatenate_casts<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let operands = [cast_argument(call, 0)?, cast_argument(call, 1)?];
    call.store_text(&operands.map(|operand| operand.as_text().unwrap_or("")).concat())
}

fn join_arguments<'a>(call: &Call<'a, '_>, first_index: usize, separator: &str) -> SqlResult<Datum<'a>> {
    call.try_join_texts((first_index..call.arguments.len()).filter_map(|index| format_argument(call, index)), separator)
}

fn compute_digest<Hasher: Digest>(bytes: &[u8]) -> md5::digest::Output<Hasher> {
    /// Hashing this takes a fraction of a quota.
    const CHUNK_BYTES: usize = 64 << 10;
    let mut hasher = Hasher::new();
    for chunk in bytes.chunks(CHUNK_BYTES) {
        charge_bytes(chunk.len());
        hasher.update(chunk);
    }
    hasher.finalize()
}

fn count_characters<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    Ok(Datum::Int(call.get_text(0)?.chars().count() as i64))
}

/// Maps one character to one character, as PostgreSQL's `C.UTF-8` locale does.
pub(super) fn change_case(character: char, is_upper: bool) -> char {
    match is_upper {
        true if character.to_uppercase().len() == 1 => character.to_uppercase().next(),
        // The full uppercase of a Greek letter with an iota subscript has two characters.
        true => match u32::from(character) {
            code @ 0x1f80..=0x1faf => char::from_u32(code | 8),
            code @ (0x1fb3 | 0x1fc3 | 0x1ff3) => char::from_u32(code + 9),
            _ => None,
        },
        false => character.to_lowercase().next(),
    }
    .unwrap_or(character)
}

/// The result has as many characters as the argument, so it needs no check of its size. Planners rely on that.
fn map_characters<'a>(call: &Call<'a, '_>, mapping: impl FnMut(char) -> char) -> SqlResult<Datum<'a>> {
    let text: String = list_charged_characters(call.get_text(0)?).map(mapping).collect();
    Ok(Datum::Text(call.arena.store_text(&text)))
}

/// Splits `text` after `count` characters, or at its nearest end.
fn split_at_character(text: &str, count: i64) -> (&str, &str) {
    text.split_at(text.char_indices().nth(count.max(0) as usize).map_or(text.len(), |(index, _)| index))
}

fn report_negative_length() -> SqlError {
    SqlError::new(SqlState::SUBSTRING_ERROR, "negative substring length not allowed")
}

fn extract_substring<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let skipped = call.get_int(1)? - 1;
    let tail = split_at_character(call.get_text(0)?, skipped).1;
    match call.get_datum(2).as_int() {
        None => Ok(tail.into()),
        Some(..0) => Err(report_negative_length()),
        Some(length) => Ok(split_at_character(tail, length + skipped.min(0)).0.into()),
    }
}

fn overlay_text<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let (text, replacement, kept) = (call.get_text(0)?, call.get_text(1)?, call.get_int(2)? - 1);
    if kept < 0 {
        return Err(report_negative_length());
    }
    let end = kept + call.get_int_or(3, replacement.chars().count() as i64);
    check_integer(Some(end + 1), ScalarType::Int4)?;
    call.store_text(&[split_at_character(text, kept).0, replacement, split_at_character(text, end).1].concat())
}

fn find_position<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let text = call.get_text(0)?;
    Ok(Datum::Int(text.find(call.get_text(1)?).map_or(0, |index| text[..index].chars().count() as i64 + 1)))
}

fn trim_text<'a>(call: &Call<'a, '_>, trims_start: bool, trims_end: bool) -> SqlResult<Datum<'a>> {
    let removed = call.get_text_or(1, " ");
    let is_removed = |character| {
        charge_bytes(removed.len());
        removed.contains::<char>(character)
    };
    let text = call.get_text(0)?.trim_start_matches(|character| trims_start && is_removed(character));
    Ok(text.trim_end_matches(|character| trims_end && is_removed(character)).into())
}

fn pad_text<'a>(call: &Call<'a, '_>, pads_start: bool) -> SqlResult<Datum<'a>> {
    let length = call.get_int(1)?.max(0);
    check_value_size(length as usize)?;
    let text = split_at_character(call.get_text(0)?, length).0;
    let mut result = String::from(if pads_start { "" } else { text });
    for character in
        list_charged_characters(call.get_text_or(2, " ")).cycle().take(length as usize - text.chars().count())
    {
        check_growth(result.len());
        result.push(character);
    }
    result.push_str(if pads_start { text } else { "" });
    call.store_text(&result)
}

fn replace_text<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    match call.get_text(1)? {
        "" => Ok(call.get_datum(0)),
        from => call.join_texts(call.get_text(0)?.split(from), call.get_text(2)?),
    }
}

fn select_field<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let (text, delimiter) = (call.get_text(0)?, call.get_text(1)?);
    let field = match call.get_int(2)? {
        0 => return Err(report_invalid_parameter("field position must not be zero")),
        position if delimiter.is_empty() => (position.abs() == 1).then_some(text),
        position @ 1.. => text.split(delimiter).nth(position as usize - 1),
        position => {
            let index = text.split(delimiter).count().checked_sub(position.unsigned_abs() as usize);
            index.and_then(|index| text.split(delimiter).nth(index))
        }
    };
    Ok(field.unwrap_or("").into())
}

fn convert_code_point<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let code =
        u32::try_from(call.get_int(0)?).map_err(|_| report_invalid_parameter("character number must be positive"))?;
    match char::from_u32(code).filter(|character| *character != '\0') {
        Some(character) => call.store_text(character.encode_utf8(&mut [0; 4])),
        None => {
            Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, format!("character number {code} is not permitted")))
        }
    }
}

fn store_bytes<'a>(call: &Call<'a, '_>, bytes: &[u8]) -> SqlResult<Datum<'a>> {
    check_value_size(bytes.len())?;
    Ok(Datum::Bytes(call.arena.store_bytes(bytes)))
}

fn require_utf8(call: &Call<'_, '_>) -> SqlResult<()> {
    match call.get_text(1)?.to_ascii_lowercase().as_str() {
        "utf8" | "utf-8" | "unicode" => Ok(()),
        other => Err(SqlError::unsupported(format!("the encoding \"{other}\""))),
    }
}

fn report_unknown_encoding(name: &str) -> SqlError {
    report_invalid_parameter(format!("unrecognized encoding: \"{name}\""))
}

fn encode_bytes<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    /// 76 characters of output.
    const BASE64_LINE_BYTES: usize = 57;
    let bytes = call.get_bytes(0)?;
    let encode_line = |line: &[u8]| BASE64.encode(line) + if line.len() == BASE64_LINE_BYTES { "\n" } else { "" };
    let escape = |byte: &u8| match byte {
        0 | 128.. => format!("\\{byte:03o}"),
        b'\\' => "\\\\".to_owned(),
        _ => char::from(*byte).to_string(),
    };
    match call.get_text(1)?.to_ascii_lowercase().as_str() {
        "hex" => check_value_size(2 * bytes.len()).and_then(|()| call.store_text(&encode_hex(bytes))),
        "base64" => call.join_texts(bytes.chunks(BASE64_LINE_BYTES).map(encode_line), ""),
        "escape" => call.join_texts(bytes.iter().map(escape), ""),
        other => Err(report_unknown_encoding(other)),
    }
}

fn decode_bytes<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let (text, encoding) = (call.get_text(0)?, call.get_text(1)?.to_ascii_lowercase());
    let bytes = match encoding.as_str() {
        "hex" => decode_hex(text),
        "base64" => BASE64.decode(text.split_ascii_whitespace().collect::<String>()).ok(),
        "escape" if text.starts_with("\\x") => {
            return Err(SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, "invalid escape data: \\x is no escape"));
        }
        "escape" => return tidemark_repr::parse_text(text, ScalarType::Bytea, call.zone, call.arena),
        other => return Err(report_unknown_encoding(other)),
    };
    store_bytes(call, &bytes.ok_or_else(|| report_invalid_parameter(format!("invalid {encoding} data")))?)
}
