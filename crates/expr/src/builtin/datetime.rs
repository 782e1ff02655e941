//! Date and time arithmetic, truncation, construction and zone conversion.

use tidemark_repr::datetime::{
    CivilDate, DAY_US, HOUR_US, MINUTE_US, POSTGRES_EPOCH_US, SECOND_US, Unit, add_interval, check_date,
    check_timestamp, convert_date_to_timestamp, get_weekday, is_infinite_date, is_infinite_timestamp, join_timestamp,
    report_out_of_range, split_timestamp,
};
use tidemark_repr::{Datum, Interval, SqlError, SqlResult, SqlState, TimeZone, report_division_by_zero};

use super::extract::{Field, parse_field, report_unknown_unit, report_unsupported_unit};
use super::{Call, Definition, define, report_invalid_parameter};

pub(super) const TABLE: &[Definition] = &[
    define("+(date, int4) -> date", |call| add_days(call.get_date(0)?, call.get_int(1)?)),
    define("+(int4, date) -> date", |call| add_days(call.get_date(1)?, call.get_int(0)?)),
    define("-(date, int4) -> date", |call| add_days(call.get_date(0)?, -call.get_int(1)?)),
    define("-(date, date) -> int4", |call| match [call.get_date(0)?, call.get_date(1)?] {
        dates if dates.into_iter().any(is_infinite_date) => Err(report_infinite_operand()),
        [left, right] => Ok((left - right).into()),
    }),
    define("+(date, time) -> timestamp", |call| add_time_to_date(call, 0)),
    define("+(time, date) -> timestamp", |call| add_time_to_date(call, 1)),
    define("+(date, interval) -> timestamp", |call| shift_datum(call, 0, call.get_interval(1)?)),
    define("+(time, interval) -> time", |call| shift_datum(call, 0, call.get_interval(1)?)),
    define("+(timestamp, interval) -> timestamp", |call| shift_datum(call, 0, call.get_interval(1)?)),
    define("+(timestamptz, interval) -> timestamptz", |call| shift_datum(call, 0, call.get_interval(1)?)),
    define("+(interval, date) -> timestamp", |call| shift_datum(call, 1, call.get_interval(0)?)),
    define("+(interval, time) -> time", |call| shift_datum(call, 1, call.get_interval(0)?)),
    define("+(interval, timestamp) -> timestamp", |call| shift_datum(call, 1, call.get_interval(0)?)),
    define("+(interval, timestamptz) -> timestamptz", |call| shift_datum(call, 1, call.get_interval(0)?)),
    define("-(date, interval) -> timestamp", subtract_interval),
    define("-(time, interval) -> time", subtract_interval),
    define("-(timestamp, interval) -> timestamp", subtract_interval),
    define("-(timestamptz, interval) -> timestamptz", subtract_interval),
    define("-(time, time) -> interval", |call| {
        Ok(Interval { microseconds: call.get_microseconds(0)? - call.get_microseconds(1)?, ..Interval::default() }
            .into())
    }),
    define("-(timestamp, timestamp) -> interval", subtract_timestamps),
    define("-(timestamptz, timestamptz) -> interval", subtract_timestamps),
    define("+(interval, interval) -> interval", |call| {
        Ok(call.get_interval(0)?.checked_add(call.get_interval(1)?)?.into())
    }),
    define("-(interval, interval) -> interval", |call| {
        Ok(call.get_interval(0)?.checked_add(call.get_interval(1)?.checked_neg()?)?.into())
    }),
    define("-(interval) -> interval", |call| Ok(call.get_interval(0)?.checked_neg()?.into())),
    define("*(interval, float8) -> interval", |call| multiply_interval(call.get_interval(0)?, call.get_float(1)?)),
    define("*(float8, interval) -> interval", |call| multiply_interval(call.get_interval(1)?, call.get_float(0)?)),
    define("/(interval, float8) -> interval", |call| match call.get_float(1)? {
        0.0 => Err(report_division_by_zero()),
        divisor => Ok(call.get_interval(0)?.scale_fields(|field| field / divisor)?.into()),
    }),
    define("age(timestamp, timestamp) -> interval", compute_age),
    define("age(timestamptz, timestamptz) -> interval", compute_age),
    define("justify_hours(interval) -> interval", |call| {
        let [months, days, microseconds] = call.get_interval(0)?.to_fields();
        split_days(months, days * DAY + microseconds)
    }),
    define("justify_days(interval) -> interval", |call| {
        let [months, days, microseconds] = call.get_interval(0)?.to_fields();
        Ok(Interval::from_fields((months * 30 + days) / 30, (months * 30 + days) % 30, microseconds)?.into())
    }),
    define("justify_interval(interval) -> interval", |call| {
        let total = call.get_interval(0)?.to_total_microseconds();
        split_days(total / (30 * DAY), total % (30 * DAY))
    }),
    define("isfinite(date) -> bool", |call| Ok((!is_infinite_date(call.get_date(0)?)).into())),
    define("isfinite(interval) -> bool", |_| Ok(true.into())),
    define("isfinite(timestamp) -> bool", |call| Ok((!is_infinite_timestamp(call.get_microseconds(0)?)).into())),
    define("isfinite(timestamptz) -> bool", |call| Ok((!is_infinite_timestamp(call.get_microseconds(0)?)).into())),
    define("date_trunc(text, timestamp) -> timestamp", |call| truncate_timestamp(call).map(Datum::Timestamp)),
    define("date_trunc(text, timestamptz) -> timestamptz", |call| truncate_timestamp(call).map(Datum::TimestampTz)),
    define("date_trunc(text, timestamptz, text) -> timestamptz", |call| {
        truncate_timestamp(call).map(Datum::TimestampTz)
    }),
    define("date_trunc(text, interval) -> interval", truncate_interval),
    define("date_bin(interval, timestamp, timestamp) -> timestamp", |call| bin_timestamp(call).map(Datum::Timestamp)),
    define("date_bin(interval, timestamptz, timestamptz) -> timestamptz", |call| {
        bin_timestamp(call).map(Datum::TimestampTz)
    }),
    define("timezone(text, timestamptz) -> timestamp", convert_zone),
    define("timezone(interval, timestamptz) -> timestamp", convert_zone),
    define("timezone(text, timestamp) -> timestamptz", convert_zone),
    define("timezone(interval, timestamp) -> timestamptz", convert_zone),
    define("date(date) -> date", |call| Ok(call.get_datum(0))),
    define("date(timestamp) -> date", convert_to_date),
    define("date(timestamptz) -> date", convert_to_date),
    define("make_date(int4, int4, int4) -> date", |call| Ok(Datum::Date(check_date(make_days(call)?)?))),
    define("make_time(int4, int4, float8) -> time", |call| make_time(call, 0).map(Datum::Time)),
    define("make_timestamp(int4, int4, int4, int4, int4, float8) -> timestamp", |call| {
        make_timestamp(call).map(Datum::Timestamp)
    }),
    define("make_timestamptz(int4, int4, int4, int4, int4, float8) -> timestamptz", |call| {
        convert_to_instant(make_timestamp(call)?, call.zone)
    }),
    define("make_timestamptz(int4, int4, int4, int4, int4, float8, text) -> timestamptz", |call| {
        convert_to_instant(make_timestamp(call)?, TimeZone::parse_offset_or_specification(call.get_text(6)?)?)
    }),
    define("make_interval(int4, int4, int4, int4, int4, int4, float8) -> interval", make_interval),
    define("to_timestamp(float8) -> timestamptz", |call| {
        Ok(Datum::TimestampTz(match call.get_float(0)? {
            seconds if seconds.is_infinite() => seconds as i64,
            seconds if seconds.is_nan() => return Err(report_out_of_range("timestamp")),
            seconds => {
                // PostgreSQL moves to its own epoch in floating point, which decides the last digit.
                let shifted_us = (seconds - (POSTGRES_EPOCH_US / SECOND_US) as f64) * 1e6;
                check_timestamp((shifted_us.round_ties_even() as i128).saturating_add(POSTGRES_EPOCH_US.into()))?
            }
        }))
    }),
];

const DAY: i128 = DAY_US as i128;

fn report_infinite_operand() -> SqlError {
    SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates or timestamps")
}

fn add_days<'a>(date: i32, day_count: i64) -> SqlResult<Datum<'a>> {
    Ok(Datum::Date(if is_infinite_date(date) { date } else { check_date(i64::from(date) + day_count)? }))
}

fn add_time_to_date<'a>(call: &Call<'a, '_>, date_index: usize) -> SqlResult<Datum<'a>> {
    shift_datum(
        call,
        date_index,
        Interval { microseconds: call.get_microseconds(1 - date_index)?, ..Interval::default() },
    )
}

/// Adds `interval` to the date, time or timestamp at `index`.
pub(crate) fn shift_datum<'a>(call: &Call<'a, '_>, index: usize, interval: Interval) -> SqlResult<Datum<'a>> {
    Ok(match call.get_datum(index) {
        Datum::Date(date) => Datum::Timestamp(add_interval(convert_date_to_timestamp(date)?, interval, TimeZone::UTC)?),
        Datum::Time(time_us) => Datum::Time((time_us + interval.microseconds % DAY_US).rem_euclid(DAY_US)),
        Datum::Timestamp(timestamp) => Datum::Timestamp(add_interval(timestamp, interval, TimeZone::UTC)?),
        _ => Datum::TimestampTz(add_interval(call.get_microseconds(index)?, interval, call.zone)?),
    })
}

fn subtract_interval<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    shift_datum(call, 0, call.get_interval(1)?.checked_neg()?)
}

fn split_days<'a>(months: i128, microseconds: i128) -> SqlResult<Datum<'a>> {
    Ok(Interval::from_fields(months, microseconds / DAY, microseconds % DAY)?.into())
}

fn get_finite_operands(call: &Call<'_, '_>) -> SqlResult<[i64; 2]> {
    let operands = [call.get_microseconds(0)?, call.get_microseconds(1)?];
    if operands.into_iter().any(is_infinite_timestamp) { Err(report_infinite_operand()) } else { Ok(operands) }
}

fn subtract_timestamps<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let [left, right] = get_finite_operands(call)?;
    split_days(0, i128::from(left) - i128::from(right))
}

fn multiply_interval<'a>(interval: Interval, factor: f64) -> SqlResult<Datum<'a>> {
    Ok(interval.scale_fields(|field| field * factor)?.into())
}

/// Subtracts field by field. A borrowed month has the length of the earlier operand's month.
fn compute_age<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let [left, right] = get_finite_operands(call)?;
    let zone = call.get_zone_of(0);
    let [(later_days, later_us), (earlier_days, earlier_us)] =
        [left.max(right), left.min(right)].map(|timestamp| split_timestamp(zone.to_local(timestamp)));
    let (later, earlier) = (CivilDate::from_days(later_days), CivilDate::from_days(earlier_days));
    let mut months = (later.year - earlier.year) * 12 + later.month - earlier.month;
    let mut days = later.day - earlier.day - i64::from(later_us < earlier_us);
    while days < 0 {
        (months, days) = (months - 1, days + earlier.get_month_length());
    }
    let age = Interval::from_fields(months.into(), days.into(), (later_us - earlier_us).rem_euclid(DAY_US).into())?;
    Ok(if left < right { age.checked_neg()? } else { age }.into())
}

fn parse_unit(name: &str) -> SqlResult<Unit> {
    Unit::from_name(name).ok_or_else(|| match parse_field(name) {
        Ok(Field::Zone | Field::ZoneHour | Field::ZoneMinute) => report_unsupported_unit(name),
        _ => report_unknown_unit(name),
    })
}

/// Truncates in the zone of the third argument, if there is one.
fn truncate_timestamp(call: &Call<'_, '_>) -> SqlResult<i64> {
    let timestamp = call.get_microseconds(1)?;
    if is_infinite_timestamp(timestamp) {
        return Ok(timestamp);
    }
    let zone = if call.arguments.len() > 2 { get_zone(call, 2)?.expand_abbreviation() } else { call.get_zone_of(1) };
    let unit = parse_unit(call.get_text(0)?)?;
    let (days, time_us) = split_timestamp(zone.to_local(timestamp));
    let first_day = match unit {
        Unit::Microseconds(length) => return Ok(timestamp - time_us % length),
        Unit::Days(1) => days,
        Unit::Days(_) => days - get_weekday(days - 1),
        Unit::Months(length) => {
            let date = CivilDate { day: 1, ..CivilDate::from_days(days) };
            // Centuries and millennia start in year 1.
            let months = (date.year - i64::from(length >= 1200)) * 12 + date.month - 1;
            date.add_months(-months.rem_euclid(length)).to_days()
        }
    };
    Ok(zone.to_utc(join_timestamp(first_day, 0)?))
}

fn truncate_interval<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    match parse_unit(call.get_text(0)?)? {
        Unit::Days(7) => Err(SqlError::unsupported("truncating an interval to weeks")),
        unit => Ok(call.get_interval(1)?.truncate_to_unit(unit).into()),
    }
}

fn bin_timestamp(call: &Call<'_, '_>) -> SqlResult<i64> {
    let (stride, timestamp, origin) = (call.get_interval(0)?, call.get_microseconds(1)?, call.get_microseconds(2)?);
    if is_infinite_timestamp(timestamp) {
        return Ok(timestamp);
    }
    if is_infinite_timestamp(origin) {
        return Err(report_out_of_range("origin"));
    }
    if stride.months != 0 {
        return Err(SqlError::unsupported("binning timestamps into intervals of months or years"));
    }
    let stride_us = stride.to_total_microseconds();
    if stride_us <= 0 || stride_us > i64::MAX.into() {
        let message = "date_bin requires a stride greater than zero and less than 292,000 years";
        return Err(SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message));
    }
    check_timestamp(i128::from(timestamp) - (i128::from(timestamp) - i128::from(origin)).rem_euclid(stride_us))
}

fn get_zone(call: &Call<'_, '_>, index: usize) -> SqlResult<TimeZone> {
    match call.get_datum(index) {
        Datum::Interval(offset) => match (offset.months, offset.days, i32::try_from(offset.microseconds / SECOND_US)) {
            (0, 0, Ok(offset_s)) => Ok(TimeZone::from_offset(offset_s)),
            (0, 0, Err(_)) => Err(report_out_of_range("interval")),
            _ => Err(report_invalid_parameter("an interval time zone must have no days or months")),
        },
        _ => TimeZone::parse_specification(call.get_text(index)?),
    }
}

/// Returns the `timestamptz` of the time `local` in `zone`.
pub(crate) fn convert_to_instant<'a>(local: i64, zone: TimeZone) -> SqlResult<Datum<'a>> {
    let instant = if is_infinite_timestamp(local) { local } else { check_timestamp(zone.to_utc(local).into())? };
    Ok(Datum::TimestampTz(instant))
}

fn convert_zone<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let timestamp = call.get_microseconds(1)?;
    match (call.get_datum(1), is_infinite_timestamp(timestamp)) {
        (Datum::Timestamp(_), true) => Ok(Datum::TimestampTz(timestamp)),
        (Datum::Timestamp(_), false) => convert_to_instant(timestamp, get_zone(call, 0)?),
        (_, true) => Ok(Datum::Timestamp(timestamp)),
        (_, false) => check_timestamp(get_zone(call, 0)?.to_local(timestamp).into()).map(Datum::Timestamp),
    }
}

fn convert_to_date<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let local = call.get_zone_of(0).to_local(call.get_microseconds(0)?);
    Ok(Datum::Date(tidemark_repr::datetime::convert_timestamp_to_date(local)))
}

fn make_days(call: &Call<'_, '_>) -> SqlResult<i64> {
    let year = call.get_int(0)?;
    let date = CivilDate { year: year + i64::from(year < 0), month: call.get_int(1)?, day: call.get_int(2)? };
    if year != 0 && date.is_valid() { Ok(date.to_days()) } else { Err(report_out_of_range("date field value")) }
}

fn make_time(call: &Call<'_, '_>, first_index: usize) -> SqlResult<i64> {
    let (hours, minutes) = (call.get_int(first_index)?, call.get_int(first_index + 1)?);
    let microseconds = (call.get_float(first_index + 2)? * 1e6).round_ties_even();
    ((0..=24).contains(&hours) && (0..60).contains(&minutes) && (0.0..=MINUTE_US as f64).contains(&microseconds))
        .then(|| hours * HOUR_US + minutes * MINUTE_US + microseconds as i64)
        .filter(|time_us| *time_us <= DAY_US)
        .ok_or_else(|| report_out_of_range("time field value"))
}

fn make_timestamp(call: &Call<'_, '_>) -> SqlResult<i64> {
    join_timestamp(make_days(call)?, make_time(call, 3)?)
}

fn make_interval<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let combine =
        |index, factor: i128| Ok(i128::from(call.get_int(index)?) * factor + i128::from(call.get_int(index + 1)?));
    let (seconds, minutes): (f64, SqlResult<i128>) = (call.get_float(6)?, combine(4, 60));
    if !seconds.is_finite() {
        return Err(report_out_of_range("interval"));
    }
    let microseconds = (minutes? * i128::from(MINUTE_US)).saturating_add((seconds * 1e6).round_ties_even() as i128);
    Ok(Interval::from_fields(combine(0, 12)?, combine(2, 7)?, microseconds)?.into())
}
