//! Names the failing view and its row in the error of a statement, as far as the role may know them.

use std::collections::BTreeMap;

use tidemark_catalog::{Catalog, Item, RoleIdentity};
use tidemark_protocol::load::ViewStatistics;
use tidemark_repr::{CollectionId, SqlError, Timestamp};

use crate::security::redaction::{can_quote_inputs, redact_error};
use crate::server::Frontend;
use crate::statement::{Action, Compiled};

/// Returns the `error` of executing `compiled` at `timestamp`, where it is valid for `catalog`, as `user` may see it.
pub(crate) async fn explain_error(
    frontend: &Frontend,
    error: SqlError,
    (compiled, catalog, timestamp): (&Compiled, &Catalog, Timestamp),
    user: &RoleIdentity,
) -> SqlError {
    let visible_error = redact_error(error.clone(), catalog, user, &compiled.read_set);
    let collections = match &compiled.action {
        Action::Mutate { mutation, .. } => mutation.get_query().get_collections().iter().copied().collect(),
        _ => compiled.list_collections(),
    };
    let collections = collections.into_iter().filter(|_| can_quote_inputs(error.state));
    let path = frontend.failures.trace_error(Vec::from_iter(collections), &error, timestamp).await;
    let latest = frontend.node.control.get_metadata().catalog.clone();
    let mut views = path.into_iter().filter_map(|id| latest.get_item(id));
    let Some(read_view) = views.next() else { return visible_error };
    let origin = views.next_back().unwrap_or(read_view);
    let explanation = match latest.contains_role(user) && latest.list_hidden_tables(&user.name, read_view.id).is_empty()
    {
        true => {
            frontend.failures.describe_failure(origin, &error, timestamp, |id| latest.may_read_rows(user, id)).await
        }
        false => format!("Materialized view {} fails.", read_view.name),
    };
    let detail = Vec::from_iter(visible_error.detail.iter().cloned().chain([explanation])).join("\n");
    visible_error.with_detail(detail)
}

/// Returns the view in which the error of `view` arises, according to the `statistics` of all views.
pub fn find_failure_origin<'a>(
    catalog: &'a Catalog,
    statistics: &BTreeMap<CollectionId, ViewStatistics>,
    mut view: &'a Item,
) -> &'a Item {
    let find_error = |id| statistics.get(&id).and_then(|statistics| statistics.error.as_ref());
    loop {
        let inputs = view.as_materialized_view().map(|view| view.plan.list_collections()).unwrap_or_default();
        let input =
            inputs.into_iter().find(|input| find_error(*input).is_some() && find_error(*input) == find_error(view.id));
        let Some(input) = input.and_then(|input| catalog.get_item(input)) else { return view };
        view = input;
    }
}
