//! Date and time arithmetic, truncation, construction and zone conversion.

use tidemark_repr::datetime::{
    CivilDate, DAY_US, HOUR_US, MINUTE_US, SECOND_US, Unit, add_interval, check_date, check_timestamp,
    convert_date_to_timestamp, get_weekday, is_infinite_date, is_infinite_timestamp, join_timestamp,
    report_out_of_range, split_timestamp,
};
use tidemark_repr::{Datum, Interval, SqlError, SqlResult, SqlState, TimeZone, report_division_by_zero};

use super::{Call, Definition, define, report_invalid_parameter};

pub(super) const TABLE: &[Definition] = &[
    define("+(date, int4) -> date", |call| add_days(call.get_date(0)?, call.get_int(1)?)),
    define("+(int4, date) -> date", |call| add_days(call.get_date(1)?, call.get_int(0)?)),
    define("-(date, int4) -> date", |call| add_days(call.get_date(0)?, -call.get_int(1)?)),
    define("-(date, date) -> int4", |call| match [call.get_date(0)?, call.get_date(1)?] {
        dates if dates.into_iter().any(is_infinite_date) => Err(report_infinite_operand()),
        [left, right] => Ok((left - right).into()),
    }),
    define("+(date, time) -> timestamp", add_time_to_date),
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
    define("isfinite(timestamp) -> bool", |call| Ok((!is_infinite_timestamp(call.get_microseconds(0)?)).into())),
    define("isfinite(timestamptz) -> bool", |call| Ok((!is_infinite_timestamp(call.get_microseconds(0)?)).into())),
    define("date_trunc(text, timestamp) -> timestamp", |call| {
        truncate_timestamp(call, TimeZone::UTC).map(Datum::Timestamp)
    }),
    define("date_trunc(text, timestamptz) -> timestamptz", |call| {
        truncate_timestamp(call, call.zone).map(Datum::TimestampTz)
    }),
    define("date_trunc(text, timestamptz, text) -> timestamptz", |call| {
        truncate_timestamp(call, get_zone(call, 2)?).map(Datum::TimestampTz)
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
    define("date(timestamp) -> date", convert_to_date),
    define("date(timestamptz) -> date", convert_to_date),
    define("make_date(int4, int4, int4) -> date", |call| Ok(Datum::Date(check_date(make_days(call)?)?))),
    define("make_time(int4, int4, float8) -> time", |call| make_time(call, 0).map(Datum::Time)),
    define("make_timestamp(int4, int4, int4, int4, int4, float8) -> timestamp", |call| {
        make_timestamp(call, TimeZone::UTC).map(Datum::Timestamp)
    }),
    define("make_timestamptz(int4, int4, int4, int4, int4, float8) -> timestamptz", |call| {
        make_timestamp(call, call.zone).map(Datum::TimestampTz)
    }),
    define("make_timestamptz(int4, int4, int4, int4, int4, float8, text) -> timestamptz", |call| {
        make_timestamp(call, get_zone(call, 6)?).map(Datum::TimestampTz)
    }),
    define("make_interval(int4, int4, int4, int4, int4, int4, float8) -> interval", make_interval),
    define("to_timestamp(float8) -> timestamptz", |call| {
        Ok(Datum::TimestampTz(match call.get_float(0)? {
            seconds if seconds.is_infinite() => seconds as i64,
            seconds if seconds.is_nan() => return Err(report_out_of_range("timestamp")),
            seconds => check_timestamp((seconds * 1e6).round_ties_even() as i128)?,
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

fn add_time_to_date<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    shift_datum(call, 0, Interval { microseconds: call.get_microseconds(1)?, ..Interval::default() })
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

pub(super) fn parse_unit(name: &str) -> SqlResult<Unit> {
    Unit::from_name(name).ok_or_else(|| report_invalid_parameter(format!("unit \"{name}\" not recognized")))
}

fn truncate_timestamp(call: &Call<'_, '_>, zone: TimeZone) -> SqlResult<i64> {
    let (unit, timestamp) = (parse_unit(call.get_text(0)?)?, call.get_microseconds(1)?);
    if is_infinite_timestamp(timestamp) {
        return Ok(timestamp);
    }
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
    let interval = call.get_interval(1)?;
    Ok(Datum::Interval(match parse_unit(call.get_text(0)?)? {
        Unit::Microseconds(length) => Interval { microseconds: interval.microseconds / length * length, ..interval },
        Unit::Days(1) => Interval { microseconds: 0, ..interval },
        Unit::Days(_) => return Err(SqlError::unsupported("truncating an interval to weeks")),
        Unit::Months(length) => {
            Interval { months: interval.months / length as i32 * length as i32, ..Interval::default() }
        }
    }))
}

fn bin_timestamp(call: &Call<'_, '_>) -> SqlResult<i64> {
    let (stride, timestamp, origin) = (call.get_interval(0)?, call.get_microseconds(1)?, call.get_microseconds(2)?);
    if is_infinite_timestamp(timestamp) {
        return Ok(timestamp);
    }
    if stride.months != 0 {
        return Err(SqlError::unsupported("binning timestamps into intervals of months or years"));
    }
    let stride_us = stride.to_total_microseconds();
    if stride_us <= 0 || is_infinite_timestamp(origin) {
        let message = "date_bin requires a stride greater than zero and a finite origin";
        return Err(SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message));
    }
    check_timestamp(i128::from(timestamp) - (i128::from(timestamp) - i128::from(origin)).rem_euclid(stride_us))
}

fn get_zone(call: &Call<'_, '_>, index: usize) -> SqlResult<TimeZone> {
    match call.get_datum(index) {
        Datum::Interval(offset) => TimeZone::from_offset(offset.microseconds / SECOND_US)
            .filter(|_| (offset.months, offset.days) == (0, 0))
            .ok_or_else(|| {
                report_invalid_parameter("an interval time zone must have no days or months and less than 16 hours")
            }),
        _ => TimeZone::parse_specification(call.get_text(index)?),
    }
}

fn convert_zone<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let (zone, timestamp) = (get_zone(call, 0)?, call.get_microseconds(1)?);
    let check =
        |result: i64| if is_infinite_timestamp(timestamp) { Ok(result) } else { check_timestamp(result.into()) };
    match call.get_datum(1) {
        Datum::Timestamp(_) => check(zone.to_utc(timestamp)).map(Datum::TimestampTz),
        _ => check(zone.to_local(timestamp)).map(Datum::Timestamp),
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
    let seconds = call.get_float(first_index + 2)?;
    ((0..=24).contains(&hours) && (0..60).contains(&minutes) && (0.0..=60.0).contains(&seconds))
        .then(|| hours * HOUR_US + minutes * MINUTE_US + (seconds * 1e6).round_ties_even() as i64)
        .filter(|time_us| *time_us <= DAY_US)
        .ok_or_else(|| report_out_of_range("time field value"))
}

fn make_timestamp(call: &Call<'_, '_>, zone: TimeZone) -> SqlResult<i64> {
    Ok(zone.to_utc(join_timestamp(make_days(call)?, make_time(call, 3)?)?))
}

fn make_interval<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let combine =
        |index, factor: i128| Ok(i128::from(call.get_int(index)?) * factor + i128::from(call.get_int(index + 1)?));
    let seconds = Interval { microseconds: SECOND_US, ..Interval::default() };
    let (factor, minutes): (f64, SqlResult<i128>) = (call.get_float(6)?, combine(4, 60));
    let whole = Interval::from_fields(combine(0, 12)?, combine(2, 7)?, minutes? * i128::from(MINUTE_US))?;
    Ok(whole.checked_add(seconds.scale_fields(|field| field * factor)?)?.into())
}
