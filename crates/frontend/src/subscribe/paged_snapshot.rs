//! The snapshot of a subscription that is too large to buffer.
//!
//! If a worker evaluates the whole query, the subscription has no state, and its snapshot is an ordinary scan. That is read
//! as the client asks for rows, while the update stream starts again with only the errors of that time.

use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tidemark_catalog::Catalog;
use tidemark_protocol::peek::{Peek, PeekPlan, Reduction};
use tidemark_repr::{RowBatch, Timestamp};
use tidemark_runtime::task::JoinSet;
use tidemark_store::Selection;

use super::input::Input;
use crate::producer::Producer;
use crate::server::Frontend;

/// The holds of a snapshot end once its client has asked for no page for this long, as those of a stalled stream do.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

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
        max_state_bytes: None,
    };
    let peeks = input.partitions.iter().map(build_peek).collect();
    let (client, reads, collection) =
        (frontend.source.get_peek_client().clone(), frontend.reads.clone(), input.collection);
    let start_scan = async move {
        // The changes wait for as long as the client keeps reading the snapshot.
        let holds = (reads.hold_snapshot(as_of), reads.hold_history([collection], as_of));
        let scan = client.start_paged_scan(as_of, peeks, Vec::new());
        let pages = futures::stream::try_unfold(scan, move |mut scan| async move {
            Ok(scan.receive_rows(page_bytes).await?.map(|rows| (rows.consolidate(), scan)))
        });
        keep_until_stalled(pages, holds)
    };
    Producer::new(futures::FutureExt::flatten_stream(start_scan))
}

/// Keeps `holds` until `items` is dropped, or has not been asked for its next item for [`STALL_TIMEOUT`].
fn keep_until_stalled<Item>(items: impl Stream<Item = Item>, holds: impl Send + 'static) -> impl Stream<Item = Item> {
    let state = (Box::pin(items), Arc::new(Mutex::new(Some(holds))), JoinSet::new());
    futures::stream::unfold(state, |(mut items, holds, expiry)| async move {
        drop(expiry);
        let item = items.next().await?;
        let (expired_holds, mut expiry) = (holds.clone(), JoinSet::new());
        expiry.spawn(async move {
            tokio::time::sleep(STALL_TIMEOUT).await;
            expired_holds.lock().take();
        });
        Some((item, (items, holds, expiry)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_holds_of_a_snapshot_last_while_it_is_read_and_end_when_it_stalls() {
        let holds = Arc::new(());
        let mut pages = std::pin::pin!(keep_until_stalled(futures::stream::iter(0..), holds.clone()));
        for _ in 0..5 {
            pages.next().await;
            tokio::time::sleep(STALL_TIMEOUT * 2 / 3).await;
            assert_eq!(Arc::strong_count(&holds), 2);
        }
        tokio::time::sleep(STALL_TIMEOUT * 2 / 3).await;
        assert_eq!((Arc::strong_count(&holds), pages.next().await), (1, Some(5)));
    }
}
