//! Exactly-once delivery, flow control and failover of update streams.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::RecvTimeoutError;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidemark_client::{StreamClient, StreamError, StreamOptions, UpdateStream};
use tidemark_dataplane::HostConfig;
use tidemark_expr::{Comparison, Mfp, ScalarExpr, resolve_function};
use tidemark_protocol::stream::{
    StreamRequest, StreamResponse, StreamSource, StreamStart, WINDOW_BYTES, measure_credit_bytes,
};
use tidemark_repr::{Datum, Diff, NodeId, PartitionId, ScalarType, SqlState, TimeZone, Timestamp};
use tidemark_runtime::{Connection, Service};
use tidemark_timeline::FrontierException;

use crate::fixture::*;

/// Selects the keys from `first_key` on. It has no filter for 0.
fn build_filtered_source(partition: PartitionId, first_key: i64) -> StreamSource {
    let previous_key = ScalarExpr::new_literal(Datum::Int(first_key - 1));
    let filter = ScalarExpr::new_comparison(Comparison::Gt, ScalarExpr::Column(0), previous_key);
    StreamSource { partition, mfp: (first_key > 0).then(|| Arc::new(Mfp::new(2).filter([filter]))) }
}

/// Follows a partition of which [`rewrite_rows`] changes the same keys at every timestamp.
struct Follower {
    stream: UpdateStream,
    /// The first key that passes the filter, and the number of rows of the partition.
    keys: std::ops::Range<i64>,
    changed_row_count: i64,
    contents: BTreeMap<Vec<i64>, Diff>,
    upper: Timestamp,
}

impl Follower {
    fn open(
        client: &StreamClient,
        partition: PartitionId,
        keys: std::ops::Range<i64>,
        changed_row_count: i64,
        as_of: Timestamp,
    ) -> Self {
        let stream = client.open(vec![build_filtered_source(partition, keys.start)], StreamStart::Snapshot { as_of });
        Self { stream, keys, changed_row_count, contents: BTreeMap::new(), upper: as_of }
    }

    /// Checks the contents at every timestamp through `timestamp`.
    async fn follow_through(&mut self, timestamp: Timestamp) {
        while self.upper <= timestamp {
            let advance = run_with_timeout(self.stream.recv()).await.unwrap();
            let mut updates = advance.updates.into_iter().peekable();
            for time in self.upper..advance.upper {
                while let Some(update) = updates.next_if(|update| update.batch.timestamp == time) {
                    add_rows(&mut self.contents, &update.batch.rows);
                }
                let get_value = |key| if key < self.changed_row_count { time as i64 } else { AS_OF as i64 };
                let expected = self.keys.clone().map(|key| (vec![key, get_value(key)], 1));
                assert!(self.contents.clone().into_iter().eq(expected), "wrong contents at {time}");
            }
            assert_eq!(updates.next(), None);
            self.upper = advance.upper;
        }
    }
}

#[tokio::test]
async fn a_stream_advances_only_when_all_sources_have() {
    let deployment = Deployment::start().await;
    let worker = deployment.start_worker(1).await;
    let partitions = ["a", "b"].map(|name| deployment.create_view(name, &[1]));
    let hosted = partitions.map(|partition| load_partition(&worker, partition, 1));
    let client = StreamClient::new(deployment.client_view.clone());
    let sources = partitions.map(|partition| StreamSource { partition, mfp: None });
    let mut stream = client.open(sources.into(), StreamStart::After { time: 101 });
    (101..=104).for_each(|timestamp| rewrite_rows(&hosted[0], timestamp, 1));
    assert_pending(stream.recv()).await;

    rewrite_rows(&hosted[1], 103, 1);
    let mut updates = Vec::new();
    loop {
        let advance = run_with_timeout(stream.recv()).await.unwrap();
        updates.extend(advance.updates.iter().map(|update| (update.batch.timestamp, update.source)));
        if advance.upper == 104 {
            break;
        }
    }
    assert_eq!(updates, [(102, 0), (103, 0), (103, 1)]);

    deployment.drop_view(partitions[1]);
    drop(hosted);
    assert_eq!(
        run_with_timeout(stream.recv()).await,
        Err(StreamError::Dropped { collection: partitions[1].collection })
    );
}

#[tokio::test]
async fn a_consumer_that_stops_reading_delays_no_other_and_catches_up() {
    const ROW_COUNT: i64 = 3000;
    let deployment = Deployment::start().await;
    let worker = deployment.start_worker(1).await;
    let partition = deployment.create_view("a", &[1]);
    let hosted = load_partition(&worker, partition, ROW_COUNT);
    let client = StreamClient::new(deployment.client_view.clone());
    let [mut fast, mut slow, mut filtered] =
        [0, 0, 1].map(|first_key| Follower::open(&client, partition, first_key..ROW_COUNT, ROW_COUNT, AS_OF));
    for timestamp in 101..=200 {
        rewrite_rows(&hosted, timestamp, ROW_COUNT);
        fast.follow_through(timestamp).await;
    }
    slow.follow_through(AS_OF).await;
    assert!(slow.upper < 150, "the worker sent through {} without credit", slow.upper);
    slow.follow_through(200).await;
    filtered.follow_through(200).await;
}

/// The changelog spans several passes, the streams start in different ones, and full messages end passes early.
#[tokio::test]
async fn filtered_streams_that_are_behind_by_different_times_are_exact() {
    const ROW_COUNT: i64 = 4000;
    let deployment = Deployment::start().await;
    let worker = deployment.start_worker(1).await;
    let partition = deployment.create_view("a", &[1]);
    let hosted = load_partition(&worker, partition, ROW_COUNT);
    (101..=220).for_each(|timestamp| rewrite_rows(&hosted, timestamp, ROW_COUNT));
    let client = StreamClient::new(deployment.client_view.clone());
    let starts = [(1, 100), (3990, 100), (3900, 101), (3000, 103), (3995, 160), (2, 200), (3999, 219)];
    let mut followers =
        starts.map(|(first_key, as_of)| Follower::open(&client, partition, first_key..ROW_COUNT, ROW_COUNT, as_of));
    futures::future::join_all(followers.iter_mut().map(|follower| follower.follow_through(220))).await;
    rewrite_rows(&hosted, 221, ROW_COUNT);
    futures::future::join_all(followers.iter_mut().map(|follower| follower.follow_through(221))).await;
}

#[tokio::test]
async fn the_inline_handler_passes_no_advance_that_the_reader_has_yet_to_apply() {
    let deployment = Deployment::start().await;
    let worker = deployment.start_worker(1).await;
    let partition = deployment.create_view("a", &[1]);
    let hosted = load_partition(&worker, partition, 1);
    let client = StreamClient::new(deployment.client_view.clone());
    let mut stream = client.open(vec![StreamSource { partition, mfp: None }], StreamStart::After { time: AS_OF });
    let handled_upper = Arc::new(AtomicU64::new(0));
    let handler_upper = handled_upper.clone();
    stream.set_inline_handler(move |advance| {
        if !advance.updates.is_empty() {
            return Some(advance);
        }
        handler_upper.store(advance.upper, Ordering::SeqCst);
        None
    });
    let get_handled_upper = || handled_upper.load(Ordering::SeqCst);

    assert_pending(stream.recv_unhandled(120)).await;
    hosted.advance_upper(120);
    wait_until(|| get_handled_upper() == 120).await;
    hosted.advance_upper(121);
    let advance = run_with_timeout(stream.recv_unhandled(120)).await.unwrap();
    assert_eq!((advance.updates.len(), advance.upper), (0, 121));

    assert_pending(stream.recv_unhandled(Timestamp::MAX)).await;
    rewrite_rows(&hosted, 130, 1);
    assert_pending(std::future::pending::<()>()).await;
    hosted.advance_upper(135);
    assert_pending(std::future::pending::<()>()).await;
    let advance = run_with_timeout(stream.recv_unhandled(Timestamp::MAX)).await.unwrap();
    assert_eq!((advance.updates.len(), advance.upper), (1, 131));
    // The reader may still be applying that advance.
    hosted.advance_upper(140);
    assert_pending(std::future::pending::<()>()).await;
    assert_eq!(get_handled_upper(), 120);
    assert_eq!(run_with_timeout(stream.recv()).await.unwrap().upper, 140);

    drop(stream);
    assert_eq!(Arc::strong_count(&handled_upper), 1);
}

/// The partition is large enough for shared scans, and the only scan thread gives all streams one scan.
#[tokio::test]
async fn streams_of_one_scan_are_exact_while_others_close_or_are_not_read() {
    const ROW_COUNT: i64 = 150_000;
    let deployment = Deployment::start().await;
    let worker = deployment.start_worker_with_config(1, HostConfig { scan_threads: 1, ..HostConfig::default() }).await;
    let partition = deployment.create_view("a", &[1]);
    let hosted = load_partition(&worker, partition, ROW_COUNT);
    let client = StreamClient::new(deployment.client_view.clone());
    let [mut whole, mut unread, mut filtered, closed] =
        [0, 1, 100_000, 2].map(|first_key| Follower::open(&client, partition, first_key..ROW_COUNT, 10, AS_OF));
    let source = StreamSource { partition, mfp: None };
    // This stream closes when its first chunk arrives.
    let mut limited = client.open_with_snapshot_limit(vec![source], StreamStart::Snapshot { as_of: AS_OF }, 1);
    drop(closed);
    rewrite_rows(&hosted, 101, 10);
    assert_eq!(run_with_timeout(limited.recv()).await, Err(StreamError::SnapshotTooLarge { limit_bytes: 1 }));
    for follower in [&mut whole, &mut filtered, &mut unread] {
        follower.follow_through(101).await;
    }
}

#[tokio::test]
async fn a_snapshot_that_is_cut_off_restarts_on_another_replica() {
    const ROW_COUNT: i64 = 300_000;
    let deployment = Deployment::start().await;
    let workers = [deployment.start_worker(1).await, deployment.start_worker(2).await];
    let partition = deployment.create_view("a", &[1]);
    let _hosted = workers.each_ref().map(|worker| load_partition(worker, partition, ROW_COUNT));
    let client = StreamClient::new(deployment.client_view.clone());
    let mut large = Follower::open(&client, partition, 0..ROW_COUNT, 0, AS_OF);
    // Blocking the client's only thread lets the worker send no more than the initial credit.
    tokio::time::sleep(Duration::from_millis(3)).await;
    std::thread::sleep(Duration::from_millis(100));
    let [first, _second] = workers;
    drop(first);
    deployment.place_view(partition, &[2]);
    large.follow_through(AS_OF).await;
}

/// Builds `SELECT key, value, repeat('x', length)`.
fn build_expanding_source(partition: PartitionId, length: i64) -> StreamSource {
    let function =
        resolve_function("repeat", &[ScalarType::Text, ScalarType::Int4], TimeZone::default()).unwrap().function;
    let arguments = [Datum::Text("x"), Datum::Int(length)].map(ScalarExpr::new_literal);
    StreamSource { partition, mfp: Some(Arc::new(Mfp::new(2).map([ScalarExpr::new_call(function, arguments.into())]))) }
}

#[tokio::test]
async fn a_costly_stream_stays_exact_and_an_oversized_one_fails_alone() {
    const ROW_COUNT: i64 = 100;
    let deployment = Deployment::start().await;
    let worker = deployment.start_worker(1).await;
    let partition = deployment.create_view("a", &[1]);
    let hosted = load_partition(&worker, partition, ROW_COUNT);
    let client = StreamClient::new(deployment.client_view.clone());
    let open_stream = |length, start| client.open(vec![build_expanding_source(partition, length)], start);
    let mut costly = open_stream(100_000, StreamStart::After { time: AS_OF });
    let oversized = [StreamStart::After { time: AS_OF }, StreamStart::Snapshot { as_of: AS_OF }]
        .map(|start| open_stream(1_000_000, start));
    let mut plain = Follower::open(&client, partition, 0..ROW_COUNT, ROW_COUNT, AS_OF);
    plain.follow_through(AS_OF).await;
    (101..=104).for_each(|timestamp| rewrite_rows(&hosted, timestamp, ROW_COUNT));
    plain.follow_through(104).await;

    let mut diff_counts = Vec::new();
    while diff_counts.len() < 4 {
        let updates = run_with_timeout(costly.recv()).await.unwrap().updates;
        diff_counts.extend(updates.iter().map(|update| (update.batch.timestamp, update.batch.rows.len())));
    }
    assert_eq!(diff_counts, [(101, 200), (102, 200), (103, 200), (104, 200)]);
    for mut stream in oversized {
        let result = run_with_timeout(stream.recv()).await;
        assert!(matches!(&result, Err(StreamError::Failed(error)) if error.state == SqlState::PROGRAM_LIMIT_EXCEEDED));
    }
}

#[tokio::test]
async fn the_snapshot_limit_covers_all_sources() {
    let deployment = Deployment::start().await;
    let worker = deployment.start_worker(1).await;
    let partition = deployment.create_view("a", &[1]);
    let _hosted = load_partition(&worker, partition, 1000);
    let client = StreamClient::new(deployment.client_view.clone());
    for (source_count, expected) in
        [(1, Ok(AS_OF + 1)), (3, Err(StreamError::SnapshotTooLarge { limit_bytes: 10_000 }))]
    {
        let sources = vec![StreamSource { partition, mfp: None }; source_count];
        let mut stream = client.open_with_snapshot_limit(sources, StreamStart::Snapshot { as_of: AS_OF }, 10_000);
        assert_eq!(run_with_timeout(stream.recv()).await.map(|advance| advance.upper), expected);
    }
}

#[tokio::test]
async fn a_worker_refuses_a_message_above_the_limit_of_its_client() {
    let deployment = Deployment::start().await;
    let worker = deployment.start_worker(1).await;
    let partition = deployment.create_view("a", &[1]);
    let hosted = load_partition(&worker, partition, 1000);
    let options = StreamOptions { max_message_bytes: 1000, ..StreamOptions::default() };
    let client = StreamClient::with_options(deployment.client_view.clone(), options);
    let open_stream = |start| client.open(vec![StreamSource { partition, mfp: None }], start);
    let mut live = open_stream(StreamStart::After { time: AS_OF });
    for timestamp in 101..=110 {
        rewrite_rows(&hosted, timestamp, 10);
        assert_eq!(run_with_timeout(live.recv()).await.unwrap().upper, timestamp + 1);
    }
    rewrite_rows(&hosted, 111, 1000);
    let [behind, snapshot] = [StreamStart::After { time: 110 }, StreamStart::Snapshot { as_of: 111 }].map(open_stream);
    for mut stream in [live, behind, snapshot] {
        let result = run_with_timeout(stream.recv()).await;
        assert!(matches!(&result, Err(StreamError::Failed(error)) if error.message.ends_with("the limit is 1000")));
    }
}

#[tokio::test]
async fn a_stream_leaves_a_replica_that_advances_but_lags() {
    let deployment = Deployment::start().await;
    let workers = [deployment.start_worker(1).await, deployment.start_worker(2).await];
    let partition = deployment.create_view("a", &[1]);
    let hosted = workers.each_ref().map(|worker| load_partition(worker, partition, 1));
    let client = StreamClient::new(deployment.client_view.clone());
    let mut stream = client.open(vec![StreamSource { partition, mfp: None }], StreamStart::After { time: AS_OF });
    deployment.place_view(partition, &[1, 2]);
    hosted[1].advance_upper(1_000_001);
    let exception = FrontierException {
        partition,
        upper: 101,
        is_hydrated: true,
        is_stopped: false,
        hydration_lag_ms: 0,
        skip_interval_ms: 0,
        is_first_hydration: false,
    };
    deployment
        .summary
        .send_modify(|summary| Arc::make_mut(summary).exceptions.extend([((partition, NodeId(1)), exception)]));
    deployment.publish_timestamp(1_000_000);
    let mut upper = AS_OF + 1;
    while upper < 1_000_000 {
        assert!(upper < 100_000, "the stream stayed on the lagging replica");
        hosted[0].advance_upper(upper + 1);
        upper = run_with_timeout(stream.recv()).await.unwrap().upper;
    }
}

/// One of two replicas at a time is paused, stalled, restarted or rebuilt, while streams come and go.
async fn run_random_faults(seed: u64) {
    const ROW_COUNT: i64 = 50;
    let mut random = StdRng::seed_from_u64(seed);
    let deployment = Deployment::start().await;
    let mut workers = [deployment.start_worker(1).await, deployment.start_worker(2).await];
    let partition = deployment.create_view("a", &[1, 2]);
    let mut hosted = workers.each_ref().map(|worker| load_partition(worker, partition, ROW_COUNT));
    let client = StreamClient::new(deployment.client_view.clone());
    let (mut followers, mut timestamp) = (Vec::new(), AS_OF);
    for _ in 0..12 {
        let (first_key, as_of) = (random.random_range(0..3) * 10, random.random_range(AS_OF..timestamp + 3));
        followers.push(Follower::open(&client, partition, first_key..ROW_COUNT, 25, as_of));
        followers.retain(|_| random.random_bool(0.9));
        let (faulty, fault) = (random.random_range(0..2), random.random_range(0..4));
        let pause = if fault == 0 { Some(workers[faulty].pause().await) } else { None };
        if fault == 1 {
            workers[faulty] = deployment.start_worker(faulty as u32 + 1).await;
        }
        if fault == 1 || fault == 2 {
            hosted[faulty] = load_partition(&workers[faulty], partition, ROW_COUNT);
        }
        for _ in 0..random.random_range(1..8) {
            timestamp += 1;
            rewrite_rows(&hosted[1 - faulty], timestamp, 25);
            deployment.publish_timestamp(timestamp);
            for follower in followers.iter_mut().filter(|_| random.random_bool(0.7)) {
                follower.follow_through(timestamp).await;
            }
        }
        drop(pause);
        (hosted[faulty].get_store().get_upper()..=timestamp).for_each(|time| rewrite_rows(&hosted[faulty], time, 25));
        deployment.allow_compaction(AS_OF, timestamp, vec![]);
    }
    for follower in &mut followers {
        follower.follow_through(timestamp).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn streams_are_exact_under_random_faults() {
    futures::future::join_all((0..8).map(run_random_faults)).await;
}

/// Opens a stream after `AS_OF` for each of `first_keys`, with that key as its id, without a client.
async fn open_raw_streams(
    deployment: &Deployment,
    partition: PartitionId,
    first_keys: impl Iterator<Item = i64>,
) -> Connection<StreamRequest, StreamResponse> {
    let view = &deployment.client_view;
    let address = view.get_metadata().get_node(NodeId(1)).unwrap().address.clone();
    let (sender, receiver) = view.network.connect(&address, Service::Stream).await.unwrap();
    for first_key in first_keys {
        let request = StreamRequest::Open {
            id: first_key as u64,
            source: build_filtered_source(partition, first_key),
            start: StreamStart::After { time: AS_OF },
            credit_bytes: WINDOW_BYTES,
            max_message_bytes: usize::MAX,
            is_serving: true,
            accepts_earlier_results: false,
        };
        sender.send(&request).unwrap();
    }
    (sender, receiver)
}

#[tokio::test]
async fn a_large_timestamp_is_sent_in_chunks_within_the_credit() {
    const ROW_COUNT: i64 = 400_000;
    let deployment = Deployment::start().await;
    let worker = deployment.start_worker(1).await;
    let partition = deployment.create_view("a", &[1]);
    let hosted = load_partition(&worker, partition, 0);
    rewrite_rows(&hosted, AS_OF + 1, ROW_COUNT);
    let (sender, mut receiver) = open_raw_streams(&deployment, partition, 1..2).await;
    let (mut credit_bytes, mut received_bytes, mut row_count, mut estimates) = (WINDOW_BYTES, 0, 0, Vec::new());
    let mut is_complete = false;
    while !is_complete {
        if credit_bytes <= 0 {
            let receive_updates =
                async { while matches!(receiver.receive().await, Ok(StreamResponse::Advance { upper: 0, .. })) {} };
            assert_pending(receive_updates).await;
            sender.send(&StreamRequest::Grant { id: 1, credit_bytes: WINDOW_BYTES }).unwrap();
            credit_bytes += WINDOW_BYTES;
        }
        let (group, remaining_bytes) = match run_with_timeout(receiver.receive()).await.unwrap() {
            StreamResponse::Chunk { group, remaining_bytes } => (group, remaining_bytes as i64),
            StreamResponse::Advance { mut groups, .. } => {
                let Some(group) = groups.pop() else { continue };
                is_complete = true;
                (group, 0)
            }
            _ => panic!("the stream has ended"),
        };
        let byte_count = measure_credit_bytes(&group.batches);
        assert!(byte_count < WINDOW_BYTES, "a message has {byte_count} bytes");
        (credit_bytes, received_bytes) = (credit_bytes - byte_count, received_bytes + byte_count);
        row_count += group.batches.iter().map(|batch| batch.rows.len() as i64).sum::<i64>();
        estimates.push(received_bytes + remaining_bytes);
    }
    assert_eq!(row_count, ROW_COUNT - 1);
    assert!(received_bytes > 2 * WINDOW_BYTES);
    assert!(estimates.iter().all(|estimate| (estimate - received_bytes).abs() < received_bytes / 10), "{estimates:?}");
}

/// A client leaves a replica whose next message takes long to arrive, and begins again on the next one.
#[tokio::test]
async fn a_snapshot_whose_expression_enlarges_its_rows_has_no_large_message() {
    const ROW_COUNT: i64 = 600;
    let deployment = Deployment::start().await;
    let worker = deployment.start_worker(1).await;
    let partition = deployment.create_view("a", &[1]);
    let _hosted = load_partition(&worker, partition, ROW_COUNT);
    let (sender, mut receiver) = open_raw_streams(&deployment, partition, 0..0).await;
    let request = StreamRequest::Open {
        id: 0,
        source: build_expanding_source(partition, 40_000),
        start: StreamStart::Snapshot { as_of: AS_OF },
        credit_bytes: WINDOW_BYTES,
        max_message_bytes: usize::MAX,
        is_serving: true,
        accepts_earlier_results: false,
    };
    sender.send(&request).unwrap();
    let mut row_count = 0;
    while row_count < ROW_COUNT {
        let response = run_with_timeout(receiver.receive()).await.unwrap();
        let StreamResponse::SnapshotChunk { batch, .. } = response else { continue };
        let credit_bytes = measure_credit_bytes(std::slice::from_ref(&batch));
        assert!(credit_bytes < 2 << 20, "a message has {credit_bytes} bytes");
        row_count += batch.rows.len() as i64;
        sender.send(&StreamRequest::Grant { id: 0, credit_bytes }).unwrap();
    }
}

/// The replicas have the rows in different orders. The streams are not read at first, so they stop inside the timestamp.
#[tokio::test]
async fn streams_that_stop_inside_a_timestamp_are_exact_on_the_same_or_another_replica() {
    const ROW_COUNT: i64 = 250_000;
    let deployment = Deployment::start().await;
    let workers = [deployment.start_worker(1).await, deployment.start_worker(2).await];
    let partition = deployment.create_view("a", &[1]);
    let hosted = workers.each_ref().map(|worker| load_partition(worker, partition, 0));
    let mut rows = Vec::from_iter((0..ROW_COUNT).map(|key| (key, key, 1)));
    for replica in &hosted {
        rows.chunks(100_000).for_each(|rows| replica.append(build_batch(AS_OF + 1, rows)));
        replica.advance_upper(AS_OF + 2);
        rows.reverse();
    }
    let client = StreamClient::with_shared_budget(deployment.client_view.clone());
    let start = StreamStart::After { time: AS_OF };
    let streams = [0, 40_000, 1].map(|key| (key, client.open(vec![build_filtered_source(partition, key)], start)));
    let assert_exact = async |(first_key, mut stream): (i64, UpdateStream)| {
        let (advance, mut contents) = (run_with_timeout(stream.recv()).await.unwrap(), BTreeMap::new());
        advance.updates.iter().for_each(|update| add_rows(&mut contents, &update.batch.rows));
        assert!(contents.into_iter().eq((first_key..ROW_COUNT).map(|key| (vec![key, key], 1))));
    };
    let [whole, filtered, mut switched] = streams;
    assert_pending(std::future::pending::<()>()).await;
    futures::future::join(assert_exact(whole), assert_exact(filtered)).await;
    assert_eq!(switched.1.try_recv(), Ok(None));
    let [first, _second] = workers;
    drop(first);
    deployment.place_view(partition, &[2]);
    assert_exact(switched).await;
}

/// Each stream has another frontier than the upper whenever a pass ends. It gets no row, and only the fan-out makes it idle.
#[tokio::test]
async fn streams_join_the_fanout_although_each_pass_takes_longer_than_a_tick() {
    const STREAM_COUNT: usize = 3000;
    let deployment = Deployment::start().await;
    let worker = deployment.start_worker(1).await;
    let partition = deployment.create_view("a", &[1]);
    let hosted = load_partition(&worker, partition, 1);
    rewrite_rows(&hosted, AS_OF + 1, 1);
    let (_sender, mut receiver) = open_raw_streams(&deployment, partition, 1..=STREAM_COUNT as i64).await;
    let (_stop, stopped) = std::sync::mpsc::channel::<()>();
    std::thread::spawn(move || {
        let is_running = |_: &u64| stopped.recv_timeout(Duration::from_micros(200)) == Err(RecvTimeoutError::Timeout);
        (AS_OF + 2..).take_while(is_running).for_each(|timestamp| rewrite_rows(&hosted, timestamp, 1));
    });
    let wait_for_fanout = async {
        let mut idle_count = 0;
        while idle_count < STREAM_COUNT {
            match receiver.receive().await.unwrap() {
                StreamResponse::JoinIdleSet { .. } => idle_count += 1,
                StreamResponse::Advance { .. } | StreamResponse::AdvanceIdleSet { .. } => {}
                _ => panic!("a stream has ended or left the fan-out"),
            }
        }
    };
    run_with_timeout(wait_for_fanout).await;
}
