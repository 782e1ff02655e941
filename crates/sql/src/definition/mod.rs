//! The analyses of stored definitions that need their text.

mod environment;
mod format;

pub(crate) use environment::{
    find_literal_time_zone, find_view_source, has_local_time, list_candidate_zones, list_distant_zones,
};
pub(crate) use format::format_definition;
