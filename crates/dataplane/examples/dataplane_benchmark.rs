//! Measures the CPU cost of peeks and of stream fan-out, and failover gaps.
//!
//! `cargo run --release -p tidemark-dataplane --example dataplane_benchmark [fanout|peek|failover]`

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/protocols/fixture.rs"]
mod fixture;

use std::sync::Arc;
use std::time::{Duration, Instant};

use fixture::{AS_OF, Deployment, build_lookup, load_partition, rewrite_rows};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidemark_client::{PeekClient, StreamClient};
use tidemark_expr::{Comparison, Mfp, ScalarExpr};
use tidemark_protocol::stream::{StreamSource, StreamStart};
use tidemark_repr::{Datum, Row};
use tidemark_store::Change;

const KEY_COUNT: i64 = 1_000_000;
const BATCH_CHANGE_COUNT: usize = 500;
const DEPOT_COUNT: i64 = 1000;

fn read_clock_ns(clock: libc::clockid_t) -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid `timespec` for the call to fill.
    unsafe { libc::clock_gettime(clock, &mut time) };
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

fn measure_thread_ns(work: impl FnOnce()) -> f64 {
    let start = read_clock_ns(libc::CLOCK_THREAD_CPUTIME_ID);
    work();
    read_clock_ns(libc::CLOCK_THREAD_CPUTIME_ID) - start
}

/// Draws a key with approximately Zipf(1.0) frequency, scattered over the key space.
fn draw_zipf_key(random: &mut StdRng) -> i64 {
    (KEY_COUNT as f64).powf(random.random()) as i64 * 7919 % KEY_COUNT
}

/// Builds a row of 12 columns and about 75 bytes, like those of the freight feeds.
fn build_feed_row(key: i64, random: &mut StdRng) -> Row {
    let fixed = [key, key * 31 % DEPOT_COUNT, key * 3, key % 5000, key % 500, key % 999, key % 2000].map(Datum::Int);
    let status = ["booked", "picked_up", "in_transit", "delivered"][random.random_range(0..4)];
    let (amount, delay) = (Datum::Int(random.random_range(0..1_000_000)), Datum::Int(random.random_range(0..100)));
    let text = [Datum::Text("TRK-0123456789-0123456789"), Datum::Text("no remark")];
    Row::pack(fixed.into_iter().chain([Datum::Text(status), amount, delay]).chain(text))
}

fn draw_batch(random: &mut StdRng) -> Vec<Row> {
    (0..BATCH_CHANGE_COUNT).map(|_| build_feed_row(draw_zipf_key(random), random)).collect()
}

/// Keeps a range of depots of such a width that a change passes six of `view_count` filters.
fn build_view_mfp(view_count: i64, random: &mut StdRng) -> Mfp {
    let width = 6 * DEPOT_COUNT / view_count;
    let first = random.random_range(0..=DEPOT_COUNT - width);
    let compare = |comparison, depot| {
        ScalarExpr::new_comparison(comparison, ScalarExpr::Column(1), ScalarExpr::new_literal(Datum::Int(depot)))
    };
    let projection = [&[3, 8][..], &[4, 7, 8], &[5, 6, 8], &[0, 9]][random.random_range(0..4)];
    Mfp::new(12)
        .filter([compare(Comparison::GtEq, first), compare(Comparison::Lt, first + width)])
        .project(projection.iter().copied())
}

async fn run_fanout_benchmark(view_count: i64) {
    const BATCH_COUNT: u64 = 500;
    let mut random = StdRng::seed_from_u64(2);
    let deployment = Deployment::start().await;
    let worker = deployment.start_worker(1).await;
    let partition = deployment.create_view("feed", &[1]);
    let hosted = worker.host.create_partition(partition, vec![0], AS_OF);
    let rows: Vec<_> = (0..KEY_COUNT).map(|key| build_feed_row(key, &mut random)).collect();
    hosted.apply_upserts(AS_OF, rows.iter().map(|row| Change::Upsert(row)));
    hosted.advance_upper(AS_OF + 1);
    let clients = [(); 4].map(|()| StreamClient::new(deployment.client_view.clone()));
    let mut streams = Vec::new();
    for client in clients.iter().cycle().take(view_count as usize) {
        let source = StreamSource { partition, mfp: Some(Arc::new(build_view_mfp(view_count, &mut random))) };
        streams.push(client.open(vec![source], StreamStart::After { time: AS_OF }));
    }
    tokio::time::sleep(Duration::from_millis(300)).await;
    let (mut fanout_ns, mut delivered_count) = (0.0, 0);
    for time in AS_OF + 1..=AS_OF + BATCH_COUNT {
        hosted.apply_upserts(time, draw_batch(&mut random).iter().map(|row| Change::Upsert(row)));
        fanout_ns += measure_thread_ns(|| hosted.advance_upper(time + 1));
        for stream in &mut streams {
            delivered_count +=
                stream.recv().await.unwrap().updates.iter().map(|update| update.batch.rows.len()).sum::<usize>();
        }
    }
    let change_count = BATCH_COUNT as f64 * BATCH_CHANGE_COUNT as f64;
    println!(
        "fanout: {view_count} filtered views, {:.0} ns/change, {:.2} diffs delivered per change",
        fanout_ns / change_count,
        delivered_count as f64 / change_count
    );
}

async fn run_peek_benchmark(lookup_count: usize, concurrency: usize) {
    const WORKER_COUNT: u32 = 12;
    let deployment = Deployment::start().await;
    let (mut workers, mut views) = (Vec::new(), Vec::new());
    for node in 1..=WORKER_COUNT {
        workers.push(deployment.start_worker(node).await);
    }
    for index in 0..450 {
        let partition = deployment.create_view(&format!("view_{index}"), &[1 + index % WORKER_COUNT]);
        views.push((partition, load_partition(&workers[(index % WORKER_COUNT) as usize], partition, 2000)));
    }
    let client = PeekClient::new(deployment.client_view.clone());
    let call_count = 20_000 / concurrency;
    let run_session = async |seed: usize| {
        let mut random = StdRng::seed_from_u64(seed as u64);
        for _ in 0..call_count {
            let key = random.random_range(0..2000);
            let peeks =
                (0..lookup_count).map(|_| build_lookup(views[random.random_range(0..views.len())].0, key)).collect();
            assert_eq!(client.peek_all(AS_OF, peeks).wait().await.unwrap().len(), lookup_count);
        }
    };
    let clocks = [libc::CLOCK_THREAD_CPUTIME_ID, libc::CLOCK_PROCESS_CPUTIME_ID];
    let start = clocks.map(read_clock_ns);
    futures::future::join_all((0..concurrency).map(run_session)).await;
    let [client_us, total_us] =
        [0, 1].map(|index| (read_clock_ns(clocks[index]) - start[index]) / 1e3 / (call_count * concurrency) as f64);
    println!(
        "peek: {lookup_count} lookups, {concurrency} concurrent calls: client {client_us:.1} us/call, workers {:.1} us/call",
        total_us - client_us
    );
}

/// Reports the longest gap of a reader and of a stream when one of two replicas is paused or killed.
async fn run_failover_benchmark(faulty: usize, is_kill: bool) {
    let deployment = Deployment::start().await;
    let mut workers = vec![deployment.start_worker(1).await, deployment.start_worker(2).await];
    let partition = deployment.create_view("view", &[1, 2]);
    let hosted = [0, 1].map(|index| load_partition(&workers[index], partition, 10));
    let peeks = PeekClient::new(deployment.client_view.clone());
    let sources = vec![StreamSource { partition, mfp: None }];
    let mut stream =
        StreamClient::new(deployment.client_view.clone()).open(sources, StreamStart::After { time: AS_OF });
    let (mut read_gap, mut stream_gap, mut _pause) = (Duration::ZERO, Duration::ZERO, None);
    for time in AS_OF + 1..AS_OF + 100 {
        if time == AS_OF + 20 && is_kill {
            workers.remove(faulty);
        } else if time == AS_OF + 20 {
            _pause = Some(workers[faulty].pause().await);
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
        hosted.iter().for_each(|hosted| rewrite_rows(hosted, time, 10));
        deployment.publish_timestamp(time);
        let start = Instant::now();
        tokio::join!(
            async {
                peeks.peek_all(time, vec![build_lookup(partition, 1)]).wait().await.unwrap();
                read_gap = read_gap.max(start.elapsed());
            },
            async {
                stream.recv().await.unwrap();
                stream_gap = stream_gap.max(start.elapsed());
            }
        );
    }
    let fault = if is_kill { "kill" } else { "pause" };
    println!(
        "failover: {fault} of replica {faulty}: longest read {read_gap:.1?}, longest stream delay {stream_gap:.1?}"
    );
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let is_selected = |name: &str| std::env::args().nth(1).is_none_or(|selected| selected == name);
    for view_count in [10, 100, 1000].into_iter().filter(|_| is_selected("fanout")) {
        run_fanout_benchmark(view_count).await;
    }
    for (lookup_count, concurrency) in
        [(1, 1), (20, 1), (20, 16), (20, 128)].into_iter().filter(|_| is_selected("peek"))
    {
        run_peek_benchmark(lookup_count, concurrency).await;
    }
    for (faulty, is_kill) in
        [(0, false), (1, false), (0, true), (1, true)].into_iter().filter(|_| is_selected("failover"))
    {
        run_failover_benchmark(faulty, is_kill).await;
    }
}
