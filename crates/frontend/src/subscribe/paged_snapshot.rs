//! The snapshot of a subscription that is too large to buffer.
//!
//! If a worker evaluates the whole query, the subscription has no state, and its snapshot is an ordinary scan. That is read
//! as the client asks for rows, while the update stream starts again with only the errors of that time.

use std::sync::Arc;

use tidemark_catalog::Catalog;
use tidemark_protocol::peek::{Peek, PeekPlan, Reduction};
use tidemark_repr::{RowBatch, Timestamp};
use tidemark_store::Selection;

use super::input::Input;
use crate::producer::Producer;
use crate::server::Frontend;

/// Returns the rows of `input` at `as_of` in pages, each consolidated. It reads and holds nothing before the first is asked for.
pub(super) fn create_snapshot_pages(
    frontend: &Frontend,
    catalog: &Catalog,
    input: &Input,
    as_of: Timestamp,
) -> Producer<RowBatch> {
    let lookups =
        catalog.list_index_columns(input.collection).filter_map(|index| input.mfp.as_ref()?.find_required_keys(index));
    let selection = match lookups.max_by_key(|(columns, _)| columns.len()) {
        Some((columns, keys)) => Selection::Keys { columns: columns.into(), keys: keys.into() },
        None => Selection::All,
    };
    let plan = input.mfp.as_deref().map(|mfp| Arc::new(PeekPlan { mfp: mfp.clone(), reduction: Reduction::None }));
    let (max_bytes, page_bytes) = (frontend.config.max_result_bytes, frontend.config.get_page_bytes());
    let build_peek = |&partition| Peek {
        partition,
        unchanged_since: None,
        selection: selection.clone(),
        plan: plan.clone(),
        max_bytes,
    };
    let peeks = input.partitions.iter().map(build_peek).collect();
    let (client, reads, collection) =
        (frontend.source.get_peek_client().clone(), frontend.reads.clone(), input.collection);
    let start_scan = async move {
        // The changes wait for as long as the client takes to read the snapshot.
        let holds = (reads.hold_snapshot(as_of), reads.hold_history([collection], as_of));
        let scan = client.start_paged_scan(as_of, peeks, Vec::new());
        futures::stream::try_unfold((scan, holds), move |(mut scan, holds)| async move {
            Ok(scan.receive_rows(page_bytes).await?.map(|rows| (rows.consolidate(), (scan, holds))))
        })
    };
    Producer::new(futures::FutureExt::flatten_stream(start_scan))
}
