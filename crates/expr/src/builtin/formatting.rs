//! `to_char`, `to_date` and `to_timestamp` with format templates.

use tidemark_repr::datetime::{
    CivilDate, HOUR_US, MIN_DATE, MINUTE_US, MONTH_NAMES, SECOND_US, WEEKDAY_NAMES, check_date, get_weekday,
    is_infinite_timestamp, join_timestamp, report_out_of_range, split_timestamp,
};
use tidemark_repr::{Datum, Numeric, SqlError, SqlResult, SqlState, TimeZone};

use super::extract::{get_day_of_year, get_iso_week};
use super::{Call, Definition, define};

pub(super) const TABLE: &[Definition] = &[
    define("to_char(timestamp, text) -> text", format_timestamp),
    define("to_char(timestamptz, text) -> text", format_timestamp),
    define("to_char(interval, text) -> text", format_timestamp),
    define("to_char(numeric, text) -> text", |call| format_number(call, call.get_numeric(0)?)),
    define("to_char(int4, text) -> text", |call| format_number(call, call.get_int(0)?.into())),
    define("to_char(int8, text) -> text", |call| format_number(call, call.get_int(0)?.into())),
    define("to_char(float8, text) -> text", |call| format_number(call, Numeric::from_float(call.get_float(0)?, 15)?)),
    define("to_date(text, text) -> date", |call| Ok(Datum::Date(check_date(parse_with_template(call)?.0)?))),
    define("to_timestamp(text, text) -> timestamptz", |call| {
        let (days, time_us) = parse_with_template(call)?;
        Ok(Datum::TimestampTz(call.zone.to_utc(join_timestamp(days, time_us)?)))
    }),
];

/// PostgreSQL's template patterns. A pattern precedes its own prefixes.
const PATTERNS: &str = "HH24 HH12 HH MI SSSSS SSSS SS MS US FF1 FF2 FF3 FF4 FF5 FF6 AM PM A.M. P.M. Y,YYY YYYY YYY YY Y \
    IYYY IYY IY IW IDDD ID I BC AD B.C. A.D. MONTH MON MM DAY DY DDD DD D WW W CC J Q RM TZH TZM TZ OF";

enum Token<'a> {
    Literal(&'a str),
    /// `spelling` is the pattern as written, whose case selects the case of names.
    Field {
        pattern: &'static str,
        spelling: &'a str,
        is_padded: bool,
    },
}

fn strip_keyword<'a>(text: &'a str, keyword: &str) -> Option<(&'a str, &'a str)> {
    text.split_at_checked(keyword.len()).filter(|(head, _)| head.eq_ignore_ascii_case(keyword))
}

fn split_template(mut template: &str) -> SqlResult<Vec<Token<'_>>> {
    let mut tokens = Vec::new();
    while let Some(first) = template.chars().next() {
        let unprefixed = strip_keyword(template, "FM").map(|(_, rest)| rest);
        let body = unprefixed.unwrap_or(template);
        let field = PATTERNS.split(' ').find_map(|pattern| {
            let (spelling, rest) = strip_keyword(body, pattern)?;
            let is_name = matches!(spelling, "Month" | "Mon" | "Day" | "Dy");
            let is_uniform = spelling == pattern || !spelling.bytes().any(|byte| byte.is_ascii_uppercase());
            (is_name || is_uniform).then_some((pattern, spelling, rest))
        });
        let (token, rest) = match field {
            Some((_, _, rest)) if strip_keyword(rest, "TH").is_some() => return Err(report_unsupported_pattern("TH")),
            Some((pattern, spelling, rest)) => {
                (Token::Field { pattern, spelling, is_padded: unprefixed.is_none() }, rest)
            }
            None if first == '"' => {
                let (quoted, rest) = template[1..].split_once('"').unwrap_or((&template[1..], ""));
                (Token::Literal(quoted), rest)
            }
            None if unprefixed.is_some() => (Token::Literal(""), body),
            None if template.starts_with("TM") || template.starts_with("FX") => (Token::Literal(""), &template[2..]),
            None => (Token::Literal(&template[..first.len_utf8()]), &template[first.len_utf8()..]),
        };
        tokens.push(token);
        template = rest;
    }
    Ok(tokens)
}

fn report_unsupported_pattern(pattern: &str) -> SqlError {
    SqlError::unsupported(format!("the format pattern \"{pattern}\""))
}

/// The fields of a timestamp or an interval.
struct Fields {
    date: CivilDate,
    time_us: i64,
    /// Absent for an interval.
    days: Option<i64>,
    /// The zone and the instant of a `timestamptz`.
    instant: Option<(TimeZone, i64)>,
}

impl Fields {
    /// Returns the value and the width of a numeric `pattern`.
    fn get_number(&self, pattern: &str) -> Option<(i64, usize)> {
        let (date, time_us) = (self.date, self.time_us);
        let convert_era = |year: i64| if year <= 0 && self.days.is_some() { 1 - year } else { year };
        let keep_digits = |year: i64| if pattern.len() == 4 { year } else { year % 10i64.pow(pattern.len() as u32) };
        Some(match pattern {
            "HH24" => (time_us / HOUR_US, 2),
            "HH12" | "HH" => ((time_us / HOUR_US + 11) % 12 + 1, 2),
            "MI" => (time_us / MINUTE_US % 60, 2),
            "SS" => (time_us / SECOND_US % 60, 2),
            "SSSS" | "SSSSS" => (time_us / SECOND_US, 1),
            "YYYY" | "YYY" | "YY" | "Y" => (keep_digits(convert_era(date.year)), pattern.len()),
            "IYYY" | "IYY" | "IY" | "I" => (keep_digits(convert_era(get_iso_week(self.days?).0)), pattern.len()),
            "MM" => (date.month, 2),
            "DD" => (date.day, 2),
            "DDD" => (get_day_of_year(self.days?), 3),
            "D" => (get_weekday(self.days?) + 1, 1),
            "ID" => (get_weekday(self.days? - 1) + 1, 1),
            "IW" => (get_iso_week(self.days?).1, 2),
            "WW" => ((get_day_of_year(self.days?) + 6) / 7, 2),
            "W" => ((date.day + 6) / 7, 1),
            "Q" => ((date.month + 2) / 3, 1),
            "CC" if date.year > 0 => ((date.year + 99) / 100, 2),
            "J" => (self.days? - MIN_DATE, 1),
            _ => return None,
        })
    }

    /// Returns the capitalized value and the width of a textual `pattern`.
    fn get_text(&self, pattern: &str) -> Option<(String, usize)> {
        let month = MONTH_NAMES.get((self.date.month - 1) as usize).filter(|_| self.days.is_some());
        let weekday = self.days.map(|days| WEEKDAY_NAMES[get_weekday(days) as usize]);
        let offset_s = self.instant.map_or(0, |(zone, timestamp)| zone.get_offset_s(timestamp));
        let text = match pattern {
            _ if self.days.is_none() && (pattern.starts_with("TZ") || pattern == "OF") => return None,
            "MONTH" => return Some((month?.to_string(), 9)),
            "DAY" => return Some((weekday?.to_owned(), 9)),
            "MON" => month?[..3].to_owned(),
            "DY" => weekday?[..3].to_owned(),
            "AM" | "PM" => if self.time_us / HOUR_US % 24 < 12 { "AM" } else { "PM" }.to_owned(),
            "AD" | "BC" => if self.date.year > 0 { "AD" } else { "BC" }.to_owned(),
            "TZ" => self.instant.map(|(zone, timestamp)| zone.get_abbreviation(timestamp)).unwrap_or_default(),
            "OF" => TimeZone::format_offset(offset_s / 60 * 60),
            "TZH" => TimeZone::format_offset(offset_s)[..3].to_owned(),
            "TZM" => format!("{:02}", offset_s.abs() / 60 % 60),
            _ => {
                let width = count_fraction_digits(pattern)?;
                format!("{:0width$}", self.time_us % SECOND_US / 10i64.pow(6 - width as u32))
            }
        };
        Some((text, 0))
    }
}

fn count_fraction_digits(pattern: &str) -> Option<usize> {
    match pattern {
        "MS" => Some(3),
        "US" => Some(6),
        _ => pattern.strip_prefix("FF")?.parse().ok(),
    }
}

fn format_timestamp<'a>(call: &Call<'a, '_>) -> SqlResult<Datum<'a>> {
    let template = call.get_text(1)?;
    let fields = match call.get_datum(0) {
        _ if template.is_empty() => return Ok(Datum::Null),
        Datum::Interval(interval) => {
            let months = i64::from(interval.months);
            let date = CivilDate { year: months / 12, month: months % 12, day: interval.days.into() };
            Fields { date, time_us: interval.microseconds, days: None, instant: None }
        }
        _ if is_infinite_timestamp(call.get_microseconds(0)?) => return Ok(Datum::Null),
        datum => {
            let timestamp = call.get_microseconds(0)?;
            let (days, time_us) = split_timestamp(call.get_zone_of(0).to_local(timestamp));
            let instant = matches!(datum, Datum::TimestampTz(_)).then_some((call.zone, timestamp));
            Fields { date: CivilDate::from_days(days), time_us, days: Some(days), instant }
        }
    };
    let mut result = String::new();
    for token in split_template(template)? {
        result += &match token {
            Token::Literal(text) => text.to_owned(),
            Token::Field { pattern, spelling, is_padded } => format_field(&fields, pattern, spelling, is_padded)?,
        };
    }
    call.store_text(&result)
}

fn format_field(fields: &Fields, pattern: &str, spelling: &str, is_padded: bool) -> SqlResult<String> {
    if let Some((value, width)) = fields.get_number(pattern) {
        let width = if is_padded { width + usize::from(value < 0 && pattern != "DD") } else { 0 };
        return Ok(format!("{value:0width$}"));
    }
    let (text, width) = fields.get_text(pattern).ok_or_else(|| report_unsupported_pattern(pattern))?;
    let text = format!("{text:width$}", width = if is_padded { width } else { 0 });
    Ok(match spelling {
        _ if spelling == pattern => text.to_ascii_uppercase(),
        _ if spelling.starts_with(char::is_lowercase) => text.to_ascii_lowercase(),
        _ => text,
    })
}

/// The fields that `to_timestamp` has read.
struct ParsedFields {
    date: CivilDate,
    /// Hours, minutes, seconds and microseconds.
    time: [i64; 4],
    /// Whether the time is after noon, if it is on the 12-hour clock.
    is_pm: Option<bool>,
}

impl ParsedFields {
    /// Reads one field. A number that another pattern follows directly has a fixed width.
    fn scan_field(&mut self, input: &mut &str, pattern: &str, is_delimited: bool) -> SqlResult<()> {
        let message = format!("invalid value \"{input:.10}\" for \"{pattern}\"");
        let report_invalid = || SqlError::new(SqlState::INVALID_DATETIME_FORMAT, &message);
        let mut scan_name = |names: &[&str], length: usize| {
            let mut matches = (0..)
                .zip(names)
                .filter_map(|(index, name)| Some((index, strip_keyword(input, &name[..length.min(name.len())])?.1)));
            let (index, rest): (i64, _) = matches.next().ok_or_else(report_invalid)?;
            *input = rest;
            SqlResult::Ok(index)
        };
        match pattern {
            "MONTH" | "MON" => self.date.month = scan_name(&MONTH_NAMES, if pattern == "MON" { 3 } else { 9 })? + 1,
            "DAY" | "DY" => drop(scan_name(&WEEKDAY_NAMES, if pattern == "DY" { 3 } else { 9 })?),
            "AM" | "PM" => self.is_pm = Some(scan_name(&["AM", "PM"], 2)? == 1),
            _ => {
                let width = count_fraction_digits(pattern).unwrap_or(if pattern == "YYYY" { 4 } else { 2 });
                let length =
                    input.bytes().take(if is_delimited { 9 } else { width }).take_while(u8::is_ascii_digit).count();
                let value = input[..length].parse().map_err(|_| report_invalid())?;
                *input = &input[length..];
                self.set_number(pattern, value, length)?;
            }
        }
        Ok(())
    }

    fn set_number(&mut self, pattern: &str, value: i64, digit_count: usize) -> SqlResult<()> {
        match pattern {
            "YY" if digit_count < 3 => self.date.year = value + if value < 70 { 2000 } else { 1900 },
            "YYYY" | "YY" => self.date.year = value,
            "MM" => self.date.month = value,
            "DD" => self.date.day = value,
            "HH24" => self.time[0] = value,
            "HH" | "HH12" => (self.time[0], self.is_pm) = (value, self.is_pm.or(Some(false))),
            "MI" => self.time[1] = value,
            "SS" => self.time[2] = value,
            "MS" | "US" => self.time[3] += value * SECOND_US / 10i64.pow(digit_count as u32),
            _ => return Err(report_unsupported_pattern(pattern)),
        }
        Ok(())
    }
}

/// Returns the day count and the time of day of the first argument.
fn parse_with_template(call: &Call<'_, '_>) -> SqlResult<(i64, i64)> {
    let mut input = call.get_text(0)?;
    let mut fields = ParsedFields { date: CivilDate { year: 0, month: 1, day: 1 }, time: [0; 4], is_pm: None };
    let tokens = split_template(call.get_text(1)?)?;
    for (index, token) in tokens.iter().enumerate() {
        match token {
            Token::Literal(literal) => {
                for expected in literal.chars() {
                    input = input
                        .strip_prefix(|next: char| expected.is_alphanumeric() || !next.is_alphanumeric())
                        .unwrap_or(input);
                }
            }
            Token::Field { .. } if input.trim_start().is_empty() => break,
            Token::Field { pattern, .. } => {
                input = input.trim_start();
                fields.scan_field(&mut input, pattern, !matches!(tokens.get(index + 1), Some(Token::Field { .. })))?;
            }
        }
    }
    let [hours, minutes, seconds, microseconds] = fields.time;
    let hour_range = if fields.is_pm.is_some() { 1..13 } else { 0..24 };
    if !fields.date.is_valid() || !hour_range.contains(&hours) || minutes > 59 || seconds > 59 {
        return Err(report_out_of_range("date/time field value"));
    }
    let hours = fields.is_pm.map_or(hours, |is_pm| hours % 12 + 12 * i64::from(is_pm));
    Ok((fields.date.to_days(), hours * HOUR_US + minutes * MINUTE_US + seconds * SECOND_US + microseconds))
}

/// Formats a number with a template of `9`, `0`, `,` (or `G`) and `.` (or `D`), after an optional `FM`.
fn format_number<'a>(call: &Call<'a, '_>, value: Numeric) -> SqlResult<Datum<'a>> {
    let template = call.get_text(1)?.to_ascii_uppercase().replace('G', ",").replace('D', ".");
    let (is_padded, digits) = template.strip_prefix("FM").map_or((true, template.as_str()), |rest| (false, rest));
    let (integer_template, fraction_template) = digits.split_once('.').unwrap_or((digits, ""));
    let is_supported = integer_template.bytes().all(|byte| b"90,".contains(&byte))
        && fraction_template.bytes().all(|byte| b"90".contains(&byte))
        && integer_template.starts_with(['9', '0'])
        && !digits.ends_with('.');
    let rounded = match call.get_datum(0) {
        // A float is rounded from its exact binary value, with ties to even.
        Datum::Float(float) => Numeric::parse(&format!("{float:.*}", fraction_template.len().min(u16::MAX.into())))?,
        _ => value.round(fraction_template.len() as i64)?,
    };
    if !is_supported || value.is_nan() || rounded.get_scale() as usize != fraction_template.len() {
        return Err(report_unsupported_pattern(call.get_text(1)?));
    }
    let text = rounded.abs().to_string();
    let (integer, fraction) = text.split_once('.').unwrap_or((&text, ""));
    let sign = if rounded.get_sign() < 0 || matches!(call.get_datum(0), Datum::Float(float) if float.is_sign_negative())
    {
        "-"
    } else {
        ""
    };
    let number = if integer.len() > integer_template.replace(',', "").len() {
        digits.replace(['9', '0'], "#")
    } else {
        let integer = if integer == "0" && !fraction.is_empty() { "" } else { integer };
        let required_length =
            if is_padded { fraction.len() } else { fraction_template.rfind('0').map_or(0, |index| index + 1) };
        let fraction = &fraction[..required_length.max(fraction.trim_end_matches('0').len())];
        let integer = if integer.is_empty() && fraction.is_empty() { "0" } else { integer };
        fill_integer_template(integer_template, integer)
            + if fraction_template.is_empty() { "" } else { "." }
            + fraction
    };
    let width = if is_padded { digits.len() + 1 } else { 0 };
    call.store_text(&[&" ".repeat(width.saturating_sub(sign.len() + number.len())), sign, &number].concat())
}

/// Fills `template` from the right. Positions from its first `0` on are filled with zeros.
fn fill_integer_template(template: &str, integer: &str) -> String {
    let first_zero = template.find('0').unwrap_or(template.len());
    let (mut digits, mut reversed) = (integer.chars(), Vec::new());
    for (index, symbol) in template.char_indices().rev() {
        if digits.as_str().is_empty() && index < first_zero {
            break;
        }
        reversed.push(if symbol == ',' { symbol } else { digits.next_back().unwrap_or('0') });
    }
    reversed.into_iter().rev().collect()
}
