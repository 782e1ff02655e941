//! A multiset of byte strings in lexicographic order, with logarithmic updates.

use std::collections::BTreeMap;

use tidemark_repr::{Diff, Key, prefetch_value};

use super::ELEMENT_OVERHEAD_BYTES;

/// The largest number of distinct elements that is kept in a sorted vector.
const MAX_VECTOR_LENGTH: usize = 24;

enum Elements {
    Vector(Vec<(Key, Diff)>),
    Tree(BTreeMap<Key, Diff>),
}

impl Default for Elements {
    fn default() -> Self {
        Self::Vector(Vec::new())
    }
}

/// An ordered multiset. Every stored multiplicity is positive.
#[derive(Default)]
pub(crate) struct OrderedMultiset {
    elements: Elements,
    total: Diff,
    byte_size: usize,
}

impl OrderedMultiset {
    /// Returns the sum of all multiplicities.
    pub fn get_total(&self) -> Diff {
        self.total
    }

    /// Returns the approximate size of the elements. It is zero only if there are none.
    pub fn get_byte_size(&self) -> usize {
        self.byte_size
    }

    /// Starts loading a small multiset into the cache.
    pub fn prefetch_elements(&self) {
        if let Elements::Vector(vector) = &self.elements
            && !vector.is_empty()
        {
            prefetch_value(&vector[..]);
        }
    }

    fn count_elements(&self) -> usize {
        match &self.elements {
            Elements::Vector(vector) => vector.len(),
            Elements::Tree(tree) => tree.len(),
        }
    }

    /// Returns the smallest element and its multiplicity.
    pub fn get_first(&self) -> Option<(&Key, Diff)> {
        match &self.elements {
            Elements::Vector(vector) => vector.first().map(|(bytes, count)| (bytes, *count)),
            Elements::Tree(tree) => tree.first_key_value().map(|(bytes, count)| (bytes, *count)),
        }
    }

    /// Returns the largest element and its multiplicity.
    pub fn get_last(&self) -> Option<(&Key, Diff)> {
        match &self.elements {
            Elements::Vector(vector) => vector.last().map(|(bytes, count)| (bytes, *count)),
            Elements::Tree(tree) => tree.last_key_value().map(|(bytes, count)| (bytes, *count)),
        }
    }

    /// Adds `count` copies of `element`. `count` must be positive.
    pub fn insert_copies(&mut self, element: &[u8], count: Diff) {
        let old_length = self.count_elements();
        match &mut self.elements {
            Elements::Vector(vector) => {
                match vector.binary_search_by(|(bytes, _)| bytes[..].cmp(element)) {
                    Ok(index) => vector[index].1 += count,
                    Err(index) => {
                        if vector.is_empty() {
                            vector.reserve_exact(1);
                        }
                        vector.insert(index, (Key::from_bytes(element), count));
                    }
                }
                if vector.len() > MAX_VECTOR_LENGTH {
                    self.elements = Elements::Tree(vector.drain(..).collect());
                }
            }
            Elements::Tree(tree) => {
                *tree.entry(Key::from_bytes(element)).or_default() += count;
            }
        }
        self.total += count;
        self.byte_size += (self.count_elements() - old_length) * (element.len() + ELEMENT_OVERHEAD_BYTES);
    }

    /// Removes up to `count` copies of `element` and returns how many were removed.
    pub fn remove_copies(&mut self, element: &[u8], count: Diff) -> Diff {
        let old_length = self.count_elements();
        let removed_count = match &mut self.elements {
            Elements::Vector(vector) => match vector.binary_search_by(|(bytes, _)| bytes[..].cmp(element)) {
                Ok(index) if vector[index].1 > count => {
                    vector[index].1 -= count;
                    count
                }
                Ok(index) => vector.remove(index).1,
                Err(_) => 0,
            },
            Elements::Tree(tree) => match tree.remove_entry(element) {
                Some((bytes, stored_count)) if stored_count > count => {
                    tree.insert(bytes, stored_count - count);
                    count
                }
                Some((_, stored_count)) => stored_count,
                None => 0,
            },
        };
        self.total -= removed_count;
        self.byte_size -= (old_length - self.count_elements()) * (element.len() + ELEMENT_OVERHEAD_BYTES);
        removed_count
    }
}
