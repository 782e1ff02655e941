//! Validation and normalization of JSON text (RFC 8259).

use std::borrow::Cow;
use std::cell::Cell;

use super::{MAX_DEPTH, build_object, check_item_growth, encode_string, report_excessive_depth};
use crate::limits::check_value_size;
use crate::memory::check_growth;
use crate::numeric::{DecimalLiteral, MAX_LITERAL_DIGITS, write_decimal_text};
use crate::{SqlError, SqlResult, SqlState};

/// Validates `text` and returns its normalized form.
pub fn normalize(text: &str) -> SqlResult<String> {
    let mut output = String::new();
    scan_document(text, |input| scan_value(input, 0, &Cell::new(0), &mut output)).map(|()| output)
}

/// Validates `text` as `json`, in which `\u` takes any four hexadecimal digits and numbers have any size.
pub fn validate_syntax(text: &str) -> SqlResult<()> {
    scan_document(text, |input| skip_value(input, 0, skip_string))
}

/// Checks that every string of the `json` value `text` can be converted to SQL text.
pub fn validate_escapes(text: &str) -> SqlResult<()> {
    if !text.contains("\\u") {
        return Ok(());
    }
    scan_document(text, |input| skip_value(input, 0, |input| expect_string(input).map(drop)))
}

fn scan_document<T>(mut input: &str, scan_root: impl FnOnce(&mut &str) -> SqlResult<T>) -> SqlResult<T> {
    let root = scan_root(&mut input)?;
    skip_whitespace(&mut input);
    if input.is_empty() { Ok(root) } else { Err(report_syntax_error(input)) }
}

fn report_syntax_error(rest: &str) -> SqlError {
    let detail = match rest {
        "" => "The input string ended unexpectedly.".to_owned(),
        _ => format!("Unexpected input at \"{rest:.20}\"."),
    };
    SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json").with_detail(detail)
}

fn skip_whitespace(input: &mut &str) {
    *input = input.trim_start_matches([' ', '\t', '\r', '\n']);
}

fn consume_token(input: &mut &str, token: &str) -> bool {
    skip_whitespace(input);
    input.strip_prefix(token).map(|rest| *input = rest).is_some()
}

fn expect_token(input: &mut &str, token: &str) -> SqlResult<()> {
    if consume_token(input, token) { Ok(()) } else { Err(report_syntax_error(input)) }
}

/// Scans comma-separated items up to and including `terminator`.
fn scan_items<'a, T>(
    input: &mut &'a str,
    terminator: &str,
    depth: usize,
    mut scan_item: impl FnMut(&mut &'a str) -> SqlResult<T>,
) -> SqlResult<Vec<T>> {
    if depth >= MAX_DEPTH {
        return Err(report_excessive_depth());
    }
    let mut items = Vec::new();
    while !consume_token(input, terminator) {
        if !items.is_empty() {
            expect_token(input, ",")?;
        }
        items.push(scan_item(input)?);
        check_item_growth(items.len());
    }
    Ok(items)
}

/// Appends the normalized value to `output`. `added_bytes` counts the zeros that have replaced exponents, which can be
/// 300 times as long.
fn scan_value(input: &mut &str, depth: usize, added_bytes: &Cell<usize>, output: &mut String) -> SqlResult<()> {
    check_growth(output.len());
    if consume_token(input, "[") {
        output.push('[');
        let mut separator = "";
        scan_items(input, "]", depth, |input| {
            output.push_str(std::mem::replace(&mut separator, ", "));
            scan_value(input, depth + 1, added_bytes, output)
        })?;
        output.push(']');
        return Ok(());
    }
    if consume_token(input, "{") {
        let members = scan_items(input, "}", depth, |input| {
            skip_whitespace(input);
            let key = expect_string(input)?;
            expect_token(input, ":")?;
            let mut value = String::new();
            scan_value(input, depth + 1, added_bytes, &mut value).map(|()| (key, value))
        });
        return members.map(|members| append_text(output, build_object(members)));
    }
    if input.starts_with('"') {
        return expect_string(input).map(|text| append_text(output, encode_string(&text)));
    }
    let input_bytes = input.len();
    let value = scan_keyword(input).map(str::to_owned).or_else(|| scan_number(input));
    let value = value.ok_or_else(|| report_syntax_error(input))?;
    added_bytes.update(|sum| sum + value.len().saturating_sub(input_bytes - input.len()));
    check_value_size(added_bytes.get()).map(|()| append_text(output, value))
}

fn append_text(output: &mut String, text: String) {
    if output.is_empty() {
        *output = text;
    } else {
        check_growth(text.len());
        output.push_str(&text);
    }
}

/// Consumes a value without building anything. `consume_string` consumes each of its strings.
fn skip_value(input: &mut &str, depth: usize, consume_string: fn(&mut &str) -> SqlResult<()>) -> SqlResult<()> {
    let skip_child = |input: &mut &str| skip_value(input, depth + 1, consume_string);
    if consume_token(input, "[") {
        return scan_items(input, "]", depth, skip_child).map(drop);
    }
    if consume_token(input, "{") {
        let members = scan_items(input, "}", depth, |input| {
            skip_whitespace(input);
            consume_string(input)?;
            expect_token(input, ":")?;
            skip_child(input)
        });
        return members.map(drop);
    }
    if input.starts_with('"') {
        return consume_string(input);
    }
    if scan_keyword(input).is_none() {
        *input = split_number(input).ok_or_else(|| report_syntax_error(input))?.1;
    }
    Ok(())
}

fn scan_keyword(input: &mut &str) -> Option<&'static str> {
    ["true", "false", "null"].into_iter().find(|keyword| consume_token(input, keyword))
}

/// Returns the number at the start of `input`, and the text after it.
fn split_number(input: &str) -> Option<(DecimalLiteral<'_>, &str)> {
    let length = input.bytes().take_while(|byte| b"+-.0123456789eE".contains(byte)).count();
    let (text, rest) = input.split_at(length);
    let literal = DecimalLiteral::split(text)?;
    let has_integer = literal.integer == "0" || literal.integer.starts_with(|digit| digit != '0');
    let has_stray_point = text.contains('.') && literal.fraction.is_empty();
    (has_integer && !has_stray_point && !text.starts_with('+')).then_some((literal, rest))
}

fn scan_number(input: &mut &str) -> Option<String> {
    let (DecimalLiteral { is_negative, integer, fraction, exponent }, rest) = split_number(input)?;
    if exponent.unsigned_abs() as usize > MAX_LITERAL_DIGITS {
        return None;
    }
    let scale = fraction.len() as i64 - i64::from(exponent);
    let digits = [integer, fraction, &"0".repeat((-scale).max(0) as usize)].concat();
    let digits = digits.trim_start_matches('0');
    let mut output = Vec::new();
    write_decimal_text(is_negative && !digits.is_empty(), digits.as_bytes(), scale.max(0) as usize, &mut output);
    *input = rest;
    String::from_utf8(output).ok()
}

fn skip_string(input: &mut &str) -> SqlResult<()> {
    let skip_escape = |input: &mut &str| scan_code_unit(input, "u").map(|_| ' ').or_else(|| scan_escape(input));
    scan_string_with(input, skip_escape).map(drop).ok_or_else(|| report_syntax_error(input))
}

/// Consumes a string whose contents are valid SQL text.
fn expect_string<'a>(input: &mut &'a str) -> SqlResult<Cow<'a, str>> {
    match scan_string(input).ok_or_else(|| report_syntax_error(input))? {
        Cow::Owned(text) if text.contains('\0') => {
            Err(SqlError::new(SqlState::UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence")
                .with_detail("\\u0000 cannot be converted to text."))
        }
        text => Ok(text),
    }
}

/// Consumes a string and returns its contents.
pub(super) fn scan_string<'a>(input: &mut &'a str) -> Option<Cow<'a, str>> {
    scan_string_with(input, scan_escape)
}

fn scan_string_with<'a>(
    input: &mut &'a str,
    decode_escape: impl Fn(&mut &str) -> Option<char>,
) -> Option<Cow<'a, str>> {
    let mut rest = input.strip_prefix('"')?;
    let mut decoded = String::new();
    loop {
        let (plain, tail) = rest.split_at(rest.bytes().position(|byte| matches!(byte, b'"' | b'\\' | 0..b' '))?);
        if let Some(tail) = tail.strip_prefix('"') {
            *input = tail;
            return Some(if decoded.is_empty() { Cow::Borrowed(plain) } else { Cow::Owned(decoded + plain) });
        }
        rest = tail.strip_prefix('\\')?;
        decoded.push_str(plain);
        decoded.push(decode_escape(&mut rest)?);
    }
}

fn scan_escape(input: &mut &str) -> Option<char> {
    if let Some(first) = scan_code_unit(input, "u") {
        let second = if (0xd800..0xdc00).contains(&first) { scan_code_unit(input, "\\u") } else { None };
        return char::decode_utf16(std::iter::once(first).chain(second)).next()?.ok();
    }
    let (escape, rest) = input.split_at_checked(1)?;
    *input = rest;
    "\"\\/\u{8}\u{c}\n\r\t".chars().nth("\"\\/bfnrt".find(escape)?)
}

fn scan_code_unit(input: &mut &str, prefix: &str) -> Option<u16> {
    let (digits, rest) = input.strip_prefix(prefix)?.split_at_checked(4)?;
    let unit = u16::from_str_radix(digits, 16).ok().filter(|_| !digits.starts_with('+'))?;
    *input = rest;
    Some(unit)
}
