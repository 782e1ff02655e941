//! Ends one replication stream whose next entries cannot be read.
//!
//! `openraft` has no result for such a read: an error stops the replica, and its contract forbids an empty result. A read
//! that waits would delay the purge that replaces the entries with a snapshot. But the network polls the stream of
//! requests, and with it the read. So the read never returns, and the network drops the stream and reports an RPC error.

use std::cell::Cell;
use std::task::Poll;

use futures::{Stream, StreamExt};

tokio::task_local! {
    /// Whether the current poll of a request stream has reached [`cancel_read`].
    static IS_CANCELLED: Cell<bool>;
}

/// The last item of a stream that has called [`cancel_read`].
#[derive(Debug, PartialEq, thiserror::Error)]
#[error("the follower's next entries are unreadable")]
pub struct ReadCancelled;

/// Makes the enclosing [`catch_cancelled_read`] drop the caller. It returns only if there is none.
pub async fn cancel_read() -> ReadCancelled {
    match IS_CANCELLED.try_with(|is_cancelled| is_cancelled.set(true)) {
        Ok(()) => std::future::pending().await,
        Err(_) => ReadCancelled,
    }
}

/// Yields `requests` until the production of one calls [`cancel_read`].
pub fn catch_cancelled_read<T>(
    requests: impl Stream<Item = T> + Unpin,
) -> impl Stream<Item = Result<T, ReadCancelled>> + Unpin {
    let mut requests = Some(requests);
    futures::stream::poll_fn(move |context| {
        IS_CANCELLED.sync_scope(Cell::new(false), || {
            let poll = requests.as_mut().map_or(Poll::Ready(None), |requests| requests.poll_next_unpin(context));
            if IS_CANCELLED.with(Cell::get) {
                requests = None;
                return Poll::Ready(Some(Err(ReadCancelled)));
            }
            poll.map(|request| request.map(Ok))
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_cancelled_read_ends_its_stream_after_the_earlier_requests() {
        let read_entry = async |index| if index == 2 { panic!("{}", cancel_read().await) } else { index };
        let requests = std::pin::pin!(futures::stream::iter(0..4).then(read_entry));
        assert_eq!(catch_cancelled_read(requests).collect::<Vec<_>>().await, [Ok(0), Ok(1), Err(ReadCancelled)]);
        assert_eq!(cancel_read().await, ReadCancelled);
    }
}
