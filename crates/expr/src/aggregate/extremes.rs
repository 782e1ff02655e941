//! A multiset that knows its least and greatest element, for `min`, `max` and top-k.
//!
//! An update of a search tree follows three to five pointers, and in a view each is a cache miss. Most updates are
//! far from both extremes, where order is not needed yet. A set of medium size therefore sorts only its two ends, and
//! keeps the rest in a hash table whose one miss can be prefetched. It is split again when an end becomes empty.
//!
//! # Invariant
//!
//! The bounds of a split set decide which part holds an element, and neither end is empty.

use std::hash::Hash;
use std::ops::RangeInclusive;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidemark_repr::prefetchable_table::PrefetchableTable;
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Diff, prefetch_value};

use super::multiset::Multiset;

/// A set is split when it reaches this length. A shorter vector has few cache lines.
const SPLIT_LENGTH: usize = 16;
/// The lengths of a split set. A split takes linear time, about 2 ms at the upper limit, so a larger set is one tree.
const SPLIT_LENGTHS: RangeInclusive<usize> = SPLIT_LENGTH / 2..=1 << 16;
/// Each end gets this fraction of the elements, so one in 16 random updates reaches an end.
const END_DIVISOR: usize = 32;
/// The fraction after an end was emptied by fewer updates than the set has elements, as by a sliding window. It bounds
/// the work of splitting at four elements per update.
const DRAINED_END_DIVISOR: usize = 4;
/// The bounds are chosen again when the length has changed by this factor.
const RESPLIT_FACTOR: usize = 4;

const LOW: usize = 0;
const HIGH: usize = 1;

/// What an update of the middle and a query of the extremes read.
#[derive(Clone, Debug)]
struct Summary<T> {
    /// The low end has the elements up to the first bound, and the high end those from the second.
    bounds: [T; 2],
    /// Copies of the least and the greatest entry.
    extremes: [(T, Diff); 2],
    length: usize,
    length_at_split: usize,
    update_count: usize,
}

#[derive(Clone, Debug)]
struct Ends<T: Ord> {
    summary: Summary<T>,
    parts: [Multiset<T>; 2],
}

#[derive(Clone, Debug)]
enum Form<T: Ord + Hash> {
    Sorted(Multiset<T>),
    Split(Box<Ends<T>>, PrefetchableTable<(T, Diff)>),
}

/// Elements with nonzero counts.
#[derive(Clone, Debug)]
pub struct ExtremeMultiset<T: Ord + Hash>(Form<T>);

impl<T: Ord + Hash> Default for ExtremeMultiset<T> {
    fn default() -> Self {
        Self(Form::Sorted(Multiset::default()))
    }
}

fn copy_extreme<T: Ord + Clone>(parts: &[Multiset<T>; 2], end: usize) -> Option<(T, Diff)> {
    parts[end].get_end(end == HIGH).map(|(element, count)| (element.clone(), count))
}

impl<T: Ord + Clone + Hash> ExtremeMultiset<T> {
    /// Starts loading what an update reads. `hashed_part` must hash like the update's element.
    #[inline]
    pub fn prefetch_element(&self, hashed_part: &(impl Hash + ?Sized)) {
        match &self.0 {
            Form::Sorted(elements) => elements.prefetch_entries(),
            Form::Split(ends, middle) => {
                prefetch_value(&ends.summary);
                middle.prefetch_entry(hashed_part);
            }
        }
    }

    /// Replaces the count of `element`, which is zero if it is absent, by `compute_count` of it. Returns the old count.
    #[inline]
    pub fn replace_count(&mut self, element: &T, compute_count: impl Fn(Diff) -> Diff) -> Diff {
        let (Ends { summary, parts }, middle) = match &mut self.0 {
            Form::Split(ends, middle) => (&mut **ends, middle),
            Form::Sorted(elements) => {
                let old_count = elements.replace_count(element, compute_count);
                if elements.len() == SPLIT_LENGTH {
                    self.split_elements(END_DIVISOR);
                }
                return old_count;
            }
        };
        let is_low = *element <= summary.bounds[LOW];
        let mut is_end_empty = false;
        let old_count = if is_low || *element >= summary.bounds[HIGH] {
            let end = if is_low { LOW } else { HIGH };
            let old_count = parts[end].replace_count(element, &compute_count);
            match copy_extreme(parts, end) {
                Some(extreme) => summary.extremes[end] = extreme,
                None => is_end_empty = true,
            }
            old_count
        } else {
            replace_middle_count(middle, element, &compute_count)
        };
        summary.length = summary.length + usize::from(compute_count(old_count) != 0) - usize::from(old_count != 0);
        summary.update_count += 1;
        let Summary { length, length_at_split, update_count, .. } = *summary;
        let is_resized = !SPLIT_LENGTHS.contains(&length)
            || !(length_at_split / RESPLIT_FACTOR..length_at_split * RESPLIT_FACTOR).contains(&length);
        if is_end_empty && update_count < length {
            self.split_elements(DRAINED_END_DIVISOR);
        } else if is_end_empty || is_resized {
            self.split_elements(END_DIVISOR);
        }
        old_count
    }

    /// Chooses the form and the bounds for the current elements.
    #[cold]
    fn split_elements(&mut self, end_divisor: usize) {
        let mut entries: Vec<_> = match std::mem::take(self).0 {
            Form::Sorted(elements) => elements.into_entries().collect(),
            Form::Split(ends, mut middle) => {
                middle.take_entries().chain(ends.parts.into_iter().flat_map(Multiset::into_entries)).collect()
            }
        };
        let length = entries.len();
        charge_rows(length);
        if !SPLIT_LENGTHS.contains(&length) {
            return self.0 = Form::Sorted(Multiset::from_entries(entries));
        }
        // An end of one element would be emptied by every change of the extreme.
        let end_length = (length / end_divisor).max(2);
        entries.select_nth_unstable(length - end_length);
        let high_entries = entries.split_off(length - end_length);
        entries.select_nth_unstable(end_length);
        let parts = [entries.drain(..end_length).collect(), high_entries].map(Multiset::from_entries);
        let copy_bound = |end: usize| parts[end].get_end(end == LOW).expect("no end is empty").0.clone();
        let summary = Summary {
            bounds: [LOW, HIGH].map(copy_bound),
            extremes: [LOW, HIGH].map(|end| copy_extreme(&parts, end).expect("no end is empty")),
            length,
            length_at_split: length,
            update_count: 0,
        };
        self.0 = Form::Split(Box::new(Ends { summary, parts }), PrefetchableTable::from_entries(entries.into_iter()));
    }

    /// Returns the greatest or the least element with its count, which may be negative.
    #[inline]
    pub fn get_end(&self, is_max: bool) -> Option<(&T, Diff)> {
        match &self.0 {
            Form::Sorted(elements) => elements.get_end(is_max),
            Form::Split(ends, _) => {
                let (element, count) = &ends.summary.extremes[usize::from(is_max)];
                Some((element, *count))
            }
        }
    }

    /// Returns the greatest or the least element with a positive count.
    #[inline]
    pub(super) fn find_extreme(&self, is_max: bool) -> Option<&T> {
        let (element, count) = self.get_end(is_max)?;
        if count > 0 { Some(element) } else { self.scan_for_extreme(is_max) }
    }

    #[cold]
    fn scan_for_extreme(&self, is_max: bool) -> Option<&T> {
        let present = self.iter().filter(|entry| entry.1 > 0).map(|entry| entry.0);
        if is_max { present.max() } else { present.min() }
    }

    /// Returns the entries in no particular order.
    pub(super) fn iter(&self) -> impl Iterator<Item = (&T, Diff)> {
        let (parts, middle) = match &self.0 {
            Form::Sorted(elements) => (std::slice::from_ref(elements), None),
            Form::Split(ends, middle) => (&ends.parts[..], Some(middle.iter())),
        };
        let middle_entries = middle.into_iter().flatten().map(|(element, count)| (element, *count));
        parts.iter().flat_map(Multiset::iter).chain(middle_entries)
    }
}

#[inline]
fn replace_middle_count<T: Ord + Clone + Hash>(
    middle: &mut PrefetchableTable<(T, Diff)>,
    element: &T,
    compute_count: impl Fn(Diff) -> Diff,
) -> Diff {
    let mut old_count = 0;
    let update_count = |(_, count): &mut (T, Diff)| {
        (old_count, *count) = (*count, compute_count(*count));
        *count != 0
    };
    let was_present = middle.update_entry(element, update_count);
    let count = compute_count(old_count);
    if !was_present && count != 0 {
        middle.insert_entry((element.clone(), count));
    }
    old_count
}

impl Serialize for ExtremeMultiset<i64> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(self.iter()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ExtremeMultiset<i64> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(|entries| Self(Form::Sorted(Multiset::from_entries(entries))))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Returns how many updates left the set split.
    fn compare_with_map(updates: impl Iterator<Item = (i64, Diff)>) -> usize {
        let (mut actual, mut expected, mut split_count) = (ExtremeMultiset::default(), BTreeMap::new(), 0);
        for (element, diff) in updates {
            let old_count = expected.remove(&element).unwrap_or(0);
            expected.extend(Some((element, old_count + diff)).filter(|(_, count)| *count != 0));
            assert_eq!(actual.replace_count(&element, |count| count + diff), old_count);
            for (is_max, entry) in [(false, expected.first_key_value()), (true, expected.last_key_value())] {
                assert_eq!(actual.get_end(is_max), entry.map(|(element, count)| (element, *count)));
            }
            if expected.len() < 100 {
                let expected_max = expected.iter().rfind(|(_, count)| **count > 0).map(|(element, _)| element);
                assert_eq!(actual.find_extreme(true), expected_max);
            }
            split_count += usize::from(matches!(actual.0, Form::Split(..)));
        }
        assert_eq!(BTreeMap::from_iter(actual.iter().map(|(element, count)| (*element, count))), expected);
        split_count
    }

    #[test]
    fn random_updates_with_early_retractions_match_a_map() {
        for (seed, element_count) in (0..).zip([20, 30, 60, 300, 5_000]) {
            let mut random = SmallRng::seed_from_u64(seed);
            let mut counts = vec![0; element_count];
            let updates = (0..60_000).map(|step| {
                let element = random.random_range(0..element_count);
                let presence = [0.9, 0.1, 0.5][step / 5_000 % 3];
                let count = if random.random_bool(presence) { random.random_range(-1..4) } else { 0 };
                (element as i64, count - std::mem::replace(&mut counts[element], count))
            });
            assert!(compare_with_map(updates) > 0, "seed {seed}");
        }
    }

    #[test]
    fn sliding_windows_match_a_map_below_and_above_the_split_limit() {
        for (width, direction) in [(17, 1), (1_000, 1), (1_000, -1), (70_000, 1)] {
            let list_updates =
                |step| [(step, Diff::from(step < 2 * width)), (step - width, -Diff::from(step >= width))];
            let updates = (0..3 * width).flat_map(list_updates).map(|(element, diff)| (direction * element, diff));
            assert!(compare_with_map(updates) > 0, "width {width}");
        }
    }
}
