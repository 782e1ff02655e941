//! The rows of `pg_type`, and the procedures that they name. Some drivers select a decoder by `typreceive`.

use tidemark_repr::ScalarType;

use super::static_catalog::{C_COLLATION_OID, DEFAULT_COLLATION_OID, PG_CATALOG_OID};
use super::*;

/// The prefix of a type's I/O procedures, their OIDs in the order of [`PROCEDURE_SUFFIXES`], `typalign` and `typstorage`.
type TypeFacts = (&'static str, [u32; 4], &'static str, &'static str);

const PROCEDURE_SUFFIXES: [&str; 4] = ["in", "out", "recv", "send"];

/// A prefix is `array` or the name of a type, in some cases with an underscore.
const TYPE_FACTS: &[TypeFacts] = &[
    ("array_", [750, 751, 2400, 2401], "i", "x"),
    ("bool", [1242, 1243, 2436, 2437], "c", "p"),
    ("bpchar", [1044, 1045, 2430, 2431], "i", "x"),
    ("bytea", [1244, 31, 2412, 2413], "i", "x"),
    ("char", [1245, 33, 2434, 2435], "c", "p"),
    ("date_", [1084, 1085, 2468, 2469], "i", "p"),
    ("float4", [200, 201, 2424, 2425], "i", "p"),
    ("float8", [214, 215, 2426, 2427], "d", "p"),
    ("int2", [38, 39, 2404, 2405], "s", "p"),
    ("int2vector", [40, 41, 2410, 2411], "i", "p"),
    ("int4", [42, 43, 2406, 2407], "i", "p"),
    ("int8", [460, 461, 2408, 2409], "d", "p"),
    ("interval_", [1160, 1161, 2478, 2479], "d", "p"),
    ("json_", [321, 322, 323, 324], "i", "x"),
    ("jsonb_", [3806, 3804, 3805, 3803], "i", "x"),
    ("name", [34, 35, 2422, 2423], "c", "p"),
    ("numeric_", [1701, 1702, 2460, 2461], "i", "m"),
    ("oid", [1798, 1799, 2418, 2419], "i", "p"),
    ("record_", [2290, 2291, 2402, 2403], "d", "x"),
    ("regclass", [2218, 2219, 2452, 2453], "i", "p"),
    ("regnamespace", [4084, 4085, 4087, 4088], "i", "p"),
    ("regproc", [44, 45, 2444, 2445], "i", "p"),
    ("regtype", [2220, 2221, 2454, 2455], "i", "p"),
    ("text", [46, 47, 2414, 2415], "i", "x"),
    ("time_", [1143, 1144, 2470, 2471], "d", "p"),
    ("timestamp_", [1312, 1313, 2474, 2475], "d", "p"),
    ("timestamptz_", [1150, 1151, 2476, 2477], "d", "p"),
    ("unknown", [109, 110, 2416, 2417], "c", "p"),
    ("uuid_", [2952, 2953, 2961, 2962], "c", "p"),
    ("varchar", [1046, 1047, 2432, 2433], "i", "x"),
    ("void_", [2298, 2299, 3120, 3121], "i", "p"),
];

const ARRAY_SUBSCRIPT: (&str, u32) = ("array_subscript_handler", 6179);
const NAME_SUBSCRIPT: (&str, u32) = ("raw_array_subscript_handler", 6180);
const JSONB_SUBSCRIPT: (&str, u32) = ("jsonb_subscript_handler", 6098);

/// Lists the name and the OID of each row of `pg_proc`.
pub(super) fn list_procedures() -> impl Iterator<Item = (String, u32)> {
    let io_procedures = TYPE_FACTS.iter().flat_map(|(prefix, oids, ..)| {
        PROCEDURE_SUFFIXES.map(|suffix| format!("{prefix}{suffix}")).into_iter().zip(*oids)
    });
    io_procedures.chain([ARRAY_SUBSCRIPT, NAME_SUBSCRIPT, JSONB_SUBSCRIPT].map(|(name, oid)| (name.to_owned(), oid)))
}

pub(crate) fn find_procedure_oid(name: &str) -> Option<u32> {
    list_procedures().find(|(procedure, _)| procedure == name).map(|(_, oid)| oid)
}

pub(super) fn get_collation_oid(scalar_type: ScalarType) -> u32 {
    match scalar_type.get_element_type().unwrap_or(scalar_type) {
        ScalarType::Name => C_COLLATION_OID,
        element_type if element_type.is_string() => DEFAULT_COLLATION_OID,
        _ => 0,
    }
}

fn get_type_facts(name: &str) -> TypeFacts {
    let facts = TYPE_FACTS.iter().find(|facts| facts.0.trim_end_matches('_') == name);
    *facts.unwrap_or_else(|| panic!("TYPE_FACTS lacks the type {name}"))
}

pub(super) fn push_type(rows: &mut Rows<'_>, scalar_type: ScalarType, name: &str, array_oid: u32) {
    let (_, mut procedure_oids, mut alignment, _) = get_type_facts(scalar_type.get_name());
    if matches!(scalar_type, ScalarType::Array(_)) {
        (_, procedure_oids, _, _) = get_type_facts("array");
        alignment = if alignment == "d" { "d" } else { "i" };
    }
    let (subscript_oid, element_oid) = match (scalar_type, scalar_type.get_element_type()) {
        (_, Some(element_type)) => (ARRAY_SUBSCRIPT.1, element_type.get_oid()),
        (ScalarType::Name, _) => (NAME_SUBSCRIPT.1, ScalarType::InternalChar.get_oid()),
        (ScalarType::Jsonb, _) => (JSONB_SUBSCRIPT.1, 0),
        _ => (0, 0),
    };
    let category =
        if scalar_type.get_element_type() == Some(ScalarType::Record) { 'P' } else { scalar_type.get_category() };
    let length = scalar_type.get_length();
    push_row!(rows, {
        oid: scalar_type.get_oid(), typname: name, typnamespace: PG_CATALOG_OID, typowner: SUPERUSER_OID,
        typlen: i32::from(length), typbyval: (1..=8).contains(&length),
        typtype: if matches!(category, 'P' | 'X') { "p" } else { "b" }, typcategory: &category.to_string(),
        typispreferred: tidemark_expr::is_preferred(scalar_type), typisdefined: true, typdelim: ",",
        typsubscript: subscript_oid, typelem: element_oid, typarray: array_oid,
        typinput: procedure_oids[0], typoutput: procedure_oids[1], typreceive: procedure_oids[2], typsend: procedure_oids[3],
        typalign: alignment, typstorage: get_storage(scalar_type), typtypmod: -1, typcollation: get_collation_oid(scalar_type),
    });
}

/// Returns `typstorage`.
pub(super) fn get_storage(scalar_type: ScalarType) -> &'static str {
    get_type_facts(if matches!(scalar_type, ScalarType::Array(_)) { "array" } else { scalar_type.get_name() }).3
}
