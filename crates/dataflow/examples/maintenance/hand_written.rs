//! A loop for each query, specialized to integer columns without NULLs and to a static dimension.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use hashbrown::HashMap;
use tidemark_repr::{Datum, Diff, RowBatch, RowBatchBuilder, RowPacker};

use crate::{Engine, Query, decode_pair};

trait Aggregates: Default + 'static {
    fn add_amount(&mut self, amount: i64, diff: Diff);
    fn get_result(&self) -> Option<[i64; 2]>;
}

#[derive(Default)]
struct SumCount([i64; 2]);

impl Aggregates for SumCount {
    fn add_amount(&mut self, amount: i64, diff: Diff) {
        self.0[0] += amount * diff;
        self.0[1] += diff;
    }

    fn get_result(&self) -> Option<[i64; 2]> {
        (self.0[1] != 0).then_some(self.0)
    }
}

#[derive(Default)]
struct MinMax(BTreeMap<i64, Diff>);

impl Aggregates for MinMax {
    fn add_amount(&mut self, amount: i64, diff: Diff) {
        match self.0.entry(amount) {
            Entry::Occupied(entry) if *entry.get() == -diff => drop(entry.remove()),
            entry => *entry.or_default() += diff,
        }
    }

    fn get_result(&self) -> Option<[i64; 2]> {
        Some([*self.0.first_key_value()?.0, *self.0.last_key_value()?.0])
    }
}

#[derive(Default)]
struct Group<A> {
    aggregates: A,
    emitted: Option<[i64; 2]>,
    is_changed: bool,
}

fn create_loop<A: Aggregates>(map_key: impl Fn(i64) -> i64 + 'static) -> Engine {
    let mut groups = HashMap::<i64, Group<A>>::new();
    let (mut changed_keys, mut packer, mut output) = (Vec::new(), RowPacker::new(), RowBatchBuilder::new());
    Box::new(move |_, rows| {
        for (row, diff) in rows {
            let (key, amount) = decode_pair(row);
            let key = map_key(key);
            let group = groups.entry(key).or_default();
            group.aggregates.add_amount(amount, diff);
            if !std::mem::replace(&mut group.is_changed, true) {
                changed_keys.push(key);
            }
        }
        for key in changed_keys.drain(..) {
            let group = groups.entry(key).or_default();
            let result = group.aggregates.get_result();
            for (values, diff) in [(group.emitted, -1), (result, 1)] {
                if let Some([first, second]) = values.filter(|_| result != group.emitted) {
                    output.push(packer.pack([key, first, second].map(Datum::Int)), diff);
                }
            }
            (group.emitted, group.is_changed) = (result, false);
            if result.is_none() {
                groups.remove(&key);
            }
        }
        output.finish()
    })
}

pub fn create_engine(query: Query, dimension: &RowBatch) -> Engine {
    match query {
        Query::SumCount => create_loop::<SumCount>(|key| key),
        Query::MinMax => create_loop::<MinMax>(|key| key),
        Query::JoinSum => {
            let regions: HashMap<i64, i64> = dimension.iter().map(|(row, _)| decode_pair(row)).collect();
            create_loop::<SumCount>(move |key| regions[&key])
        }
        Query::TopK(_) => unreachable!("top-k runs only on this crate's operators"),
    }
}
