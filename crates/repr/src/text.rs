//! PostgreSQL's text format.
use crate::{Arena, Datum, ScalarType, SqlResult, TimeZone};
/// Parses `text` as `scalar_type` and applies the type's modifier as an assignment does.
pub fn parse_text<'a>(
    _text: &'a str,
    _scalar_type: ScalarType,
    _zone: TimeZone,
    _arena: &'a Arena,
) -> SqlResult<Datum<'a>> {
    todo!()
}
/// Appends the text format of `datum`. NULL appends nothing.
pub fn write_text(
    _datum: Datum<'_>,
    _scalar_type: ScalarType,
    _zone: TimeZone,
    _output: &mut Vec<u8>,
) {
    todo!()
}
/// Returns the text format of `datum`.
pub fn to_text(datum: Datum<'_>, _scalar_type: ScalarType, _zone: TimeZone) -> String {
    format!("{datum:?}")
}
/// Checks that `bytes` from a client are UTF-8 without NUL characters.
pub fn decode_utf8(_bytes: &[u8]) -> SqlResult<&str> {
    todo!()
}
