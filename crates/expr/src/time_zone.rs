//! The time zone of stored expressions.
//!
//! Functions and casts carry the zone in which they were resolved. A zone that the SQL names, as in
//! `AT TIME ZONE`, is an argument and is unaffected.

use tidemark_repr::TimeZone;

use crate::{Function, RelationExpr, ScalarExpr};

impl Function {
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

impl RelationExpr {
    /// Returns the zone in which the plan was resolved, if one of its scalar calls records it.
    pub fn find_time_zone(&self) -> Option<TimeZone> {
        let own_zone = self.list_scalars().into_iter().find_map(ScalarExpr::find_time_zone);
        own_zone.or_else(|| self.list_inputs().into_iter().find_map(Self::find_time_zone))
    }
}
