//! The time zone of stored expressions.
//!
//! Functions and casts carry the zone in which they were resolved. A zone that the SQL names, as in
//! `AT TIME ZONE`, is an argument and is unaffected.

use tidemark_repr::{Datum, ScalarType, TimeZone};

use crate::builtin::Builtin;
use crate::{AggregateExpr, AggregateKind, Function, RelationExpr, ScalarExpr, TableFunction, WindowExpr};

/// Prefixes of the declarations that take or return a `timestamptz` and never convert it with the zone of the call.
const ZONE_INDEPENDENT_DECLARATIONS: &[&str] = &[
    "-(timestamptz, timestamptz)",
    "date_bin(",
    "date_trunc(text, timestamptz, text)",
    "isfinite(",
    "make_timestamptz(int4, int4, int4, int4, int4, float8, text)",
    "timezone(",
    "to_timestamp(float8)",
    "&&(",
    "<@(",
    "@>(",
    "[](",
    "||(anyarray",
    "||(anyelement",
    "annotate_record_field(",
    "array_append(",
    "array_cat(",
    "array_length(",
    "array_lower(",
    "array_ndims(",
    "array_position(",
    "array_prepend(",
    "array_remove(",
    "array_replace(",
    "array_slice(",
    "array_upper(",
    "cardinality(",
    "num_nonnulls(",
    "num_nulls(",
];

/// Returns whether `scalar_type` is `timestamptz` or its array. Only conversions of such values use a zone.
pub(crate) fn is_instant_type(scalar_type: ScalarType) -> bool {
    scalar_type.get_element_type().unwrap_or(scalar_type).without_modifier() == ScalarType::TimestampTz
}

fn may_contain_instant(scalar_type: ScalarType, has_instant_field: bool) -> bool {
    let is_record = scalar_type.get_element_type().unwrap_or(scalar_type) == ScalarType::Record;
    is_instant_type(scalar_type) || (is_record && has_instant_field)
}

/// Returns whether one of `arguments` is a constant interval that has the same length in every zone.
fn has_fixed_interval(arguments: &[ScalarExpr]) -> bool {
    let mut literals = arguments.iter().filter_map(ScalarExpr::as_literal);
    literals.any(|datum| matches!(datum, Datum::Interval(interval) if interval.months == 0 && interval.days == 0))
}

impl Builtin {
    fn uses_time_zone(&self, arguments: &[ScalarExpr], has_instant_field: bool) -> bool {
        let declaration = self.get_declaration();
        let has_instant = declaration.contains("timestamptz")
            || (declaration.contains("record") && has_instant_field)
            || self.argument_types.iter().any(|scalar_type| may_contain_instant(*scalar_type, has_instant_field));
        let ignores_zone = match self.get_name() {
            "+" | "-" if has_fixed_interval(arguments) => true,
            "extract" | "date_part" => {
                matches!(arguments[0].as_literal(), Some(Datum::Text(field)) if field.eq_ignore_ascii_case("epoch"))
            }
            _ => ZONE_INDEPENDENT_DECLARATIONS.iter().any(|prefix| declaration.starts_with(prefix)),
        };
        has_instant && !ignores_zone
    }
}

impl Function {
    fn uses_time_zone(&self, arguments: &[ScalarExpr], has_instant_field: bool) -> bool {
        match self {
            Self::Any(operator) | Self::All(operator) => operator.uses_time_zone(arguments, has_instant_field),
            Self::Cast(cast) => {
                let types = [cast.from, cast.to].map(ScalarType::without_modifier);
                types.iter().any(|scalar_type| may_contain_instant(*scalar_type, has_instant_field))
                    && !types
                        .iter()
                        .all(|scalar_type| matches!(scalar_type, ScalarType::TimestampTz | ScalarType::MzTimestamp))
            }
            Self::Builtin(builtin) => builtin.uses_time_zone(arguments, has_instant_field),
            _ => false,
        }
    }

    fn get_time_zone(&self) -> Option<TimeZone> {
        match self {
            Self::Any(operator) | Self::All(operator) => operator.get_time_zone(),
            Self::Cast(cast) => Some(cast.zone),
            Self::Builtin(builtin) => Some(builtin.zone),
            _ => None,
        }
    }

    fn set_time_zone(&mut self, zone: TimeZone) {
        match self {
            Self::Any(operator) | Self::All(operator) => operator.set_time_zone(zone),
            Self::Cast(cast) => cast.zone = zone,
            Self::Builtin(builtin) => builtin.zone = zone,
            _ => {}
        }
    }
}

impl ScalarExpr {
    /// Makes every call and cast use `zone`. Folded constants keep their values.
    pub fn set_time_zone(&mut self, zone: TimeZone) {
        self.visit_mut(&mut |expression| {
            if let Self::Call { function, .. } = expression {
                function.set_time_zone(zone);
            }
        });
    }

    /// Returns the zone in which the expression was resolved, if one of its calls records it.
    pub fn find_time_zone(&self) -> Option<TimeZone> {
        let mut zone = None;
        self.visit(&mut |expression| {
            if let Self::Call { function, .. } = expression {
                zone = zone.or(function.get_time_zone());
            }
        });
        zone
    }
}

impl AggregateExpr {
    fn reset_unused_time_zone(&mut self, has_instant_field: bool) {
        if let AggregateKind::Json(aggregate) = &mut self.function.kind {
            let mut types = aggregate.key_type.into_iter().chain([aggregate.value_type]);
            if !types.any(|scalar_type| may_contain_instant(scalar_type, has_instant_field)) {
                aggregate.zone = TimeZone::UTC;
            }
        }
    }

    fn get_time_zone(&self) -> Option<TimeZone> {
        match &self.function.kind {
            AggregateKind::JsonbAgg(_, zone) | AggregateKind::JsonbObjectAgg(_, zone) => Some(*zone),
            AggregateKind::Json(aggregate) => Some(aggregate.zone),
            _ => None,
        }
    }
}

impl RelationExpr {
    /// Gives UTC to each call and cast that ignores its zone, so that plans of two zones can be compared.
    /// `has_instant_field` says whether a record of the plan can contain a `timestamptz`.
    pub fn reset_unused_time_zones(&mut self, has_instant_field: bool) {
        self.visit_mut(&mut |operator| {
            match operator {
                Self::FlatMap { function: TableFunction::GenerateSeries(zone), arguments, .. }
                    if has_fixed_interval(arguments) =>
                {
                    *zone = TimeZone::UTC;
                }
                Self::Reduce { aggregates, .. } => {
                    aggregates.iter_mut().for_each(|call| call.reset_unused_time_zone(has_instant_field));
                }
                Self::Window { functions, .. } => {
                    for function in functions {
                        if let WindowExpr::Aggregate(call, _) = function {
                            call.reset_unused_time_zone(has_instant_field);
                        }
                    }
                }
                _ => {}
            }
            for scalar in operator.list_scalars_mut() {
                scalar.visit_mut(&mut |expression| {
                    if let ScalarExpr::Call { function, arguments } = expression
                        && !function.uses_time_zone(arguments, has_instant_field)
                    {
                        function.set_time_zone(TimeZone::UTC);
                    }
                });
            }
        });
    }

    /// Returns the zone in which the plan was resolved, if one of its calls records it.
    pub fn find_time_zone(&self) -> Option<TimeZone> {
        let operator_zone = match self {
            Self::FlatMap { function: TableFunction::GenerateSeries(zone), .. } => Some(*zone),
            Self::Reduce { aggregates, .. } => aggregates.iter().find_map(AggregateExpr::get_time_zone),
            Self::Window { functions, .. } => functions.iter().find_map(|function| match function {
                WindowExpr::Aggregate(call, _) => call.get_time_zone(),
                _ => None,
            }),
            _ => None,
        };
        let own_zone = operator_zone.or_else(|| self.list_scalars().into_iter().find_map(ScalarExpr::find_time_zone));
        own_zone.or_else(|| self.list_inputs().into_iter().find_map(Self::find_time_zone))
    }
}
