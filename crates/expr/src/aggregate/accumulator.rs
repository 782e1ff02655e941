//! Retractable aggregate state.
//!
//! The result depends only on the net multiset of updates, not on their order or grouping, so
//! replicas, restarts and one-shot queries agree. Updates never fail: errors such as overflow
//! arise in [`Accumulator::finish`] and disappear when their cause is retracted.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidemark_repr::{Arena, Datum, Diff, Key, Row, SqlResult, consolidate};

use super::collect::finish_collection;
use super::multiset::{Multiset, SortedRow};
use super::sum::{Moments, Sum};
use super::word::WordType;
use super::{AggregateFunction, AggregateKind};

/// The state of one aggregate for one group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Accumulator(State);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum State {
    Count(Diff),
    Sum(Sum),
    Moments(Box<Moments>),
    /// The numbers of FALSE and TRUE inputs.
    Booleans([Diff; 2]),
    /// The best input so far, for `min` and `max` without retractions.
    Extreme {
        is_max: bool,
        best: Option<SortedRow>,
    },
    /// The inputs of `min` or `max` while they all fit one [`WordType`], which the first one sets.
    Words(Option<WordType>, Multiset<i64>),
    /// The first arguments that are not NULL.
    Values(Multiset),
    /// The whole argument lists.
    Arguments(Multiset),
    Distinct(Box<Distinct>),
}

impl Accumulator {
    /// Creates the state of an empty group, which accepts retractions.
    pub fn new(function: &AggregateFunction, is_distinct: bool) -> Self {
        use AggregateKind as Kind;
        let state = Self(match function.kind {
            Kind::Count => State::Count(0),
            Kind::Sum(_) | Kind::Avg(_) => State::Sum(Sum::default()),
            Kind::Dispersion { .. } => State::Moments(Box::default()),
            Kind::BoolAnd | Kind::BoolOr => return Self(State::Booleans([0; 2])),
            Kind::Min | Kind::Max => return Self(State::Words(None, Multiset::default())),
            Kind::BitAnd | Kind::BitOr => return Self(State::Values(Multiset::default())),
            _ => State::Arguments(Multiset::default()),
        });
        if !is_distinct {
            return state;
        }
        Self(State::Distinct(Box::new(Distinct { encodings: BTreeMap::new(), row_bytes: 0, inner: state })))
    }

    /// Creates a state for positive diffs only, in which `min` and `max` keep a single value.
    pub fn new_monotonic(function: &AggregateFunction, is_distinct: bool) -> Self {
        match function.kind {
            AggregateKind::Min | AggregateKind::Max => {
                Self(State::Extreme { is_max: function.kind == AggregateKind::Max, best: None })
            }
            _ => Self::new(function, is_distinct),
        }
    }

    /// Returns whether a state from [`new`](Self::new) for `left` can also be finished as `right`.
    pub fn can_share_state(left: &AggregateFunction, right: &AggregateFunction) -> bool {
        use AggregateKind::{Avg, Max, Min, Sum};
        left == right || matches!((left.kind, right.kind), (Min | Max, Min | Max) | (Sum(_) | Avg(_), Sum(_) | Avg(_)))
    }

    /// Adds `diff` occurrences of `arguments`.
    #[inline]
    pub fn update(&mut self, arguments: &[Datum<'_>], diff: Diff) {
        match (&mut self.0, arguments) {
            (State::Count(_), [Datum::Null, ..]) => {}
            (State::Count(count), _) => *count = count.wrapping_add(diff),
            (State::Sum(sum), [value, ..]) => sum.update(value, diff),
            _ => self.update_other_state(arguments, diff),
        }
    }

    fn update_other_state(&mut self, arguments: &[Datum<'_>], diff: Diff) {
        match (&mut self.0, arguments.first().copied().unwrap_or_default()) {
            (State::Distinct(distinct), _) => distinct.update(arguments, diff),
            (State::Arguments(rows), _) => rows.update(SortedRow::pack(arguments), diff),
            (_, Datum::Null) => {}
            (State::Words(word_type, words), value) => match WordType::split_datum(value) {
                Some((value_type, word)) if *word_type.get_or_insert(value_type) == value_type => {
                    words.update(word, diff)
                }
                _ => {
                    std::mem::replace(self, Self(State::Values(Multiset::default())))
                        .replay_inputs(&mut |arguments, diff| self.update(arguments, diff));
                    self.update(arguments, diff);
                }
            },
            (State::Values(values), value) => values.update(SortedRow::pack(&[value]), diff),
            (State::Moments(moments), value) => moments.update(&value, diff),
            (State::Booleans(counts), value) => {
                let count = &mut counts[usize::from(value.is_true())];
                *count = count.wrapping_add(diff);
            }
            (State::Extreme { is_max, best }, value) if diff > 0 => {
                let is_worse =
                    |best: &SortedRow| if *is_max { value < best.get_value() } else { value > best.get_value() };
                if !best.as_ref().is_some_and(is_worse) {
                    let candidates = best.take().into_iter().chain([SortedRow::pack(&[value])]);
                    *best = if *is_max { candidates.max() } else { candidates.min() };
                }
            }
            _ => {}
        }
    }

    /// Adds all inputs of `other`, which was created in the same way.
    pub fn merge(&mut self, other: &Self) {
        match (&mut self.0, &other.0) {
            (State::Sum(sum), State::Sum(added)) => sum.merge(added),
            (State::Moments(moments), State::Moments(added)) => moments.merge(added),
            _ => other.replay_inputs(&mut |arguments, diff| self.update(arguments, diff)),
        }
    }

    /// Calls `sink` with updates that rebuild a state that is not a sum.
    fn replay_inputs(&self, sink: &mut dyn FnMut(&[Datum<'_>], Diff)) {
        match &self.0 {
            State::Count(count) => sink(&[], *count),
            State::Booleans([false_count, true_count]) => {
                sink(&[Datum::Bool(false)], *false_count);
                sink(&[Datum::Bool(true)], *true_count);
            }
            State::Extreme { best, .. } => best.iter().for_each(|best| sink(&[best.get_value()], 1)),
            State::Words(word_type, words) => {
                words
                    .iter()
                    .for_each(|(word, diff)| sink(&[word_type.map(|found| found.build_datum(*word)).into()], diff));
            }
            State::Values(rows) | State::Arguments(rows) => {
                rows.iter().for_each(|(row, diff)| sink(&row.0.unpack(), diff));
            }
            State::Distinct(distinct) => {
                distinct.encodings.values().flatten().for_each(|(row, diff)| sink(&row.unpack(), *diff));
            }
            State::Sum(_) | State::Moments(_) => {}
        }
    }

    /// Returns the result for the inputs so far.
    pub fn finish<'a>(&'a self, function: &AggregateFunction, arena: &'a Arena) -> SqlResult<Datum<'a>> {
        Ok(match (&self.0, function.kind) {
            (State::Count(count), _) => Datum::Int(*count),
            (State::Sum(sum), AggregateKind::Avg(result_type)) => sum.compute_average(result_type, arena)?,
            (State::Sum(sum), AggregateKind::Sum(result_type)) => sum.compute_total(result_type, arena)?,
            (State::Moments(moments), AggregateKind::Dispersion { is_float, is_sample, is_root }) => {
                moments.compute_dispersion(is_float, is_sample, is_root, arena)?
            }
            (State::Booleans([0, 0]), _) => Datum::Null,
            (State::Booleans([false_count, _]), AggregateKind::BoolAnd) => Datum::Bool(*false_count == 0),
            (State::Booleans([_, true_count]), _) => Datum::Bool(*true_count > 0),
            (State::Extreme { best, .. }, _) => best.as_ref().map(SortedRow::get_value).into(),
            (State::Words(word_type, words), kind) => {
                let extreme = word_type.zip(words.find_extreme(kind == AggregateKind::Max));
                extreme.map(|(word_type, word)| word_type.build_datum(*word)).into()
            }
            (State::Values(rows) | State::Arguments(rows), _) => finish_collection(rows, function, arena)?,
            (State::Distinct(distinct), _) => distinct.inner.finish(function, arena)?,
            (State::Sum(_) | State::Moments(_), _) => return Err(crate::function::report_bad_arguments(function, &[])),
        })
    }

    /// Returns the approximate number of heap bytes, without visiting the stored values.
    pub fn get_heap_size(&self) -> usize {
        match &self.0 {
            State::Count(_) | State::Booleans(_) => 0,
            State::Sum(sum) => sum.get_heap_size(),
            State::Moments(moments) => moments.get_heap_size(),
            State::Extreme { best, .. } => best.as_ref().map_or(0, |best| best.0.get_heap_size()),
            State::Words(_, words) => words.get_heap_size(),
            State::Values(rows) | State::Arguments(rows) => rows.get_heap_size(),
            State::Distinct(distinct) => {
                let entry_bytes = distinct.encodings.len() * size_of::<(Key, Encodings)>();
                entry_bytes + distinct.row_bytes + distinct.inner.get_heap_size()
            }
        }
    }
}

/// The encodings of one value, such as `1.0` and `1.00`, in byte order and with their counts.
type Encodings = SmallVec<[(Row, Diff); 1]>;

/// Passes one occurrence of each distinct argument list to `inner`: its first encoding.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Distinct {
    encodings: BTreeMap<Key, Encodings>,
    row_bytes: usize,
    inner: Accumulator,
}

impl Distinct {
    fn update(&mut self, arguments: &[Datum<'_>], diff: Diff) {
        let select_representative =
            |encodings: &Encodings| encodings.iter().find(|entry| entry.1 > 0).map(|entry| entry.0.clone());
        let (key, row) = (Key::pack(arguments.iter().copied()), Row::pack(arguments.iter().copied()));
        let encodings = self.encodings.entry(key.clone()).or_default();
        let previous = select_representative(encodings);
        match encodings.as_mut_slice() {
            [] => encodings.push((row, diff)),
            [(only, count)] if *only == row => *count = count.wrapping_add(diff),
            others => {
                let mut entries = [&*others, &[(row, diff)]].concat();
                consolidate(&mut entries);
                *encodings = entries.into();
            }
        }
        encodings.retain(|entry| entry.1 != 0);
        let current = select_representative(encodings);
        if encodings.is_empty() {
            self.encodings.remove(&key);
        }
        if previous != current {
            for (row, diff) in previous.map(|row| (row, -1)).into_iter().chain(current.map(|row| (row, 1))) {
                let byte_count = (row.get_heap_size() + key.get_heap_size()) as isize;
                self.row_bytes = self.row_bytes.saturating_add_signed(byte_count * diff as isize);
                self.inner.update(&row.iter().collect::<SmallVec<[Datum<'_>; 2]>>(), diff);
            }
        }
    }
}
