//! A nondeterministic automaton over characters, any fragment of which runs in either direction.
//!
//! One run takes time proportional to the length of the text times the size of the fragment, plus one run for each
//! lookaround constraint that it reaches at each position.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use regex_syntax::hir::ClassUnicode;
use smallvec::{SmallVec, smallvec};
use tidemark_repr::SqlResult;
use tidemark_repr::work::{Work, charge_work};

use super::classes::{contains_character, is_word_character};
use super::report_excessive_size;
use super::syntax::Assertion;

/// Keeps an automaton below about 8 MiB.
pub(super) const MAX_STATE_COUNT: usize = 100_000;

/// The work of creating or visiting one state.
const STATE_WORK: Work = 16;

pub(super) type StateId = u32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Direction {
    Forward,
    Backward,
}

/// The paths from `entry` to `exit` that contain each of the two only once.
#[derive(Clone, Copy)]
pub(super) struct Fragment {
    pub entry: StateId,
    pub exit: StateId,
}

/// The condition of a transition. Only `Class` consumes a character.
pub(super) enum Label {
    Epsilon,
    Class(Arc<ClassUnicode>),
    Assertion(Assertion),
    Lookaround { direction: Direction, is_negated: bool, body: Fragment },
}

#[derive(Clone, Copy)]
struct Transition {
    label_index: u32,
    target: StateId,
}

#[derive(Default)]
pub(super) struct Nfa {
    /// The transitions of each state, by [`Direction`].
    states: Vec<[SmallVec<[Transition; 2]>; 2]>,
    labels: Vec<Label>,
}

impl Nfa {
    pub fn add_state(&mut self) -> SqlResult<StateId> {
        if self.states.len() == MAX_STATE_COUNT {
            return Err(report_excessive_size());
        }
        charge_work(STATE_WORK);
        self.states.push(Default::default());
        Ok(self.states.len() as StateId - 1)
    }

    pub fn get_state_count(&self) -> usize {
        self.states.len()
    }

    pub fn add_transition(&mut self, source: StateId, target: StateId, label: Label) {
        let label_index = self.labels.len() as u32;
        self.labels.push(label);
        self.states[source as usize][Direction::Forward as usize].push(Transition { label_index, target });
        self.states[target as usize][Direction::Backward as usize].push(Transition { label_index, target: source });
    }

    /// Returns the number of character ranges in all transitions.
    pub fn count_ranges(&self) -> usize {
        self.labels.iter().map(|label| if let Label::Class(class) = label { class.ranges().len() } else { 0 }).sum()
    }

    /// Returns the memory of the character classes, each of which the copies of a repetition share.
    pub fn count_class_bytes(&self) -> usize {
        let classes = self.labels.iter().filter_map(|label| match label {
            Label::Class(class) => Some((Arc::as_ptr(class), size_of_val(class.ranges()))),
            _ => None,
        });
        BTreeMap::from_iter(classes).into_values().sum()
    }

    /// Going forward, lists the ends of the matches that start with `range`. Going backward, lists the starts of
    /// those that end with it. The matches are inside `range`, and the shortest is first.
    pub fn list_boundaries<'a>(
        &'a self,
        fragment: Fragment,
        direction: Direction,
        text: &'a str,
        range: Range<usize>,
    ) -> impl Iterator<Item = usize> {
        let mut run = Run::new(self, fragment, direction, text, range);
        run.start_thread();
        std::iter::from_fn(move || {
            while run.matched_origin.is_none() && !run.threads.is_empty() {
                run.consume_character()?;
            }
            run.matched_origin.take().map(|_| run.position)
        })
    }

    /// Returns the longest or shortest of the leftmost matches at or after `start`.
    pub fn find_leftmost(
        &self,
        fragment: Fragment,
        text: &str,
        start: usize,
        is_shortest: bool,
    ) -> Option<Range<usize>> {
        let mut run = Run::new(self, fragment, Direction::Forward, text, start..text.len());
        let mut best_match = None;
        loop {
            if best_match.is_none() {
                run.start_thread();
            }
            if let Some(origin) = run.matched_origin.take() {
                best_match = Some(origin..run.position);
                run.threads.retain(|thread| thread.origin < origin || thread.origin == origin && !is_shortest);
            }
            if best_match.is_some() && run.threads.is_empty() {
                return best_match;
            }
            let Some(()) = run.consume_character() else { return best_match };
        }
    }
}

/// A transition that waits for the next character.
#[derive(Clone, Copy)]
struct Thread<'a> {
    class: &'a ClassUnicode,
    target: StateId,
    /// The position at which its match started.
    origin: usize,
}

/// A simulation of one fragment. The threads are ordered by origin, and the earliest one to reach a state keeps it.
struct Run<'a> {
    nfa: &'a Nfa,
    text: &'a str,
    direction: Direction,
    initial_state: StateId,
    final_state: StateId,
    position: usize,
    final_position: usize,
    threads: SmallVec<[Thread<'a>; 8]>,
    /// One bit for each state that was reached at `position`.
    visited: SmallVec<[u64; 2]>,
    /// The origin of the thread that reached `final_state` at `position`.
    matched_origin: Option<usize>,
}

impl<'a> Run<'a> {
    fn new(nfa: &'a Nfa, fragment: Fragment, direction: Direction, text: &'a str, range: Range<usize>) -> Self {
        let (initial_state, final_state, position, final_position) = match direction {
            Direction::Forward => (fragment.entry, fragment.exit, range.start, range.end),
            Direction::Backward => (fragment.exit, fragment.entry, range.end, range.start),
        };
        let (threads, visited) = (SmallVec::new(), smallvec![0; nfa.states.len().div_ceil(64)]);
        Self {
            nfa,
            text,
            direction,
            initial_state,
            final_state,
            position,
            final_position,
            threads,
            visited,
            matched_origin: None,
        }
    }

    fn start_thread(&mut self) {
        self.add_closure(self.initial_state, self.position);
    }

    /// Follows every transition from `state` that consumes no character.
    fn add_closure(&mut self, state: StateId, origin: usize) {
        let mut pending = SmallVec::<[StateId; 16]>::new();
        pending.push(state);
        while let Some(state) = pending.pop() {
            charge_work(STATE_WORK);
            let (word, bit) = (&mut self.visited[state as usize / 64], 1 << (state % 64));
            if *word & bit != 0 {
                continue;
            }
            *word |= bit;
            if state == self.final_state {
                self.matched_origin = Some(origin);
                continue;
            }
            for &Transition { label_index, target } in &self.nfa.states[state as usize][self.direction as usize] {
                match &self.nfa.labels[label_index as usize] {
                    Label::Class(class) => self.threads.push(Thread { class, target, origin }),
                    Label::Epsilon => pending.push(target),
                    Label::Assertion(assertion) if self.test_assertion(*assertion) => pending.push(target),
                    Label::Lookaround { direction, is_negated, body }
                        if self.test_lookaround(*body, *direction) != *is_negated =>
                    {
                        pending.push(target)
                    }
                    Label::Assertion(_) | Label::Lookaround { .. } => {}
                }
            }
        }
    }

    /// Advances all threads. Returns `None` at the end of the range.
    fn consume_character(&mut self) -> Option<()> {
        let character;
        if self.direction == Direction::Forward {
            character = self.text[self.position..self.final_position].chars().next()?;
            self.position += character.len_utf8();
        } else {
            character = self.text[self.final_position..self.position].chars().next_back()?;
            self.position -= character.len_utf8();
        }
        charge_work(self.visited.len() as Work);
        self.visited.fill(0);
        let thread_count = self.threads.len();
        for index in 0..thread_count {
            let thread = self.threads[index];
            if contains_character(thread.class, character) {
                self.add_closure(thread.target, thread.origin);
            }
        }
        self.threads.drain(..thread_count);
        Some(())
    }

    #[inline(never)]
    fn test_lookaround(&self, body: Fragment, direction: Direction) -> bool {
        let range = if direction == Direction::Forward { self.position..self.text.len() } else { 0..self.position };
        self.nfa.list_boundaries(body, direction, self.text, range).next().is_some()
    }

    fn test_assertion(&self, assertion: Assertion) -> bool {
        let (before, after) = self.text.split_at(self.position);
        let follows_word = || before.ends_with(is_word_character);
        let precedes_word = || after.starts_with(is_word_character);
        match assertion {
            Assertion::TextStart => before.is_empty(),
            Assertion::TextEnd => after.is_empty(),
            Assertion::LineStart => before.is_empty() || before.ends_with('\n'),
            Assertion::LineEnd => after.is_empty() || after.starts_with('\n'),
            Assertion::WordStart => !follows_word() && precedes_word(),
            Assertion::WordEnd => follows_word() && !precedes_word(),
            Assertion::WordBoundary => follows_word() != precedes_word(),
            Assertion::NotWordBoundary => follows_word() == precedes_word(),
        }
    }
}
