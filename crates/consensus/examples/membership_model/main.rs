//! Exhaustive models of the coordinators' membership. Each must hold with all its rules, and fail without any one of them.
//!
//! `cargo run --release -p tidemark-consensus --example membership_model`

mod growth;
mod voters;

use std::collections::HashSet;
use std::hash::{BuildHasher, Hash, RandomState};
use std::process::ExitCode;

/// The name of a violated property.
type Violation = &'static str;

/// Visits every state that `list_successors` reaches from `initial`, and returns their number with the first violation.
/// States are remembered by a 64-bit hash, so a search of 100 million misses one with a probability below 0.1 %.
fn explore_states<State: Hash>(
    initial: State,
    list_successors: impl Fn(&State) -> Result<Vec<State>, Violation>,
) -> (usize, Option<Violation>) {
    let (hasher, mut seen, mut pending) = (RandomState::new(), HashSet::new(), vec![initial]);
    while let Some(state) = pending.pop() {
        match list_successors(&state) {
            Ok(successors) => pending.extend(successors.into_iter().filter(|next| seen.insert(hasher.hash_one(next)))),
            Err(violation) => return (seen.len(), Some(violation)),
        }
    }
    (seen.len(), None)
}

fn main() -> ExitCode {
    let mut is_success = true;
    let mut print_result = |label: String, expects_violation: bool, (state_count, violation): (usize, Option<_>)| {
        println!("{label}: {} after {state_count} states", violation.unwrap_or("holds"));
        is_success &= violation.is_some() == expects_violation;
    };
    for omitted in growth::RULES.map(Some).into_iter().chain([None]) {
        print_result(format!("growth without {omitted:?}"), omitted.is_some(), growth::check_model(omitted));
    }
    for model in voters::list_models() {
        print_result(format!("{model:?}"), model.omitted.is_some(), model.check_model());
    }
    if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
