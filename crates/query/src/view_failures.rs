//! Finds the view and the row that an error comes from.
//!
//! A view stores its errors without their origin, because replicas, generations and archives must store equal ones. So the
//! origin is searched when somebody asks: by probing the views for the error, and then by letting the workers of the first
//! failing view's inputs evaluate its expressions again.
//!
//! # Invariant
//!
//! A node runs one search at a time, whatever the number of failing statements. A row that was found is confirmed by a
//! lookup of its key, so a lasting failure costs one scan.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidemark_catalog::{Catalog, Item, Revision};
use tidemark_client::{ControlClient, PeekClient};
use tidemark_expr::Mfp;
use tidemark_protocol::peek::{Peek, PeekPlan, Reduction};
use tidemark_repr::{CollectionId, Key, RowBatch, SqlError, SqlResult, SqlState, Timestamp};
use tidemark_runtime::pool::{self, Priority};
use tidemark_runtime::timing::{OPERATION_TIMEOUT, STATUS_TIMEOUT};
use tidemark_store::Selection;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::transaction::table_writer::describe_values;
use crate::view_definition::{build_probes, find_definition};
use crate::written_views::source_errors::list_fallible_sources;

/// A view that does not answer within this time lags, and is not the one whose error a statement has just received.
const PROBE_TIMEOUT: Duration = Duration::from_millis(250);
/// A search without a result is not repeated for this long.
const SEARCH_INTERVAL: Duration = Duration::from_secs(60);

/// A stored row that makes a view fail.
#[derive(Clone)]
struct FailingRow {
    input: CollectionId,
    /// Returns the row for as long as it fails. It is `None` in a collection without a key.
    lookup: Option<Peek>,
    description: String,
}

struct SearchResult {
    /// An earlier definition can read tables that a reader of the present one may not.
    revision: Revision,
    error: SqlError,
    row: Option<FailingRow>,
    finished_at: Instant,
}

/// The searches of one node.
pub struct FailureFinder {
    peeks: PeekClient,
    control: ControlClient,
    search_slot: Arc<Semaphore>,
    /// The last search of each view that exists.
    results: Mutex<BTreeMap<CollectionId, SearchResult>>,
}

impl FailureFinder {
    /// Creates a finder that has made no search.
    pub fn new(peeks: PeekClient, control: ControlClient) -> Arc<Self> {
        Arc::new(Self { peeks, control, search_slot: Arc::new(Semaphore::new(1)), results: Mutex::default() })
    }

    /// Reads at the published timestamp, or at `min_timestamp` if this node has not heard of that yet.
    async fn read_latest(&self, peeks: Vec<Peek>, min_timestamp: Timestamp) -> SqlResult<Vec<RowBatch>> {
        self.peeks.peek_all(self.control.get_published().timestamp.max(min_timestamp), peeks).wait().await
    }

    /// Returns a materialized view among `collections` that fails with `error`, followed by its inputs down to the one in
    /// which the error arises. It is empty if there is none.
    pub async fn trace_error(
        &self,
        collections: impl IntoIterator<Item = CollectionId>,
        error: &SqlError,
        min_timestamp: Timestamp,
    ) -> Vec<CollectionId> {
        let (catalog, mut path) = (self.control.get_metadata().catalog.clone(), Vec::new());
        let mut candidates = Vec::from_iter(collections);
        loop {
            let mut probes = FuturesUnordered::new();
            for (view, definition) in candidates.drain(..).map(|id| (id, find_definition(&catalog, id))) {
                let Some(definition) = definition else { continue };
                probes.push(async move {
                    let result = timeout(PROBE_TIMEOUT, self.read_latest(build_probes([view]), min_timestamp)).await;
                    matches!(result, Ok(Err(stored)) if stored == *error).then_some((view, definition))
                });
            }
            let (view, definition) = loop {
                match probes.next().await {
                    Some(Some(failure)) => break failure,
                    Some(None) => {}
                    None => return path,
                }
            };
            path.push(view);
            candidates.extend(definition.list_collections());
        }
    }

    /// Returns a sentence that names `view`, in which `error` arises, and the row that causes it if that is found in time.
    /// The search continues afterwards, for later calls. A row of a collection that fails `may_read_rows` is omitted.
    pub async fn describe_failure(
        self: &Arc<Self>,
        view: &Item,
        error: &SqlError,
        min_timestamp: Timestamp,
        may_read_rows: impl Fn(CollectionId) -> bool,
    ) -> String {
        let row = timeout(STATUS_TIMEOUT, self.find_row(view, error, min_timestamp)).await.ok().flatten();
        let cause = row
            .filter(|row| may_read_rows(row.input))
            .map(|row| format!(" on {}", row.description))
            .unwrap_or_default();
        format!("Materialized view {} fails{cause}.", view.name)
    }

    async fn find_row(
        self: &Arc<Self>,
        &Item { id: view, revision, .. }: &Item,
        error: &SqlError,
        min_timestamp: Timestamp,
    ) -> Option<FailingRow> {
        let catalog = self.control.get_metadata().catalog.clone();
        catalog.get_item(view).filter(|latest| latest.revision == revision)?;
        let known =
            (self.results.lock().get(&view).filter(|result| result.revision == revision && result.error == *error))
                .map(|result| (result.row.clone(), result.finished_at.elapsed() < SEARCH_INTERVAL));
        match known {
            _ if error.state == SqlState::OUT_OF_MEMORY => return None,
            Some((Some(row), _)) if let Some(lookup) = row.lookup.clone() => {
                let batches = self.read_latest(vec![lookup], min_timestamp).await.unwrap_or_default();
                if !batches.iter().all(RowBatch::is_empty) {
                    return Some(row);
                }
            }
            Some((row, true)) => return row,
            _ => {}
        }
        let (slot, finder, error) = (self.search_slot.clone().try_acquire_owned().ok()?, self.clone(), error.clone());
        let search = tidemark_runtime::spawn(async move {
            let _slot = slot;
            let scans = finder.scan_inputs(&catalog, view, &error, min_timestamp);
            let row = timeout(OPERATION_TIMEOUT, scans).await.ok().flatten();
            let mut results = finder.results.lock();
            results.retain(|id, _| catalog.get_item(*id).is_some());
            results.insert(view, SearchResult { revision, error, row: row.clone(), finished_at: Instant::now() });
            row
        });
        search.await.ok()?
    }

    async fn scan_inputs(
        &self,
        catalog: &Arc<Catalog>,
        view: CollectionId,
        error: &SqlError,
        min_timestamp: Timestamp,
    ) -> Option<FailingRow> {
        let planned_catalog = catalog.clone();
        let list_sources = move || {
            list_fallible_sources(planned_catalog.get_item(view)?.as_materialized_view()?, &planned_catalog).ok()
        };
        for source in pool::run_job(Priority::Background, list_sources).await? {
            let input = catalog.get_item(source.collection)?;
            if let Some(row) = self.scan_input(input, source.mfp, error, min_timestamp).await {
                return Some(row);
            }
        }
        None
    }

    /// Scans one partition at a time, so that a search takes one core of the deployment.
    async fn scan_input(
        &self,
        input: &Item,
        mfp: Mfp,
        error: &SqlError,
        min_timestamp: Timestamp,
    ) -> Option<FailingRow> {
        let plan = Some(Arc::new(PeekPlan { mfp, reduction: Reduction::FailingRow(error.message.clone()) }));
        for index in 0..input.get_partition_count() {
            let (partition, selection) = (input.get_partition(index), Selection::All);
            let peek = Peek { partition, unchanged_since: None, selection, plan: plan.clone(), max_bytes: usize::MAX };
            let batches = self.read_latest(vec![peek.clone()], min_timestamp).await.ok()?;
            let Some((row, _)) = batches.iter().flatten().next() else { continue };
            let key_columns = input.get_key_columns();
            let has_key = !key_columns.is_empty();
            let columns = match has_key && input.as_table().is_none_or(|table| table.hidden_key.is_none()) {
                true => key_columns.to_vec(),
                false => input
                    .list_visible_columns()
                    .map(|(index, _)| index)
                    .filter(|index| *index < row.count_columns())
                    .collect(),
            };
            let values = describe_values(columns.iter().map(|column| row.get_datum(*column)));
            let selection = Selection::for_key(key_columns, Key::from_columns(row, key_columns));
            return Some(FailingRow {
                input: input.id,
                lookup: has_key.then_some(Peek { selection, ..peek }),
                description: format!("the row ({})=({values}) of {}", input.format_columns(columns), input.name),
            });
        }
        None
    }
}
