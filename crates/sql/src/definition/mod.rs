//! The analyses of stored definitions that need their text.

mod environment;
mod format;
mod plan_features;

pub(crate) use environment::{
    find_literal_time_zone, find_view_source, has_local_time, list_distant_zones, select_nearest_zone,
};
pub(crate) use format::format_definition;
pub(crate) use plan_features::PlanFeatures;
