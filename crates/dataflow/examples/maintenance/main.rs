//! View maintenance per core: this crate against stock differential dataflow and a hand-written loop.
//!
//! `cargo run --release -p tidemark-dataflow --features benchmark --example maintenance [-- MODE]`
//!
//! The mode `compare` (the default) runs the three engines alternately and checks that their outputs
//! are equal at every timestamp. `operators` runs only this crate, for profiling. `scaling` measures
//! min, max and top-k over one group of growing size.

mod differential;
mod hand_written;
mod tidemark;
mod workload;

use std::time::Duration;

use tidemark_repr::{RowBatch, RowRef, Timestamp};
use workload::{Shape, Workload, generate_workload};

/// 200,000 changes per second in ticks of 10 ms, for 10 s.
const SHAPE: Shape = Shape { row_count: 1_000_000, key_count: 100_000, tick_count: 1000, changes_per_tick: 2000 };
const REPEAT_COUNT: u64 = 3;

/// An engine that has used this much processor time skips the remaining ticks.
const TIME_BUDGET: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Query {
    SumCount,
    JoinSum,
    MinMax,
    TopK(i64),
}

/// Turns the input changes of a timestamp into its output changes.
type Engine = Box<dyn FnMut(Timestamp, &RowBatch) -> RowBatch>;
type EngineConstructor = fn(Query, &RowBatch) -> Engine;

const ENGINES: [(&str, EngineConstructor); 3] = [
    ("tidemark", tidemark::create_engine),
    ("hand-written", hand_written::create_engine),
    ("differential", differential::create_engine),
];

fn read_processor_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid `timespec`.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn decode_pair(row: &RowRef) -> (i64, i64) {
    let mut integers = row.iter().map(|datum| datum.as_int().expect("the column is an integer"));
    (integers.next().unwrap_or(0), integers.next().unwrap_or(0))
}

struct Measurement {
    hydration_ms: f64,
    ns_per_change: f64,
    outputs: Vec<RowBatch>,
}

fn measure_engine(create_engine: EngineConstructor, query: Query, workload: &Workload) -> Measurement {
    let start = read_processor_time();
    let mut engine = create_engine(query, &workload.dimension);
    let mut outputs = vec![engine(0, &workload.batches[0])];
    let hydrated = read_processor_time();
    for (timestamp, batch) in (1..).zip(&workload.batches[1..]) {
        outputs.push(engine(timestamp, batch));
        if read_processor_time() - hydrated > TIME_BUDGET {
            break;
        }
    }
    let change_count = (outputs.len() - 1) * SHAPE.changes_per_tick;
    Measurement {
        hydration_ms: (hydrated - start).as_secs_f64() * 1e3,
        ns_per_change: (read_processor_time() - hydrated).as_secs_f64() * 1e9 / change_count as f64,
        outputs,
    }
}

fn compare_engines(engines: &[(&str, EngineConstructor)]) {
    println!("seed  query     engine        hydration_ms  ns_per_change  thousand_changes_per_s_with_filter");
    for seed in 0..REPEAT_COUNT {
        let workload = generate_workload(SHAPE, seed);
        println!("{seed:<5} {:<23} {:>12} {:>14.0}", "filter", "", workload.filter_ns_per_change);
        for query in [Query::SumCount, Query::JoinSum, Query::MinMax] {
            let mut first_outputs = None;
            for (name, create_engine) in engines {
                let Measurement { hydration_ms, ns_per_change, outputs } =
                    measure_engine(*create_engine, query, &workload);
                let outputs: Vec<RowBatch> = outputs.iter().map(RowBatch::consolidate).collect();
                let expected = first_outputs.get_or_insert_with(|| outputs.clone());
                assert!(
                    outputs.iter().zip(expected).all(|(left, right)| left == right),
                    "{name} differs for {query:?}"
                );
                let rate = 1e6 / (ns_per_change + workload.filter_ns_per_change);
                let query = format!("{query:?}");
                println!("{seed:<5} {query:<9} {name:<13} {hydration_ms:>12.0} {ns_per_change:>14.0} {rate:>35.0}");
            }
        }
    }
}

fn measure_scaling() {
    println!("group_rows  query         ns_per_change");
    for row_count in [1_000, 10_000, 100_000, 1_000_000] {
        let workload = generate_workload(Shape { row_count, key_count: 1, ..SHAPE }, 0);
        for query in [Query::MinMax, Query::TopK(10), Query::TopK(row_count as i64 / 2)] {
            let ns_per_change = measure_engine(tidemark::create_engine, query, &workload).ns_per_change;
            println!("{row_count:<11} {:<13} {ns_per_change:>13.0}", format!("{query:?}"));
        }
    }
}

fn main() -> Result<(), String> {
    match std::env::args().nth(1).as_deref() {
        None | Some("compare") => compare_engines(&ENGINES),
        Some("operators") => compare_engines(&ENGINES[..1]),
        Some("scaling") => measure_scaling(),
        Some(mode) => return Err(format!("unknown mode {mode}; expected compare, operators or scaling")),
    }
    Ok(())
}
