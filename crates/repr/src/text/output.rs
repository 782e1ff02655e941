//! Text output. The datum selects the format, and the type only refines it.

use std::io::Write;

use num_bigint::BigInt;
use num_traits::{FromPrimitive, Signed};

use crate::datetime::{write_date, write_interval, write_time, write_timestamp};
use crate::limits::check_output_size;
use crate::numeric::write_decimal_text;
use crate::work::{ROW_WORK, Work, charge_work, run_without_waiting};
use crate::{Arena, Datum, Numeric, RowRef, ScalarType, SqlResult, TimeZone, jsonb, record};

/// The work of scanning one byte of an element for special characters, and copying it.
const QUOTING_BYTE_WORK: Work = 4;

/// Appends the text format of `datum`. NULL appends nothing. It fails with 54000, after a part of the text, if that of
/// an array or a record is too long. It neither waits nor unwinds, so the caller may be in the middle of a message.
#[inline]
pub fn write_text(datum: Datum<'_>, scalar_type: ScalarType, zone: TimeZone, output: &mut Vec<u8>) -> SqlResult<()> {
    match datum {
        Datum::Array(_) => run_without_waiting(|| write_charged_text(datum, scalar_type, zone, output)),
        _ => write_charged_text(datum, scalar_type, zone, output),
    }
}

/// Like [`write_text`], but a quota can end between two elements.
#[inline]
fn write_charged_text(
    datum: Datum<'_>,
    scalar_type: ScalarType,
    zone: TimeZone,
    output: &mut Vec<u8>,
) -> SqlResult<()> {
    match datum {
        Datum::Null => {}
        Datum::Bool(value) => output.push(if value { b't' } else { b'f' }),
        Datum::Int(oid) if scalar_type.is_oid() && scalar_type != ScalarType::Oid => {
            write_object_name(oid, scalar_type, output)
        }
        Datum::Int(value) => output.extend_from_slice(itoa::Buffer::new().format(value).as_bytes()),
        Datum::Float(value) => write_float(value, scalar_type == ScalarType::Float4, output),
        Datum::Numeric(value) => value.write_text(output),
        Datum::PaddedText(text) if !matches!(scalar_type, ScalarType::Char(None) | ScalarType::Unknown) => {
            write_padded_text(text.trim_end_matches(' '), scalar_type, output)
        }
        Datum::Json(text) if scalar_type == ScalarType::Jsonb => output
            .extend_from_slice(run_without_waiting(|| jsonb::normalize(text)).as_deref().unwrap_or(text).as_bytes()),
        Datum::Text(text) | Datum::PaddedText(text) | Datum::Jsonb(text) | Datum::Json(text) => {
            write_padded_text(text, scalar_type, output)
        }
        Datum::Date(value) => write_date(value, output),
        Datum::Time(value) => write_time(value, output),
        Datum::Timestamp(value) => write_timestamp(value, None, output),
        Datum::TimestampTz(value) => write_timestamp(value, Some(zone), output),
        Datum::Interval(value) => write_interval(value, output),
        Datum::Uuid(bytes) => write_uuid(&bytes, output),
        Datum::Bytes(bytes) => {
            output.extend_from_slice(b"\\x");
            write_hex(bytes, output);
        }
        Datum::Array(elements) => match crate::object_name::split_named_value(elements, scalar_type) {
            Some((_, names)) => write_charged_text(names, scalar_type.get_printable_type(), zone, output)?,
            None => write_sequence(elements, scalar_type, zone, output)?,
        },
    }
    Ok(())
}

/// Returns the text format of `datum`, and charges for its length. It fails as [`write_text`] does.
pub fn try_to_text(datum: Datum<'_>, scalar_type: ScalarType, zone: TimeZone) -> SqlResult<String> {
    let mut output = Vec::new();
    write_charged_text(datum, scalar_type, zone, &mut output)?;
    charge_work(output.len() as Work);
    // Only whole strings and ASCII were appended.
    Ok(String::from_utf8(output).unwrap_or_default())
}

/// Returns the text format of `datum` for a message. In place of a text that is too long, it has the error.
pub fn to_text(datum: Datum<'_>, scalar_type: ScalarType, zone: TimeZone) -> String {
    run_without_waiting(|| try_to_text(datum, scalar_type, zone)).unwrap_or_else(|error| format!("<{error}>"))
}

#[inline]
fn write_padded_text(text: &str, scalar_type: ScalarType, output: &mut Vec<u8>) {
    output.extend_from_slice(text.as_bytes());
    if let ScalarType::Char(Some(length)) = scalar_type {
        output.resize(output.len() + (length as usize).saturating_sub(text.chars().count()), b' ');
    }
}

fn write_object_name(oid: i64, scalar_type: ScalarType, output: &mut Vec<u8>) {
    let named_type = ScalarType::from_oid(oid as u32).filter(|_| scalar_type == ScalarType::RegType);
    let name = match named_type {
        Some(named_type) => named_type.to_string(),
        None if oid == 0 => "-".to_owned(),
        None => oid.to_string(),
    };
    output.extend_from_slice(name.as_bytes());
}

fn write_hex(bytes: &[u8], output: &mut Vec<u8>) {
    let get_digit = |nibble: u8| b"0123456789abcdef"[usize::from(nibble)];
    output.extend(bytes.iter().flat_map(|byte| [get_digit(byte >> 4), get_digit(byte & 15)]));
}

/// Returns two lowercase hexadecimal digits per byte.
pub fn encode_hex(bytes: &[u8]) -> String {
    let mut output = Vec::new();
    write_hex(bytes, &mut output);
    output.into_iter().map(char::from).collect()
}

fn write_uuid(bytes: &[u8; 16], output: &mut Vec<u8>) {
    for group in [0..4, 4..6, 6..8, 8..10, 10..16] {
        output.extend((group.start > 0).then_some(b'-'));
        write_hex(&bytes[group], output);
    }
}

/// Returns the shortest scientific notation that is strictly nearer to `magnitude` than to any
/// other float. Unlike Rust's, PostgreSQL's output avoids midpoints and rounds ties to even.
fn format_shortest(magnitude: f64, is_single: bool) -> String {
    let shortest = if is_single { format!("{:e}", magnitude as f32) } else { format!("{magnitude:e}") };
    let digit_count = shortest.bytes().take_while(|byte| *byte != b'e').filter(u8::is_ascii_digit).count();
    let exact_digits = if is_single { f32::DIGITS } else { f64::DIGITS };
    if !magnitude.is_finite() || digit_count <= exact_digits as usize && magnitude < 10f64.powi(exact_digits as i32) {
        return shortest;
    }
    let parse = |text: &str| if is_single { text.parse::<f32>().map(f64::from) } else { text.parse() };
    let gap = if is_single { f64::from((magnitude as f32).next_up()) } else { magnitude.next_up() } - magnitude;
    let is_midpoint = |text: &str| {
        // A midpoint has 54 significant bits, so at most 23 factors of 5. With 17 digits, it is below 10^40.
        if gap < 2.0 || magnitude >= 1e40 {
            return false;
        }
        let integer = Numeric::parse(text, &Arena::new()).ok().map(Numeric::to_coefficient);
        let distance = integer.zip(BigInt::from_f64(magnitude)).map(|(integer, exact)| (integer - exact).abs());
        distance == BigInt::from_f64(gap / 2.0)
    };
    (digit_count - 1..17)
        .flat_map(|precision| [format!("{magnitude:.precision$e}"), shortest.clone()])
        .find(|text| parse(text) == Ok(magnitude) && !is_midpoint(text))
        .unwrap_or(shortest)
}

/// Appends the shortest digits that identify `value`, in the notation of C's `%g`.
fn write_float(value: f64, is_single: bool, output: &mut Vec<u8>) {
    if value.is_nan() {
        return output.extend_from_slice(b"NaN");
    }
    output.extend(value.is_sign_negative().then_some(b'-'));
    let text = format_shortest(value.abs(), is_single);
    let Some((mantissa, exponent)) = text.split_once('e') else {
        return output.extend_from_slice(b"Infinity");
    };
    let exponent: i32 = exponent.parse().unwrap_or(0);
    if exponent < -4 || exponent >= if is_single { 6 } else { 15 } {
        // Writing to a vector cannot fail.
        let _ = write!(output, "{mantissa}e{exponent:+03}");
        return;
    }
    let mut digits: Vec<u8> = mantissa.bytes().filter(u8::is_ascii_digit).collect();
    digits.resize(digits.len().max((exponent + 1).max(0) as usize), b'0');
    write_decimal_text(false, &digits, (digits.len() as i32 - 1 - exponent) as usize, output);
}

/// Appends an array, an `int2vector` or a record. Each level of nesting doubles the quotes of the levels inside it.
fn write_sequence(elements: &RowRef, scalar_type: ScalarType, zone: TimeZone, output: &mut Vec<u8>) -> SqlResult<()> {
    let is_record = scalar_type == ScalarType::Record;
    let (open, separator, close) = match scalar_type {
        ScalarType::Record => ("(", b',', ")"),
        ScalarType::Int2Vector => ("", b' ', ""),
        _ => ("{", b',', "}"),
    };
    let element_type = scalar_type.get_element_type().unwrap_or(ScalarType::Unknown);
    let is_special = |byte: &u8| {
        byte.is_ascii_whitespace()
            || b"\",\\\x0b".contains(byte)
            || open.as_bytes().contains(byte)
            || close.as_bytes().contains(byte)
    };
    let is_escaped = |byte: &u8| matches!(byte, b'"' | b'\\');
    let (mut text, start) = (Vec::new(), output.len());
    output.extend_from_slice(open.as_bytes());
    for (index, element) in elements.iter().enumerate() {
        output.extend((index > 0).then_some(separator));
        text.clear();
        let (value, value_type) =
            if is_record { record::unpack_printable_field(element) } else { (element, element_type) };
        write_charged_text(value, value_type, zone, &mut text)?;
        charge_work(ROW_WORK + QUOTING_BYTE_WORK * text.len() as Work);
        check_output_size(
            output.len() - start + text.len() + text.iter().filter(|byte| is_escaped(byte)).count(),
            elements,
        )?;
        if element.is_null() {
            output.extend_from_slice(if is_record { b"" } else { b"NULL" });
        } else if text.is_empty() || text.iter().any(is_special) || !is_record && text.eq_ignore_ascii_case(b"null") {
            output.push(b'"');
            for &byte in &text {
                output.extend(is_escaped(&byte).then_some(if is_record { byte } else { b'\\' }));
                output.push(byte);
            }
            output.push(b'"');
        } else {
            output.extend_from_slice(&text);
        }
    }
    output.extend_from_slice(close.as_bytes());
    Ok(())
}
