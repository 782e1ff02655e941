//! Retractable aggregate state.
//!
//! The result depends only on the net multiset of updates, not on their order or grouping, so
//! replicas, restarts and one-shot queries agree. Updates never fail: errors such as overflow
//! arise in [`Accumulator::finish`] and disappear when their cause is retracted.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidemark_repr::{Arena, Datum, Diff, Key, Row, ScalarType, SqlResult, consolidate};

use super::collect::finish_collection;
use super::extremes::ExtremeMultiset;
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
    Words(Option<WordType>, ExtremeMultiset<i64>),
    /// The same for `count(DISTINCT ...)`, with the number of words whose count is positive.
    DistinctWords(Option<WordType>, ExtremeMultiset<i64>, u32),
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
            Kind::Count if is_distinct => return Self(State::DistinctWords(None, ExtremeMultiset::default(), 0)),
            Kind::Count => State::Count(0),
            Kind::Sum(_) | Kind::Avg(_) => State::Sum(Sum::default()),
            Kind::Dispersion { .. } => State::Moments(Box::default()),
            Kind::BoolAnd | Kind::BoolOr => return Self(State::Booleans([0; 2])),
            Kind::Min | Kind::Max => return Self(State::Words(None, ExtremeMultiset::default())),
            Kind::BitAnd | Kind::BitOr => return Self(State::Values(Multiset::default())),
            _ => State::Arguments(Multiset::default()),
        });
        if is_distinct { state.into_distinct() } else { state }
    }

    fn into_distinct(self) -> Self {
        Self(State::Distinct(Box::new(Distinct { encodings: BTreeMap::new(), inner: self })))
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

    /// Starts loading the memory outside the state that an update of `argument` reads.
    #[inline(always)]
    pub fn prefetch_update(&self, argument: Datum<'_>) {
        if let State::Words(_, words) | State::DistinctWords(_, words, _) = &self.0
            && let Some((_, word)) = WordType::split_datum(argument)
        {
            words.prefetch_element(&word);
        }
    }

    /// Like [`update`](Self::update) for an integer, whose scale is zero, or for a numeric.
    ///
    /// # Panics
    ///
    /// Unless the aggregate is `count`, `sum` or `avg` without `DISTINCT`.
    #[inline(always)]
    pub fn update_decimal(&mut self, coefficient: i64, scale: u8, diff: Diff) {
        match &mut self.0 {
            State::Count(count) => *count = count.wrapping_add(diff),
            State::Sum(sum) => sum.add(scale.into(), coefficient.into(), diff, diff),
            _ => panic!("the accumulator is neither a count nor a sum"),
        }
    }

    /// Adds `diff` occurrences of `arguments`.
    #[inline(always)]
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
            (State::Words(word_type, words), value) => match extract_word(word_type, value) {
                Some(word) => _ = words.replace_count(&word, |count| count.wrapping_add(diff)),
                None => self.convert_and_update(Self(State::Values(Multiset::default())), arguments, diff),
            },
            (State::DistinctWords(word_type, words, distinct_count), value) => match extract_word(word_type, value) {
                Some(word) if *distinct_count < u32::MAX => {
                    let old_count = words.replace_count(&word, |count| count.wrapping_add(diff));
                    *distinct_count += u32::from(old_count.wrapping_add(diff) > 0);
                    *distinct_count -= u32::from(old_count > 0);
                }
                _ => self.convert_and_update(Self(State::Count(0)).into_distinct(), arguments, diff),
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

    /// Moves the inputs so far to the `empty` state of a more general kind, and then updates that.
    #[cold]
    fn convert_and_update(&mut self, empty: Self, arguments: &[Datum<'_>], diff: Diff) {
        std::mem::replace(self, empty).replay_inputs(&mut |arguments, diff| self.update(arguments, diff));
        self.update(arguments, diff);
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
            State::Words(word_type, words) | State::DistinctWords(word_type, words, _) => {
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

    /// Returns the result of [`finish`](Self::finish) if it is a count, or a sum that fits 64 bits: an integer, or the
    /// coefficient and the scale of a numeric.
    #[inline(always)]
    pub fn finish_as_word(&self, function: &AggregateFunction) -> Option<(i64, Option<u8>)> {
        match (&self.0, &function.kind) {
            (State::Count(count), _) => Some((*count, None)),
            (State::DistinctWords(.., distinct_count), _) => Some(((*distinct_count).into(), None)),
            (State::Sum(sum), AggregateKind::Sum(ScalarType::Int8)) => Some((sum.get_decimal_total()?.0, None)),
            (State::Sum(sum), AggregateKind::Sum(ScalarType::Numeric(_))) => {
                sum.get_decimal_total().map(|(coefficient, scale)| (coefficient, Some(scale)))
            }
            _ => None,
        }
    }

    /// Returns the result for the inputs so far.
    #[inline(always)]
    pub fn finish<'a>(&'a self, function: &AggregateFunction, arena: &'a Arena) -> SqlResult<Datum<'a>> {
        match (&self.0, &function.kind) {
            (State::Count(count), _) => Ok(Datum::Int(*count)),
            (State::Sum(sum), AggregateKind::Sum(result_type)) => sum.compute_total(*result_type, arena),
            _ => self.finish_other_state(function, arena),
        }
    }

    fn finish_other_state<'a>(&'a self, function: &AggregateFunction, arena: &'a Arena) -> SqlResult<Datum<'a>> {
        Ok(match (&self.0, function.kind) {
            (State::DistinctWords(.., distinct_count), _) => Datum::from(*distinct_count),
            (State::Sum(sum), AggregateKind::Avg(result_type)) => sum.compute_average(result_type, arena)?,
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
            (State::Count(_) | State::Sum(_) | State::Moments(_), _) => {
                return Err(crate::function::report_bad_arguments(function, &[]));
            }
        })
    }
}

/// Returns the word of `value` if it has `word_type`, which the first word sets.
#[inline]
fn extract_word(word_type: &mut Option<WordType>, value: Datum<'_>) -> Option<i64> {
    let (value_type, word) = WordType::split_datum(value)?;
    let word_type = *word_type.get_or_insert(value_type);
    (word_type == value_type).then_some(word)
}

/// The encodings of one value, such as `1.0` and `1.00`, in byte order and with their counts.
type Encodings = SmallVec<[(Row, Diff); 1]>;

/// Passes one occurrence of each distinct argument list to `inner`: its first encoding.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Distinct {
    encodings: BTreeMap<Key, Encodings>,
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
                self.inner.update(&row.iter().collect::<SmallVec<[Datum<'_>; 2]>>(), diff);
            }
        }
    }
}
