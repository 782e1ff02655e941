//! Wakes each subscriber at the publication that it waits for, and at no other.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Poll, Waker};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tidemark_repr::Timestamp;
use tidemark_timeline::OracleValue;
use tokio::sync::watch;

#[derive(Default)]
struct TimerState {
    published: Timestamp,
    next_id: u64,
    /// At most one entry for each alarm, by its time and its id.
    wakers: BTreeMap<(Timestamp, u64), Arc<AtomicWaker>>,
}

/// The alarms of one frontend.
#[derive(Clone, Default)]
pub struct PublicationTimer(Arc<Mutex<TimerState>>);

impl PublicationTimer {
    /// Starts a task on the current runtime that follows `published`.
    pub fn start(published: watch::Receiver<OracleValue>) -> Self {
        let timer = Self::default();
        tidemark_runtime::spawn(Self::follow_publications(Arc::downgrade(&timer.0), published));
        timer
    }

    async fn follow_publications(state: Weak<Mutex<TimerState>>, mut published: watch::Receiver<OracleValue>) {
        published.mark_changed();
        while published.changed().await.is_ok()
            && let Some(state) = state.upgrade()
        {
            let timestamp = published.borrow_and_update().timestamp;
            Self(state).record_publication(timestamp);
        }
    }

    /// Wakes the tasks whose alarms are at or before `timestamp`.
    pub fn record_publication(&self, timestamp: Timestamp) {
        let due_wakers = {
            let mut state = self.0.lock();
            state.published = timestamp;
            Vec::from_iter(state.wakers.extract_if(..=(timestamp, u64::MAX), |_, _| true))
        };
        due_wakers.into_iter().for_each(|(_, waker)| waker.wake());
    }

    /// Creates an alarm that is not set.
    pub fn create_alarm(&self) -> Arc<Alarm> {
        let mut state = self.0.lock();
        state.next_id += 1;
        Arc::new(Alarm { timer: self.clone(), id: state.next_id, time: AtomicU64::new(0), waker: Arc::default() })
    }
}

/// Wakes one task once. The task must set it again after every wake-up.
pub struct Alarm {
    timer: PublicationTimer,
    id: u64,
    /// The alarm is set while this is not published. It changes only under the timer's lock.
    time: AtomicU64,
    waker: Arc<AtomicWaker>,
}

impl Alarm {
    /// Selects the task to wake.
    pub fn register_waker(&self, waker: &Waker) {
        self.waker.register(waker);
    }

    /// Wakes the task now.
    pub fn wake_task(&self) {
        self.waker.wake();
    }

    /// Wakes the task no later than at the publication of `timestamp`, which may be past.
    pub fn wake_at(&self, timestamp: Timestamp) {
        if self.poll_publication(timestamp).is_ready() {
            self.wake_task();
        }
    }

    /// Is ready if `timestamp` is published. Otherwise the task is woken no later than at its publication.
    pub fn poll_publication(&self, timestamp: Timestamp) -> Poll<()> {
        if timestamp == Timestamp::MAX {
            return Poll::Pending;
        }
        let mut state = self.timer.0.lock();
        if timestamp <= state.published {
            return Poll::Ready(());
        }
        let previous_time = self.time.load(Ordering::Relaxed);
        if previous_time <= state.published || timestamp < previous_time {
            let waker = state.wakers.remove(&(previous_time, self.id)).unwrap_or_else(|| self.waker.clone());
            state.wakers.insert((timestamp, self.id), waker);
            self.time.store(timestamp, Ordering::Relaxed);
        }
        Poll::Pending
    }

    /// Waits until `timestamp` is published. Cancel safe.
    pub async fn wait_until_published(&self, timestamp: Timestamp) {
        poll_fn(|context| {
            self.register_waker(context.waker());
            self.poll_publication(timestamp)
        })
        .await
    }
}

impl Drop for Alarm {
    fn drop(&mut self) {
        // The waker is dropped outside the lock, because that can drop a task with another alarm.
        let _waker = self.timer.0.lock().wakers.remove(&(*self.time.get_mut(), self.id));
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::sync::atomic::AtomicBool;
    use std::task::Wake;

    use super::*;

    /// A task that only records its wake-up.
    #[derive(Default)]
    pub struct WakeFlag(AtomicBool);

    impl Wake for WakeFlag {
        fn wake(self: Arc<Self>) {
            self.0.store(true, Ordering::Relaxed);
        }
    }

    impl WakeFlag {
        /// Returns whether the task was woken since the last call, and registers it with `alarm` again.
        pub fn take_wakeup(self: &Arc<Self>, alarm: &Alarm) -> bool {
            alarm.register_waker(&self.clone().into());
            self.0.swap(false, Ordering::Relaxed)
        }
    }

    #[test]
    fn an_alarm_wakes_its_task_once_at_its_earliest_time() {
        let (timer, flag) = (PublicationTimer::default(), Arc::<WakeFlag>::default());
        let alarm = timer.create_alarm();
        flag.take_wakeup(&alarm);
        [30, 20, 40].into_iter().for_each(|timestamp| alarm.wake_at(timestamp));
        let wakeups = [19, 20, 30, 40].map(|timestamp| {
            timer.record_publication(timestamp);
            flag.take_wakeup(&alarm)
        });
        assert_eq!(wakeups, [false, true, false, false]);
        alarm.wake_at(40);
        assert!(flag.take_wakeup(&alarm));
        alarm.wake_at(50);
        drop(alarm);
        assert!(timer.0.lock().wakers.is_empty());
    }
}
