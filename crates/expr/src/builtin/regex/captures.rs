//! Divides a match among the capture groups.
//!
//! From left to right, each subexpression takes its longest or shortest text after which the rest still matches. An
//! alternation takes its first branch that matches, and a repeated group keeps its last iteration.

use std::ops::Range;

use smallvec::SmallVec;

use super::compile::{Node, NodeKind};
use super::nfa::{Direction, Fragment, Nfa, StateId};

/// Byte indexes in descending order.
type Positions = SmallVec<[usize; 16]>;

/// Sets the `groups` inside `node`, which matches exactly `range` of `text`.
pub(super) fn assign_groups<'a>(
    nfa: &Nfa,
    node: &Node,
    text: &'a str,
    range: Range<usize>,
    groups: &mut [Option<&'a str>],
) {
    if !node.attributes.has_captures {
        return;
    }
    let divider = Divider { nfa, text, end: range.end, exit: node.fragment.exit };
    match &node.kind {
        NodeKind::Leaf => {}
        NodeKind::Capture { index, body } => {
            groups[*index] = Some(&text[range.clone()]);
            assign_groups(nfa, body, text, range, groups);
        }
        NodeKind::Alternation(branches) => {
            let branch = branches.iter().find(|branch| divider.matches_rest(branch, range.start));
            assign_groups(nfa, branch.expect("a branch of a matching alternation matches"), text, range, groups);
        }
        NodeKind::Sequence(children) => {
            let last_index = children.iter().rposition(|child| child.attributes.has_captures).unwrap_or(0);
            let mut start = range.start;
            for child in &children[..=last_index] {
                let end = match child.fragment.exit {
                    exit if exit == node.fragment.exit => range.end,
                    exit => divider.select_end(child, start, &divider.list_starts(exit, start)),
                };
                assign_groups(nfa, child, text, start..end, groups);
                start = end;
            }
        }
        // An empty text is one iteration rather than none, unless the body is lazy.
        NodeKind::Repetition { body, .. } if range.is_empty() => {
            if !body.is_lazy() && divider.matches_rest(body, range.start) {
                assign_groups(nfa, body, text, range, groups);
            }
        }
        NodeKind::Repetition { body, continuations } => {
            let start = divider.find_last_iteration(body, continuations, node.fragment.entry, range.start);
            assign_groups(nfa, body, text, start..range.end, groups);
        }
    }
}

/// The end of one node's match, in the text and in the automaton.
struct Divider<'a> {
    nfa: &'a Nfa,
    text: &'a str,
    end: usize,
    exit: StateId,
}

impl Divider<'_> {
    fn list_ends(&self, child: &Node, start: usize) -> impl Iterator<Item = usize> {
        self.nfa.list_boundaries(child.fragment, Direction::Forward, self.text, start..self.end)
    }

    fn matches_rest(&self, child: &Node, start: usize) -> bool {
        self.list_ends(child, start).last() == Some(self.end)
    }

    /// Lists the positions from `min_start` on at which the match can continue in the state `entry`.
    fn list_starts(&self, entry: StateId, min_start: usize) -> Positions {
        let rest = Fragment { entry, exit: self.exit };
        self.nfa.list_boundaries(rest, Direction::Backward, self.text, min_start..self.end).collect()
    }

    /// Returns the end among `candidates` that `child` prefers for its match from `start`.
    fn select_end(&self, child: &Node, start: usize, candidates: &[usize]) -> usize {
        if let [only_candidate] = candidates {
            return *only_candidate;
        }
        let is_candidate = |end: &usize| candidates.binary_search_by(|candidate| end.cmp(candidate)).is_ok();
        let mut ends = self.list_ends(child, start).filter(is_candidate);
        if child.is_lazy() { ends.next() } else { ends.last() }.expect("the match of a node divides among its children")
    }

    /// Divides the text from `start` into matches of `body` that are not empty, and returns the start of the last.
    /// A repetition without `continuations` is unbounded, and continues at its `entry`.
    fn find_last_iteration(&self, body: &Node, continuations: &[StateId], entry: StateId, mut start: usize) -> usize {
        let mut candidates = if continuations.is_empty() { self.list_starts(entry, start) } else { Positions::new() };
        let mut continuations = continuations.iter();
        loop {
            if let Some(continuation) = continuations.next() {
                candidates = self.list_starts(*continuation, start);
            }
            candidates.truncate(candidates.partition_point(|candidate| *candidate > start));
            let end = self.select_end(body, start, &candidates);
            if end == self.end {
                return start;
            }
            start = end;
        }
    }
}
