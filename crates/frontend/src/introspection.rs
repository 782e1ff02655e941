//! The system relations that describe the running deployment rather than the catalog.
//!
//! None waits for a view, and a node that does not answer is left out or estimated, so they answer
//! while views lag or workers are down.
//!
//! No value that depends on rows is shown to a role that may not read them in the latest catalog.

use std::borrow::Cow;
use std::collections::HashMap;
use std::time::Duration;

use tidemark_catalog::metadata::Metadata;
use tidemark_catalog::{Catalog, DATABASE_NAME, DEFAULT_SCHEMA, Item, RoleIdentity};
use tidemark_client::ControlClient;
use tidemark_protocol::control::ClusterDescription;
use tidemark_protocol::history::ArchiveStatus;
use tidemark_protocol::operation::{OperationDescription, Subject};
use tidemark_protocol::replica::PartitionStatus;
use tidemark_protocol::sessions::{SessionDescription, SessionState};
use tidemark_repr::{CollectionId, Column, Datum, NodeId, PartitionId, Row, SqlError, SqlResult, SqlState, Timestamp};
use tidemark_runtime::timing::STATUS_TIMEOUT;
use tidemark_timeline::InputFrontier;

use crate::server::Frontend;
use crate::settings::Definition;
use crate::source_relations::{build_connection_rows, build_secret_rows, build_source_rows};

/// A new leader has heard from each worker, or counts it as down, well within this time.
const OPERATIONS_TIMEOUT: Duration = Duration::from_secs(30);
const OPERATIONS_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the name of a collection, qualified unless it is in the default schema.
pub fn format_collection_name(catalog: &Catalog, id: CollectionId) -> String {
    match catalog.get_item(id) {
        Some(item) if item.name.schema == DEFAULT_SCHEMA => item.name.item.clone(),
        Some(item) => item.name.to_string(),
        None => format!("collection {id}"),
    }
}

/// Returns the frontiers of `item` as the coordinator's broadcast implies them. An item that is not
/// known to lag counts as complete through `read_timestamp`.
pub fn estimate_frontier(control: &ControlClient, item: &Item, read_timestamp: Timestamp) -> InputFrontier {
    let mut frontier = InputFrontier::new(item.id, item.created_at, read_timestamp);
    if item.is_collection() {
        let metadata = control.get_metadata();
        let partitions =
            metadata.list_partitions(item.id).map(|partition| (partition, metadata.get_replicas(partition)));
        let compaction = control.get_compaction();
        frontier.apply_broadcast(&compaction, &control.get_summary(), partitions);
        if metadata.catalog.get_first_timestamp(item) < item.created_at {
            // Just after a restore, the holds can be older than the relation. Workers then keep all of its history.
            let is_held = compaction.find_hold(tidemark_timeline::HoldKind::Retention, item.id).is_some();
            frontier.since = if is_held { compaction.get_since(item.id) } else { 0 };
        }
    }
    frontier
}

/// Returns the rows of the system relation `name` for a session of `user` with the given `settings`.
pub async fn build_runtime_rows(
    frontend: &Frontend,
    name: &str,
    catalog: &Catalog,
    user: &RoleIdentity,
    settings: &[(&Definition, Cow<'_, str>)],
) -> SqlResult<Vec<Row>> {
    let columns = tidemark_sql::get_system_columns(name).unwrap_or_default();
    let mut builder = RelationBuilder {
        frontend,
        catalog,
        user,
        metadata: &frontend.node.control.get_metadata(),
        columns,
        rows: Vec::new(),
    };
    match name {
        "tidemark.nodes" => builder.push_nodes().await?,
        "tidemark.frontiers" => builder.push_frontiers().await,
        "tidemark.placements" => builder.push_placements().await,
        "tidemark.view_statistics" => builder.push_view_statistics().await?,
        "tidemark.operations" => builder.push_operations().await?,
        "tidemark.throttles" => builder.push_throttles().await?,
        "tidemark.archives" => builder.push_archives().await?,
        "tidemark.sources" => return Ok(build_source_rows(frontend, catalog, user).await),
        "tidemark.connections" | "tidemark.secrets"
            if !(builder.metadata.catalog.contains_role(user) && builder.metadata.catalog.is_superuser(&user.name)) => {
        }
        "tidemark.connections" => return Ok(build_connection_rows(catalog)),
        "tidemark.secrets" => return Ok(build_secret_rows(catalog)),
        "tidemark.holds" => builder.push_holds().await?,
        "tidemark.memory" => builder.push_memory_usage().await,
        "pg_catalog.pg_stat_activity" => {
            for session in frontend.sessions.list_sessions().await {
                builder.push_session(&session);
            }
        }
        "pg_catalog.pg_settings" => {
            for (definition, text) in settings {
                builder.push_row(&[
                    ("name", Datum::Text(definition.name)),
                    ("setting", Datum::Text(text)),
                    ("short_desc", Datum::Text(definition.description)),
                    ("boot_val", Datum::Text(definition.default)),
                ]);
            }
        }
        _ => return Err(SqlError::internal(format!("system relation {name} has no rows"))),
    }
    Ok(builder.rows)
}

struct RelationBuilder<'a> {
    frontend: &'a Frontend,
    catalog: &'a Catalog,
    user: &'a RoleIdentity,
    metadata: &'a Metadata,
    columns: Vec<Column>,
    rows: Vec<Row>,
}

impl RelationBuilder<'_> {
    /// Appends a row from `values` by column name. Other columns are NULL.
    fn push_row(&mut self, values: &[(&str, Datum<'_>)]) {
        let find_value =
            |column: &Column| values.iter().find(|(name, _)| *name == column.name).map_or(Datum::Null, |value| value.1);
        self.rows.push(self.columns.iter().map(find_value).collect());
    }

    fn may_read_rows(&self, id: CollectionId) -> bool {
        self.metadata.catalog.may_read_rows(self.user, id)
    }

    fn may_read_inputs(&self, id: CollectionId) -> bool {
        self.metadata.catalog.may_read_inputs(self.user, id)
    }

    /// Returns whether the role may read the tables of each definition from which a report on the view `id` can come.
    fn may_read_recent_inputs(&self, id: CollectionId) -> bool {
        let latest = &self.frontend.node.control.get_metadata().catalog;
        let views = latest.list_transitive_dependencies(id);
        let mut ends = views.iter().flat_map(|view| self.metadata.catalog.list_former_definitions(view.id));
        // A report has no age limit, and can outlive every record of the query that has failed.
        let has_former_query =
            views.iter().any(|view| view.get_query_timestamp() > view.created_at && view.as_table().is_none());
        latest.may_read_inputs(self.user, id)
            && (!has_former_query || self.may_read_all_data())
            && ends.all(|(end, _)| latest.rewind_to(end - 1).list_hidden_tables(&self.user.name, id).is_empty())
    }

    fn may_read_all_data(&self) -> bool {
        self.metadata.catalog.may_read_all_data(self.user)
    }

    fn may_inspect_collection(&self, id: CollectionId) -> bool {
        self.metadata.catalog.may_inspect_collection(self.user, id)
    }

    /// Returns whether the role may know what `session` does.
    fn may_inspect_session(&self, session: &SessionDescription) -> bool {
        let (catalog, user) = (&self.metadata.catalog, self.user);
        let is_member = catalog.contains_role(&session.user) && catalog.has_ownership(&user.name, &session.user.name);
        catalog.contains_role(user) && (is_member || catalog.is_superuser(&user.name))
    }

    async fn describe_cluster(&self) -> SqlResult<ClusterDescription> {
        self.frontend.node.control.describe_cluster().await.map_err(report_silent_leader)
    }

    /// Waits until a new leader knows the operations, because their absence tells an operator to proceed.
    async fn fetch_operations(&self) -> SqlResult<Vec<OperationDescription>> {
        let deadline = tokio::time::Instant::now() + OPERATIONS_TIMEOUT;
        while tokio::time::Instant::now() < deadline {
            let description = self.describe_cluster().await?;
            if description.are_operations_known {
                return Ok(description.operations);
            }
            tokio::time::sleep(OPERATIONS_RETRY_INTERVAL).await;
        }
        Err(report_silent_leader(format!("it lacks the report of a worker after {OPERATIONS_TIMEOUT:?}")))
    }

    /// Returns the replicas of every worker that answers.
    async fn fetch_replicas(&self) -> HashMap<(PartitionId, NodeId), PartitionStatus> {
        let statuses = self.frontend.workers.fetch_statuses().await.into_iter();
        statuses.map(|status| ((status.partition, status.node), status)).collect()
    }

    async fn push_nodes(&mut self) -> SqlResult<()> {
        let description = self.describe_cluster().await?;
        for node in self.metadata.nodes.values() {
            let report = description.nodes.iter().find(|report| report.id == node.id);
            let led_log_count = report.map_or(0, |report| report.led_logs.len());
            let memory_bytes = report.filter(|_| self.may_read_all_data()).map(|report| report.memory_bytes);
            self.push_row(&[
                ("name", Datum::Text(&node.name)),
                ("role", Datum::Text(&node.role.to_string())),
                ("cluster", convert_text(node.cluster.as_deref())),
                ("status", Datum::Text(node.get_status_name())),
                ("is_leader", Datum::Bool(node.id == description.leader || led_log_count > 0)),
                ("memory_bytes", convert_integer(memory_bytes)),
                ("address", Datum::Text(&node.address)),
                ("protocol_version", Datum::Int(node.max_protocol_version.into())),
                ("zone", node.zone.as_deref().map_or(Datum::Null, Datum::Text)),
            ]);
        }
        Ok(())
    }

    async fn push_frontiers(&mut self) {
        let control = &self.frontend.node.control;
        let published = control.get_published().timestamp;
        let (replicas, archive_sinces) = tokio::join!(self.fetch_replicas(), self.fetch_archive_sinces());
        for item in self.catalog.list_collections() {
            let estimate = estimate_frontier(control, item, published);
            let (mut since, mut upper, mut history_bytes) = (self.catalog.get_first_timestamp(item), Timestamp::MAX, 0);
            for partition in self.metadata.list_partitions(item.id) {
                let nodes = self.metadata.get_replicas(partition).iter();
                let statuses = nodes.filter_map(|&node| replicas.get(&(partition, node)));
                let archive_since =
                    self.metadata.find_archive(partition).and_then(|archive| archive_sinces.get(&archive));
                let archive_since = archive_since.map(|since| estimate.since.max(*since));
                since = since.max(
                    statuses.clone().map(|status| status.since).chain(archive_since).min().unwrap_or(estimate.since),
                );
                upper = upper.min(statuses.clone().map(|status| status.upper).max().unwrap_or(estimate.upper));
                history_bytes += statuses.map(|status| status.history_bytes as u64).max().unwrap_or(0);
            }
            // A collection that has just been dropped has no partitions.
            if self.metadata.list_partitions(item.id).next().is_some() {
                self.push_row(&[
                    ("name", Datum::Text(&item.name.item)),
                    ("schema", Datum::Text(&item.name.schema)),
                    ("since", convert_integer(Some(since))),
                    ("upper", convert_integer(Some(upper))),
                    ("lag_ms", convert_integer(Some((published + 1).saturating_sub(upper)))),
                    ("is_lagging", Datum::Bool(estimate.upper.max(upper) <= published)),
                    ("history_bytes", convert_integer(self.may_read_inputs(item.id).then_some(history_bytes))),
                ]);
            }
        }
    }

    /// Returns the copies of all archives that have a readable time.
    async fn fetch_archives(&self) -> SqlResult<Vec<(PartitionId, NodeId, ArchiveStatus)>> {
        if self.catalog.list_archives().next().is_none() {
            return Ok(Vec::new());
        }
        let nodes = self.describe_cluster().await?.nodes.into_iter();
        let copies =
            nodes.flat_map(|node| node.archives.into_iter().map(move |(archive, status)| (archive, node.id, status)));
        Ok(copies.filter(|(.., status)| status.upper > 0).collect())
    }

    /// Returns the first readable time of each archive, unless the coordinator leader is slow to answer.
    async fn fetch_archive_sinces(&self) -> HashMap<PartitionId, Timestamp> {
        let copies = tokio::time::timeout(STATUS_TIMEOUT, self.fetch_archives()).await;
        let mut sinces = HashMap::new();
        for (archive, _, status) in copies.ok().and_then(Result::ok).unwrap_or_default() {
            let since = sinces.entry(archive).or_insert(status.since);
            *since = status.since.min(*since);
        }
        sinces
    }

    async fn push_archives(&mut self) -> SqlResult<()> {
        for (archive, node, status) in self.fetch_archives().await? {
            let item = self.catalog.get_item(archive.collection);
            let Some(item) = item.filter(|item| self.may_inspect_collection(item.id)) else { continue };
            self.push_row(&[
                ("name", Datum::Text(&item.name.item)),
                ("schema", Datum::Text(&item.name.schema)),
                ("partition", Datum::Int(archive.index.into())),
                ("node", convert_text(self.metadata.get_node(node).map(|node| node.name.as_str()))),
                ("since", convert_integer(Some(status.since))),
                ("upper", convert_integer(Some(status.upper))),
                ("gap_count", convert_integer(Some(status.gap_count))),
                ("file_bytes", convert_integer(Some(status.byte_count))),
                // No limit removes retained history.
                ("is_truncated", Datum::Bool(false)),
                ("is_full", Datum::Bool(status.is_full)),
            ]);
        }
        Ok(())
    }

    async fn push_placements(&mut self) {
        let (replicas, summary) = (self.fetch_replicas().await, self.frontend.node.control.get_summary());
        let (catalog, metadata) = (self.catalog, self.metadata);
        let items = Vec::from_iter(catalog.list_collections().filter(|item| self.may_inspect_collection(item.id)));
        let partitions = items.into_iter().flat_map(|item| metadata.list_partitions(item.id).map(move |id| (item, id)));
        for (item, partition) in partitions {
            for (replica, &node) in self.metadata.get_replicas(partition).iter().enumerate() {
                let has_snapshot = replicas.get(&(partition, node)).is_some_and(|status| status.since < status.upper);
                self.push_row(&[
                    ("name", Datum::Text(&item.name.item)),
                    ("schema", Datum::Text(&item.name.schema)),
                    ("partition", Datum::Int(partition.index.into())),
                    ("replica", Datum::Int(replica as i64)),
                    ("node", convert_text(self.metadata.get_node(node).map(|node| node.name.as_str()))),
                    ("is_hydrated", Datum::Bool(has_snapshot && !summary.is_hydrating(partition, node))),
                ]);
            }
        }
    }

    async fn push_memory_usage(&mut self) {
        for (node_name, usages) in self.frontend.workers.fetch_memory_usage().await {
            for usage in usages {
                let name = usage.collection.and_then(|id| self.catalog.get_item(id)).map(|item| &item.name);
                if !usage.collection.map_or(self.may_read_all_data(), |id| self.may_inspect_collection(id)) {
                    continue;
                }
                self.push_row(&[
                    ("node", Datum::Text(&node_name)),
                    ("kind", Datum::Text(usage.kind.get_name())),
                    ("name", convert_text(name.map(|name| name.item.as_str()))),
                    ("schema", convert_text(name.map(|name| name.schema.as_str()))),
                    ("bytes", convert_integer(Some(usage.byte_count))),
                ]);
            }
        }
    }

    async fn push_view_statistics(&mut self) -> SqlResult<()> {
        let (views, replicas) = tokio::join!(self.frontend.node.control.fetch_view_statistics(), self.fetch_replicas());
        let (catalog, metadata) = (self.catalog, self.metadata);
        let count_rows = |partition: PartitionId| {
            let statuses = metadata.get_replicas(partition).iter().filter_map(|node| replicas.get(&(partition, *node)));
            Some(statuses.max_by_key(|status| status.upper)?.row_count as u64)
        };
        for (id, statistics) in views.map_err(report_silent_leader)? {
            let (Some(item), Some(layout)) = (catalog.get_item(id), metadata.layouts.get(&id)) else { continue };
            let (may_read_rows, may_read_inputs) = (self.may_read_rows(id), self.may_read_inputs(id));
            let row_count = metadata.list_partitions(id).map(count_rows).sum::<Option<u64>>().filter(|_| may_read_rows);
            let error = statistics.error.as_deref().filter(|_| may_read_rows).map(|error| {
                match may_read_inputs && self.may_read_recent_inputs(id) {
                    true => error,
                    false => "the view fails; its error can quote a table that this role may not read",
                }
            });
            let partition_count =
                self.may_inspect_collection(id).then(|| layout.get_current().get_range_count().into());
            let convert_statistic = |value| convert_integer(may_read_inputs.then_some(value));
            self.push_row(&[
                ("name", Datum::Text(&item.name.item)),
                ("schema", Datum::Text(&item.name.schema)),
                ("partitions", convert_integer(partition_count)),
                ("row_count", convert_integer(row_count)),
                ("state_bytes", convert_statistic(statistics.state_bytes)),
                ("cpu_seconds", may_read_inputs.then_some(Datum::Float(statistics.cpu_us as f64 / 1e6)).into()),
                ("input_changes", convert_statistic(statistics.input_change_count)),
                ("paced_ms", convert_statistic(statistics.paced_us / 1000)),
                ("error", convert_text(error)),
            ]);
        }
        Ok(())
    }

    /// Even the existence of an operation depends on the sizes of other collections, so only some roles see any.
    async fn push_operations(&mut self) -> SqlResult<()> {
        if !self.may_read_all_data() {
            return Ok(());
        }
        let metadata = self.metadata;
        let find_name = |node: &NodeId| Some(metadata.get_node(*node)?.name.as_str());
        for operation in self.fetch_operations().await? {
            let (name, log) = match operation.subject {
                Subject::Log(log) => (None, Some(log.0.into())),
                Subject::View(view, _) => (metadata.catalog.get_item(view).map(|item| &item.name), None),
            };
            let ((kind, reason), wait) = (operation.cause.get_labels(), operation.wait);
            self.push_row(&[
                ("kind", Datum::Text(kind)),
                ("reason", Datum::Text(reason)),
                ("name", convert_text(name.map(|name| name.item.as_str()))),
                ("schema", convert_text(name.map(|name| name.schema.as_str()))),
                ("log", convert_integer(log)),
                ("targets", Datum::Text(&Vec::from_iter(operation.targets.iter().filter_map(find_name)).join(" "))),
                ("lane", convert_integer(operation.lane.map(|lane| lane as u64))),
                ("state", Datum::Text(if wait.is_some() { "waiting" } else { "running" })),
                ("waits_for", convert_text(wait.map(|(reason, _)| reason.get_label()))),
                ("waits_on", convert_text(wait.and_then(|(_, node)| find_name(&node?)))),
                ("cpu_seconds", Datum::Float(operation.cpu_us as f64 / 1e6)),
                ("transfer_bytes", convert_integer(Some(operation.transfer_bytes))),
                ("memory_bytes", convert_integer(Some(operation.memory_bytes))),
            ]);
        }
        Ok(())
    }

    /// A limit reveals the cost of other roles' views, so only some roles see any.
    async fn push_throttles(&mut self) -> SqlResult<()> {
        if !self.may_read_all_data() {
            return Ok(());
        }
        let catalog = self.catalog;
        for throttle in self.describe_cluster().await?.throttles {
            let Some(table) = catalog.get_item(throttle.table) else { continue };
            for view in throttle.views.iter().filter_map(|view| catalog.get_item(*view)) {
                self.push_row(&[
                    ("name", Datum::Text(&table.name.item)),
                    ("schema", Datum::Text(&table.name.schema)),
                    ("view_name", Datum::Text(&view.name.item)),
                    ("view_schema", Datum::Text(&view.name.schema)),
                    ("rows_per_second", Datum::Float(throttle.rows_per_second)),
                    ("backlog_rows", convert_integer(Some(throttle.backlog_row_count))),
                    ("duration_ms", convert_integer(Some(throttle.duration_ms))),
                ]);
            }
        }
        Ok(())
    }

    /// Lists the coordinator's holds, with the frontends' snapshots broken down by session.
    async fn push_holds(&mut self) -> SqlResult<()> {
        let (description, sessions) = tokio::join!(self.describe_cluster(), self.frontend.sessions.list_sessions());
        let description = description?;
        let may_read_all_data = self.may_read_all_data();
        let mut session_holds = std::collections::HashSet::new();
        for session in &sessions {
            if let Some(timestamp) = session.activity.held_timestamp
                && (may_read_all_data || self.may_inspect_session(session))
            {
                let owner = format!("session {} of {} on {}", session.process_id, session.user.name, session.frontend);
                self.push_hold(&owner, "snapshot", None, timestamp, Some(session.process_id));
                session_holds.insert((session.frontend.as_str(), timestamp));
            }
        }
        for hold in &description.holds {
            if !may_read_all_data && !hold.collection.is_some_and(|id| self.may_read_rows(id)) {
                continue;
            }
            if hold.kind != "snapshot" || !session_holds.contains(&(hold.owner.as_str(), hold.timestamp)) {
                self.push_hold(&hold.owner, &hold.kind, hold.collection, hold.timestamp, None);
            }
        }
        Ok(())
    }

    fn push_hold(
        &mut self,
        owner: &str,
        kind: &str,
        collection: Option<CollectionId>,
        timestamp: Timestamp,
        process_id: Option<i32>,
    ) {
        let published = self.frontend.node.control.get_published().timestamp;
        self.push_row(&[
            ("owner", Datum::Text(owner)),
            ("kind", Datum::Text(kind)),
            ("collection", convert_text(collection.map(|id| format_collection_name(self.catalog, id)).as_deref())),
            ("timestamp", convert_integer(Some(timestamp))),
            ("age_ms", convert_integer(Some(published.saturating_sub(timestamp)))),
            ("pid", process_id.map_or(Datum::Null, |process_id| Datum::Int(process_id.into()))),
        ]);
    }

    /// Appends `session` as the role may see it. Sessions are current, so the roles are those of the latest catalog.
    fn push_session(&mut self, session: &SessionDescription) {
        let catalog = &self.metadata.catalog;
        let role_name = catalog.contains_role(&session.user).then_some(session.user.name.as_str());
        let activity = &session.activity;
        let state = match activity.state {
            SessionState::Idle => "idle",
            SessionState::Active => "active",
            SessionState::IdleInTransaction => "idle in transaction",
            SessionState::IdleInFailedTransaction => "idle in transaction (aborted)",
        };
        let public_values = [
            ("datname", Datum::Text(DATABASE_NAME)),
            ("pid", Datum::Int(session.process_id.into())),
            ("usesysid", Datum::Int(session.user.oid.into())),
            ("usename", convert_text(role_name)),
            ("application_name", Datum::Text(&activity.application_name)),
        ];
        if !self.may_inspect_session(session) {
            return self
                .push_row(&[&public_values[..], &[("query", Datum::Text("<insufficient privilege>"))]].concat());
        }
        let client_address = session.client_address.ip().to_string();
        let private_values = [
            ("client_addr", Datum::Text(&client_address)),
            ("client_port", Datum::Int(session.client_address.port().into())),
            ("backend_start", Datum::TimestampTz(session.start_us)),
            ("xact_start", activity.transaction_start_us.map_or(Datum::Null, Datum::TimestampTz)),
            ("query_start", activity.query_start_us.map_or(Datum::Null, Datum::TimestampTz)),
            ("state_change", Datum::TimestampTz(activity.state_change_us)),
            ("state", Datum::Text(state)),
            ("query", Datum::Text(activity.query.as_deref().unwrap_or_default())),
            ("backend_type", Datum::Text("client backend")),
            ("node", Datum::Text(&session.frontend)),
        ];
        self.push_row(&[&public_values[..], &private_values].concat());
    }
}

fn report_silent_leader(error: impl std::fmt::Display) -> SqlError {
    SqlError::new(
        SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
        format!("the coordinator leader does not answer: {error}"),
    )
}

fn convert_text(text: Option<&str>) -> Datum<'_> {
    text.map_or(Datum::Null, Datum::Text)
}

fn convert_integer(value: Option<u64>) -> Datum<'static> {
    value.map_or(Datum::Null, |value| Datum::Int(value.try_into().unwrap_or(i64::MAX)))
}
