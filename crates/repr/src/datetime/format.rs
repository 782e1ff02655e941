//! Text output with `DateStyle` ISO and `IntervalStyle` postgres.

use super::{CivilDate, Interval, SECOND_US, TimeZone, split_timestamp};

/// Appends `value` with leading zeros up to `width` digits.
fn write_padded(value: u64, width: usize, output: &mut Vec<u8>) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(value);
    output.resize(output.len() + width.saturating_sub(digits.len()), b'0');
    output.extend_from_slice(digits.as_bytes());
}

fn write_field(separator: u8, value: u64, output: &mut Vec<u8>) {
    output.extend_from_slice(&[separator, b'0' + (value / 10) as u8, b'0' + (value % 10) as u8]);
}

/// Appends `YYYY-MM-DD` and returns the suffix that names the era.
fn write_civil_date(days: i64, output: &mut Vec<u8>) -> &'static [u8] {
    let CivilDate { year, month, day } = CivilDate::from_days(days);
    write_padded(if year > 0 { year } else { 1 - year } as u64, 4, output);
    write_field(b'-', month as u64, output);
    write_field(b'-', day as u64, output);
    if year > 0 { b"" } else { b" BC" }
}

pub(crate) fn write_date(date: i32, output: &mut Vec<u8>) {
    let suffix = match date {
        i32::MIN => b"-infinity",
        i32::MAX => b"infinity".as_slice(),
        _ => write_civil_date(date.into(), output),
    };
    output.extend_from_slice(suffix);
}

/// Appends the magnitude of `microseconds` as `HH:MM:SS[.fraction]`.
pub(crate) fn write_time(microseconds: i64, output: &mut Vec<u8>) {
    let seconds = microseconds.unsigned_abs() / SECOND_US as u64;
    let fraction = microseconds.unsigned_abs() % SECOND_US as u64;
    write_padded(seconds / 3600, 2, output);
    write_field(b':', seconds / 60 % 60, output);
    write_field(b':', seconds % 60, output);
    if fraction != 0 {
        output.push(b'.');
        write_padded(fraction, 6, output);
        while output.pop_if(|digit| *digit == b'0').is_some() {}
    }
}

pub(super) fn write_offset(offset_s: i32, output: &mut Vec<u8>) {
    let seconds = u64::from(offset_s.unsigned_abs());
    write_field(if offset_s < 0 { b'-' } else { b'+' }, seconds / 3600 % 100, output);
    if seconds % 3600 != 0 {
        write_field(b':', seconds / 60 % 60, output);
    }
    if seconds % 60 != 0 {
        write_field(b':', seconds % 60, output);
    }
}

/// Appends a `timestamp`, or a `timestamptz` if there is a `zone`.
pub(crate) fn write_timestamp(timestamp: i64, zone: Option<TimeZone>, output: &mut Vec<u8>) {
    if super::is_infinite_timestamp(timestamp) {
        return write_date(super::convert_timestamp_to_date(timestamp), output);
    }
    let (days, time_us) = split_timestamp(zone.map_or(timestamp, |zone| zone.to_local(timestamp)));
    let era = write_civil_date(days, output);
    output.push(b' ');
    write_time(time_us, output);
    if let Some(zone) = zone {
        write_offset(zone.get_offset_s(timestamp), output);
    }
    output.extend_from_slice(era);
}

pub(crate) fn write_interval(interval: Interval, output: &mut Vec<u8>) {
    let mut previous = None;
    let mut write_sign = |value: i64, output: &mut Vec<u8>| {
        output.extend(previous.map(|_| b' '));
        if value < 0 {
            output.push(b'-');
        } else if previous.is_some_and(|previous| previous < 0) {
            output.push(b'+');
        }
        previous = Some(value);
    };
    let fields = [(interval.months / 12, " year"), (interval.months % 12, " mon"), (interval.days, " day")];
    for (value, unit) in fields.into_iter().filter(|field| field.0 != 0) {
        write_sign(value.into(), output);
        write_padded(value.unsigned_abs().into(), 1, output);
        output.extend_from_slice(unit.as_bytes());
        output.extend((value != 1).then_some(b's'));
    }
    if interval.microseconds != 0 || (interval.months, interval.days) == (0, 0) {
        write_sign(interval.microseconds, output);
        write_time(interval.microseconds, output);
    }
}
