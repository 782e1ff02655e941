//! JSON documents, stored as the text that PostgreSQL prints for `jsonb`.
//!
//! In that normalized text, object keys are unique and sorted by length and then by bytes, numbers
//! have no exponent, and the only whitespace is one space after `,` and `:`. Every value inside a
//! document is itself a normalized document, so navigation returns slices and output is a copy.
//!
//! A `json` value keeps its original text. Navigation also works on that, once it is trimmed.

mod parse;

use std::borrow::Cow;
use std::cmp::Ordering;
use std::fmt::Write;

pub use parse::{normalize, validate_escapes, validate_syntax};

use crate::key::{write_decimal, write_integer, write_string};
use crate::memory::{check_copy_growth, check_growth};
use crate::work::run_without_waiting;
use crate::{SqlError, SqlResult, SqlState};

/// Bounds the recursion over a document.
const MAX_DEPTH: usize = 128;

/// The type of a JSON value, in PostgreSQL's sort order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Kind {
    Null,
    String,
    Number,
    Boolean,
    Array,
    Object,
}

impl Kind {
    /// Returns the name that `jsonb_typeof` uses.
    pub fn get_name(self) -> &'static str {
        ["null", "string", "number", "boolean", "array", "object"][self as usize]
    }
}

/// Returns the type of `document`.
pub fn get_kind(document: &str) -> Kind {
    match document.as_bytes().first() {
        Some(b'{') => Kind::Object,
        Some(b'[') => Kind::Array,
        Some(b'"') => Kind::String,
        Some(b't' | b'f') => Kind::Boolean,
        Some(b'n') | None => Kind::Null,
        Some(_) => Kind::Number,
    }
}

/// Returns the length and the nesting depth of the first value of `text`.
fn measure_value(text: &str) -> (usize, usize) {
    let (mut depth, mut max_depth, mut is_in_string) = (0, 0, false);
    let mut bytes = text.bytes().enumerate();
    while let Some((index, byte)) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => drop(bytes.next()),
            _ if is_in_string => {}
            b',' | b':' | b']' | b'}' if depth == 0 => return (index, max_depth),
            b'[' | b'{' => (depth, max_depth) = (depth + 1, max_depth.max(depth + 1)),
            b']' | b'}' => depth -= 1,
            _ => {}
        }
    }
    (text.len(), max_depth)
}

/// Checks the memory of a loop over a container after `item_count` items. What it collects can be far larger than their text.
#[inline]
fn check_item_growth(item_count: usize) {
    const CHECK_INTERVAL: usize = 1024;
    if item_count.is_multiple_of(CHECK_INTERVAL) {
        check_copy_growth();
    }
}

/// Iterates over the elements, or the alternating keys and values, of a container of type `kind`.
fn list_children(document: &str, kind: Kind) -> impl Iterator<Item = &str> {
    let mut rest = document.get(1..).filter(|_| get_kind(document) == kind).unwrap_or("");
    let mut child_count = 0;
    std::iter::from_fn(move || {
        child_count += 1;
        check_item_growth(child_count);
        let (child, tail) = rest.split_at(measure_value(rest).0);
        rest = tail.get(1..).unwrap_or("");
        let child = child.trim_ascii();
        (!child.is_empty()).then_some(child)
    })
}

/// Iterates over the elements of an array. Any other value has none.
pub fn list_elements(document: &str) -> impl Iterator<Item = &str> {
    list_children(document, Kind::Array)
}

/// Iterates over the decoded keys and the values of an object. Any other value has none.
pub fn list_members(document: &str) -> impl Iterator<Item = (Cow<'_, str>, &str)> {
    let mut children = list_children(document, Kind::Object);
    std::iter::from_fn(move || Some((decode_text(children.next()?), children.next()?)))
}

/// Returns the value of `key` in an object.
pub fn find_member<'a>(document: &'a str, key: &str) -> Option<&'a str> {
    list_members(document).find(|member| member.0 == key).map(|member| member.1)
}

/// Returns the contents of a string, or the text of any other value.
pub fn decode_text(document: &str) -> Cow<'_, str> {
    parse::scan_string(&mut { document }).unwrap_or(Cow::Borrowed(document))
}

/// Returns the JSON string with the contents `text`.
pub fn encode_string(text: &str) -> String {
    check_growth(text.len());
    let mut output = String::with_capacity(text.len() + 2);
    output.push('"');
    for character in text.chars() {
        match character {
            '"' | '\\' => output.extend(['\\', character]),
            '\u{8}' => output.push_str("\\b"),
            '\u{c}' => output.push_str("\\f"),
            '\n' => output.push_str("\\n"),
            '\r' => output.push_str("\\r"),
            '\t' => output.push_str("\\t"),
            '\0'..' ' => {
                check_growth(output.len());
                write!(output, "\\u{:04x}", u32::from(character)).ok();
            }
            _ => output.push(character),
        }
    }
    output + "\""
}

fn join_children(brackets: [char; 2], children: impl Iterator<Item = impl AsRef<str>>) -> String {
    let mut output = String::from(brackets[0]);
    for (index, child) in children.enumerate() {
        check_growth(output.len() + child.as_ref().len());
        output.extend([if index == 0 { "" } else { ", " }, child.as_ref()]);
    }
    output.push(brackets[1]);
    output
}

/// Builds an array of normalized `elements`.
pub fn build_array(elements: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    join_children(['[', ']'], elements.into_iter())
}

/// Builds an object of decoded keys and normalized values. The last duplicate of a key is kept.
pub fn build_object<K: AsRef<str>, V: AsRef<str>>(members: impl IntoIterator<Item = (K, V)>) -> String {
    let mut members: Vec<(K, V)> = members.into_iter().collect();
    check_growth(size_of_val(&members[..]));
    members.reverse();
    members.sort_by(|(left, _), (right, _)| {
        let (left, right) = (left.as_ref(), right.as_ref());
        (left.len(), left).cmp(&(right.len(), right))
    });
    members.dedup_by(|left, right| left.0.as_ref() == right.0.as_ref());
    let format_member = |(key, value): &(K, V)| encode_string(key.as_ref()) + ": " + value.as_ref();
    join_children(['{', '}'], members.iter().map(format_member))
}

fn report_excessive_depth() -> SqlError {
    SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, format!("JSON nesting exceeds the limit of {MAX_DEPTH} levels"))
}

/// Checks the nesting depth of a `document` that was built from others.
pub fn check_depth(document: &str) -> SqlResult<()> {
    if measure_value(document).1 > MAX_DEPTH { Err(report_excessive_depth()) } else { Ok(()) }
}

/// Compares two documents in the order of their keys.
pub fn compare_documents(left: &str, right: &str) -> Ordering {
    if left == right {
        return Ordering::Equal;
    }
    let (mut left_key, mut right_key) = (Vec::new(), Vec::new());
    write_key(left, &mut left_key);
    write_key(right, &mut right_key);
    left_key.cmp(&right_key)
}

/// Appends the order-preserving encoding. As in PostgreSQL, the document `[]` precedes all others.
pub(crate) fn write_key(document: &str, output: &mut Vec<u8>) {
    output.push(u8::from(document != "[]"));
    // The caller may be changing an index.
    run_without_waiting(|| write_value_key(document, output));
}

/// Appends the key of the normalized form of the `json` value `text`. A value that has none, as with `\u0000`,
/// follows all others.
pub(crate) fn write_json_key(text: &str, output: &mut Vec<u8>) {
    match run_without_waiting(|| normalize(text)) {
        Ok(document) => write_key(&document, output),
        Err(_) => {
            output.push(2);
            write_string(text.as_bytes(), output);
        }
    }
}

/// A container sorts by its length first.
fn write_value_key(document: &str, output: &mut Vec<u8>) {
    let kind = get_kind(document);
    output.push(kind as u8);
    match kind {
        Kind::Null => {}
        Kind::String | Kind::Boolean => write_string(decode_text(document).as_bytes(), output),
        Kind::Number => {
            let (integer, fraction) = document.split_once('.').unwrap_or((document, ""));
            let digits = [integer, fraction].concat();
            let digits = digits.trim_start_matches(['-', '0']);
            write_decimal(document.starts_with('-'), digits, fraction.len() as i64, output);
        }
        Kind::Array | Kind::Object => {
            write_integer(list_children(document, kind).count() as i64, output);
            list_children(document, kind).for_each(|child| write_value_key(child, output));
        }
    }
}
