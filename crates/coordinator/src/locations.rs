//! Tells a copy of a deployment's directories from its original, so that the copy leaves the original's replication slots alone.
//!
//! A copy has the identity of the original, but its own coordinators. A deployment that has moved all coordinators at once cannot be
//! told from a copy, so its sources also stop until `ALTER SOURCE ... RESUME`.

use tidemark_catalog::SourceOp;
use tidemark_catalog::metadata::{Metadata, MetadataChange, Role};

use crate::config::Config;

/// Returns the change that records where the leader with `config` and `coordinator_addresses` runs. It must precede the registrations
/// and the DDL of the term.
pub(crate) fn plan_locations(
    metadata: &Metadata,
    config: &Config,
    coordinator_addresses: &[String],
) -> Option<MetadataChange> {
    let sources = metadata.catalog.get_sources();
    let locations = config.location.as_ref().map_or(coordinator_addresses, std::slice::from_ref);
    let has_upstreams = sources.list_connections().next().is_some() || sources.list_dropped_sources().next().is_some();
    // A catalog accepts no DDL during a restore.
    if metadata.catalog.check_no_restore().is_err()
        || sources.get_locations() == locations
        || (sources.get_locations().is_empty() && !has_upstreams)
    {
        return None;
    }
    let mut previous = sources.get_locations().to_vec();
    // Earlier releases recorded no location.
    if previous.is_empty() && config.location.is_none() {
        previous.extend(metadata.list_nodes(Role::Coordinator).map(|node| node.address.clone()));
    }
    let is_copy = !previous.is_empty() && !previous.iter().any(|location| locations.contains(location));
    if is_copy && has_upstreams {
        tracing::warn!(
            ?previous,
            ?locations,
            "stopping the sources, whose slots may belong to the original of this copy"
        );
    }
    Some(MetadataChange::Catalog(vec![SourceOp::RecordLocations { locations: locations.to_vec(), is_copy }.into()]))
}
