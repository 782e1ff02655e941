//! A multiset of rows with intervals, which finds those that overlap an interval in `O(log n)` for each.
//!
//! It is a treap by the start and the row, in which each node also has the greatest end of its subtree. Priorities are seeded
//! hashes, so no input can make it deep.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use tidemark_repr::{Diff, Key, Row, RowRef, SqlResult};

/// The encoded values from `start` through `end`. Two intervals overlap if each starts at or before the end of the other,
/// which is also defined if one ends before its start.
#[derive(Serialize, Deserialize)]
pub(crate) struct Interval {
    pub start: Key,
    pub end: Key,
}

/// A stored row. Its `interval` is a function of `row`.
#[derive(Serialize, Deserialize)]
pub(crate) struct IntervalEntry {
    pub interval: Interval,
    pub row: Row,
    /// It is never zero.
    pub multiplicity: Diff,
    /// The total multiplicity of the rows that it is joined with.
    pub match_count: Diff,
}

#[derive(Serialize, Deserialize)]
struct Node {
    entry: IntervalEntry,
    priority: u64,
    max_end: Key,
    children: [IntervalTree; 2],
}

impl Node {
    fn update_max_end(&mut self) {
        let child_ends = self.children.iter().flat_map(|child| &child.0).map(|child| &child.max_end);
        let max_end = child_ends.fold(&self.entry.interval.end, Ord::max);
        if self.max_end != *max_end {
            self.max_end = max_end.clone();
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct IntervalTree(Option<Box<Node>>);

impl IntervalTree {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Adds the multiplicity of `entry` to that of its row. A row that is present keeps its match count.
    pub fn add_entry(&mut self, entry: IntervalEntry, priority: u64) {
        let Some(mut node) = self.0.take() else {
            let max_end = entry.interval.end.clone();
            return self.0 = Some(Box::new(Node { entry, priority, max_end, children: Default::default() }));
        };
        let ordering = get_sort_key(&entry).cmp(&get_sort_key(&node.entry));
        if ordering == Ordering::Equal {
            node.entry.multiplicity += entry.multiplicity;
            return *self =
                if node.entry.multiplicity == 0 { Self::concatenate(node.children) } else { Self(Some(node)) };
        }
        let side = usize::from(ordering == Ordering::Greater);
        node.children[side].add_entry(entry, priority);
        if let Some(mut child) = node.children[side].0.take_if(|child| child.priority > node.priority) {
            node.children[side] = std::mem::take(&mut child.children[1 - side]);
            node.update_max_end();
            child.children[1 - side] = Self(Some(node));
            node = child;
        }
        node.update_max_end();
        self.0 = Some(node);
    }

    /// Joins two trees. All entries of the first precede those of the second.
    fn concatenate(trees: [Self; 2]) -> Self {
        let mut root = match trees.map(|tree| tree.0) {
            [None, root] | [root, None] => return Self(root),
            [Some(mut first), Some(second)] if first.priority > second.priority => {
                first.children[1] = Self::concatenate([std::mem::take(&mut first.children[1]), Self(Some(second))]);
                first
            }
            [first, Some(mut second)] => {
                second.children[0] = Self::concatenate([Self(first), std::mem::take(&mut second.children[0])]);
                second
            }
        };
        root.update_max_end();
        Self(Some(root))
    }

    /// Calls `visit` with each entry that overlaps `interval`. It may change only the match count.
    pub fn visit_overlaps(
        &mut self,
        interval: &Interval,
        visit: &mut impl FnMut(&mut IntervalEntry) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let Some(node) = self.0.as_mut().filter(|node| node.max_end >= interval.start) else { return Ok(()) };
        node.children[0].visit_overlaps(interval, visit)?;
        if node.entry.interval.start > interval.end {
            return Ok(());
        }
        if node.entry.interval.end >= interval.start {
            visit(&mut node.entry)?;
        }
        node.children[1].visit_overlaps(interval, visit)
    }
}

fn get_sort_key(entry: &IntervalEntry) -> (&Key, &[u8]) {
    (&entry.interval.start, RowRef::as_bytes(&entry.row))
}
