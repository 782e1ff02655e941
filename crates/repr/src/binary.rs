//! PostgreSQL's binary format: big-endian, with dates and timestamps counted from 2000-01-01.

use smallvec::SmallVec;

use crate::datetime::{
    DAY_US, POSTGRES_EPOCH_US, check_date, check_timestamp, is_infinite_date, is_infinite_timestamp,
    report_out_of_range,
};
use crate::limits::check_output_size;
use crate::text::{apply_modifier, decode_utf8, parse_text, write_text};
use crate::{Arena, Datum, Interval, Numeric, RowPacker, RowRef, ScalarType, SqlError, SqlResult, SqlState, TimeZone};

const EPOCH_DAYS: i32 = (POSTGRES_EPOCH_US / DAY_US) as i32;
const JSONB_VERSION: u8 = 1;
const NUMERIC_NEGATIVE: u16 = 0x4000;
const NUMERIC_NAN: u16 = 0xc000;
const NUMERIC_BASE: u32 = 10_000;

/// The unread bytes of one value.
struct Reader<'a> {
    bytes: &'a [u8],
    scalar_type: ScalarType,
}

impl<'a> Reader<'a> {
    fn report_malformed(&self) -> SqlError {
        let message = format!("incorrect binary data format for type {}", self.scalar_type);
        SqlError::new(SqlState::INVALID_BINARY_REPRESENTATION, message)
    }

    #[inline]
    fn read<const N: usize>(&mut self) -> SqlResult<[u8; N]> {
        let (head, rest) = self.bytes.split_first_chunk().ok_or_else(|| self.report_malformed())?;
        self.bytes = rest;
        Ok(*head)
    }

    fn read_u16(&mut self) -> SqlResult<u16> {
        self.read().map(u16::from_be_bytes)
    }

    fn read_i32(&mut self) -> SqlResult<i32> {
        self.read().map(i32::from_be_bytes)
    }

    fn read_i64(&mut self) -> SqlResult<i64> {
        self.read().map(i64::from_be_bytes)
    }

    fn read_timestamp(&mut self) -> SqlResult<i64> {
        match self.read_i64()? {
            value if is_infinite_timestamp(value) => Ok(value),
            value => check_timestamp(i128::from(value) + i128::from(POSTGRES_EPOCH_US)),
        }
    }

    fn read_interval(&mut self) -> SqlResult<Interval> {
        Ok(Interval { microseconds: self.read_i64()?, days: self.read_i32()?, months: self.read_i32()? })
    }

    fn read_numeric(&mut self, arena: &'a Arena) -> SqlResult<Numeric<'a>> {
        let (group_count, weight) = (self.read_u16()?, self.read_u16()? as i16);
        let sign = match self.read_u16()? {
            0 => 1,
            NUMERIC_NEGATIVE => -1,
            NUMERIC_NAN => return self.read_u16().map(|_| Numeric::NAN),
            0xd000 | 0xf000 => return Err(SqlError::unsupported("an infinite numeric value")),
            _ => return Err(self.report_malformed()),
        };
        let scale = u32::from(self.read_u16()?);
        let groups = self.bytes.split_off(..2 * usize::from(group_count)).ok_or_else(|| self.report_malformed())?;
        let groups = groups.as_chunks().0.iter().map(|group| u32::from(u16::from_be_bytes(*group)));
        let shift = (i32::from(weight) + 1 - i32::from(group_count)) * 4 + scale as i32;
        if scale > Numeric::MAX_SCALE || groups.clone().any(|group| group >= NUMERIC_BASE) {
            return Err(self.report_malformed());
        }
        if group_count <= 4 && shift.abs() <= 18 && scale <= 38 {
            let digits = groups.fold(0, |sum, group| sum * i64::from(NUMERIC_BASE) + i64::from(group)) * sign;
            let power = 10i64.pow(shift.unsigned_abs());
            let coefficient = if shift < 0 { (digits / power).into() } else { i128::from(digits) * i128::from(power) };
            return Numeric::from_parts(coefficient, scale as u8).ok_or_else(|| self.report_malformed());
        }
        let mut digits: String = groups.map(|group| format!("{group:04}")).collect();
        digits.truncate(digits.len().saturating_add_signed(shift as isize));
        digits += &"0".repeat(shift.max(0) as usize);
        Numeric::from_digits(sign < 0, &digits, scale.into(), arena)
    }

    fn read_array(&mut self, element_type: ScalarType, arena: &'a Arena) -> SqlResult<Datum<'a>> {
        let (dimension_count, _has_nulls, oid) = (self.read_i32()?, self.read_i32()?, self.read_i32()? as u32);
        let is_textual = element_type.is_string() && ScalarType::from_oid(oid).is_some_and(ScalarType::is_string);
        if oid != element_type.get_oid() && !is_textual {
            let message = format!("binary array has element type {oid} instead of {element_type}");
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        let (element_count, lower_bound) = match dimension_count {
            0 => (0, 1),
            1 => (self.read_i32()?, self.read_i32()?),
            _ => return Err(SqlError::unsupported("a multidimensional array")),
        };
        if lower_bound != 1 && element_count > 0 && self.scalar_type != ScalarType::Int2Vector {
            return Err(SqlError::unsupported(format_args!("an array with the lower bound {lower_bound}")));
        }
        let mut elements = RowPacker::new();
        for _ in 0..element_count {
            elements.push(match self.read_i32()? {
                -1 => Datum::Null,
                length => {
                    let bytes = self.bytes.split_off(..length as u32 as usize);
                    parse_binary(bytes.ok_or_else(|| self.report_malformed())?, element_type, arena)?
                }
            });
        }
        Ok(Datum::Array(arena.store_row(elements.as_row())))
    }

    fn read_datum(&mut self, arena: &'a Arena) -> SqlResult<Datum<'a>> {
        use ScalarType as Type;
        let scalar_type = self.scalar_type;
        Ok(match scalar_type {
            Type::Bool => Datum::Bool(self.read()? != [0]),
            Type::Int2 => i16::from_be_bytes(self.read()?).into(),
            Type::Int4 => self.read_i32()?.into(),
            Type::Int8 | Type::MzTimestamp => self.read_i64()?.into(),
            _ if scalar_type.is_oid() => u32::from_be_bytes(self.read()?).into(),
            Type::Float4 => Datum::Float(f32::from_be_bytes(self.read()?).into()),
            Type::Float8 => Datum::Float(f64::from_be_bytes(self.read()?)),
            Type::Numeric(_) => apply_modifier(self.read_numeric(arena)?.into(), scalar_type, false, arena)?,
            Type::Date => Datum::Date(match self.read_i32()? {
                value if is_infinite_date(value) => value,
                value => check_date(i64::from(value) + i64::from(EPOCH_DAYS))?,
            }),
            Type::Time => match self.read_i64()? {
                value @ 0..=DAY_US => Datum::Time(value),
                _ => return Err(report_out_of_range("time")),
            },
            Type::Timestamp => Datum::Timestamp(self.read_timestamp()?),
            Type::TimestampTz => Datum::TimestampTz(self.read_timestamp()?),
            Type::RoundedTimestamp(_) => {
                apply_modifier(Datum::Timestamp(self.read_timestamp()?), scalar_type, false, arena)?
            }
            Type::RoundedTimestampTz(_) => {
                apply_modifier(Datum::TimestampTz(self.read_timestamp()?), scalar_type, false, arena)?
            }
            Type::Interval => self.read_interval()?.into(),
            Type::QualifiedInterval(qualifier) => qualifier.restrict_interval(self.read_interval()?)?.into(),
            Type::Uuid => Datum::Uuid(self.read()?),
            Type::Bytea => Datum::Bytes(std::mem::take(&mut self.bytes)),
            Type::InternalChar if self.bytes == [0] => self.read::<1>().map(|_| Datum::Text(""))?,
            Type::Jsonb if self.read()? != [JSONB_VERSION] => return Err(self.report_malformed()),
            _ => match scalar_type.get_element_type() {
                Some(element_type) => self.read_array(element_type, arena)?,
                None => parse_text(decode_utf8(std::mem::take(&mut self.bytes))?, scalar_type, TimeZone::UTC, arena)?,
            },
        })
    }
}

/// Parses `bytes` as `scalar_type` and applies the type's modifier as an assignment does.
pub fn parse_binary<'a>(bytes: &'a [u8], scalar_type: ScalarType, arena: &'a Arena) -> SqlResult<Datum<'a>> {
    let mut reader = Reader { bytes, scalar_type };
    let datum = reader.read_datum(arena)?;
    if reader.bytes.is_empty() { Ok(datum) } else { Err(reader.report_malformed()) }
}

/// Appends the binary format of `datum`, without a length prefix. NULL appends nothing. It fails as [`write_text`] does.
#[inline]
pub fn write_binary(datum: Datum<'_>, scalar_type: ScalarType, output: &mut Vec<u8>) -> SqlResult<()> {
    match datum {
        Datum::Null => {}
        Datum::Bool(value) => output.push(value.into()),
        Datum::Int(value) => match scalar_type {
            ScalarType::Int2 => output.extend((value as i16).to_be_bytes()),
            ScalarType::Int8 | ScalarType::MzTimestamp => output.extend(value.to_be_bytes()),
            _ => output.extend((value as i32).to_be_bytes()),
        },
        Datum::Float(value) if scalar_type == ScalarType::Float4 => output.extend((value as f32).to_be_bytes()),
        Datum::Float(value) => output.extend(value.to_be_bytes()),
        Datum::Numeric(value) => write_numeric(value, output),
        Datum::Text("") if scalar_type == ScalarType::InternalChar => output.push(0),
        Datum::Text(_) | Datum::PaddedText(_) | Datum::Jsonb(_) | Datum::Json(_) => {
            output.extend((scalar_type == ScalarType::Jsonb).then_some(JSONB_VERSION));
            write_text(datum, scalar_type, TimeZone::UTC, output)?;
        }
        Datum::Date(value) => {
            let shift = if is_infinite_date(value) { 0 } else { EPOCH_DAYS };
            output.extend(value.saturating_sub(shift).to_be_bytes());
        }
        Datum::Time(value) => output.extend(value.to_be_bytes()),
        Datum::Timestamp(value) | Datum::TimestampTz(value) => {
            let shift = if is_infinite_timestamp(value) { 0 } else { POSTGRES_EPOCH_US };
            output.extend(value.saturating_sub(shift).to_be_bytes());
        }
        Datum::Interval(value) => {
            output.extend(value.microseconds.to_be_bytes());
            output.extend(value.days.to_be_bytes());
            output.extend(value.months.to_be_bytes());
        }
        Datum::Uuid(bytes) => output.extend(bytes),
        Datum::Bytes(bytes) => output.extend_from_slice(bytes),
        Datum::Array(elements) => {
            match (crate::object_name::split_named_value(elements, scalar_type), scalar_type.get_element_type()) {
                (Some((value, _)), _) => write_binary(value, scalar_type, output)?,
                (_, Some(element_type)) => {
                    write_array(elements, element_type, scalar_type != ScalarType::Int2Vector, output)?
                }
                (None, None) => write_record(elements, output)?,
            }
        }
    }
    Ok(())
}

fn write_numeric(value: Numeric<'_>, output: &mut Vec<u8>) {
    let scale = value.get_scale();
    let padding = (scale.next_multiple_of(4) - scale) as usize;
    // The 38 digits of a narrow value span at most 11 groups. Index 0 is the least significant.
    let mut groups = SmallVec::<[u16; 11]>::new();
    value.inspect_digits(|digits| {
        groups.resize((digits.len() + padding).div_ceil(4), 0);
        for (position, digit) in (padding..).zip(digits.bytes().rev()) {
            groups[position / 4] += u16::from(digit - b'0') * [1, 10, 100, 1000][position % 4];
        }
    });
    let end = groups.iter().rposition(|group| *group != 0).map_or(0, |index| index + 1);
    let start = groups.iter().position(|group| *group != 0).unwrap_or(0);
    let weight = if end == 0 { 0 } else { end as i32 - 1 - scale.div_ceil(4) as i32 };
    let sign = match value.get_sign() {
        _ if value.is_nan() => NUMERIC_NAN,
        ..0 => NUMERIC_NEGATIVE,
        _ => 0,
    };
    let header = [(end - start) as u16, weight as u16, sign, scale as u16];
    for word in header.iter().chain(groups[start..end].iter().rev()) {
        output.extend(word.to_be_bytes());
    }
}

fn write_with_length(datum: Datum<'_>, scalar_type: ScalarType, output: &mut Vec<u8>) -> SqlResult<()> {
    output.extend((-1i32).to_be_bytes());
    if !datum.is_null() {
        let start = output.len();
        write_binary(datum, scalar_type, output)?;
        let length = (output.len() - start) as i32;
        output[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
    Ok(())
}

fn write_array(elements: &RowRef, element_type: ScalarType, is_one_based: bool, output: &mut Vec<u8>) -> SqlResult<()> {
    let has_nulls = elements.iter().any(|element| element.is_null());
    let header = [
        u32::from(!elements.is_empty()),
        u32::from(has_nulls),
        element_type.get_oid(),
        elements.count_columns() as u32,
        u32::from(is_one_based),
    ];
    let header_length = if elements.is_empty() { 3 } else { 5 };
    output.extend(header[..header_length].iter().flat_map(|word| word.to_be_bytes()));
    let start = output.len();
    elements.iter().try_for_each(|element| {
        write_with_length(element, element_type, output)?;
        check_output_size(output.len() - start, elements)
    })
}

/// Appends a record. A field without an annotation has the widest type of its datum.
fn write_record(fields: &RowRef, output: &mut Vec<u8>) -> SqlResult<()> {
    output.extend((fields.count_columns() as u32).to_be_bytes());
    for (field, annotated_type) in fields.iter().map(crate::record::unpack_field) {
        let field_type = if annotated_type == ScalarType::Unknown { infer_type(field) } else { annotated_type };
        output.extend(field_type.get_oid().to_be_bytes());
        write_with_length(field, field_type, output)?;
    }
    Ok(())
}

fn infer_type(datum: Datum<'_>) -> ScalarType {
    match datum {
        Datum::Null | Datum::Text(_) => ScalarType::Text,
        Datum::Bool(_) => ScalarType::Bool,
        Datum::Int(_) => ScalarType::Int8,
        Datum::Float(_) => ScalarType::Float8,
        Datum::Numeric(_) => ScalarType::NUMERIC,
        Datum::Date(_) => ScalarType::Date,
        Datum::Time(_) => ScalarType::Time,
        Datum::Timestamp(_) => ScalarType::Timestamp,
        Datum::TimestampTz(_) => ScalarType::TimestampTz,
        Datum::Interval(_) => ScalarType::Interval,
        Datum::Uuid(_) => ScalarType::Uuid,
        Datum::Jsonb(_) => ScalarType::Jsonb,
        Datum::Json(_) => ScalarType::Json,
        Datum::PaddedText(_) => ScalarType::Char(None),
        Datum::Bytes(_) => ScalarType::Bytea,
        Datum::Array(elements) => {
            let element = elements.iter().find(|element| !element.is_null()).unwrap_or_default();
            infer_type(element).to_array().unwrap_or(ScalarType::Record)
        }
    }
}
