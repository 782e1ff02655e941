//! The client's side of [idle sets](tidemark_protocol::stream#idle-streams), and the readers that sleep on them.
//!
//! A reader *sleeps* once all its sources are in idle sets and it has processed every update. The sleeping readers of the
//! same sets have one *shared upper*: the least upper of those sets. A cut visits each shared upper, and none of its readers.
//!
//! **Invariant:** no sleeping reader has an update below its shared upper that it has not processed. A worker takes a stream
//! out of its set before the set passes an update of that stream. That message, like any other that names the stream and like
//! the end of the stream, wakes the reader before the next advance of the set is applied.
//!
//! A reader can have a *deadline*, such as the next change of a temporal filter. Its shared upper stops there until it has woken.
//!
//! A consumer's lock is taken before that of the [`ConsumerRegistry`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::task::Waker;

use parking_lot::Mutex;
use tidemark_repr::Timestamp;
use tidemark_repr::hash::HashMap;
use tidemark_timeline::Pace;

use super::consumer::Consumer;

/// The reader of a stream that can sleep. All calls for the streams of one client are serialized, and must not use a stream.
pub trait IdleReader: Send + Sync {
    /// Returns whether the reader may begin or continue to sleep. See [`super::StreamClient::set_idle_limit`].
    fn may_sleep(&self) -> bool;
    /// The reader's upper is from now on the shared upper `id`, which is at `upper`.
    fn follow_shared_upper(&self, id: u64, upper: Timestamp);
    /// Moves the shared upper `id` for all its readers. Only one of them is called.
    fn advance_shared_upper(&self, id: u64, upper: Timestamp);
    /// The reader stays at `upper`, where its next advance begins.
    fn leave_shared_upper(&self, id: u64, upper: Timestamp);
}

#[derive(Default)]
struct IdleSet {
    upper: Timestamp,
    member_count: usize,
    /// The streams whose readers are awake, and so receive each advance.
    awake_ids: BTreeSet<u64>,
    shared_upper_ids: BTreeSet<u64>,
}

/// A reader with its consumer and its deadline.
type SleepingReader = (Weak<Consumer>, Arc<dyn IdleReader>, Timestamp);

struct SharedUpper {
    /// Ascending and distinct.
    set_ids: Vec<u64>,
    upper: Timestamp,
    /// `upper` at the previous check.
    checked_upper: Timestamp,
    /// By the id of their consumer. There is at least one.
    readers: BTreeMap<u64, SleepingReader>,
    /// The deadline of each reader, with the id of its consumer.
    deadlines: BTreeSet<(Timestamp, u64)>,
}

/// A stream's membership in an idle set. Its reader must be awake when it is dropped.
pub(super) struct Membership {
    registry: Arc<Mutex<ConsumerRegistry>>,
    set_id: u64,
    stream_id: u64,
}

impl Membership {
    /// Adds the stream to the set, which is created at `upper` if it has no member.
    pub fn new(registry: &Arc<Mutex<ConsumerRegistry>>, set_id: u64, stream_id: u64, upper: Timestamp) -> Self {
        let mut state = registry.lock();
        let set = state.sets.entry(set_id).or_insert_with(|| IdleSet { upper, ..IdleSet::default() });
        set.member_count += 1;
        set.awake_ids.insert(stream_id);
        Self { registry: registry.clone(), set_id, stream_id }
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        let mut registry = self.registry.lock();
        let set = registry.get_set(self.set_id);
        assert!(set.awake_ids.remove(&self.stream_id), "a stream of a sleeping reader has left its idle set");
        set.member_count -= 1;
        if set.member_count == 0 {
            registry.sets.remove(&self.set_id);
        }
    }
}

/// The consumers of one client, and the idle sets of their streams.
#[derive(Default)]
pub(super) struct ConsumerRegistry {
    awake_consumers: BTreeMap<u64, Weak<Consumer>>,
    sets: HashMap<u64, IdleSet>,
    shared_uppers: BTreeMap<u64, SharedUpper>,
    /// By their `set_ids`.
    shared_upper_ids: HashMap<Vec<u64>, u64>,
    /// The shared uppers that have stopped at a deadline.
    stopped_ids: BTreeSet<u64>,
    /// No shared upper passes it.
    limit: Option<Timestamp>,
    reviewed_version: u64,
    last_id: u64,
}

impl ConsumerRegistry {
    fn get_set(&mut self, set_id: u64) -> &mut IdleSet {
        self.sets.get_mut(&set_id).expect("a set outlives its members")
    }

    /// Returns the id of the new `consumer`.
    pub fn add_consumer(&mut self, consumer: Weak<Consumer>) -> u64 {
        self.last_id += 1;
        self.awake_consumers.insert(self.last_id, consumer);
        self.last_id
    }

    pub fn get_set_upper(&self, membership: &Membership) -> Timestamp {
        self.sets[&membership.set_id].upper
    }

    pub fn get_shared_upper(&self, id: u64) -> Timestamp {
        self.shared_uppers[&id].upper
    }

    fn compute_upper(&self, set_ids: &[u64]) -> Timestamp {
        let uppers = set_ids.iter().map(|set_id| self.sets[set_id].upper);
        uppers.min().expect("a sleeping reader has a source").min(self.limit.unwrap_or(Timestamp::MAX))
    }

    fn update_shared_upper(&mut self, id: u64) {
        let upper = self.compute_upper(&self.shared_uppers[&id].set_ids);
        let shared = self.shared_uppers.get_mut(&id).expect("the shared upper exists");
        let (deadline, _) = *shared.deadlines.first().expect("a shared upper has a reader");
        self.stopped_ids.extend((deadline < upper).then_some(id));
        if shared.upper < upper.min(deadline) {
            shared.upper = upper.min(deadline);
            shared.readers.values().take(1).for_each(|(_, reader, _)| reader.advance_shared_upper(id, shared.upper));
        }
    }

    /// Wakes the readers at whose deadlines shared uppers have stopped, and lets those continue. It must follow
    /// [`Self::advance_set`] and [`Self::set_limit`], under no lock.
    pub fn pass_deadlines(registry: &Mutex<Self>) {
        let take_stopped_upper = || {
            let mut registry = registry.lock();
            let id = registry.stopped_ids.pop_first()?;
            let consumers = registry.shared_uppers.get(&id).into_iter().flat_map(|shared| {
                let deadlines = shared.deadlines.range(..=(shared.upper, u64::MAX));
                deadlines.filter_map(|(_, consumer_id)| shared.readers[consumer_id].0.upgrade())
            });
            Some((id, Vec::from_iter(consumers)))
        };
        while let Some((id, consumers)) = take_stopped_upper() {
            consumers.iter().filter_map(|consumer| consumer.lock().wake_reader()).for_each(Waker::wake);
            let mut registry = registry.lock();
            if registry.shared_uppers.contains_key(&id) {
                registry.update_shared_upper(id);
            }
        }
    }

    /// Moves the set and its shared uppers, and returns the streams that must be told.
    pub fn advance_set(&mut self, set_id: u64, upper: Timestamp) -> impl Iterator<Item = u64> {
        if let Some(set) = self.sets.get_mut(&set_id).filter(|set| set.upper < upper) {
            set.upper = upper;
            Vec::from_iter(set.shared_upper_ids.iter().copied())
                .into_iter()
                .for_each(|id| self.update_shared_upper(id));
        }
        self.sets.get(&set_id).into_iter().flat_map(|set| set.awake_ids.iter().copied())
    }

    pub fn set_limit(&mut self, limit: Timestamp) {
        self.limit = Some(limit);
        Vec::from_iter(self.shared_uppers.keys().copied()).into_iter().for_each(|id| self.update_shared_upper(id));
    }

    /// Lists the sleeping consumers that must wake, unless it has done so for `version`.
    pub fn review_readers(&mut self, version: u64) -> Vec<Arc<Consumer>> {
        if std::mem::replace(&mut self.reviewed_version, version) == version {
            return Vec::new();
        }
        let readers = self.shared_uppers.values().flat_map(|shared| shared.readers.values());
        readers.filter(|(_, reader, _)| !reader.may_sleep()).filter_map(|(consumer, ..)| consumer.upgrade()).collect()
    }

    /// Puts the `reader` of a consumer to sleep, unless the shared upper is outside of `idle_uppers`, which end at the deadline.
    /// Returns the id of that upper.
    pub fn start_sleep(
        &mut self,
        consumer_id: u64,
        memberships: &[&Membership],
        reader: &Arc<dyn IdleReader>,
        idle_uppers: Range<Timestamp>,
    ) -> Option<u64> {
        let set_ids = Vec::from_iter(BTreeSet::from_iter(memberships.iter().map(|membership| membership.set_id)));
        let existing_upper = self.shared_upper_ids.get(&set_ids).map(|id| self.get_shared_upper(*id));
        let upper = self.compute_upper(&set_ids);
        if existing_upper.is_some_and(|existing| existing != upper)
            || !idle_uppers.contains(&upper)
            || !reader.may_sleep()
        {
            return None;
        }
        self.last_id += 1;
        let id = *self.shared_upper_ids.entry(set_ids.clone()).or_insert(self.last_id);
        for membership in memberships {
            let set = self.get_set(membership.set_id);
            set.awake_ids.remove(&membership.stream_id);
            set.shared_upper_ids.insert(id);
        }
        let consumer = self.awake_consumers.remove(&consumer_id).expect("the consumer is awake");
        let new_upper =
            SharedUpper { set_ids, upper, checked_upper: 0, readers: BTreeMap::new(), deadlines: BTreeSet::new() };
        let shared = self.shared_uppers.entry(id).or_insert(new_upper);
        shared.readers.insert(consumer_id, (consumer, reader.clone(), idle_uppers.end));
        shared.deadlines.insert((idle_uppers.end, consumer_id));
        reader.follow_shared_upper(id, upper);
        Some(id)
    }

    /// Reverses the [`Self::start_sleep`] that has returned `id`.
    pub fn end_sleep(&mut self, consumer_id: u64, memberships: &[&Membership], id: u64) {
        let shared = self.shared_uppers.get_mut(&id).expect("a shared upper outlives its readers");
        let (consumer, reader, deadline) = shared.readers.remove(&consumer_id).expect("the consumer sleeps");
        shared.deadlines.remove(&(deadline, consumer_id));
        reader.leave_shared_upper(id, shared.upper);
        self.awake_consumers.insert(consumer_id, consumer);
        let is_unused = shared.readers.is_empty();
        if is_unused {
            self.shared_upper_ids.remove(&shared.set_ids);
            self.shared_uppers.remove(&id);
        }
        for membership in memberships {
            let set = self.get_set(membership.set_id);
            set.awake_ids.insert(membership.stream_id);
            if is_unused {
                set.shared_upper_ids.remove(&id);
            }
        }
    }

    /// Adds the consumers whose sources need a check to `consumers`. Unless `includes_all`, it omits the sleeping ones
    /// whose shared upper keeps up with `pace`.
    pub fn list_checked_consumers(&mut self, pace: &Pace, includes_all: bool, consumers: &mut Vec<Arc<Consumer>>) {
        self.awake_consumers
            .retain(|_, consumer| consumer.upgrade().map(|consumer| consumers.push(consumer)).is_some());
        for shared in self.shared_uppers.values_mut() {
            let is_unchanged = std::mem::replace(&mut shared.checked_upper, shared.upper) == shared.upper;
            if includes_all || shared.upper <= if is_unchanged { pace.latest } else { pace.overdue } {
                consumers.extend(shared.readers.values().filter_map(|(consumer, ..)| consumer.upgrade()));
            }
        }
    }
}
