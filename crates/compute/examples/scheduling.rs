//! Measures how the CPU pool isolates the views of one worker.
//!
//! `taskset -c 0,1 cargo run --release -p tidemark-compute --example scheduling`
//!
//! Every 10 ms a tick wakes all views, as a cut does. The views are synthetic: a step spins for a fixed
//! processor time. Pacing waits for the slowest cheap view, so the latency of a tick lasts until that view
//! has finished. A probe thread stands for the network thread that answers peeks, and measures how late it wakes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use clap::Parser;
use futures::future::BoxFuture;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use tidemark_compute::SchedulerConfig;
use tidemark_repr::work::charge_work;
use tidemark_runtime::ThreadPriority;
use tidemark_runtime::pool::{self, Priority, TaskControl};
use tidemark_runtime::thread::get_cpu_time;
use tokio::sync::mpsc;

const TICK_INTERVAL: Duration = Duration::from_millis(10);
const TICK_COUNT: u32 = 300;
/// The first ticks start the threads and are not measured.
const WARM_UP_TICK_COUNT: u32 = 30;
/// One view in three receives changes in a tick.
const CHEAP_STEP: Duration = Duration::from_micros(30);
const EXPENSIVE_STEP: Duration = Duration::from_millis(100);

#[derive(Parser)]
struct Options {
    #[command(flatten)]
    scheduler: SchedulerConfig,
}

struct Tick {
    started_at: Instant,
    pending_count: AtomicUsize,
    has_changes: bool,
}

type Latencies = Arc<Mutex<Histogram<u64>>>;

fn create_latencies() -> Latencies {
    Arc::new(Mutex::new(Histogram::new(3).expect("the precision is valid")))
}

fn spin_for(duration: Duration) {
    let deadline = Instant::now() + duration;
    while Instant::now() < deadline {}
    charge_work(duration.as_nanos() as u64);
}

async fn run_cheap_view(is_changed: bool, mut ticks: mpsc::UnboundedReceiver<Arc<Tick>>, latencies: Latencies) {
    while let Some(tick) = ticks.recv().await {
        if is_changed && tick.has_changes {
            spin_for(CHEAP_STEP);
        }
        if tick.pending_count.fetch_sub(1, Ordering::AcqRel) == 1 && tick.has_changes {
            *latencies.lock() += tick.started_at.elapsed().as_micros() as u64;
        }
    }
}

async fn run_expensive_view(is_stopped: Arc<AtomicBool>) {
    while !is_stopped.load(Ordering::Relaxed) {
        let deadline = get_cpu_time() + EXPENSIVE_STEP;
        while get_cpu_time() < deadline {
            spin_for(CHEAP_STEP);
        }
        tokio::task::yield_now().await;
    }
}

fn run_probe(is_stopped: &AtomicBool, latencies: &Latencies) {
    ThreadPriority::Interactive.apply_to_current_thread();
    while !is_stopped.load(Ordering::Relaxed) {
        let (started_at, interval) = (Instant::now(), Duration::from_millis(2));
        std::thread::sleep(interval);
        *latencies.lock() += started_at.elapsed().saturating_sub(interval).as_micros() as u64;
    }
}

fn read_process_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid `timespec`.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Returns the processor time of the process per measured tick.
fn send_ticks(senders: Vec<mpsc::UnboundedSender<Arc<Tick>>>) -> Duration {
    let (started_at, mut process_time) = (Instant::now(), Duration::ZERO);
    for index in 0..WARM_UP_TICK_COUNT + TICK_COUNT {
        let scheduled_at = started_at + TICK_INTERVAL * index;
        std::thread::sleep(scheduled_at.saturating_duration_since(Instant::now()));
        if index == WARM_UP_TICK_COUNT {
            process_time = read_process_time();
        }
        let has_changes = index >= WARM_UP_TICK_COUNT;
        let tick = Arc::new(Tick { started_at: scheduled_at, pending_count: senders.len().into(), has_changes });
        senders.iter().for_each(|sender| sender.send(tick.clone()).expect("the view is running"));
    }
    (read_process_time() - process_time) / TICK_COUNT
}

async fn measure_ticks(view_count: usize, expensive_count: usize) {
    let (tick_latencies, probe_latencies) = (create_latencies(), create_latencies());
    let is_stopped = Arc::new(AtomicBool::new(false));
    let (mut views, mut senders) = (Vec::<BoxFuture<()>>::new(), Vec::new());
    views.extend((0..expensive_count).map(|_| Box::pin(run_expensive_view(is_stopped.clone())) as _));
    for index in 0..view_count {
        let (sender, receiver) = mpsc::unbounded_channel();
        views.push(Box::pin(run_cheap_view(index % 3 == 0, receiver, tick_latencies.clone())));
        senders.push(sender);
    }
    let spawn_view = |view| pool::spawn_task(TaskControl::new_batched(Priority::Foreground), view);
    let completions: Vec<_> = views.into_iter().map(spawn_view).collect();
    let processor_time = std::thread::scope(|scope| {
        scope.spawn(|| run_probe(&is_stopped, &probe_latencies));
        let processor_time = send_ticks(senders);
        is_stopped.store(true, Ordering::Relaxed);
        processor_time
    });
    futures::future::join_all(completions).await;
    let [p50, p99] = [0.5, 0.99].map(|quantile| tick_latencies.lock().value_at_quantile(quantile));
    let probe_p99 = probe_latencies.lock().value_at_quantile(0.99);
    let processor_us = processor_time.as_micros();
    println!("{view_count:>5} {expensive_count:>9} {p50:>11} {p99:>11} {probe_p99:>12} {processor_us:>15}");
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    pool::start(Options::parse().scheduler.build_pool_config());
    println!("views expensive tick_p50_us tick_p99_us probe_p99_us cpu_us_per_tick");
    for (view_count, expensive_count) in [(38, 0), (375, 0), (38, 1), (38, 4), (38, 16)] {
        measure_ticks(view_count, expensive_count).await;
    }
}
