//! Creates the freight schema, loads its rows and builds its views.

use std::sync::Arc;

use anyhow::Context;
use tokio::task::JoinSet;

use crate::freight::changes::{Change, Generator};
use crate::freight::schedule::INITIAL_EVENT_MS;
use crate::freight::schema::{DIMENSIONS, FEEDS, list_table_definitions};
use crate::freight::views::{ViewQuery, format_definition, get_cluster_index, list_views};
use crate::wire::Connection;
use crate::{Mix, Profile, Target};

const LOAD_BATCH_ROWS: usize = 5000;
const LOAD_CONNECTIONS: u64 = 16;

/// Installs the workload of `profile` in an empty database, and waits until every view answers.
pub async fn install_workload(target: &Target, profile: &Profile) -> anyhow::Result<()> {
    let mut connection = target.connect(0).await?;
    for definition in list_table_definitions(profile) {
        connection.query_rows(&definition).await?;
    }
    // Each writer's next batch, so that a later run continues the same stream.
    connection.query_rows("CREATE TABLE feed_offsets (writer int PRIMARY KEY, next_batch bigint NOT NULL)").await?;
    if profile.mix == Mix::Operations {
        // The schedules of all runs, from which a later run derives the `event_ms` of their rows.
        let definition = "CREATE TABLE feed_schedules (writer int, first_batch bigint, start_ms bigint NOT NULL, \
                          changes_per_second bigint NOT NULL, overload_start_seconds bigint, \
                          PRIMARY KEY (writer, first_batch))";
        connection.query_rows(definition).await?;
    }
    let generator = Arc::new(Generator::new(profile));
    for (index, dimension) in DIMENSIONS.iter().enumerate() {
        let mut data = Vec::new();
        (0..dimension.row_count).for_each(|id| generator.build_dimension_row(index, id, 0).write_upsert(&mut data));
        copy_changes(&mut connection, dimension.table, &data).await?;
    }
    let loaders = (0..LOAD_CONNECTIONS).map(|index| load_feeds(target.clone(), generator.clone(), index));
    loaders.collect::<JoinSet<_>>().join_all().await.into_iter().collect::<anyhow::Result<()>>()?;

    let mut clusters = list_clusters(&mut connection).await?;
    clusters.truncate(profile.view_clusters);
    anyhow::ensure!(!clusters.is_empty(), "the deployment has no compute cluster");
    let views = list_views(profile);
    for (index, view) in views.iter().enumerate() {
        let cluster = &clusters[get_cluster_index(index, clusters.len())];
        let definition = format_definition(view, &views);
        connection
            .query_rows(&format!("CREATE MATERIALIZED VIEW {} IN CLUSTER {cluster} AS {definition}", view.name))
            .await?;
        if matches!(view.query, ViewQuery::List { .. }) {
            connection.query_rows(&format!("CREATE INDEX ON {} ({})", view.name, DIMENSIONS[view.key].column)).await?;
        }
    }
    connection.query_rows("SET statement_timeout = '10min'").await?;
    for view in &views {
        connection.query_rows(&format!("SELECT * FROM {} LIMIT 1", view.name)).await?;
    }
    Ok(())
}

/// Returns the quoted names of all clusters.
pub(crate) async fn list_clusters(connection: &mut Connection) -> anyhow::Result<Vec<String>> {
    let rows = connection.query_rows("SHOW CLUSTERS").await?;
    Ok(rows.iter().map(|row| postgres_protocol::escape::escape_identifier(&row[0])).collect())
}

pub(crate) fn format_copy(table: &str) -> String {
    format!("COPY {table} FROM STDIN WITH (CHANGES)")
}

pub(crate) async fn copy_changes(connection: &mut Connection, table: &str, data: &[u8]) -> anyhow::Result<()> {
    connection.queue_copy(&format_copy(table), data)?;
    connection.read_response(|_, _| Ok(())).await.with_context(|| format!("cannot load {table}"))
}

async fn load_feeds(target: Target, generator: Arc<Generator>, index: u64) -> anyhow::Result<()> {
    let mut connection = target.connect(index as usize).await?;
    for writer in (index..generator.profile.writers).step_by(LOAD_CONNECTIONS as usize) {
        for (feed, definition) in FEEDS.iter().enumerate() {
            let rows: Vec<Change> = generator.list_initial_rows(writer, feed).collect();
            for chunk in rows.chunks(LOAD_BATCH_ROWS) {
                let mut data = Vec::new();
                chunk
                    .iter()
                    .for_each(|change| generator.write_change(writer, feed, *change, INITIAL_EVENT_MS, &mut data));
                copy_changes(&mut connection, definition.table, &data).await?;
            }
        }
    }
    Ok(())
}
