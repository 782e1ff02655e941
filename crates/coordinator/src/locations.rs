//! Tells a copy of a deployment's directories from its original, so that the copy leaves the original's replication slots alone.
//!
//! A copy has the identity of the original, but its own coordinators. A deployment that has moved all coordinators at once cannot be
//! told from a copy, so its sources also stop until `ALTER SOURCE ... RESUME`.

use std::path::Path;

use tidemark_catalog::metadata::{Metadata, MetadataChange, Role};
use tidemark_catalog::{Catalog, SourceOp};

use crate::config::Config;

/// Returns whether `directory` was created after one of the sources that own a slot, which proves that it is a copy. Only
/// `tidemark up` passes a directory, so the simulator never reaches this.
fn is_newer_than_sources(directory: &str, catalog: &Catalog) -> bool {
    let created_at = Path::new(directory).metadata().and_then(|metadata| metadata.created()).ok();
    let Some(created_at) = created_at.and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok()) else {
        return false;
    };
    let sources = catalog.get_sources().list_sources();
    sources
        .filter(|source| source.upstream.get_connection().is_some() && !source.is_restored)
        .filter_map(|source| catalog.get_item(source.progress_table))
        .any(|item| u128::from(item.created_at) < created_at.as_millis())
}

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
    let is_copy = match &config.location {
        Some(directory) if previous.is_empty() => is_newer_than_sources(directory, &metadata.catalog),
        _ => !previous.is_empty() && !previous.iter().any(|location| locations.contains(location)),
    };
    if is_copy && has_upstreams {
        tracing::warn!(
            ?previous,
            ?locations,
            "stopping the sources, whose slots may belong to the original of this copy"
        );
    }
    Some(MetadataChange::Catalog(vec![SourceOp::RecordLocations { locations: locations.to_vec(), is_copy }.into()]))
}

#[cfg(test)]
mod tests {
    use clap::Parser;
    use tidemark_catalog::{CatalogOp, PostgresConnection, QualifiedName, SslMode, Upstream, build_source_table};
    use tidemark_repr::Timestamp;

    use super::*;

    #[derive(Parser)]
    struct Arguments {
        #[command(flatten)]
        config: Config,
    }

    /// Returns metadata without a location, whose source was created at `timestamp`.
    fn create_source(timestamp: Timestamp) -> Metadata {
        let (name, owner) = (String::from("feed"), String::from("postgres"));
        let connection = PostgresConnection {
            host: "localhost".into(),
            port: 5432,
            user: owner.clone(),
            password_secret: None,
            database: owner.clone(),
            ssl_mode: SslMode::Disable,
            certificate_authority: None,
        };
        let upstream = Upstream::Postgres { connection: name.clone(), publication: name.clone() };
        let progress_table = QualifiedName { schema: "public".into(), item: "feed_progress".into() };
        let operations = [
            SourceOp::SetConnection { name: name.clone(), connection, is_new: true }.into(),
            build_source_table(&progress_table, &owner, Vec::new(), Vec::new()).unwrap(),
            SourceOp::Create { name, upstream, progress_table, owner, token: 1 }.into(),
        ];
        let mut catalog = Catalog::default();
        catalog.apply_all(&operations, timestamp).unwrap();
        Metadata { catalog: catalog.into(), ..Metadata::default() }
    }

    #[test]
    fn a_directory_without_a_recorded_location_is_a_copy_if_it_is_newer_than_its_source() {
        let directory = tempfile::tempdir().unwrap();
        let location = directory.path().to_str().unwrap();
        let config = Arguments::parse_from(["tidemark", "--location", location]).config;
        let has_creation_time = directory.path().metadata().unwrap().created().is_ok();
        let now_ms = tidemark_runtime::process::read_wall_clock().as_millis() as Timestamp;
        for (timestamp, is_copy) in [(1000, has_creation_time), (now_ms + 1000, false)] {
            let expected = CatalogOp::from(SourceOp::RecordLocations { locations: vec![location.into()], is_copy });
            let actual = plan_locations(&create_source(timestamp), &config, &[]);
            assert!(
                matches!(actual, Some(MetadataChange::Catalog(operations)) if operations == [expected]),
                "{timestamp}"
            );
        }
    }
}
