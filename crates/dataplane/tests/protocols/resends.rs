//! Peeks whose connection is lost, or would be if all answers were queued at once.

use tidemark_client::PeekClient;
use tidemark_protocol::peek::{Outcome, PeekList, PeekRequest, PeekResponse, ReadMode};
use tidemark_repr::{Datum, NodeId, Row, SqlState};
use tidemark_runtime::Service;
use tidemark_store::{Change, Selection};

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

#[tokio::test]
async fn an_unreported_scan_outlasts_lost_connections_but_not_endless_restarts() {
    let deployment = Deployment::start().await;
    let network = bind_network().await;
    let mut listener = network.listen::<PeekResponse, PeekRequest>(Service::Scan);
    deployment.register_node(1, network.get_address().to_owned());
    let partition = deployment.create_view("a", &[1]);
    let mut drop_connections = async |read_count: usize, is_restart: bool| {
        let mut received_count = 0;
        while received_count < read_count {
            let (_sender, mut receiver) = listener.accept().await.unwrap();
            received_count += usize::from(matches!(receiver.receive().await, Ok(PeekRequest::Read { .. })));
            if is_restart {
                deployment.register_node(1, network.get_address().to_owned());
            }
        }
    };
    let client = PeekClient::new(deployment.client_view.clone());
    let mut call = client.peek_all(AS_OF, vec![build_peek(partition, Selection::All)]);
    let mut result = std::pin::pin!(run_with_timeout(call.wait()));
    tokio::select! {
        result = &mut result => panic!("the scan has ended without a restart of its worker: {result:?}"),
        () = drop_connections(15, false) => {}
    }
    tokio::select! {
        result = result => assert_eq!(result.unwrap_err().state, SqlState::INSUFFICIENT_RESOURCES),
        () = drop_connections(30, true) => panic!("the scan was sent to 30 processes"),
    }
}

#[tokio::test]
async fn answers_above_the_limit_of_a_connection_wait_for_their_client() {
    const ANSWER_COUNT: u64 = 30;
    const ROW_COUNT: i64 = 4000;
    let deployment = Deployment::start().await;
    let worker = deployment.start_worker(1).await;
    let partition = deployment.create_view("a", &[1]);
    let (hosted, text) = (worker.host.create_partition(partition, vec![0], AS_OF), "t".repeat(10_000));
    let rows = Vec::from_iter((0..ROW_COUNT).map(|key| Row::pack([Datum::Int(key), Datum::Text(&text)])));
    hosted.apply_upserts(AS_OF, rows.iter().map(|row| Change::Upsert(row)));
    hosted.advance_upper(AS_OF + 1);
    let view = &deployment.client_view;
    let address = view.get_metadata().get_node(NodeId(1)).unwrap().address.clone();
    let (sender, mut receiver) =
        view.network.connect::<PeekRequest, PeekResponse>(&address, Service::Scan).await.unwrap();
    for id in 0..ANSWER_COUNT {
        let peeks = PeekList::Decoded(vec![(0, build_peek(partition, Selection::All))]);
        sender.send(&PeekRequest::Read { id, node: NodeId(1), timestamp: AS_OF, mode: ReadMode::Wait, peeks }).unwrap();
    }
    // The client reads nothing while the worker could finish all scans.
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    let mut answer_count = 0;
    while answer_count < ANSWER_COUNT {
        for (_, outcome) in run_with_timeout(receiver.receive()).await.expect("the connection is open").outcomes {
            match outcome {
                Outcome::Running => continue,
                Outcome::Rows(rows) => assert_eq!(rows.len(), ROW_COUNT as usize),
                _ => panic!("a scan has failed"),
            }
            answer_count += 1;
        }
    }
}
