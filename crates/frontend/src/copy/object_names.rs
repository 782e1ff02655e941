//! Resolves the names in the `regclass`, `regnamespace` and `regproc` fields of `COPY FROM`. The decoder has no catalog, so it reads
//! them as text.

use std::collections::HashMap;

use tidemark_catalog::Catalog;
use tidemark_repr::{
    Arena, Column, Datum, RowBatch, RowBatchBuilder, RowPacker, ScalarType, SqlResult, TimeZone, parse_text,
};
use tidemark_sql::plan::{CopyFormat, CopyFromPlan};
use tidemark_sql::{BindContext, resolve_object_name};

/// The cache of one column in one block is cleared at this number of names.
const MAX_CACHED_NAME_COUNT: usize = 4096;

/// Returns the type of the names that a field of `column` has in `format`, if it has any.
fn find_name_type(column: &Column, format: CopyFormat) -> Option<ScalarType> {
    let name_type = column.scalar_type.get_element_type().unwrap_or(column.scalar_type);
    (name_type.is_object_name() && format != CopyFormat::Binary).then_some(name_type)
}

/// Returns the column of each field of `plan`, with the type as which the decoder reads it.
pub fn list_decoded_columns(plan: &CopyFromPlan) -> Vec<Column> {
    let convert_column = |column: &Column| match find_name_type(column, plan.options.format) {
        Some(_) => Column { scalar_type: ScalarType::Text, ..column.clone() },
        None => column.clone(),
    };
    plan.columns.iter().map(|index| convert_column(&plan.table.get_columns()[*index])).collect()
}

/// Returns `rows`, which have the [decoded columns](list_decoded_columns) of `plan`, with object identifiers for their names.
pub fn resolve_names(
    rows: RowBatch,
    plan: &CopyFromPlan,
    catalog: &Catalog,
    context: &BindContext,
) -> SqlResult<RowBatch> {
    let columns = plan.columns.iter().map(|index| &plan.table.get_columns()[*index]);
    let name_types = Vec::from_iter(columns.clone().map(|column| find_name_type(column, plan.options.format)));
    if name_types.iter().all(Option::is_none) {
        return Ok(rows);
    }
    let mut caches = vec![HashMap::<String, i64>::new(); name_types.len()];
    let (mut resolved, mut packer) = (RowBatchBuilder::with_capacity(rows.get_byte_size()), RowPacker::new());
    for (row, diff) in rows.iter() {
        let arena = Arena::new();
        packer.clear();
        for (index, (datum, column)) in row.unpack().into_iter().zip(columns.clone()).enumerate() {
            let (Some(name_type), Datum::Text(text)) = (name_types[index], datum) else {
                packer.push(datum);
                continue;
            };
            let mut resolve_name = |name: &str| -> SqlResult<i64> {
                let cache = &mut caches[index];
                if !cache.contains_key(name) {
                    if cache.len() == MAX_CACHED_NAME_COUNT {
                        cache.clear();
                    }
                    cache.insert(name.to_owned(), resolve_object_name(catalog, context, name, name_type)?);
                }
                Ok(cache[name])
            };
            if column.scalar_type == name_type {
                packer.push(Datum::Int(resolve_name(text)?));
                continue;
            }
            let names = parse_text(text, ScalarType::Text.to_array().expect("text has arrays"), TimeZone::UTC, &arena)?;
            let format_oid = |name: Datum<'_>| {
                name.as_text().map_or(Ok("NULL".to_owned()), |name| resolve_name(name).map(|oid| oid.to_string()))
            };
            let oids = names.as_array().into_iter().flatten().map(format_oid).collect::<SqlResult<Vec<_>>>()?;
            packer.push(parse_text(&format!("{{{}}}", oids.join(",")), column.scalar_type, TimeZone::UTC, &arena)?);
        }
        resolved.push(packer.as_row(), diff);
    }
    Ok(resolved.finish())
}
