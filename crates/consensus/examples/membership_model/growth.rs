//! The oracle while three coordinators become five. Each message to a register is a step of its own.
//!
//! The leader releases the values 1 to 3, of which 2 and 3 each add a coordinator. Earlier publications stay in flight, as
//! those of a deposed leader do. A read must return at least every value that was published before it started.

use crate::{Violation, explore_states};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// Registers keep the greatest count of coordinators that they have been sent, and clients adopt it.
    CountInReplies,
    /// A coordinator is added only after the previous addition is published.
    PublishedAdditions,
    /// A restarted register takes the count of the last committed cut, besides its value.
    RecoveredCount,
}

pub const RULES: [Rule; 3] = [Rule::CountInReplies, Rule::PublishedAdditions, Rule::RecoveredCount];
/// The number of coordinators at each value.
const COUNTS: [u8; 4] = [3, 3, 4, 5];

#[derive(Clone, Copy, Hash)]
struct Read {
    min_value: u8,
    count: u8,
    responders: u8,
    max_reply: u8,
}

#[derive(Clone, Copy, Hash)]
struct State {
    /// The value and the count of each register.
    registers: [(u8, u8); 5],
    released: u8,
    published: u8,
    /// For each value, the registers that have acknowledged it.
    holders: [u8; 4],
    read: Option<Read>,
    restart_count: u8,
}

fn is_majority(registers: u8, count: u8) -> bool {
    2 * registers.count_ones() > count.into()
}

fn list_successors(state: &State, omitted: Option<Rule>) -> Result<Vec<State>, Violation> {
    let mut successors = Vec::new();
    let released_count = COUNTS[usize::from(state.released)];
    let may_add = COUNTS[usize::from(state.published)] == released_count || omitted == Some(Rule::PublishedAdditions);
    if COUNTS.get(usize::from(state.released) + 1).is_some_and(|count| *count == released_count || may_add) {
        successors.push(State { released: state.released + 1, ..*state });
    }
    for value in 1..=state.released {
        let count = COUNTS[usize::from(value)];
        for index in 0..usize::from(count) {
            let mut next = *state;
            next.registers[index] = (next.registers[index].0.max(value), next.registers[index].1.max(count));
            next.holders[usize::from(value)] |= 1 << index;
            if is_majority(next.holders[usize::from(value)], count) {
                next.published = next.published.max(value);
            }
            successors.push(next);
        }
    }
    for index in (0..usize::from(released_count)).filter(|_| state.restart_count < 2) {
        let mut next = State { restart_count: state.restart_count + 1, ..*state };
        let count = if omitted == Some(Rule::RecoveredCount) { COUNTS[0] } else { released_count };
        next.registers[index] = (state.released, count);
        successors.push(next);
    }
    let Some(read) = state.read else {
        let reads = (COUNTS[0]..=released_count).map(|count| Read {
            min_value: state.published,
            count,
            responders: 0,
            max_reply: 0,
        });
        successors.extend(reads.map(|read| State { read: Some(read), ..*state }));
        return Ok(successors);
    };
    if is_majority(read.responders, read.count) {
        return if read.max_reply < read.min_value { Err("a stale read") } else { Ok(Vec::new()) };
    }
    for (index, &(value, count)) in state.registers.iter().enumerate().take(read.count.into()) {
        let count = if omitted == Some(Rule::CountInReplies) { read.count } else { read.count.max(count) };
        let read =
            Read { count, responders: read.responders | 1 << index, max_reply: read.max_reply.max(value), ..read };
        successors.push(State { read: Some(read), ..*state });
    }
    Ok(successors)
}

pub fn check_model(omitted: Option<Rule>) -> (usize, Option<Violation>) {
    let initial = State {
        registers: [(0, COUNTS[0]); 5],
        released: 0,
        published: 0,
        holders: [0; 4],
        read: None,
        restart_count: 0,
    };
    explore_states(initial, |state| list_successors(state, omitted))
}
