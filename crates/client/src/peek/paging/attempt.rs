//! One paged peek on one replica.

use std::sync::Arc;

use tidemark_protocol::paging::{PageRequest, PageResponse};
use tidemark_protocol::peek::{Outcome, Peek};
use tidemark_repr::Timestamp;
use tokio::sync::mpsc;

use crate::link::{Link, Route};

/// Leads the responses of one scan to its [`Attempt`].
pub(in crate::peek) struct PageRoute(mpsc::Sender<PageResponse>);

impl Route for PageRoute {
    type Request = PageRequest;
    type Response = PageResponse;
    type Context = ();

    fn dispatch_responses(link: &Link<Self>, responses: impl Iterator<Item = PageResponse>) {
        for response in responses.filter(|response| !matches!(response.outcome, Outcome::Running)) {
            if let Some(Self(sender)) = link.routes.lock().as_ref().and_then(|routes| routes.get(&response.id)) {
                sender.try_send(response).ok();
            }
        }
    }

    fn report_disconnect(self, _id: u64) {}
}

/// Dropping it ends the scan on the worker.
pub(super) struct Attempt {
    pub link: Arc<Link<PageRoute>>,
    id: u64,
    responses: mpsc::Receiver<PageResponse>,
    is_page_requested: bool,
}

impl Attempt {
    pub fn open(link: Arc<Link<PageRoute>>, id: u64, timestamp: Timestamp, peek: Peek, page_bytes: usize) -> Self {
        // A refusal can follow the requested page.
        let (sender, responses) = mpsc::channel(2);
        link.open_route(id, PageRoute(sender), &PageRequest::Open { id, timestamp, peek, page_bytes }).ok();
        Self { link, id, responses, is_page_requested: true }
    }

    /// Asks for the next page, unless one is on its way.
    pub fn request_page(&mut self, page_bytes: usize) {
        if !std::mem::replace(&mut self.is_page_requested, true) {
            self.link.send(&PageRequest::Next { id: self.id, page_bytes });
        }
    }

    /// Returns `None` if the connection has failed. Cancel safe.
    pub async fn receive_response(&mut self) -> Option<PageResponse> {
        self.responses.recv().await.inspect(|_| self.is_page_requested = false)
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        if self.link.close_route(self.id) {
            self.link.send(&PageRequest::Close { id: self.id });
        }
    }
}
