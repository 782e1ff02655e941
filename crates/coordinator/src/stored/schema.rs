//! Freezes every type that a command, a snapshot or a backup's catalog can contain, down to the nodes of plans.
//!
//! `format_N.schema` has one line for each field and variant. That of a released format never changes.

use std::fmt::Write;

use serde_reflection::{ContainerFormat, Format, Named, Registry, Samples, Tracer, TracerConfig, VariantFormat};
use tidemark_catalog::{self as catalog, metadata};
use tidemark_expr as expr;
use tidemark_repr::{self as repr, ScalarType, TimeZone};

use crate::state::{Command, State};

/// Fields of released formats that decoding skips. A new field with such a name would read their values.
const RETIRED_FIELDS: &[&str] = &[
    "Metadata.placements",
    "Metadata.throttles",
    "Catalog.privilege_changes",
    "Command.clock_lead_ms",
    "State.clock_lead_ms",
    "State.leader_clock_leads_ms",
];

/// A sample of the catalog's type of this name, whose `Range<u32>` the tracer cannot tell from a `Range<u64>`.
#[derive(serde::Serialize)]
struct Reservations {
    ids: Vec<(u64, IdRange)>,
    partition_count: u32,
}

#[derive(serde::Serialize)]
struct IdRange {
    start: u32,
    end: u32,
}

/// A zone wraps a private enum, and only the name of an existing zone decodes.
fn trace_time_zone() -> serde_reflection::Result<Registry> {
    let mut tracer = Tracer::new(TracerConfig::default().default_string_value("Asia/Tokyo".into()));
    while tracer.trace_type_once::<TimeZone>(&Samples::new()).map(|_| tracer.check_incomplete_enum("Rule"))?.is_some() {
    }
    tracer.registry()
}

fn trace_stored_types() -> serde_reflection::Result<Registry> {
    // Only the signature of an existing function decodes.
    let mut tracer = Tracer::new(
        TracerConfig::default().default_string_value("upper(text) -> text".into()).record_samples_for_structs(true),
    );
    let mut samples = Samples::new();
    tracer.trace_value(
        &mut samples,
        &Reservations { ids: vec![(0, IdRange { start: 0, end: 0 })], partition_count: 0 },
    )?;
    tracer.trace_value(&mut samples, &TimeZone::UTC)?;
    macro_rules! trace_types {
        ($($stored:ty),*) => { $(tracer.trace_type::<$stored>(&samples)?;)* };
    }
    // Tracing covers all variants only of the enums that are listed, each after those that it contains.
    trace_types!(repr::datetime::IntervalField, ScalarType, repr::SqlResult<()>, tidemark_timeline::Lane);
    trace_types!(expr::Comparison, expr::Function, expr::ContextValue, expr::ScalarExpr);
    trace_types!(expr::OrderStatistic, expr::FloatStatistic, expr::AggregateKind, expr::TableFunction);
    trace_types!(expr::FrameBound, expr::WindowExpr, expr::JoinKind, expr::RelationExpr);
    trace_types!(catalog::OrderOrigin, catalog::Privilege, catalog::ItemKind, catalog::IdKind, catalog::GrantTarget);
    trace_types!(catalog::DefaultScope);
    trace_types!(
        catalog::RelationScope,
        catalog::CatalogCondition,
        catalog::RestoreStep,
        catalog::StagingOp,
        catalog::CatalogOp
    );
    trace_types!(catalog::SslMode, catalog::Upstream, catalog::SourceOp, catalog::CatalogOp);
    trace_types!(metadata::Role, metadata::NodeStatus, metadata::LayoutChange, metadata::MetadataChange);
    trace_types!(Command, State);
    // Private enums cannot be listed, so the schema has only their first variant.
    for name in ["Tombstone", "ObjectVersion", "JsonType"] {
        tracer.check_incomplete_enum(name);
    }
    Ok(tracer.registry()?.into_iter().chain(trace_time_zone()?).collect())
}

fn format_type(format: &Format) -> String {
    match format {
        Format::TypeName(name) => name.clone(),
        Format::Option(value) => format!("{}?", format_type(value)),
        Format::Seq(element) => format!("[{}]", format_type(element)),
        Format::Map { key, value } => format!("{{{}: {}}}", format_type(key), format_type(value)),
        Format::Tuple(elements) => format_tuple(elements),
        Format::TupleArray { content, size } => format!("[{}; {size}]", format_type(content)),
        primitive => format!("{primitive:?}").to_lowercase(),
    }
}

fn format_tuple(elements: &[Format]) -> String {
    format!("({})", Vec::from_iter(elements.iter().map(format_type)).join(", "))
}

fn list_fields(fields: &[Named<Format>]) -> Vec<String> {
    fields.iter().map(|Named { name, value }| format!(".{name}: {}", format_type(value))).collect()
}

fn list_variant_members(Named { name, value }: &Named<VariantFormat>) -> Vec<String> {
    let members = match value {
        VariantFormat::Unit | VariantFormat::Variable(_) => vec![String::new()],
        VariantFormat::NewType(value) => vec![format!("({})", format_type(value))],
        VariantFormat::Tuple(elements) => vec![format_tuple(elements)],
        VariantFormat::Struct(fields) => list_fields(fields),
    };
    members.iter().map(|member| format!("::{name}{member}")).collect()
}

fn format_schema(registry: &Registry) -> String {
    let mut schema = String::new();
    for (name, container) in registry {
        let mut members = match container {
            ContainerFormat::UnitStruct => vec![String::new()],
            ContainerFormat::NewTypeStruct(value) => vec![format!("({})", format_type(value))],
            ContainerFormat::TupleStruct(elements) => vec![format_tuple(elements)],
            ContainerFormat::Struct(fields) => list_fields(fields),
            ContainerFormat::Enum(variants) => variants.values().flat_map(list_variant_members).collect(),
        };
        members.sort();
        members.iter().for_each(|member| writeln!(schema, "{name}{member}").unwrap());
    }
    schema
}

#[test]
fn the_stored_types_have_the_schema_of_the_current_format() {
    let registry = trace_stored_types().expect("`trace_stored_types` lists every stored enum");
    let version = tidemark_consensus::disk::Format::CURRENT as u8;
    let (actual, path) =
        (format_schema(&registry), format!("{}/src/stored/format_{version}.schema", env!("CARGO_MANIFEST_DIR")));
    for field in RETIRED_FIELDS {
        assert!(!actual.contains(&format!("\n{field}:")), "{field} is retired");
    }
    if std::env::var_os("UPDATE_SCHEMA").is_some() {
        std::fs::write(&path, &actual).unwrap();
    }
    let expected = std::fs::read_to_string(&path).unwrap();
    let [removed, added] = [(&expected, &actual), (&actual, &expected)]
        .map(|(left, right)| Vec::from_iter(left.lines().filter(|line| !right.lines().any(|other| other == *line))));
    assert!(
        removed.is_empty() && added.is_empty(),
        "the stored types lost {removed:#?} and gained {added:#?}. If format {version} is released, start a new one. \
         Run this test with UPDATE_SCHEMA=1 to write {path}."
    );
}
