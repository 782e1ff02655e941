//! Sends the leader's committed position with the next entries instead of in a request of its own.
//!
//! `openraft` follows each commit with an empty append, which doubles the messages and the wake-ups of a busy group.
//! The followers of a log do not wait for it, because a cut proves the commit of the entries that it names. The next
//! request of a stream has the same preceding entry and at least the same committed position, so it can replace the empty
//! one. `RaftNetworkV2::stream_append` allows such merging, and no response is invented for the omitted request.

use std::time::Duration;

use futures::{Stream, StreamExt};

/// Omits each of `requests` that `is_empty` if another follows within `max_delay`, and otherwise delays it. The first
/// request probes the follower's log, and is never delayed.
pub fn merge_empty_requests<T>(
    requests: impl Stream<Item = T> + Unpin,
    is_empty: impl Fn(&T) -> bool + Copy,
    max_delay: Duration,
) -> impl Stream<Item = T> {
    futures::stream::unfold((requests.fuse(), true), move |(mut requests, is_first)| async move {
        let mut request = requests.next().await?;
        while !is_first && is_empty(&request) {
            match tokio::time::timeout(max_delay, requests.next()).await {
                Ok(Some(next_request)) => request = next_request,
                Ok(None) | Err(_) => break,
            }
        }
        Some((request, (requests, false)))
    })
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep_until};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_an_empty_request_with_a_timely_successor_is_omitted() {
        let start = Instant::now();
        // The arrival time in milliseconds, and the number of entries.
        let requests = [(0, 0), (1, 2), (2, 0), (3, 0), (4, 1), (5, 0), (50, 1), (51, 0)];
        let arrive = |request: (u64, u32)| async move {
            sleep_until(start + Duration::from_millis(request.0)).await;
            request
        };
        let arrivals = futures::stream::iter(requests).then(arrive).boxed();
        let merged = merge_empty_requests(arrivals, |request| request.1 == 0, Duration::from_millis(10));
        let sent: Vec<_> = merged.map(|(arrival_ms, _)| (arrival_ms, start.elapsed().as_millis())).collect().await;
        assert_eq!(sent, [(0, 0), (1, 1), (4, 4), (5, 15), (50, 50), (51, 51)]);
    }
}
