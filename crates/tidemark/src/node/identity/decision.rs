//! How a starting coordinator finds the identity of its deployment. No I/O.
//!
//! The coordinators agree on it before they run Raft, because a foreign log with a higher term would
//! replace theirs. Each stores it before it opens its log, and Raft starts only once all of them have
//! opened their logs. So once one of them has run Raft under an identity, a log without one is not current.

use std::collections::BTreeSet;

use tidemark_protocol::node::DirectoryState;
use tidemark_runtime::DeploymentIdentity;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// A majority has this coordinator's identity.
    Confirm(DeploymentIdentity),
    /// Store this identity.
    Adopt(DeploymentIdentity),
    /// Store a random identity.
    Generate,
    /// A majority has this identity, and the directory does not belong to it.
    Refuse(DeploymentIdentity),
    /// Ask again. The text is the reason.
    Wait(&'static str),
}

/// A coordinator's position in the list of addresses, and its flags.
#[derive(Clone, Copy, Debug, Default)]
pub struct CoordinatorOptions {
    pub index: usize,
    pub may_initialize: bool,
    pub is_rejoin_forced: bool,
}

/// Decides from the `states` of all coordinators, this one included. `None` stands for no answer.
pub fn decide_identity(options: CoordinatorOptions, states: &[Option<DirectoryState>]) -> Decision {
    let own = states[options.index].expect("a coordinator knows its own directory");
    let answers: Vec<DirectoryState> = states.iter().flatten().copied().collect();
    let is_majority = |count: usize| count * 2 > states.len();
    let identities: BTreeSet<_> = answers.iter().filter_map(|state| state.get_identity()).collect();
    let count_holders = |identity| answers.iter().filter(|state| state.get_identity() == Some(identity)).count();
    let may_adopt = |identity| match own {
        DirectoryState::Empty => true,
        DirectoryState::Unidentified => !answers.contains(&DirectoryState::Established(identity)),
        DirectoryState::Adopted(_) | DirectoryState::Established(_) => false,
    };
    if let Some(&identity) = identities.iter().find(|identity| is_majority(count_holders(**identity))) {
        return if own.get_identity() == Some(identity) {
            Decision::Confirm(identity)
        } else if may_adopt(identity) {
            Decision::Adopt(identity)
        } else {
            Decision::Refuse(identity)
        };
    }
    // An absent coordinator may have the only evidence of the true identity.
    let may_skip_absent = options.is_rejoin_forced && is_majority(answers.len());
    if answers.len() < states.len() && !may_skip_absent {
        return Decision::Wait("some coordinators do not answer, or have other --coordinators");
    }
    let has_unidentified = answers.contains(&DirectoryState::Unidentified);
    let has_established = answers.iter().any(|state| matches!(state, DirectoryState::Established(_)));
    if identities.len() > 1 || (has_unidentified && has_established) {
        return Decision::Wait("the coordinators' directories belong to different deployments; check each --data-dir");
    }
    let is_first = states.iter().position(Option::is_some) == Some(options.index);
    match identities.first() {
        Some(&identity) if may_adopt(identity) => Decision::Adopt(identity),
        None if !has_unidentified && !options.may_initialize => {
            Decision::Wait("no coordinator has data; pass --initialize to create a deployment")
        }
        None if is_first => Decision::Generate,
        _ => Decision::Wait("another coordinator has not stored the identity yet"),
    }
}

#[cfg(test)]
mod tests {
    use tidemark_protocol::node::DirectoryState::{Adopted, Empty, Established, Unidentified};

    use super::*;

    const OWN: DeploymentIdentity = DeploymentIdentity(1);
    const FOREIGN: DeploymentIdentity = DeploymentIdentity(2);
    const GENERATED: DeploymentIdentity = DeploymentIdentity(3);

    /// Lets the running coordinators decide in turn, and returns the identity that each confirms.
    fn run_coordinators(
        options: CoordinatorOptions,
        mut states: [Option<DirectoryState>; 3],
    ) -> [Option<DeploymentIdentity>; 3] {
        let mut confirmed = [None; 3];
        for index in [2, 1, 0].repeat(4) {
            match states[index].map(|_| decide_identity(CoordinatorOptions { index, ..options }, &states)) {
                Some(Decision::Confirm(identity)) => confirmed[index] = Some(identity),
                Some(Decision::Adopt(identity)) => states[index] = Some(Adopted(identity)),
                Some(Decision::Generate) => states[index] = Some(Adopted(GENERATED)),
                Some(Decision::Refuse(_) | Decision::Wait(_)) | None => {}
            }
        }
        confirmed
    }

    fn run_without_flags(states: [DirectoryState; 3]) -> [Option<DeploymentIdentity>; 3] {
        run_coordinators(CoordinatorOptions::default(), states.map(Some))
    }

    #[test]
    fn an_identity_is_generated_at_initialization_and_for_existing_logs() {
        assert_eq!(run_without_flags([Empty; 3]), [None; 3]);
        let initialize = CoordinatorOptions { may_initialize: true, ..CoordinatorOptions::default() };
        assert_eq!(run_coordinators(initialize, [Some(Empty); 3]), [Some(GENERATED); 3]);
        assert_eq!(run_coordinators(initialize, [Some(Empty), Some(Empty), None]), [None; 3]);
        assert_eq!(run_coordinators(initialize, [Empty, Empty, Established(OWN)].map(Some)), [Some(OWN); 3]);
        assert_eq!(run_without_flags([Unidentified; 3]), [Some(GENERATED); 3]);
        assert_eq!(run_without_flags([Empty, Unidentified, Unidentified]), [Some(GENERATED); 3]);
    }

    #[test]
    fn only_a_forced_upgrade_continues_without_a_coordinator() {
        let states = [None, Some(Unidentified), Some(Unidentified)];
        assert_eq!(run_coordinators(CoordinatorOptions::default(), states), [None; 3]);
        let forced = CoordinatorOptions { is_rejoin_forced: true, ..CoordinatorOptions::default() };
        assert_eq!(run_coordinators(forced, states), [None, Some(GENERATED), Some(GENERATED)]);
    }

    #[test]
    fn a_foreign_directory_is_refused_by_a_majority_and_never_confirmed() {
        for foreign in [Established(FOREIGN), Adopted(FOREIGN), Unidentified] {
            let states = [foreign, Established(OWN), Established(OWN)];
            assert_eq!(decide_identity(CoordinatorOptions::default(), &states.map(Some)), Decision::Refuse(OWN));
            assert_eq!(run_without_flags(states), [None, Some(OWN), Some(OWN)]);
            assert_eq!(run_without_flags([foreign, Empty, Established(OWN)]), [None; 3]);
        }
        assert_eq!(run_without_flags([Established(FOREIGN), Unidentified, Unidentified]), [None; 3]);
    }
}
