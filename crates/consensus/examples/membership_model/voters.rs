//! Raft with joint consensus, the rejoin, the oracle and the witnesses, while voters are removed and return, or one is added.
//!
//! A request with its response is one step, and so are an election, a rejoin and a publication. Any process can stop taking
//! steps, which covers crashes, pauses and partitions. Incarnations are the indexes of the processes. The witnesses are one
//! durable log, because their own majority is checked separately. Sets of nodes and of processes are bit masks.

use crate::{Violation, explore_states};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A rejoin needs the report of every voter, not only of those that are to remain.
    AwaitedVoters,
    /// It also needs those of the learners.
    AwaitedLearners,
    /// Before a promotion, all voters and learners accept the same processes.
    SharedIncarnations,
    /// Between that agreement and the promotion, the leader publishes.
    PublishedAgreement,
    /// Two registers count together only if each one's log has both as voters.
    FencedRegisters,
    /// A register answers only once its log has reached the floor of its rejoin, and so has any removal.
    CaughtUpRegisters,
    /// A publication needs the witnesses.
    Witnesses,
    /// A voter that is being removed does not campaign. Only the search of an addition has a removal that needs this.
    RemainingCandidates,
}

/// The bounds of one search.
#[derive(Clone, Copy, Debug)]
pub struct Model {
    node_count: usize,
    election_count: u8,
    /// Further processes on the initial disk, beside the earlier ones.
    duplicate_count: u8,
    /// Processes that replace another on its disk.
    restart_count: u8,
    /// Whether the remaining voters can all return to a copy from just after the removal.
    has_total_rollback: bool,
    /// Whether the memberships are the [`ADDITION_STAGES`].
    is_addition: bool,
    pub omitted: Option<Rule>,
}

pub fn list_models() -> Vec<Model> {
    let three = Model {
        node_count: 3,
        election_count: 2,
        duplicate_count: 1,
        restart_count: 0,
        has_total_rollback: false,
        is_addition: false,
        omitted: None,
    };
    let rollback = Model { duplicate_count: 0, has_total_rollback: true, ..three };
    let rules = [Rule::AwaitedVoters, Rule::AwaitedLearners, Rule::SharedIncarnations, Rule::FencedRegisters];
    let mut models = Vec::from(rules.map(|rule| Model { omitted: Some(rule), ..three }));
    models.extend([Model { omitted: Some(Rule::Witnesses), ..rollback }, rollback]);
    let restart = Model { election_count: 1, restart_count: 1, ..three };
    models.extend(
        [Some(Rule::PublishedAgreement), Some(Rule::CaughtUpRegisters), None]
            .map(|omitted| Model { omitted, ..restart }),
    );
    models.extend([Model { node_count: 5, election_count: 0, ..three }, three]);
    let addition = Model { node_count: 4, election_count: 1, is_addition: true, ..three };
    models.push(Model { omitted: Some(Rule::RemainingCandidates), ..addition });
    models.extend([Model { election_count: 0, restart_count: 1, ..addition }, addition]);
    models
}

const MAX_NODES: usize = 5;
/// The memberships in their order: all vote, joint, removed, learners, joint, all vote.
const REMOVED_STAGE: u8 = 2;
const LEARNER_STAGE: u8 = 3;
const LAST_STAGE: u8 = 5;
/// The voter sets while a fourth node is added: three vote, it learns, joint, all vote, it is counted, joint, one is removed.
const ADDITION_STAGES: [[u8; 2]; 7] =
    [[0b111; 2], [0b111; 2], [0b111, 0b1111], [0b1111; 2], [0b1111; 2], [0b1111, 0b1011], [0b1011; 2]];
const ADDED_LEARNER_STAGE: u8 = 1;
const COUNTED_STAGE: u8 = 4;

/// The term of an entry, and the stage of the membership from there on.
type Entry = (u8, u8);

/// How far a leader has prepared the promotion of the learners.
#[derive(Clone, Copy, Default, Hash, PartialEq)]
enum Promotion {
    #[default]
    Unprepared,
    Agreed,
    Published,
}

#[derive(Clone, Default, Hash)]
struct Process {
    node: usize,
    is_running: bool,
    term: u8,
    log: Vec<Entry>,
    floor: (u8, usize),
    /// The process that it accepts for each node.
    accepted: [Option<u8>; MAX_NODES],
    /// While it leads, the nodes that have acknowledged its last entry.
    holders: Option<u8>,
    promotion: Promotion,
    /// Whether its register has the one value that is published.
    has_value: bool,
    /// Whether its register knows that the added node is counted.
    has_count: bool,
}

impl Process {
    fn get_position(&self) -> (u8, usize) {
        (self.log.last().map_or(0, |entry| entry.0), self.log.len())
    }

    fn get_stage(&self) -> u8 {
        self.log.last().map_or(0, |entry| entry.1)
    }

    fn follow_term(&mut self, term: u8) {
        (self.term, self.holders, self.promotion) = (term, None, Promotion::Unprepared);
    }

    fn append_entry(&mut self, stage: u8) {
        self.log.push((self.term, stage));
        (self.holders, self.promotion) = (Some(1 << self.node), Promotion::Unprepared);
    }
}

#[derive(Clone, Default, Hash)]
struct State {
    processes: Vec<Process>,
    /// The longest log that has been acknowledged, which the witnesses have.
    acknowledged: Vec<Entry>,
    is_published: bool,
    /// Whether the entry that counts the added node is committed.
    is_counted: bool,
    has_written: bool,
    is_rolled_back: bool,
    election_count: u8,
    duplicate_count: u8,
    restart_count: u8,
}

impl State {
    /// Lists each set of running processes of different nodes, with those nodes.
    fn list_groups(&self) -> Vec<(Vec<usize>, u8)> {
        let mut groups = vec![(Vec::new(), 0)];
        for (index, process) in self.processes.iter().enumerate().filter(|(_, process)| process.is_running) {
            let others = groups.iter().filter(|(_, nodes)| nodes & 1 << process.node == 0);
            groups.extend(Vec::from_iter(
                others.map(|(group, nodes)| ([&group[..], &[index]].concat(), nodes | 1 << process.node)),
            ));
        }
        groups
    }

    fn is_accepted(&self, receiver: usize, sender: usize) -> bool {
        self.processes[receiver].accepted[self.processes[sender].node].is_none_or(|known| usize::from(known) == sender)
    }

    fn is_in_agreement(&self, group: &[usize]) -> bool {
        group.iter().all(|left| group.iter().all(|right| self.is_accepted(*left, *right)))
    }

    fn announce_process(&mut self, receiver: usize, sender: usize) {
        let node = self.processes[sender].node;
        let receiver = &mut self.processes[receiver];
        if receiver.node != node {
            receiver.accepted[node] = receiver.accepted[node].max(Some(sender as u8));
        }
    }

    /// Returns whether two processes accept each other. The first process of a node that one sees becomes the current one.
    fn connect_processes(&mut self, left: usize, right: usize) -> bool {
        let is_accepted =
            self.processes[left].node != self.processes[right].node && self.is_in_agreement(&[left, right]);
        if is_accepted {
            self.announce_process(left, right);
            self.announce_process(right, left);
        }
        is_accepted
    }

    /// Adds a process with the disk of `source`. Its register recovers to the last committed cut.
    fn start_process(&mut self, Process { node, term, log, .. }: Process) -> usize {
        let mut process =
            Process { node, term, log, is_running: true, has_value: self.is_published, ..Process::default() };
        process.has_count = self.is_counted;
        process.accepted[node] = Some(self.processes.len() as u8);
        self.processes.push(process);
        self.processes.len() - 1
    }
}

impl Model {
    fn has_rule(&self, rule: Rule) -> bool {
        self.omitted != Some(rule)
    }

    fn get_all_nodes(&self) -> u8 {
        (1 << self.node_count) - 1
    }

    /// Returns the smallest majority, which remains after the removal.
    fn get_remaining_nodes(&self) -> u8 {
        (1 << (self.node_count / 2 + 1)) - 1
    }

    fn list_voter_sets(&self, stage: u8) -> [u8; 2] {
        match stage {
            _ if self.is_addition => ADDITION_STAGES[usize::from(stage)],
            0 | LAST_STAGE => [self.get_all_nodes(); 2],
            REMOVED_STAGE | LEARNER_STAGE => [self.get_remaining_nodes(); 2],
            _ => [self.get_all_nodes(), self.get_remaining_nodes()],
        }
    }

    /// Returns the voters and the learners.
    fn get_replicated_nodes(&self, stage: u8) -> u8 {
        let [left, right] = self.list_voter_sets(stage);
        if stage == self.get_learner_stage() { self.get_all_nodes() } else { left | right }
    }

    fn get_learner_stage(&self) -> u8 {
        if self.is_addition { ADDED_LEARNER_STAGE } else { LEARNER_STAGE }
    }

    fn get_last_stage(&self) -> u8 {
        if self.is_addition { ADDITION_STAGES.len() as u8 - 1 } else { LAST_STAGE }
    }

    fn is_quorum(&self, stage: u8, nodes: u8) -> bool {
        self.list_voter_sets(stage).iter().all(|voters| 2 * (voters & nodes).count_ones() > voters.count_ones())
    }

    fn rejoin_group(&self, mut state: State, disk: Process, reporters: &[usize], nodes: u8) -> Option<State> {
        let own_node = 1 << disk.node;
        if nodes & own_node != 0 || !state.is_in_agreement(reporters) {
            return None;
        }
        let reports = reporters.iter().map(|index| &state.processes[*index]).chain([&disk]);
        let (term, latest) =
            (reports.clone().map(|report| report.term).max()?, reports.max_by_key(|report| report.get_position())?);
        let stage = latest.get_stage();
        let rule = if stage == self.get_learner_stage() { Rule::AwaitedLearners } else { Rule::AwaitedVoters };
        let awaited = if self.has_rule(rule) { self.get_replicated_nodes(stage) } else { self.get_remaining_nodes() };
        if awaited & !(nodes | own_node) != 0 {
            return None;
        }
        let floor = latest.get_position();
        let index = state.start_process(Process { term, ..disk });
        state.processes[index].floor = floor;
        for &reporter in reporters {
            state.announce_process(reporter, index);
            state.announce_process(index, reporter);
        }
        Some(state)
    }

    fn elect_leader(&self, state: &State, candidate: usize, voters: &[usize], nodes: u8) -> Option<State> {
        let process = &state.processes[candidate];
        // Terms are ordered by their number, and then by their leader. Failed campaigns can have raised the number.
        let highest_term = voters.iter().map(|voter| state.processes[*voter].term).max()?;
        let term = (highest_term / MAX_NODES as u8 + 1) * MAX_NODES as u8 + process.node as u8;
        let grants_vote = |voter: &Process| process.get_position() >= voter.get_position().max(voter.floor);
        let [earlier, later] = self.list_voter_sets(process.get_stage());
        let candidates = if self.has_rule(Rule::RemainingCandidates) { later } else { earlier | later };
        if self.is_addition && candidates & 1 << process.node == 0
            || !self.is_quorum(process.get_stage(), nodes)
            || !voters.iter().all(|voter| grants_vote(&state.processes[*voter]))
        {
            return None;
        }
        let mut next = State { election_count: state.election_count + 1, ..state.clone() };
        for &voter in voters {
            if voter != candidate && !next.connect_processes(candidate, voter) {
                return None;
            }
            next.processes[voter].follow_term(term);
        }
        next.processes[candidate].append_entry(process.get_stage());
        Some(next)
    }

    fn replicate_log(&self, state: &State, leader: usize, follower: usize) -> Result<Option<State>, Violation> {
        let (sender, receiver) = (&state.processes[leader], &state.processes[follower]);
        let is_removed = self.get_replicated_nodes(sender.get_stage()) & 1 << receiver.node == 0;
        let mut next = state.clone();
        if is_removed
            || !receiver.is_running
            || receiver.term > sender.term
            || !next.connect_processes(leader, follower)
        {
            return Ok(None);
        }
        let updated = &mut next.processes[follower];
        updated.follow_term(sender.term);
        if !updated.log.starts_with(&sender.log) {
            updated.log.clone_from(&sender.log);
        }
        let holders = sender.holders.unwrap_or(0) | 1 << receiver.node;
        let is_committed = self.is_quorum(sender.get_stage(), holders);
        next.processes[leader].holders = Some(if is_committed { self.get_all_nodes() } else { holders });
        if is_committed && sender.log.starts_with(&state.acknowledged) {
            next.acknowledged.clone_from(&sender.log);
            next.is_counted = self.is_addition && sender.get_stage() >= COUNTED_STAGE;
        } else if is_committed && !state.acknowledged.starts_with(&sender.log) {
            // The witnesses stop the deployment, which only a rollback of several disks excuses.
            let is_refused = state.is_rolled_back && self.has_rule(Rule::Witnesses);
            return if is_refused { Ok(None) } else { Err("an acknowledged entry is lost") };
        }
        Ok(Some(next))
    }

    /// The leader sends its incarnations to a `group` with all nodes, and compares the answers.
    fn share_incarnations(&self, state: &State, leader: usize, group: &[usize]) -> State {
        let mut next = state.clone();
        let followers = group.iter().copied().filter(|index| *index != leader);
        let mut reached = Vec::from_iter(
            followers.filter(|follower| state.processes[*follower].term <= state.processes[leader].term),
        );
        for known in state.processes[leader].accepted.into_iter().flatten() {
            reached.iter().for_each(|follower| next.announce_process(*follower, known.into()));
        }
        reached.retain(|follower| next.connect_processes(leader, *follower));
        if reached.len() + 1 == group.len() && next.is_in_agreement(group) {
            next.processes[leader].promotion = Promotion::Agreed;
        }
        next
    }

    fn list_leader_steps(
        &self,
        state: &State,
        leader: usize,
        groups: &[(Vec<usize>, u8)],
    ) -> Result<Vec<State>, Violation> {
        let (process, mut successors) = (&state.processes[leader], Vec::new());
        for follower in 0..state.processes.len() {
            successors.extend(self.replicate_log(state, leader, follower)?);
        }
        let stage = process.get_stage();
        if process.holders != Some(self.get_all_nodes()) {
            return Ok(successors);
        }
        let mut append_entry = |mut next: State, stage| {
            next.processes[leader].append_entry(stage);
            successors.push(next);
        };
        if !state.has_written {
            append_entry(State { has_written: true, ..state.clone() }, stage);
        }
        if stage == self.get_learner_stage()
            && process.promotion == Promotion::Unprepared
            && self.has_rule(Rule::SharedIncarnations)
        {
            let complete =
                groups.iter().filter(|(group, nodes)| *nodes == self.get_all_nodes() && group.contains(&leader));
            successors.extend(complete.map(|(group, _)| self.share_incarnations(state, leader, group)));
        } else if process.promotion == Promotion::Agreed && self.has_rule(Rule::PublishedAgreement) {
            for (group, _) in groups.iter().filter(|(group, nodes)| self.is_oracle_quorum(state, group, *nodes)) {
                let mut next = state.clone();
                group.iter().for_each(|index| next.processes[*index].has_value = state.is_published);
                next.processes[leader].promotion = Promotion::Published;
                successors.push(next);
            }
        } else if stage < self.get_last_stage() {
            append_entry(state.clone(), stage + 1);
        }
        Ok(successors)
    }

    fn is_oracle_quorum(&self, state: &State, group: &[usize], nodes: u8) -> bool {
        let has_all_as_voters = |index: &usize| {
            self.list_voter_sets(state.processes[*index].get_stage()).iter().all(|voters| nodes & !voters == 0)
        };
        let is_caught_up = |index: &usize| state.processes[*index].get_position() >= state.processes[*index].floor;
        // A client keeps the earlier count until a register or the metadata tells it the new one.
        let has_earlier_majority = self.is_addition
            && group.len() > 1
            && group.iter().all(|index| state.processes[*index].node < 3 && !state.processes[*index].has_count);
        let has_majority = 2 * group.len() > self.node_count && (!self.is_addition || state.is_counted);
        (has_earlier_majority || has_majority)
            && (group.iter().all(is_caught_up) || !self.has_rule(Rule::CaughtUpRegisters))
            && state.is_in_agreement(group)
            && (group.iter().all(has_all_as_voters) || !self.has_rule(Rule::FencedRegisters))
    }

    /// Replaces the processes of the remaining voters by ones whose logs end with the removal.
    fn roll_back_voters(&self, state: &State) -> Option<State> {
        let log = &state.acknowledged[..=state.acknowledged.iter().position(|entry| entry.1 == REMOVED_STAGE)?];
        let mut next = State { is_rolled_back: true, ..state.clone() };
        for node in 0..=self.node_count / 2 {
            next.processes[node] = Process { node, ..Process::default() };
            next.start_process(Process { node, term: log.last()?.0, log: log.to_vec(), ..Process::default() });
        }
        Some(next)
    }

    fn list_successors(&self, state: &State) -> Result<Vec<State>, Violation> {
        let (groups, mut successors) = (state.list_groups(), Vec::new());
        for leader in (0..state.processes.len()).filter(|index| state.processes[*index].holders.is_some()) {
            successors.extend(self.list_leader_steps(state, leader, &groups)?);
        }
        if self.has_total_rollback && !state.is_rolled_back {
            successors.extend(self.roll_back_voters(state));
        }
        for (group, nodes) in groups.iter().filter(|(group, _)| group.len() >= self.node_count / 2) {
            if self.is_oracle_quorum(state, group, *nodes) {
                if !state.is_published {
                    let mut next = State { is_published: true, ..state.clone() };
                    for index in group {
                        next.processes[*index].has_value = true;
                        next.processes[*index].has_count |= state.is_counted && group.len() > 2;
                    }
                    successors.push(next);
                } else if !group.iter().any(|index| state.processes[*index].has_value) {
                    return Err("a stale read");
                }
            }
            if state.election_count < self.election_count {
                successors
                    .extend(group.iter().filter_map(|candidate| self.elect_leader(state, *candidate, group, *nodes)));
            }
            for node in (0..self.node_count).filter(|_| state.duplicate_count < self.duplicate_count) {
                let next = State { duplicate_count: state.duplicate_count + 1, ..state.clone() };
                successors.extend(self.rejoin_group(next, Process { node, ..Process::default() }, group, *nodes));
            }
            let running = state.processes.iter().enumerate().filter(|(_, process)| process.is_running);
            for (index, process) in running.filter(|_| state.restart_count < self.restart_count) {
                let mut next = State { restart_count: state.restart_count + 1, ..state.clone() };
                next.processes[index] = Process { node: process.node, ..Process::default() };
                successors.extend(self.rejoin_group(next, process.clone(), group, *nodes));
            }
        }
        Ok(successors)
    }

    /// Starts with all nodes as voters, of which the first leads.
    pub fn check_model(&self) -> (usize, Option<Violation>) {
        // The entry that counts an added node serves as the write.
        let mut initial = State { has_written: self.is_addition, ..State::default() };
        for node in 0..self.node_count {
            initial.start_process(Process { node, ..Process::default() });
            (0..node).for_each(|peer| _ = initial.connect_processes(node, peer));
        }
        initial.processes[0].holders = Some(self.get_all_nodes());
        explore_states(initial, |state| self.list_successors(state))
    }
}
