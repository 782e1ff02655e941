//! The time zone of stored expressions.
//!
//! Functions and casts carry the zone in which they were resolved. A zone that the SQL names, as in
//! `AT TIME ZONE`, is an argument and is unaffected.

use tidemark_repr::{ScalarType, TimeZone};

use crate::{AggregateExpr, AggregateKind, Function, RelationExpr, ScalarExpr, TableFunction, WindowExpr};

/// Returns whether a value of `scalar_type` is or can contain a `timestamptz`. Only its conversions use a zone.
pub(crate) fn may_contain_instant(scalar_type: ScalarType) -> bool {
    matches!(scalar_type.get_element_type().unwrap_or(scalar_type), ScalarType::TimestampTz | ScalarType::Record)
}

impl Function {
    fn uses_time_zone(&self) -> bool {
        match self {
            Self::Any(operator) | Self::All(operator) => operator.uses_time_zone(),
            Self::Cast(cast) => may_contain_instant(cast.from) || may_contain_instant(cast.to),
            Self::Builtin(builtin) => builtin.uses_time_zone(),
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
    fn get_time_zone(&self) -> Option<TimeZone> {
        match &self.function.kind {
            AggregateKind::JsonbAgg(_, zone) | AggregateKind::JsonbObjectAgg(_, zone) => Some(*zone),
            AggregateKind::Json(aggregate) => Some(aggregate.zone),
            _ => None,
        }
    }
}

impl RelationExpr {
    /// Gives UTC to each scalar call and cast that ignores its zone, so that plans of two zones can be compared.
    pub fn reset_unused_time_zones(&mut self) {
        self.visit_mut(&mut |operator| {
            for scalar in operator.list_scalars_mut() {
                scalar.visit_mut(&mut |expression| match expression {
                    ScalarExpr::Call { function, .. } if !function.uses_time_zone() => {
                        function.set_time_zone(TimeZone::UTC);
                    }
                    _ => {}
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
