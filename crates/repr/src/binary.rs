//! PostgreSQL's binary format.
use crate::{Arena, Datum, ScalarType, SqlResult};
/// Parses `bytes` as `scalar_type` and applies the type's modifier as an assignment does.
pub fn parse_binary<'a>(
    _bytes: &'a [u8],
    _scalar_type: ScalarType,
    _arena: &'a Arena,
) -> SqlResult<Datum<'a>> {
    todo!()
}
/// Appends the binary format of `datum`, without a length prefix. NULL appends nothing.
pub fn write_binary(_datum: Datum<'_>, _scalar_type: ScalarType, _output: &mut Vec<u8>) {
    todo!()
}
