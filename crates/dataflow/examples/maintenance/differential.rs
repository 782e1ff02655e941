//! The queries on stock differential dataflow, in one single-threaded timely worker.
//!
//! Keys and values are rows, as in any engine that runs arbitrary SQL. Sums travel in the diffs
//! (`explode` and `count_total`), and minima use a hierarchy of buckets: the fastest stock forms.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::rc::Rc;

use differential_dataflow::VecCollection;
use differential_dataflow::input::Input;
use differential_dataflow::operators::CountTotal;
use tidemark_repr::{Datum, Row, RowBatch, RowBatchBuilder, RowPacker, RowRef};
use timely::WorkerConfig;
use timely::communication::allocator::{Allocator, Thread};
use timely::dataflow::operators::probe::Handle;
use timely::worker::Worker;

use crate::{Engine, Query};

type KeyedRows<'scope> = VecCollection<'scope, u64, (Row, Row), isize>;
type Results<'scope> = VecCollection<'scope, u64, (Row, [i64; 2]), isize>;

fn split_row(row: &RowRef) -> (Row, Row) {
    let (key, value) = row.split_at(1);
    (key.to_row(), value.to_row())
}

fn decode_integer(row: &Row) -> i64 {
    row.get_datum(0).as_int().expect("the column is an integer")
}

fn sum_and_count(input: KeyedRows<'_>) -> Results<'_> {
    input
        .explode(|(key, value)| Some((key, (decode_integer(&value) as isize, 1isize))))
        .count_total()
        .map(|(key, (sum, count))| (key, [sum as i64, count as i64]))
}

fn merge_extremes<K>(_: &K, input: &[(&[i64; 2], isize)], output: &mut Vec<([i64; 2], isize)>) {
    let maximum = input.iter().map(|(extremes, _)| extremes[1]).max().expect("the input is never empty");
    output.push(([input[0].0[0], maximum], 1));
}

fn find_extremes(input: KeyedRows<'_>) -> Results<'_> {
    let hasher = foldhash::fast::FixedState::default();
    let mut stage = input.map(move |(key, value)| ((key, hasher.hash_one(&value)), [decode_integer(&value); 2]));
    for bucket_count in [4096, 256, 16] {
        stage = stage.map(move |((key, hash), value)| ((key, hash % bucket_count), value)).reduce(merge_extremes);
    }
    stage.map(|((key, _), value)| (key, value)).reduce(merge_extremes)
}

pub fn create_engine(query: Query, dimension: &RowBatch) -> Engine {
    let allocator = Allocator::Thread(Thread::default());
    let mut worker = Worker::new(WorkerConfig::default(), allocator, Some(std::time::Instant::now()));
    let (probe, output) = (Handle::new(), Rc::new(RefCell::new(RowBatchBuilder::new())));
    let (mut fact_input, mut dimension_input) = worker.dataflow::<u64, _, _>(|scope| {
        let (fact_input, facts) = scope.new_collection();
        let (dimension_input, dimension) = scope.new_collection::<(Row, Row), isize>();
        let results = match query {
            Query::SumCount => sum_and_count(facts),
            Query::MinMax => find_extremes(facts),
            Query::JoinSum => {
                sum_and_count(facts.join_map(dimension, |_, amount, region| (region.clone(), amount.clone())))
            }
            Query::TopK(_) => unreachable!("top-k runs only on this crate's operators"),
        };
        let (output, mut packer) = (output.clone(), RowPacker::new());
        let collect_update = move |((key, values), _, diff): &((Row, [i64; 2]), u64, isize)| {
            output.borrow_mut().push(packer.pack(key.iter().chain(values.map(Datum::Int))), *diff as i64);
        };
        results.inspect(collect_update).probe_with(&probe);
        (fact_input, dimension_input)
    });
    if query == Query::JoinSum {
        dimension.iter().for_each(|(row, _)| dimension_input.insert(split_row(row)));
    }
    Box::new(move |timestamp, rows| {
        rows.iter().for_each(|(row, diff)| fact_input.update(split_row(row), diff as isize));
        for input in [&mut fact_input, &mut dimension_input] {
            input.advance_to(timestamp + 1);
            input.flush();
        }
        worker.step_while(|| probe.less_equal(&timestamp));
        output.borrow_mut().finish()
    })
}
