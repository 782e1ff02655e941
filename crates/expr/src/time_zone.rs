//! Moves stored expressions to another session's time zone.
//!
//! Functions and casts carry the zone in which they were resolved. A zone that the SQL names, as in
//! `AT TIME ZONE`, is an argument and is unaffected.

use tidemark_repr::TimeZone;

use crate::builtin::json_conversion::JsonAggregate;
use crate::{AggregateExpr, AggregateKind, Function, RelationExpr, ScalarExpr, TableFunction, WindowExpr};

impl Function {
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
}

impl AggregateExpr {
    fn set_time_zone(&mut self, zone: TimeZone) {
        if let AggregateKind::Json(JsonAggregate { zone: own_zone, .. })
        | AggregateKind::JsonbAgg(_, own_zone)
        | AggregateKind::JsonbObjectAgg(_, own_zone) = &mut self.function.kind
        {
            *own_zone = zone;
        }
    }
}

impl RelationExpr {
    /// Makes every function of the plan use `zone`. Folded constants keep their values.
    pub fn set_time_zone(&mut self, zone: TimeZone) {
        self.visit_mut(&mut |operator| {
            operator.list_scalars_mut().into_iter().for_each(|scalar| scalar.set_time_zone(zone));
            match operator {
                Self::FlatMap { function: TableFunction::GenerateSeries(own_zone), .. } => *own_zone = zone,
                Self::Reduce { aggregates, .. } => aggregates.iter_mut().for_each(|call| call.set_time_zone(zone)),
                Self::Window { functions, .. } => {
                    for function in functions {
                        if let WindowExpr::Aggregate(call, _) = function {
                            call.set_time_zone(zone);
                        }
                    }
                }
                _ => {}
            }
        });
    }
}
