//! A B+ tree of `(key, slot)` items, each with the change that ended it.
//!
//! A branch knows the latest end below each child. A read skips every child that ended before its horizon, so any number of
//! old items costs it a logarithmic number of steps.
//!
//! A large tree is outside the cache at each cut. [`ItemTree::prefetch_paths`] therefore descends for a batch of positions one
//! level at a time, so that their misses overlap.

use std::cmp::Ordering;
use std::ops::{ControlFlow, Range};

use smallvec::SmallVec;
use tidemark_repr::{Key, prefetch_value};

use crate::version::{Sequence, Slot};

/// Each half of a split leaf fills an allocation of 384 bytes, and a merged leaf fits [`Lifetimes::mask`]. Tests use small nodes, to get deep trees.
const MAX_LEAF_LENGTH: usize = if cfg!(test) { 8 } else { 47 };
const MAX_BRANCH_LENGTH: usize = if cfg!(test) { 8 } else { 32 };
/// A leaf with more bytes of long keys is split, which bounds what an insertion moves.
const MAX_LEAF_TAIL_BYTES: usize = 8 << 10;
/// A node grows by this many elements, because doubling would leave a third of it unused.
const GROWTH_LENGTH: usize = 8;
const CACHE_LINE_BYTES: usize = 64;
/// The most positions whose paths are loaded together. Their leaves fit the first-level cache.
pub(crate) const PREFETCHED_PATH_COUNT: usize = 32;
const HEAD_BYTES: usize = size_of::<u64>();

/// The memory of an item that has ended, without the tail of its key.
pub(crate) const ENDED_ITEM_BYTES: usize = size_of::<Item>() + size_of::<Lifetime>();

/// When the versions of a slot had a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Lifetime(u64);

impl Lifetime {
    /// The end of an item that the current version has.
    pub const NO_END: Sequence = u64::MAX >> 1;
    const CURRENT: Self = Self::new(Self::NO_END, false);

    pub const fn new(end: Sequence, has_gaps: bool) -> Self {
        Self(end << 1 | has_gaps as u64)
    }

    /// Returns the change that ended the last version with the key.
    pub fn get_end(self) -> Sequence {
        self.0 >> 1
    }

    /// Returns whether a version with another key can lie between two with this one.
    pub fn has_gaps(self) -> bool {
        self.0 & 1 != 0
    }
}

/// A position in the order of items. The first bytes of the key are an integer, padded with zeros. That is unambiguous,
/// because no key of an index is a prefix of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Position<Tail> {
    head: u64,
    pub tail: Tail,
    pub slot: Slot,
}

impl<'a> Position<&'a [u8]> {
    #[inline]
    pub fn new(key: &'a [u8], slot: Slot) -> Self {
        let (head, tail) = key.split_at(key.len().min(HEAD_BYTES));
        let shifts = (0..u64::BITS).step_by(8).rev();
        Self { head: head.iter().zip(shifts).fold(0, |word, (byte, bit)| word | u64::from(*byte) << bit), tail, slot }
    }

    pub fn into_owned(self) -> Position<Key> {
        Position { head: self.head, tail: Key::from_bytes(self.tail), slot: self.slot }
    }

    #[inline]
    pub fn compare(self, other: Self) -> Ordering {
        let compare_tails = || match self.tail.is_empty() && other.tail.is_empty() {
            true => Ordering::Equal,
            false => self.tail.cmp(other.tail),
        };
        self.head.cmp(&other.head).then_with(compare_tails).then(self.slot.cmp(&other.slot))
    }
}

impl Position<Key> {
    #[inline]
    pub fn as_ref(&self) -> Position<&[u8]> {
        Position { head: self.head, tail: &self.tail, slot: self.slot }
    }
}

/// Returns how many of the ascending indexes below `length` satisfy `is_before`. It tries the last one first, because keys
/// and slots often ascend.
#[inline]
fn count_before(length: usize, is_before: impl Fn(usize) -> bool) -> usize {
    if length == 0 || is_before(length - 1) {
        return length;
    }
    let mut range = 0..length - 1;
    while !range.is_empty() {
        let middle = range.start.midpoint(range.end);
        range = if is_before(middle) { middle + 1..range.end } else { range.start..middle };
    }
    range.start
}

#[derive(Clone, Copy)]
struct Item {
    head: u64,
    slot: Slot,
    /// The offset in [`Leaf::tails`]. The tail ends where the next one starts.
    tail_start: u32,
}

#[derive(Default)]
struct Leaf {
    items: Vec<Item>,
    tails: Vec<u8>,
    lifetimes: Lifetimes,
}

/// The lifetimes of a leaf's items. Few differ from [`Lifetime::CURRENT`], and only those are stored.
#[derive(Default)]
struct Lifetimes {
    /// One bit for each item that has an element in `values`.
    mask: u64,
    values: SmallVec<[Lifetime; 2]>,
}

impl Lifetimes {
    #[inline]
    fn get_mask_before(&self, index: usize) -> u64 {
        self.mask & ((1 << index) - 1)
    }

    #[inline]
    fn get_lifetime(&self, index: usize) -> Lifetime {
        match self.mask >> index & 1 {
            0 => Lifetime::CURRENT,
            _ => self.values[self.get_mask_before(index).count_ones() as usize],
        }
    }

    fn set_lifetime(&mut self, index: usize, lifetime: Lifetime) {
        let rank = self.get_mask_before(index).count_ones() as usize;
        match (self.mask >> index & 1 != 0, lifetime != Lifetime::CURRENT) {
            (false, false) => return,
            (true, true) => return self.values[rank] = lifetime,
            (false, true) => self.values.insert(rank, lifetime),
            (true, false) if self.values.len() == 1 => self.values = SmallVec::new(),
            (true, false) => drop(self.values.remove(rank)),
        }
        self.mask ^= 1 << index;
    }

    fn insert_lifetime(&mut self, index: usize, lifetime: Lifetime) {
        let earlier_mask = self.get_mask_before(index);
        self.mask = earlier_mask | (self.mask ^ earlier_mask) << 1;
        self.set_lifetime(index, lifetime);
    }

    fn remove_lifetime(&mut self, index: usize) {
        self.set_lifetime(index, Lifetime::CURRENT);
        let earlier_mask = self.get_mask_before(index);
        self.mask = earlier_mask | (self.mask ^ earlier_mask) >> 1;
    }
}

#[inline]
fn prefetch_elements<T>(elements: &[T]) {
    elements.iter().step_by(CACHE_LINE_BYTES / size_of::<T>()).chain(elements.last()).for_each(prefetch_value);
}

/// Returns an integer that orders a position without a tail among all others: only its own key has the same head.
#[inline]
fn to_integer(head: u64, slot: Slot) -> u128 {
    u128::from(head) << u64::BITS | u128::from(slot)
}

fn insert_tightly<T>(elements: &mut Vec<T>, index: usize, element: T) {
    if elements.len() == elements.capacity() {
        elements.reserve_exact(GROWTH_LENGTH);
    }
    elements.insert(index, element);
}

impl Leaf {
    #[inline]
    fn get_tail_start(&self, index: usize) -> usize {
        self.items.get(index).map_or(self.tails.len(), |item| item.tail_start as usize)
    }

    #[inline]
    fn get_position(&self, index: usize) -> Position<&[u8]> {
        let Item { head, slot, tail_start } = self.items[index];
        Position { head, tail: &self.tails[tail_start as usize..self.get_tail_start(index + 1)], slot }
    }

    #[inline]
    fn get_lifetime(&self, index: usize) -> Lifetime {
        self.lifetimes.get_lifetime(index)
    }

    #[inline]
    fn count_items_before(&self, position: Position<&[u8]>) -> usize {
        if position.tail.is_empty() {
            let bound = to_integer(position.head, position.slot);
            return self.items.partition_point(|item| to_integer(item.head, item.slot) < bound);
        }
        count_before(self.items.len(), |index| self.get_position(index).compare(position).is_lt())
    }

    fn insert_item(&mut self, index: usize, Position { head, tail, slot }: Position<&[u8]>, lifetime: Lifetime) {
        let tail_start = self.get_tail_start(index);
        if !tail.is_empty() {
            self.tails.splice(tail_start..tail_start, tail.iter().copied());
            assert!(u32::try_from(self.tails.len()).is_ok(), "the keys of one leaf exceed 4 GiB");
            self.items[index..].iter_mut().for_each(|item| item.tail_start += tail.len() as u32);
        }
        insert_tightly(&mut self.items, index, Item { head, slot, tail_start: tail_start as u32 });
        self.lifetimes.insert_lifetime(index, lifetime);
    }

    fn remove_item(&mut self, index: usize) {
        let tail_bytes = self.tails.drain(self.get_tail_start(index)..self.get_tail_start(index + 1)).len();
        self.items.remove(index);
        if tail_bytes > 0 {
            self.items[index..].iter_mut().for_each(|item| item.tail_start -= tail_bytes as u32);
        }
        self.lifetimes.remove_lifetime(index);
    }

    /// Appends the items of `source` at `indexes`, which follow all items of this leaf.
    fn append_items(&mut self, source: &Self, indexes: Range<usize>) {
        let tail_bytes = source.get_tail_start(indexes.start)..source.get_tail_start(indexes.end);
        let (old_length, old_tail_bytes) = (self.items.len(), self.tails.len() as u32);
        let move_item =
            |item: &Item| Item { tail_start: item.tail_start - tail_bytes.start as u32 + old_tail_bytes, ..*item };
        self.items.reserve_exact(indexes.len());
        self.items.extend(source.items[indexes.clone()].iter().map(move_item));
        self.tails.extend_from_slice(&source.tails[tail_bytes]);
        for (index, source_index) in (old_length..).zip(indexes) {
            self.lifetimes.set_lifetime(index, source.get_lifetime(source_index));
        }
    }
}

struct Child {
    /// The tail of the child's start.
    start_tail: Key,
    max_end: Sequence,
    node: Node,
}

/// No item of a child is before its start, unless it is the first child of the leftmost branch of its level.
#[derive(Default)]
struct Branch {
    /// The result of [`to_integer`] for the start of each child, so that a search reads few cache lines.
    starts: Vec<u128>,
    children: Vec<Child>,
}

enum Node {
    Leaf(Leaf),
    Branch(Branch),
}

impl Branch {
    /// Returns the index of the child that would contain `position`.
    #[inline]
    fn find_child(&self, position: Position<&[u8]>) -> usize {
        let (starts, bound) = (&self.starts[1..], to_integer(position.head, position.slot));
        if position.tail.is_empty() {
            return starts.partition_point(|start| *start <= bound);
        }
        count_before(starts.len(), |index| match (starts[index] >> u64::BITS) as u64 == position.head {
            true => (&*self.children[index + 1].start_tail, starts[index]) <= (position.tail, bound),
            false => starts[index] < bound,
        })
    }

    /// Inserts `node`, which is not empty, as the child at `index`.
    fn insert_child(&mut self, index: usize, node: Node) {
        let (start, start_tail) = match &node {
            Node::Leaf(leaf) => (to_integer(leaf.items[0].head, leaf.items[0].slot), leaf.get_position(0).tail.into()),
            Node::Branch(branch) => (branch.starts[0], branch.children[0].start_tail.clone()),
        };
        insert_tightly(&mut self.starts, index, start);
        insert_tightly(&mut self.children, index, Child { start_tail, max_end: node.compute_max_end(), node });
    }

    /// Merges or splits the child at `index` after its item has changed as in `lifetimes`.
    #[inline]
    fn rebalance_child(&mut self, mut index: usize, lifetimes: [Option<Lifetime>; 2]) {
        let children = &mut self.children;
        let (length, max_length) = children[index].node.get_length();
        if matches!(lifetimes, [Some(_), None]) && length <= max_length / 4 && children.len() > 1 {
            index = index.min(children.len() - 2);
            self.starts.remove(index + 1);
            let next = children.remove(index + 1);
            children[index].max_end = children[index].max_end.max(next.max_end);
            children[index].node.append_node(next.node);
        }
        if let Some(second_half) = children[index].node.split_if_full() {
            children[index].max_end = children[index].node.compute_max_end();
            self.insert_child(index + 1, second_half);
        }
    }
}

/// The items in `lower..upper` that end at or after `horizon`.
pub(crate) struct ItemRange<'a> {
    pub lower: Position<&'a [u8]>,
    pub upper: Position<&'a [u8]>,
    pub horizon: Sequence,
    pub is_descending: bool,
}

impl ItemRange<'_> {
    fn visit_indexes<B>(
        &self,
        mut indexes: Range<usize>,
        visit: impl FnMut(usize) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        if self.is_descending { indexes.rev().try_for_each(visit) } else { indexes.try_for_each(visit) }
    }
}

impl Node {
    /// Returns the number of items or children, and its limit.
    fn get_length(&self) -> (usize, usize) {
        match self {
            Self::Leaf(leaf) if leaf.tails.len() > MAX_LEAF_TAIL_BYTES => (leaf.items.len(), 1),
            Self::Leaf(leaf) => (leaf.items.len(), MAX_LEAF_LENGTH),
            Self::Branch(branch) => (branch.children.len(), MAX_BRANCH_LENGTH),
        }
    }

    fn compute_max_end(&self) -> Sequence {
        let add_end = |max_end: Sequence, end| (end != Lifetime::NO_END).then(|| max_end.max(end));
        let finite_end = match self {
            Self::Leaf(leaf) => {
                (0..leaf.items.len()).map(|index| leaf.get_lifetime(index).get_end()).try_fold(0, add_end)
            }
            Self::Branch(branch) => branch.children.iter().map(|child| child.max_end).try_fold(0, add_end),
        };
        finite_end.unwrap_or(Lifetime::NO_END)
    }

    /// Starts loading what a search of this node reads. The misses of a binary search would not overlap.
    #[inline]
    fn prefetch_keys(&self) {
        match self {
            Self::Leaf(leaf) => {
                prefetch_elements(&leaf.items);
                prefetch_elements(&leaf.tails[..leaf.tails.len().min(size_of_val(&leaf.items[..]))]);
            }
            Self::Branch(branch) => prefetch_elements(&branch.starts),
        }
    }

    /// Removes and returns the second half of a node that is too large.
    #[inline]
    fn split_if_full(&mut self) -> Option<Self> {
        let (length, max_length) = self.get_length();
        (length > max_length).then(|| self.split_off(length / 2))
    }

    #[cold]
    fn split_off(&mut self, index: usize) -> Self {
        match self {
            Self::Leaf(leaf) => {
                let (source, mut second_half) = (std::mem::take(leaf), Leaf::default());
                leaf.append_items(&source, 0..index);
                second_half.append_items(&source, index..source.items.len());
                Self::Leaf(second_half)
            }
            Self::Branch(Branch { starts, children }) => {
                let second_half = Branch { starts: starts.split_off(index), children: children.split_off(index) };
                starts.shrink_to_fit();
                children.shrink_to_fit();
                Self::Branch(second_half)
            }
        }
    }

    fn append_node(&mut self, next: Self) {
        match (self, next) {
            (Self::Leaf(leaf), Self::Leaf(next)) => leaf.append_items(&next, 0..next.items.len()),
            (Self::Branch(branch), Self::Branch(next)) => {
                branch.starts.extend(next.starts);
                branch.children.extend(next.children);
            }
            _ => unreachable!("all leaves have the same depth"),
        }
    }

    /// Also returns whether the latest end of the node may have fallen.
    fn update_item(
        &mut self,
        position: Position<&[u8]>,
        update: impl FnOnce(Option<Lifetime>) -> Option<Lifetime>,
    ) -> ([Option<Lifetime>; 2], bool) {
        match self {
            Self::Leaf(leaf) => {
                let index = leaf.count_items_before(position);
                let is_present = index < leaf.items.len() && leaf.get_position(index).compare(position).is_eq();
                let old = is_present.then(|| leaf.get_lifetime(index));
                let new = update(old);
                match (old, new) {
                    (None, None) => {}
                    (None, Some(lifetime)) => leaf.insert_item(index, position, lifetime),
                    (Some(_), Some(lifetime)) => leaf.lifetimes.set_lifetime(index, lifetime),
                    (Some(_), None) => leaf.remove_item(index),
                }
                ([old, new], true)
            }
            Self::Branch(branch) => {
                let index = branch.find_child(position);
                let child = &mut branch.children[index];
                let (lifetimes, may_have_fallen) = child.node.update_item(position, update);
                let [old_end, new_end] = lifetimes.map(|lifetime| lifetime.map_or(0, Lifetime::get_end));
                let old_max_end = child.max_end;
                if new_end >= old_max_end {
                    child.max_end = new_end;
                } else if may_have_fallen && old_end == old_max_end {
                    child.max_end = child.node.compute_max_end();
                }
                let has_fallen = child.max_end < old_max_end;
                branch.rebalance_child(index, lifetimes);
                (lifetimes, has_fallen)
            }
        }
    }

    fn visit_items<'a, B>(
        &'a self,
        range: &ItemRange<'_>,
        visit: &mut impl FnMut(Position<&'a [u8]>, Lifetime) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        self.prefetch_keys();
        match self {
            Self::Leaf(leaf) => {
                let indexes = leaf.count_items_before(range.lower)..leaf.count_items_before(range.upper);
                range.visit_indexes(indexes, |index| match leaf.get_lifetime(index) {
                    lifetime if lifetime.get_end() >= range.horizon => visit(leaf.get_position(index), lifetime),
                    _ => ControlFlow::Continue(()),
                })
            }
            Self::Branch(branch) => {
                let indexes = branch.find_child(range.lower)..branch.find_child(range.upper) + 1;
                range.visit_indexes(indexes, |index| match &branch.children[index] {
                    child if child.max_end >= range.horizon => child.node.visit_items(range, visit),
                    _ => ControlFlow::Continue(()),
                })
            }
        }
    }
}

pub(crate) struct ItemTree(Node);

impl Default for ItemTree {
    fn default() -> Self {
        Self(Node::Leaf(Leaf::default()))
    }
}

impl ItemTree {
    /// Replaces the lifetime of the item at `position` by the result of `update`, where `None` means that the item is
    /// absent. Returns the old and the new one.
    pub fn update_item(
        &mut self,
        position: Position<&[u8]>,
        update: impl FnOnce(Option<Lifetime>) -> Option<Lifetime>,
    ) -> [Option<Lifetime>; 2] {
        let (lifetimes, _) = self.0.update_item(position, update);
        match (self.0.split_if_full(), &mut self.0) {
            (Some(second_half), _) => {
                let mut root = Branch::default();
                root.insert_child(0, std::mem::take(self).0);
                root.insert_child(1, second_half);
                self.0 = Node::Branch(root);
            }
            (None, Node::Branch(root)) if root.children.len() == 1 => self.0 = root.children.remove(0).node,
            (None, _) => {}
        }
        lifetimes
    }

    /// Starts loading the leaves of `positions`, after loading the branches above them.
    pub fn prefetch_paths(&self, positions: &[Position<&[u8]>]) {
        let mut nodes = SmallVec::<[_; PREFETCHED_PATH_COUNT]>::from_elem(&self.0, positions.len());
        self.0.prefetch_keys();
        while let Some(Node::Branch(_)) = nodes.first() {
            for (node, position) in nodes.iter_mut().zip(positions) {
                let Node::Branch(branch) = node else { unreachable!("all leaves have the same depth") };
                let child = &branch.children[branch.find_child(*position)];
                prefetch_value(child);
                *node = &child.node;
            }
            nodes.iter().for_each(|node| node.prefetch_keys());
        }
    }

    /// Calls `visit` with the items of `range` in its order, until it breaks.
    pub fn visit_items<'a, B>(
        &'a self,
        range: &ItemRange<'_>,
        mut visit: impl FnMut(Position<&'a [u8]>, Lifetime) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        self.0.visit_items(range, &mut visit)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tidemark_repr::Datum;

    use super::*;

    /// Some keys end within the head, some share it, and a few exceed the limit of a leaf.
    fn draw_item(random: &mut StdRng) -> (Key, Slot) {
        let padding_bytes = if random.random_bool(0.02) { 5000 } else { random.random_range(0..4) * 3 };
        let text = format!("{}{}", "x".repeat(padding_bytes), random.random_range(0..40));
        (Key::pack([Datum::Text(&text)]), random.random_range(0..10))
    }

    fn assert_max_ends(node: &Node) {
        let Node::Branch(Branch { children, .. }) = node else { return };
        for child in children {
            assert_eq!(child.max_end, child.node.compute_max_end());
            assert_max_ends(&child.node);
        }
    }

    #[test]
    fn ranges_match_a_map_while_the_tree_grows_and_shrinks() {
        let mut random = StdRng::seed_from_u64(0);
        let (mut tree, mut expected) = (ItemTree::default(), BTreeMap::new());
        for step in 0..60_000 {
            let (key, slot) = draw_item(&mut random);
            let end = if random.random_bool(0.3) { Lifetime::NO_END } else { random.random_range(1..100) };
            let is_kept = random.random_bool([0.9, 0.02, 0.5][step / 10_000 % 3]);
            let new = is_kept.then_some(Lifetime::new(end, random.random_bool(0.1)));
            let old = expected.remove(&(key.clone(), slot));
            assert_eq!(tree.update_item(Position::new(&key, slot), |_| new), [old, new]);
            expected.extend(new.map(|lifetime| ((key, slot), lifetime)));
            if step % 50 != 0 {
                continue;
            }
            assert_max_ends(&tree.0);
            let bounds = draw_item(&mut random)..draw_item(&mut random);
            let range = ItemRange {
                lower: Position::new(&bounds.start.0, bounds.start.1),
                upper: Position::new(&bounds.end.0, bounds.end.1),
                horizon: random.random_range(1..120),
                is_descending: random.random(),
            };
            let mut actual = Vec::new();
            let _ = tree.visit_items::<()>(&range, |position, lifetime| {
                actual.push((position, lifetime));
                ControlFlow::Continue(())
            });
            if range.is_descending {
                actual.reverse();
            }
            let selected =
                expected.iter().filter(|(item, lifetime)| bounds.contains(item) && lifetime.get_end() >= range.horizon);
            assert!(selected.map(|((key, slot), lifetime)| (Position::new(key, *slot), *lifetime)).eq(actual));
        }
        for (key, slot) in expected.keys() {
            tree.update_item(Position::new(key, *slot), |_| None);
        }
        assert!(matches!(tree.0, Node::Leaf(leaf) if leaf.items.is_empty()));
    }
}
