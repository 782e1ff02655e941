//! The analyses of stored definitions that need their text.

mod current_names;
mod environment;
mod format;
mod name_literals;
mod plan_features;

pub(crate) use current_names::{find_input, format_query, may_see_added_columns, quote_string, rename_input};
pub(crate) use environment::{
    check_input_names, depends_on_zone, find_literal_time_zone, find_view_source, has_local_time, list_candidate_zones,
    list_distant_zones,
};
pub(crate) use format::{format_create_index, format_definition};
pub(crate) use name_literals::{add_name_casts, list_integers, list_named_items};
pub(crate) use plan_features::{PlanFeatures, list_nearest, select_unambiguous};
