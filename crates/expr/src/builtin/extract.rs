//! `extract` and `date_part`.

use tidemark_repr::datetime::{
    CivilDate, DAY_US, HOUR_US, MIN_DATE, MINUTE_US, SECOND_US, Unit, get_weekday, is_infinite_date,
    is_infinite_timestamp, split_timestamp,
};
use tidemark_repr::{Datum, Interval, Numeric, SqlError, SqlResult};

use super::{Call, Definition, define, report_invalid_parameter};

pub(super) const TABLE: &[Definition] = &[
    define("extract(text, date) -> numeric", extract_numeric),
    define("extract(text, time) -> numeric", extract_numeric),
    define("extract(text, timestamp) -> numeric", extract_numeric),
    define("extract(text, timestamptz) -> numeric", extract_numeric),
    define("extract(text, interval) -> numeric", extract_numeric),
    define("date_part(text, date) -> float8", |call| {
        let timestamp = tidemark_repr::datetime::convert_date_to_timestamp(call.get_date(1)?)?;
        extract_float(&Call { arguments: &[call.get_datum(0), Datum::Timestamp(timestamp)], ..*call })
    }),
    define("date_part(text, time) -> float8", extract_float),
    define("date_part(text, timestamp) -> float8", extract_float),
    define("date_part(text, timestamptz) -> float8", extract_float),
    define("date_part(text, interval) -> float8", extract_float),
];

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Field {
    Unit(Unit),
    Epoch,
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    IsoYear,
    Julian,
    Zone,
    ZoneHour,
    ZoneMinute,
}

const NAMED_FIELDS: &[(&str, Field)] = &[
    ("epoch", Field::Epoch),
    ("dow", Field::DayOfWeek),
    ("isodow", Field::IsoDayOfWeek),
    ("doy", Field::DayOfYear),
    ("isoyear", Field::IsoYear),
    ("julian", Field::Julian),
    ("j", Field::Julian),
    ("jd", Field::Julian),
    ("mm", Field::Unit(Unit::Microseconds(MINUTE_US))),
    ("timezone", Field::Zone),
    ("timezone_h", Field::ZoneHour),
    ("timezone_m", Field::ZoneMinute),
];

pub(super) fn parse_field(name: &str) -> SqlResult<Field> {
    let significant = name.get(..Unit::SIGNIFICANT_NAME_LENGTH).unwrap_or(name);
    match NAMED_FIELDS.iter().find(|entry| entry.0.eq_ignore_ascii_case(significant)) {
        Some((_, field)) => Ok(*field),
        None => Unit::from_name(name).map(Field::Unit).ok_or_else(|| report_unknown_unit(name)),
    }
}

pub(super) fn report_unknown_unit(name: &str) -> SqlError {
    report_invalid_parameter(format!("unit \"{name}\" not recognized"))
}

pub(super) fn report_unsupported_unit(name: &str) -> SqlError {
    SqlError::unsupported(format!("the unit \"{name}\" for this type"))
}

/// Returns the result for an infinite argument: an infinity if `field` grows with time, or NULL.
fn extract_from_infinity(call: &Call<'_, '_>, field: Field) -> Option<Option<f64>> {
    let is_time_field =
        matches!(field, Field::Unit(Unit::Microseconds(_)) | Field::Zone | Field::ZoneHour | Field::ZoneMinute);
    let sign = match call.get_datum(1) {
        Datum::Date(date) if is_infinite_date(date) && !is_time_field => f64::from(date),
        Datum::Timestamp(timestamp) | Datum::TimestampTz(timestamp) if is_infinite_timestamp(timestamp) => {
            timestamp as f64
        }
        _ => return None,
    };
    let is_monotonic = matches!(field, Field::Unit(Unit::Months(12..)) | Field::Epoch | Field::IsoYear | Field::Julian);
    Some(is_monotonic.then_some(f64::INFINITY.copysign(sign)))
}

fn extract_float<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let field = parse_field(call.get_text(0)?)?;
    match extract_from_infinity(call, field) {
        Some(result) => Ok(result.into()),
        None => extract_finite_float(call, field).map(Datum::Float),
    }
}

/// Computes fractions with PostgreSQL's sequence of float operations, which decides their last digit.
fn extract_finite_float(call: &Call<'_, '_>, field: Field) -> SqlResult<f64> {
    let compute_seconds = |time_us: i64, unit_us: i64| {
        let whole = time_us % MINUTE_US / SECOND_US * (SECOND_US / unit_us);
        whole as f64 + (time_us % SECOND_US) as f64 / unit_us as f64
    };
    let split_local = |timestamp| split_timestamp(call.get_zone_of(1).to_local(timestamp));
    Ok(match (call.get_datum(1), field) {
        (datum, Field::Unit(Unit::Microseconds(unit_us @ ..=SECOND_US))) => match datum {
            Datum::Interval(interval) => compute_seconds(interval.microseconds, unit_us),
            _ => compute_seconds(split_local(call.get_microseconds(1)?).1, unit_us),
        },
        (Datum::Interval(Interval { months, days, microseconds }), Field::Epoch) => {
            let day_counts = [365.25 * f64::from(months / 12), 30.0 * f64::from(months % 12), f64::from(days)];
            day_counts.into_iter().fold(microseconds as f64 / 1e6, |seconds, day_count| seconds + day_count * 86_400.0)
        }
        (_, Field::Epoch) => call.get_microseconds(1)? as f64 / 1e6,
        (Datum::Timestamp(timestamp) | Datum::TimestampTz(timestamp), Field::Julian) => {
            let (days, time_us) = split_local(timestamp);
            let seconds = (time_us / SECOND_US) as f64 + (time_us % SECOND_US) as f64 / 1e6;
            (days - MIN_DATE) as f64 + seconds / 86_400.0
        }
        _ => extract_finite(call, field)?.to_float(),
    })
}

fn extract_numeric<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let field = parse_field(call.get_text(0)?)?;
    match extract_from_infinity(call, field) {
        Some(result) => Ok(result.map(|infinity| Numeric::from_float(infinity, 1, call.arena)).transpose()?.into()),
        None => Ok(extract_finite(call, field)?.into()),
    }
}

fn extract_finite<'a>(call: &Call<'a, '_>, field: Field) -> SqlResult<Numeric<'a>> {
    let result = match (call.get_datum(1), field) {
        (Datum::Interval(interval), _) => extract_from_interval(interval, field),
        (Datum::Date(date), Field::Epoch) => Some((i64::from(date) * 86_400).into()),
        (Datum::Date(date), _) => extract_from_days(date.into(), field).map(Numeric::from),
        (_, Field::Epoch) => Numeric::from_parts(call.get_microseconds(1)?.into(), 6),
        (Datum::Time(time_us), _) => extract_from_time(time_us, field),
        (Datum::TimestampTz(timestamp), Field::Zone | Field::ZoneHour | Field::ZoneMinute) => {
            let offset_s = i64::from(call.zone.get_offset_s(timestamp));
            Some(Numeric::from(match field {
                Field::ZoneHour => offset_s / 3600,
                Field::ZoneMinute => offset_s / 60 % 60,
                _ => offset_s,
            }))
        }
        _ => {
            let (days, time_us) = split_timestamp(call.get_zone_of(1).to_local(call.get_microseconds(1)?));
            if field == Field::Julian {
                let fraction = Numeric::from(time_us).checked_div(DAY_US.into(), call.arena)?;
                return fraction.checked_add((days - MIN_DATE).into(), call.arena);
            }
            extract_from_time(time_us, field).or_else(|| extract_from_days(days, field).map(Numeric::from))
        }
    };
    result.ok_or_else(|| report_unsupported_unit(call.get_text_or(0, "")))
}

fn extract_from_time(time_us: i64, field: Field) -> Option<Numeric<'static>> {
    match field {
        Field::Unit(Unit::Microseconds(HOUR_US)) => Some((time_us / HOUR_US).into()),
        Field::Unit(Unit::Microseconds(MINUTE_US)) => Some((time_us / MINUTE_US % 60).into()),
        Field::Unit(Unit::Microseconds(length)) => {
            Numeric::from_parts((time_us % MINUTE_US).into(), length.ilog10() as u8)
        }
        _ => None,
    }
}

/// Returns the one-based day of the year.
pub(super) fn get_day_of_year(days: i64) -> i64 {
    days - CivilDate { month: 1, day: 0, ..CivilDate::from_days(days) }.to_days()
}

/// Returns the ISO 8601 year and week, which are those of the week's Thursday.
pub(super) fn get_iso_week(days: i64) -> (i64, i64) {
    let thursday = days - get_weekday(days - 1) + 3;
    (CivilDate::from_days(thursday).year, (get_day_of_year(thursday) + 6) / 7)
}

fn extract_from_days(days: i64, field: Field) -> Option<i64> {
    let date = CivilDate::from_days(days);
    let skip_zero = |number: i64| if number > 0 { number } else { number - 1 };
    Some(match field {
        Field::Unit(Unit::Days(1)) => date.day,
        Field::Unit(Unit::Days(_)) => get_iso_week(days).1,
        Field::Unit(Unit::Months(length @ ..12)) => (date.month - 1) / length + 1,
        Field::Unit(Unit::Months(120)) => date.year.div_euclid(10),
        Field::Unit(Unit::Months(length)) => skip_zero((date.year - 1).div_euclid(length / 12) + 1),
        Field::DayOfWeek => get_weekday(days),
        Field::IsoDayOfWeek => get_weekday(days - 1) + 1,
        Field::DayOfYear => get_day_of_year(days),
        Field::IsoYear => skip_zero(get_iso_week(days).0),
        Field::Julian => days - MIN_DATE,
        _ => return None,
    })
}

fn extract_from_interval(interval: Interval, field: Field) -> Option<Numeric<'static>> {
    let months = i64::from(interval.months);
    Some(Numeric::from(match field {
        Field::Unit(Unit::Days(1)) => interval.days.into(),
        Field::Unit(Unit::Months(1)) => months % 12,
        Field::Unit(Unit::Months(3)) => months % 12 / 3 + 1,
        Field::Unit(Unit::Months(length)) => months / length,
        Field::Epoch => {
            // A year has 365.25 days here, which is 453,600 seconds more than twelve months.
            let correction_us = i128::from(months / 12 * 453_600) * i128::from(SECOND_US);
            return Numeric::from_parts(interval.to_total_microseconds() + correction_us, 6);
        }
        _ => return extract_from_time(interval.microseconds, field),
    }))
}
