//! Distributes the changes of one stream among its subscribers by key. It does no I/O and reads no clock.
//!
//! # Invariant
//!
//! The queue of a member has exactly those updates, from the router's upper when it joined to the member's own upper,
//! that the member has not taken and that are errors or have one of its keys. An attached member's upper is the router's.
//! A detached one keeps the upper at which it was detached.
//!
//! An advance costs a member nothing unless it has the member's rows, or the member waits for its upper.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::Poll;

use tidemark_protocol::stream::WINDOW_BYTES;
use tidemark_repr::hash::HashMap;
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::{Key, KeyPacker, RowBatch, RowBatchBuilder, Timestamp, UpdateBatch, planted};

use super::alarm::Alarm;

/// Each list of key columns costs one probe per row.
const MAX_INDEX_COUNT: usize = 8;

/// The rows that a member receives.
#[derive(Clone, Debug)]
pub struct KeyFilter {
    /// Every row stores these columns. Without any, all rows have the empty key.
    pub columns: Vec<usize>,
    /// Distinct keys of `columns`.
    pub keys: Vec<Key>,
}

/// Identifies a member of one [`Router`].
pub type MemberId = u64;

struct Member {
    filter: Arc<KeyFilter>,
    alarm: Arc<Alarm>,
    /// Ascending by timestamp. It can end with updates at or above the member's upper.
    batches: VecDeque<UpdateBatch>,
    queued_bytes: usize,
    memory: MemoryReservation,
    detached_upper: Option<Timestamp>,
    /// The key of the member in [`Router::awaited_uppers`].
    awaited_upper: Timestamp,
}

impl Member {
    /// Queues `batch`, or detaches the member at `upper` if it has no room.
    fn push_batch(&mut self, batch: &UpdateBatch, upper: Timestamp) {
        if self.detached_upper.is_some() {
            return;
        }
        let queued_bytes = self.queued_bytes + measure_batch(batch);
        if queued_bytes > WINDOW_BYTES as usize || !self.memory.try_grow_backlog(queued_bytes) {
            metrics::counter!("tidemark_sql_subscriptions_detached_total").increment(1);
            return self.detach_at(upper);
        }
        if self.batches.is_empty() {
            self.alarm.wake_at(batch.timestamp + 1);
        }
        self.queued_bytes = queued_bytes;
        self.batches.push_back(batch.clone());
    }

    fn detach_at(&mut self, upper: Timestamp) {
        self.detached_upper.get_or_insert(upper);
        self.alarm.wake_task();
    }

    fn take_batches(&mut self, upper: Timestamp) -> Vec<UpdateBatch> {
        let batch_count = self.batches.partition_point(|batch| batch.timestamp < upper);
        let batches: Vec<_> = self.batches.drain(..batch_count).collect();
        self.queued_bytes -= batches.iter().map(measure_batch).sum::<usize>();
        self.memory.resize(self.queued_bytes).expect("the reservation covers the queue");
        batches
    }
}

fn measure_batch(batch: &UpdateBatch) -> usize {
    size_of::<UpdateBatch>() + batch.get_byte_size()
}

/// The members of one key.
#[derive(Default)]
struct KeyGroup {
    members: Vec<MemberId>,
    /// The key's rows in the batch that is being routed.
    rows: RowBatchBuilder,
}

/// The members of one stream, and the updates that they have not taken.
#[derive(Default)]
pub struct Router {
    upper: Timestamp,
    is_closed: bool,
    next_id: MemberId,
    members: HashMap<MemberId, Member>,
    /// The groups of each list of key columns.
    indexes: BTreeMap<Vec<usize>, HashMap<Key, KeyGroup>>,
    /// The members that wait for an upper which is published already.
    awaited_uppers: BTreeMap<(Timestamp, MemberId), Arc<Alarm>>,
    packer: KeyPacker,
}

impl Router {
    /// Creates the router of a stream whose first updates are at or above `upper`.
    pub fn new(upper: Timestamp) -> Self {
        Self { upper, ..Self::default() }
    }

    /// Returns the first time whose updates may not have been routed.
    pub fn get_upper(&self) -> Timestamp {
        self.upper
    }

    pub fn get_member_count(&self) -> usize {
        self.members.len()
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// Adds a member that receives the updates from the router's upper on, unless it is closed or has too many indexes.
    pub fn add_member(&mut self, filter: Arc<KeyFilter>, alarm: Arc<Alarm>) -> Option<MemberId> {
        if self.is_closed || (self.indexes.len() == MAX_INDEX_COUNT && !self.indexes.contains_key(&filter.columns)) {
            return None;
        }
        self.next_id += 1;
        let index = self.indexes.entry(filter.columns.clone()).or_default();
        filter.keys.iter().for_each(|key| index.entry(key.clone()).or_default().members.push(self.next_id));
        let (batches, memory) = Default::default();
        let member = Member { filter, alarm, batches, queued_bytes: 0, memory, detached_upper: None, awaited_upper: 0 };
        self.members.insert(self.next_id, member);
        Some(self.next_id)
    }

    pub fn remove_member(&mut self, id: MemberId) {
        let Member { filter, awaited_upper, .. } = self.members.remove(&id).expect("the member exists");
        self.awaited_uppers.remove(&(awaited_upper, id));
        let Some(index) = self.indexes.get_mut(&filter.columns) else { return };
        for key in &filter.keys {
            let members = &mut index.get_mut(key).expect("each key of a member has a group").members;
            members.retain(|member| *member != id);
            if members.is_empty() {
                index.remove(key);
            }
        }
        if index.is_empty() {
            self.indexes.remove(&filter.columns);
        }
    }

    /// Routes `batches`, which are all updates from the router's upper to `upper`. Returns the size of the rows that no
    /// member has received.
    pub fn push_advance<'a>(&mut self, batches: impl Iterator<Item = &'a UpdateBatch>, upper: Timestamp) -> usize {
        let mut unrouted_bytes = 0;
        for batch in batches {
            assert!((self.upper..upper).contains(&batch.timestamp), "a batch at {} is out of order", batch.timestamp);
            unrouted_bytes += batch.rows.get_byte_size().saturating_sub(self.route_rows(batch));
            if !batch.errors.is_empty() && !planted::is_active("unrouted-errors") {
                let errors = UpdateBatch { rows: RowBatch::default(), ..batch.clone() };
                self.members.values_mut().for_each(|member| member.push_batch(&errors, self.upper));
            }
        }
        self.upper = upper;
        self.awaited_uppers.extract_if(..=(upper, MemberId::MAX), |_, _| true).for_each(|(_, alarm)| alarm.wake_task());
        unrouted_bytes
    }

    /// Returns the size of the rows that have a member.
    fn route_rows(&mut self, batch: &UpdateBatch) -> usize {
        let mut routed_bytes = 0;
        let mut deliver_rows = |group: &KeyGroup, rows: RowBatch| {
            routed_bytes += rows.get_byte_size();
            let batch = UpdateBatch::new(batch.timestamp, rows);
            for id in &group.members {
                self.members.get_mut(id).expect("a group lists only members").push_batch(&batch, self.upper);
            }
        };
        let mut changed_keys = Vec::new();
        for (columns, index) in self.indexes.iter_mut().filter(|_| !batch.rows.is_empty()) {
            if columns.is_empty() {
                // The copy keeps a queue from pinning the connection's receive buffer.
                index.values().for_each(|group| deliver_rows(group, batch.rows.copy_unshared()));
                continue;
            }
            for (row, diff) in &batch.rows {
                let key = self.packer.pack_columns(row, columns);
                if let Some(group) = index.get_mut(key) {
                    changed_keys.extend(group.rows.is_empty().then(|| Key::from_bytes(key)));
                    group.rows.push(row, diff);
                }
            }
            for key in changed_keys.drain(..) {
                let group = index.get_mut(&key).expect("a changed key has a group");
                let rows = std::mem::take(&mut group.rows).finish();
                deliver_rows(group, rows);
            }
        }
        routed_bytes
    }

    /// Detaches all members, and refuses further ones.
    pub fn close_stream(&mut self) {
        self.is_closed = true;
        self.members.values_mut().for_each(|member| member.detach_at(self.upper));
    }

    /// Returns the updates of the member `id` from `lower` to its upper, and that upper, once `due_time` or the time after
    /// one of them is complete and published. Until then it sets the member's alarm. `due_time` must exceed `lower`.
    ///
    /// A detached member gets its updates at once, and then `None`.
    pub fn poll_updates(
        &mut self,
        id: MemberId,
        lower: Timestamp,
        due_time: Timestamp,
    ) -> Poll<Option<(Vec<UpdateBatch>, Timestamp)>> {
        assert!(lower < due_time, "the due time {due_time} does not exceed the lower {lower}");
        let member = self.members.get_mut(&id).expect("the member exists");
        if member.batches.front().is_some_and(|batch| batch.timestamp < lower) {
            member.take_batches(lower);
        }
        if let Some(upper) = member.detached_upper {
            return Poll::Ready((lower < upper).then(|| (member.take_batches(upper), upper)));
        }
        let due_time = member.batches.front().map_or(due_time, |batch| due_time.min(batch.timestamp + 1));
        std::task::ready!(member.alarm.poll_publication(due_time));
        if due_time <= self.upper {
            return Poll::Ready(Some((member.take_batches(self.upper), self.upper)));
        }
        self.awaited_uppers.remove(&(std::mem::replace(&mut member.awaited_upper, due_time), id));
        self.awaited_uppers.insert((due_time, id), member.alarm.clone());
        Poll::Pending
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tidemark_repr::{Datum, Row, SqlError};

    use super::*;
    use crate::subscribe::alarm::PublicationTimer;
    use crate::subscribe::alarm::tests::WakeFlag;

    /// Selects the rows whose first column is one of `keys`, or all rows.
    fn build_filter(keys: Option<&[i64]>) -> Arc<KeyFilter> {
        Arc::new(match keys {
            Some(keys) => {
                KeyFilter { columns: vec![0], keys: keys.iter().map(|key| Key::pack([Datum::Int(*key)])).collect() }
            }
            None => KeyFilter { columns: Vec::new(), keys: vec![Key::pack([])] },
        })
    }

    fn build_batch(timestamp: Timestamp, keys: &[i64], payload: &str) -> UpdateBatch {
        let rows = keys.iter().map(|key| (Row::pack([Datum::Int(*key), Datum::Text(payload)]), 1));
        UpdateBatch::new(timestamp, rows.collect())
    }

    fn list_changes(batches: &[UpdateBatch]) -> impl Iterator<Item = (Timestamp, i64)> {
        batches.iter().flat_map(|batch| {
            batch.rows.iter().map(|(row, _)| match row.get_datum(0) {
                Datum::Int(key) => (batch.timestamp, key),
                datum => panic!("{datum:?} is no key"),
            })
        })
    }

    #[test]
    fn a_member_wakes_only_for_its_rows_errors_and_due_time() {
        let (timer, flag, mut router) = (PublicationTimer::default(), Arc::<WakeFlag>::default(), Router::new(1));
        let alarm = timer.create_alarm();
        let id = router.add_member(build_filter(Some(&[7])), alarm.clone()).unwrap();
        flag.take_wakeup(&alarm);
        let (mut lower, mut wakeup_times) = (1, Vec::new());
        assert!(router.poll_updates(id, lower, 71).is_pending());
        for timestamp in (10..80).step_by(10) {
            let mut batch = build_batch(timestamp, &[if timestamp == 20 { 7 } else { 8 }], "");
            batch.errors.extend((timestamp == 50).then(|| (SqlError::internal("failed"), 1)));
            router.push_advance([&batch].into_iter(), timestamp + 2);
            assert!(!flag.take_wakeup(&alarm), "the member wakes before the publication of {timestamp}");
            timer.record_publication(timestamp + 1);
            if flag.take_wakeup(&alarm) {
                wakeup_times.push(timestamp);
                let Poll::Ready(Some((_, upper))) = router.poll_updates(id, lower, 71) else { panic!("no updates") };
                lower = upper;
                assert!(router.poll_updates(id, lower, 71.max(lower + 1)).is_pending());
            }
        }
        assert_eq!(wakeup_times, [20, 50, 70]);
    }

    #[test]
    fn a_full_queue_detaches_only_its_member_at_a_complete_time() {
        let (timer, mut router) = (PublicationTimer::default(), Router::new(1));
        timer.record_publication(100);
        let [slow, idle] =
            [None, Some(&[9][..])].map(|keys| router.add_member(build_filter(keys), timer.create_alarm()));
        let payload = "x".repeat(WINDOW_BYTES as usize * 3 / 10);
        for timestamp in [10, 20, 30] {
            let batch = build_batch(timestamp, &[1], &payload);
            router.push_advance([&batch, &batch].into_iter(), timestamp + 2);
        }
        let Poll::Ready(Some((batches, 12))) = router.poll_updates(slow.unwrap(), 1, 50) else { panic!("no updates") };
        assert_eq!(Vec::from_iter(list_changes(&batches)), [(10, 1); 2]);
        assert_eq!(router.poll_updates(slow.unwrap(), 12, 50), Poll::Ready(None));
        assert_eq!(router.poll_updates(idle.unwrap(), 1, 2), Poll::Ready(Some((Vec::new(), 32))));
    }

    proptest! {
        /// Each step advances either the stream, with some changed keys, or the oracle. The member polls only when it is woken.
        #[test]
        fn a_member_receives_exactly_its_changes_from_its_lower(
            steps in prop::collection::vec(prop::option::of(prop::collection::vec(0..5i64, 0..4)), 0..40),
            keys in prop::option::of(prop::sample::subsequence(vec![0i64, 1, 2, 3], 0..3)),
            first_lower in 1..20u64,
        ) {
            let (timer, flag, mut router) = (PublicationTimer::default(), Arc::<WakeFlag>::default(), Router::new(1));
            let alarm = timer.create_alarm();
            let other = router.add_member(build_filter(Some(&[1])), timer.create_alarm()).unwrap();
            let id = router.add_member(build_filter(keys.as_deref()), alarm.clone()).unwrap();
            router.remove_member(other);
            flag.take_wakeup(&alarm);
            let (mut lower, mut published, mut received, mut sent) = (first_lower, 0, Vec::new(), Vec::new());
            for step in steps.into_iter().chain(vec![None; 50]) {
                if let Some(changed_keys) = step {
                    sent.push(build_batch(router.get_upper(), &changed_keys, ""));
                    router.push_advance(sent.last().into_iter(), router.get_upper() + 2);
                } else {
                    published += 2;
                    timer.record_publication(published);
                }
                let is_woken = flag.take_wakeup(&alarm);
                while is_woken && let Poll::Ready(updates) = router.poll_updates(id, lower, Timestamp::MAX) {
                    let (batches, upper) = updates.unwrap();
                    received.extend(list_changes(&batches));
                    lower = upper;
                }
            }
            let is_expected = |(time, key): &(_, i64)| *time >= first_lower && keys.iter().all(|keys| keys.contains(key));
            // The rows of one timestamp have no order.
            prop_assert!(received.is_sorted_by_key(|(time, _)| *time));
            let mut expected = Vec::from_iter(list_changes(&sent).filter(is_expected));
            [&mut received, &mut expected].into_iter().for_each(|changes| changes.sort());
            prop_assert_eq!(received, expected);
            router.remove_member(id);
            prop_assert!(router.indexes.is_empty() && router.awaited_uppers.is_empty());
        }
    }
}
