use super::*;

async fn bind_network(name: &str, deployment_id: &str) -> Network {
    Network::bind(NetworkConfig::for_loopback(name, deployment_id)).await.unwrap()
}

#[tokio::test]
async fn messages_arrive_in_order_and_queued_ones_precede_the_close() {
    let (server, client) = (bind_network("a", "d").await, bind_network("b", "d").await);
    let mut listener = server.listen::<(), String>(Service::Stream);
    let (sender, _receiver) = client.connect::<String, ()>(server.get_address(), Service::Stream).await.unwrap();
    let messages: Vec<String> = (0..200).map(|index| "x".repeat(index * index * 3)).collect();
    for message in &messages {
        sender.send(message).unwrap();
    }
    drop(sender);
    let (_sender, mut receiver) = listener.accept().await.unwrap();
    for expected in &messages {
        assert_eq!(&receiver.receive().await.unwrap(), expected);
    }
    assert!(matches!(receiver.receive().await, Err(RpcError::Disconnected(_))));
}

#[tokio::test]
async fn catch_up_messages_pass_waiting_background_messages_without_starving_them() {
    use crate::pool::Priority::{Background, CatchUp};
    let (server, client) = (bind_network("a", "d").await, bind_network("b", "d").await);
    let mut listener = server.listen::<(), String>(Service::Stream);
    let (sender, _receiver) = client.connect::<String, ()>(server.get_address(), Service::Stream).await.unwrap();
    let (_sender, mut receiver) = listener.accept().await.unwrap();
    let [foreground, background, catch_up] = ["f", "b", "c"].map(|letter| letter.repeat(300_000));
    sender.send(&foreground).unwrap();
    let messages = [(Background, &background); 3].into_iter().chain([(CatchUp, &catch_up); 10]);
    let sends = futures::future::join_all(messages.map(|(priority, message)| sender.send_in_turn(priority, message)));
    let receive_letters = async {
        sender.send(&foreground).unwrap();
        let mut letters = String::new();
        while letters.len() < 15 {
            letters += &receiver.receive().await.unwrap()[..1];
        }
        letters
    };
    assert_eq!(futures::future::join(sends, receive_letters).await.1, "ffcccccccbcccbb");
}

/// Large messages fill the socket, so writes alternate between the threads and the connection's task.
#[tokio::test]
async fn batched_and_unbatched_sends_from_several_threads_keep_their_order() {
    const MESSAGE_COUNT: usize = 3000;
    let (server, client) = (bind_network("a", "d").await, bind_network("b", "d").await);
    let mut listener = server.listen::<(), (usize, usize, String)>(Service::Stream);
    let (sender, _receiver) = client.connect::<_, ()>(server.get_address(), Service::Stream).await.unwrap();
    for thread in 0..3usize {
        let sender = sender.clone();
        let send_message = move |index: usize| {
            sender.send(&(thread, index, "x".repeat(if index % 500 == 7 { 3 << 20 } else { 10 }))).unwrap();
        };
        std::thread::spawn(move || {
            for index in (0..MESSAGE_COUNT).step_by(3) {
                let send_messages = || (index..index + 3).for_each(&send_message);
                if thread == 0 { send_messages() } else { batch_writes(|| batch_writes(send_messages)) }
            }
        });
    }
    drop(sender);
    let (_sender, mut receiver) = listener.accept().await.unwrap();
    let mut received_counts = [0; 3];
    while let Ok((thread, index, _)) = receiver.receive().await {
        assert_eq!(index, received_counts[thread]);
        received_counts[thread] += 1;
    }
    assert_eq!(received_counts, [MESSAGE_COUNT; 3]);
}

#[tokio::test]
async fn deferred_messages_leave_with_a_flush_or_with_a_later_write() {
    let (server, client) = (bind_network("a", "d").await, bind_network("b", "d").await);
    let mut listener = server.listen::<(), u32>(Service::Stream);
    let (sender, _receiver) = client.connect::<u32, ()>(server.get_address(), Service::Stream).await.unwrap();
    let (_sender, mut receiver) = listener.accept().await.unwrap();
    let deferred_writes = DeferredWrites::default();
    deferred_writes.defer_writes(|| sender.send(&1).unwrap());
    assert!(sender.get_queued_bytes() > 0);
    std::thread::scope(|scope| scope.spawn(|| deferred_writes.flush()).join().unwrap());
    assert_eq!(sender.get_queued_bytes(), 0);
    deferred_writes.defer_writes(|| sender.send(&2).unwrap());
    batch_writes(|| sender.send(&3).unwrap());
    assert_eq!(sender.get_queued_bytes(), 0);
    for expected in 1..=3 {
        assert_eq!(receiver.receive().await.unwrap(), expected);
    }
}

#[tokio::test]
async fn another_deployment_is_refused_by_name() {
    let (server, client) = (bind_network("a", "blue").await, bind_network("b", "green").await);
    let _listener = server.listen::<(), ()>(Service::Peek);
    let error = client.connect::<(), ()>(server.get_address(), Service::Peek).await.err().unwrap();
    assert!(error.to_string().contains(r#"belongs to deployment "blue", not "green""#), "{error}");
}

#[tokio::test]
async fn a_client_fails_pending_calls_and_reconnects() {
    let (server, client) = (bind_network("a", "d").await, bind_network("b", "d").await);
    let client = RpcClient::<u32, u32>::new(&client, server.get_address(), Service::Control);
    assert!(matches!(client.call(1).await, Err(RpcError::NotSent(_))));

    let mut listener = server.listen::<(u64, u32), (u64, u32)>(Service::Control);
    let (result, ()) = tokio::join!(client.call(2), async {
        let (sender, mut receiver) = listener.accept().await.unwrap();
        receiver.receive().await.unwrap();
        sender.close();
    });
    assert!(matches!(result, Err(RpcError::Disconnected(_))));

    tokio::spawn(serve_requests(&server, Service::Control, |value: u32| async move { value * 2 }));
    let (first, second) = tokio::join!(client.call(3), client.call(4));
    assert_eq!((first.unwrap(), second.unwrap()), (6, 8));
}

#[tokio::test]
async fn handshakes_past_the_limit_are_refused_until_others_end() {
    let (server, client) = (bind_network("a", "d").await, bind_network("b", "d").await);
    let _listener = server.listen::<(), ()>(Service::Peek);
    let connect = || client.connect::<(), ()>(server.get_address(), Service::Peek);
    let silent = (0..network::MAX_CONCURRENT_HANDSHAKES).map(|_| std::net::TcpStream::connect(server.get_address()));
    let silent: Vec<_> = silent.map(Result::unwrap).collect();
    assert!(connect().await.is_err());
    drop(silent);
    let mut attempt_count = 0;
    while connect().await.is_err() {
        attempt_count += 1;
        assert!(attempt_count < 10_000, "the port stays closed");
    }
}

#[tokio::test]
async fn a_tunnel_leads_only_to_listed_peers_and_services_and_keeps_the_admission() {
    let (dialer, third_node) = (bind_network("a", "d").await, bind_network("b", "d").await);
    let (peer, foreign_peer) = (bind_network("c", "d").await, bind_network("e", "other").await);
    let unlisted = bind_network("f", "d").await;
    let addresses = [&peer, &foreign_peer].map(|network| network.get_address().to_owned());
    tokio::spawn(third_node.serve_tunnels(move || addresses.to_vec()));
    let _listeners = [(&peer, Service::Stream), (&peer, Service::Admin), (&unlisted, Service::Stream)]
        .map(|(network, service)| network.listen::<(), ()>(service));
    let send_hello = async |target: &Network, service| {
        let result = dialer.send_hello_through_tunnel(third_node.get_address(), target.get_address(), service).await;
        result.map(|(_, answer)| answer)
    };
    assert!(matches!(send_hello(&peer, Service::Stream).await, Ok(Ok(handshake::Admission::Accepted { .. }))));
    assert!(matches!(send_hello(&foreign_peer, Service::Stream).await, Ok(Err(reason)) if reason.contains("other")));
    assert!(send_hello(&peer, Service::Admin).await.is_err());
    assert!(send_hello(&unlisted, Service::Stream).await.is_err());
}
