//! `to_char`, `to_date` and `to_timestamp` with format templates, in the `C` locale.

mod number_output;
mod template;
mod time_input;
mod time_output;

use number_output::{format_exact_number, format_float};
use time_input::{parse_date, parse_timestamp};
use time_output::format_timestamp;

use super::{Definition, define};

pub(super) const TABLE: &[Definition] = &[
    define("to_char(timestamp, text) -> text", format_timestamp),
    define("to_char(timestamptz, text) -> text", format_timestamp),
    define("to_char(interval, text) -> text", format_timestamp),
    define("to_char(numeric, text) -> text", |call| format_exact_number(call, call.get_numeric(0)?)),
    define("to_char(int4, text) -> text", |call| format_exact_number(call, call.get_int(0)?.into())),
    define("to_char(int8, text) -> text", |call| format_exact_number(call, call.get_int(0)?.into())),
    define("to_char(float4, text) -> text", |call| format_float(call, f32::DIGITS as usize)),
    define("to_char(float8, text) -> text", |call| format_float(call, f64::DIGITS as usize)),
    define("to_date(text, text) -> date", parse_date),
    define("to_timestamp(text, text) -> timestamptz", parse_timestamp),
];
