//! A seeded simulation of the timeline's state machines under message loss, duplication, reordering,
//! restarts, leader changes and clock jumps. Raft is abstracted as one shared last committed cut.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_repr::{CollectionId, NodeId, PartitionId, Timestamp};
use tidemark_timeline::*;

const REGISTER_COUNT: usize = 3;
/// Client 0 is the leader's publisher; the others are frontends.
const CLIENT_COUNT: usize = 3;
const WORKER: NodeId = NodeId(9);
const VIEWS: [PartitionId; 2] = [PartitionId::new(CollectionId(1), 0), PartitionId::new(CollectionId(2), 0)];

/// A deviation from the protocol that the checks must detect.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    SkipWriteBack,
    RecoverFromPeers,
    AcceptOldReplies,
}

#[derive(Clone)]
enum Message {
    Request { client: usize, register: usize, round: u64, value: OracleValue },
    Reply { client: usize, register: usize, round: u64, value: OracleValue },
    Frontiers(FrontierReport),
    Holds(usize, Vec<Hold>),
}

#[derive(Default)]
struct Client {
    round_number: u64,
    /// The round in flight, with the highest value returned anywhere before it started.
    round: Option<(QuorumRound, OracleValue)>,
    highest: OracleValue,
    published: Timestamp,
    holds: LocalHolds,
    transaction: Option<SnapshotHold>,
}

struct Leader {
    clock: CutClock,
    pacer: Pacer,
    merger: FrontierMerger,
    leases: LeaseTable,
}

impl Leader {
    fn new(last_cut: Timestamp, now_ms: u64) -> Self {
        let mut merger = FrontierMerger::default();
        merger.add_worker(WORKER);
        merger.set_partitions(VIEWS.map(|view| vec![(view, WORKER, Lane::First)]).into());
        let leases = LeaseTable::new(5000, (1..CLIENT_COUNT as u32).map(NodeId), now_ms);
        Self { clock: CutClock::new(last_cut, now_ms), pacer: Pacer::new(None), merger, leases }
    }
}

struct Simulation {
    random: SmallRng,
    flaw: Option<Flaw>,
    now_ms: u64,
    wall_clock_offset_ms: u64,
    last_cut: Timestamp,
    messages: Vec<Message>,
    registers: [Register; REGISTER_COUNT],
    clients: [Client; CLIENT_COUNT],
    leader: Leader,
    worker: WorkerFrontiers,
    uppers: BTreeMap<PartitionId, Timestamp>,
    /// The highest value that any round has returned.
    returned: OracleValue,
    completed_read_count: u64,
}

fn ensure(condition: bool, violation: &'static str) -> Result<(), &'static str> {
    if condition { Ok(()) } else { Err(violation) }
}

impl Simulation {
    fn new(seed: u64, flaw: Option<Flaw>) -> Self {
        let mut worker = WorkerFrontiers::default();
        VIEWS.iter().for_each(|view| worker.insert_partition(*view, 0));
        Self {
            random: SmallRng::seed_from_u64(seed),
            flaw,
            now_ms: 0,
            wall_clock_offset_ms: 1_000_000,
            last_cut: 0,
            messages: Vec::new(),
            registers: Default::default(),
            clients: Default::default(),
            leader: Leader::new(0, 0),
            worker,
            uppers: VIEWS.map(|view| (view, 0)).into(),
            returned: OracleValue::default(),
            completed_read_count: 0,
        }
    }

    fn get_committed_value(&self) -> OracleValue {
        OracleValue { timestamp: self.last_cut + 1, metadata_version: 0 }
    }

    fn run_step(&mut self) -> Result<(), &'static str> {
        let (client, register) =
            (self.random.random_range(0..CLIENT_COUNT), self.random.random_range(0..REGISTER_COUNT));
        match self.random.random_range(0..1000) {
            0..40 => self.commit_cut()?,
            40..140 => self.send_requests(client),
            140..180 => self.advance_view(VIEWS[client % VIEWS.len()]),
            180..200 => self.report_holds(client.max(1))?,
            200..206 => self.registers[register] = Register::default(),
            206..240 => self.recover_register(register),
            240..242 => (self.leader, self.clients[0].round) = (Leader::new(self.last_cut, self.now_ms), None),
            242..244 => {
                let restarted = Client { round_number: self.clients[client].round_number, ..Client::default() };
                self.clients[client] = restarted;
            }
            244 => self.wall_clock_offset_ms = self.random.random_range(0..2_000_000),
            _ if self.messages.is_empty() => {}
            choice => {
                let message = self.messages.swap_remove(self.random.random_range(0..self.messages.len()));
                match choice {
                    ..400 => {}
                    400..420 => self.messages.extend([message.clone(), message]),
                    _ => self.deliver_message(message)?,
                }
            }
        }
        Ok(())
    }

    fn commit_cut(&mut self) -> Result<(), &'static str> {
        self.now_ms += self.random.random_range(0..15);
        let timestamp =
            self.leader.clock.choose_timestamp(self.last_cut, self.now_ms + self.wall_clock_offset_ms, self.now_ms);
        ensure(timestamp > self.last_cut + 1, "a cut reopened a closed time")?;
        self.last_cut = timestamp;
        self.leader.pacer.record_cut(
            self.get_committed_value(),
            self.leader.merger.get_median_upper(),
            10,
            self.now_ms,
        );
        if let Some(value) = self.leader.pacer.release_cuts(self.leader.merger.get_paced_upper(), self.now_ms) {
            self.clients[0].highest = self.clients[0].highest.max(value);
        }
        ensure(self.leader.pacer.get_deadline_ms().is_none_or(|deadline| deadline > self.now_ms), "a cut is overdue")
    }

    fn recover_register(&mut self, index: usize) {
        let mut value = self.get_committed_value();
        if self.registers[index].advance(OracleValue::default()).is_none() {
            if self.flaw == Some(Flaw::RecoverFromPeers) {
                let peers = self.registers.iter_mut().filter_map(|peer| peer.advance(OracleValue::default()));
                value = peers.max().unwrap_or(value);
            }
            self.registers[index].recover(value);
        }
    }

    /// Starts a round, or repeats the requests of the one in flight.
    fn send_requests(&mut self, index: usize) {
        let client = &mut self.clients[index];
        if client.round.is_none() {
            client.round_number += 1;
            client.round = Some((QuorumRound::new(REGISTER_COUNT), self.returned));
        }
        let (round, value) = (client.round_number, client.highest);
        self.messages.extend((0..REGISTER_COUNT).map(|register| Message::Request {
            client: index,
            register,
            round,
            value,
        }));
    }

    fn advance_view(&mut self, view: PartitionId) {
        self.uppers.insert(view, self.last_cut + 2);
        self.worker.advance_partition(view, self.last_cut + 2);
        self.worker.classify_partitions(&self.leader.pacer.get_pace(self.now_ms));
        self.messages.extend(self.worker.take_report().map(Message::Frontiers));
    }

    fn report_holds(&mut self, index: usize) -> Result<(), &'static str> {
        let client = &mut self.clients[index];
        let holds = client.holds.build_report(client.published);
        let held = client.transaction.as_ref().map(SnapshotHold::get_timestamp);
        let is_covered = held.is_none_or(|time| Retention::from_holds(holds.clone()).is_index_readable(time));
        self.messages.push(Message::Holds(index, holds));
        ensure(is_covered, "a summary omits a live hold")
    }

    fn deliver_message(&mut self, message: Message) -> Result<(), &'static str> {
        match message {
            Message::Request { client, register, round, value } => {
                let reply = self.registers[register].advance(value);
                self.messages.extend(reply.map(|value| Message::Reply { client, register, round, value }));
                Ok(())
            }
            Message::Reply { client, register, round, value } => self.handle_reply(client, register, round, value),
            Message::Frontiers(report) => {
                let is_exception = |view| report.exceptions.iter().any(|exception| exception.partition == view);
                let is_true = self.uppers.iter().all(|(view, upper)| is_exception(*view) || report.upper <= *upper);
                self.leader.merger.record_report(WORKER, report);
                ensure(is_true, "a report overstates an upper")
            }
            Message::Holds(client, holds) => {
                self.leader.leases.renew_lease(NodeId(client as u32), holds.clone(), self.now_ms);
                self.leader.leases.expire_leases(self.now_ms);
                if !self.leader.leases.are_holds_known() {
                    return Ok(());
                }
                let retention = Retention::from_holds(self.leader.leases.list_holds().map(|(_, hold)| hold));
                let is_kept = |hold: &Hold| retention.is_index_readable(hold.timestamp);
                ensure(retention.index_since <= self.returned.timestamp, "compaction passed the read timestamp")?;
                ensure(holds.iter().all(is_kept), "compaction passed a leased hold")
            }
        }
    }

    fn handle_reply(
        &mut self,
        index: usize,
        register: usize,
        round: u64,
        value: OracleValue,
    ) -> Result<(), &'static str> {
        let client = &mut self.clients[index];
        client.highest = client.highest.max(value);
        let is_current = round == client.round_number || self.flaw == Some(Flaw::AcceptOldReplies);
        let Some((quorum, required)) = client.round.as_mut().filter(|_| is_current) else { return Ok(()) };
        let result = match quorum.record_reply(register, value) {
            QuorumStep::Done(result) => result,
            QuorumStep::WriteBack(result) if self.flaw == Some(Flaw::SkipWriteBack) => result,
            QuorumStep::WriteBack(_) => {
                self.send_requests(index);
                return Ok(());
            }
            QuorumStep::Wait => return Ok(()),
        };
        ensure(result >= *required, "a read returned less than an earlier read or publication")?;
        ensure(result.timestamp <= self.last_cut + 1, "a read returned an uncommitted time")?;
        (client.round, client.published) = (None, result.timestamp);
        self.returned = self.returned.max(result);
        if index == 0 {
            self.leader.merger.classify_workers(&self.leader.pacer.get_pace(self.now_ms), result.timestamp);
        } else if self.random.random_ratio(1, 8) {
            client.transaction = Some(client.holds.hold_snapshot(result.timestamp));
        }
        self.completed_read_count += 1;
        Ok(())
    }
}

fn run_simulation(seed: u64, flaw: Option<Flaw>) -> Result<u64, &'static str> {
    let mut simulation = Simulation::new(seed, flaw);
    (0..20_000).try_for_each(|_| simulation.run_step())?;
    Ok(simulation.completed_read_count)
}

#[test]
fn no_schedule_violates_the_timeline() {
    for seed in 0..1000 {
        let read_count = run_simulation(seed, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        assert!(read_count > 100, "seed {seed} completed only {read_count} rounds");
    }
}

#[test]
fn each_flaw_is_detected() {
    for flaw in [Flaw::SkipWriteBack, Flaw::RecoverFromPeers, Flaw::AcceptOldReplies] {
        let violation = (0..5000).find_map(|seed| run_simulation(seed, Some(flaw)).err());
        assert_eq!(violation, Some("a read returned less than an earlier read or publication"), "{flaw:?}");
    }
}
