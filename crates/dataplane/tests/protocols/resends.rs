//! Peeks whose connection is lost, or would be if all answers were queued at once.

use tidemark_client::PeekClient;
use tidemark_protocol::peek::{Outcome, PeekRequest, PeekResponse};
use tidemark_repr::SqlState;
use tidemark_runtime::Service;
use tidemark_store::Selection;

use crate::fixture::*;

#[tokio::test]
async fn a_scan_that_keeps_losing_its_worker_fails() {
    let deployment = Deployment::start().await;
    let network = bind_network().await;
    let mut listener = network.listen::<PeekResponse, PeekRequest>(Service::Scan);
    deployment.register_node(1, network.get_address().to_owned());
    let partition = deployment.create_view("a", &[1]);
    let drop_connections = async {
        while let Some((sender, mut receiver)) = listener.accept().await {
            if let Ok(PeekRequest::Read { id, .. }) = receiver.receive().await {
                sender.send(&PeekResponse { id, outcomes: vec![(0, Outcome::Running)] }).unwrap();
                sender.wait_for_capacity(0).await;
            }
        }
    };
    let client = PeekClient::new(deployment.client_view.clone());
    let mut call = client.peek_all(AS_OF, vec![build_peek(partition, Selection::All)]);
    tokio::select! {
        result = run_with_timeout(call.wait()) => assert_eq!(result.unwrap_err().state, SqlState::INSUFFICIENT_RESOURCES),
        () = drop_connections => panic!("the listener has stopped"),
    }
}
