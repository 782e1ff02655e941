//! The subscribers. All check the order of their stream; sampled ones also keep its content.

use std::sync::Arc;
use std::time::{Duration, Instant};

use postgres_protocol::message::backend::Message;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::{RECONNECT_DELAY, Run};
use crate::freight::operations::Family;
use crate::freight::reads::format_subscription_source;
use crate::freight::views::{View, select_views};
use crate::freight::{hash_values, mix_bits};
use crate::record::{Digest, Measure, StreamHistory};
use crate::wire::{ServerError, parse_number};
use crate::{Mix, Profile};

/// The number of subscribers per process whose content and latency are recorded.
const SAMPLED_SUBSCRIBERS: usize = 16;
/// The number of views that have subscribers.
const SUBSCRIBED_VIEWS: usize = 110;
/// One subscriber in a hundred reconnects each second.
const MEAN_CONNECTION_SECONDS: f64 = 100.0;
/// The streams stay open this long after the last write is scheduled.
const DRAIN_TIME: Duration = Duration::from_secs(2);

/// Each progress timestamp with the time at which it arrived.
pub(super) type Arrivals = Vec<(u64, Instant)>;

pub(super) struct Subscriber {
    run: Arc<Run>,
    /// The key that the subscriber follows, or `None` for the whole view.
    key: Option<u16>,
    is_sampled: bool,
    progress_option: &'static str,
    history: StreamHistory,
    arrivals: Arrivals,
    /// The sum of the digests of all rows that a progress row has covered.
    sum: u64,
    /// The timestamp and the signed digest of each later row.
    pending: Vec<(u64, u64)>,
    /// The time of the snapshot, once the first progress row has named it.
    as_of: Option<u64>,
}

impl Subscriber {
    pub(super) fn new(run: Arc<Run>, view: usize, key: Option<u16>, is_sampled: bool) -> Self {
        let history = StreamHistory { view, ..StreamHistory::default() };
        Self {
            run,
            key,
            is_sampled,
            progress_option: "PROGRESS",
            history,
            arrivals: Vec::new(),
            sum: 0,
            pending: Vec::new(),
            as_of: None,
        }
    }

    fn has_snapshot(&self) -> bool {
        self.as_of.is_some_and(|as_of| self.history.upper > as_of)
    }

    pub(super) fn restart_from_snapshot(&mut self) {
        let view = self.history.view;
        let history = std::mem::replace(&mut self.history, StreamHistory { view, ..StreamHistory::default() });
        if !history.sums.is_empty() {
            let mut record = self.run.record.lock();
            match self.key {
                None => record.streams.push(history),
                Some(key) => record.operations.keyed_streams.push((key, history)),
            }
        }
        (self.sum, self.as_of) = (0, None);
    }

    pub(super) async fn follow_stream(&mut self, frontend: usize) -> anyhow::Result<()> {
        self.pending.clear();
        let mut connection = self.run.workload.target.connect(frontend).await?;
        let options = if self.has_snapshot() {
            self.run.record.lock().resume_count += 1;
            format!("(SNAPSHOT = false, {}) AS OF {}", self.progress_option, self.history.upper - 1)
        } else {
            self.restart_from_snapshot();
            format!("({})", self.progress_option)
        };
        let source = format_subscription_source(&self.run.workload.views[self.history.view], self.key);
        connection.queue_query(&format!("COPY (SUBSCRIBE {source} WITH {options}) TO STDOUT"))?;
        connection.flush().await?;
        let mut is_first_row = true;
        loop {
            match connection.receive().await? {
                Message::CopyData(body) => {
                    for line in body.data().split(|byte| *byte == b'\n').filter(|line| !line.is_empty()) {
                        self.handle_row(line, std::mem::take(&mut is_first_row))?;
                    }
                }
                Message::CopyDone => anyhow::bail!("the subscription ended"),
                _ => {}
            }
        }
    }

    fn handle_row(&mut self, line: &[u8], is_first_row: bool) -> anyhow::Result<()> {
        let mut values = line.split(|byte| *byte == b'\t');
        let timestamp: u64 = parse_number(values.next())?;
        let is_progress = values.next() == Some(b"t");
        if is_first_row && is_progress {
            self.as_of.get_or_insert(timestamp);
            return Ok(());
        }
        let last_timestamp = self.pending.last().map_or(self.history.upper, |(timestamp, _)| *timestamp);
        if is_first_row || timestamp < last_timestamp {
            self.run.record_violation(format!("a subscription delivered {timestamp} after {last_timestamp}"));
        }
        if is_progress {
            self.handle_progress(timestamp);
            return Ok(());
        }
        if self.pending.last().is_none_or(|(pending, _)| *pending != timestamp) {
            self.run.observe_timestamp(timestamp);
            self.pending.push((timestamp, 0));
        }
        if let Some((_, sum)) = self.pending.last_mut().filter(|_| self.is_sampled) {
            let diff: i64 = parse_number(values.next())?;
            *sum = sum.wrapping_add(Digest::default().extend(values).0.wrapping_mul(diff as u64));
        }
        Ok(())
    }

    fn handle_progress(&mut self, upper: u64) {
        let complete = self.pending.drain(..self.pending.partition_point(|(timestamp, _)| *timestamp < upper));
        self.history.upper = upper;
        self.run.observe_timestamp(upper);
        if self.is_sampled {
            if self.history.sums.is_empty() {
                self.history.sums.extend(self.as_of.map(|as_of| (as_of, 0)));
            }
            for (timestamp, sum) in complete {
                self.sum = self.sum.wrapping_add(sum);
                self.history.sums.push((timestamp, self.sum));
            }
            self.arrivals.push((upper, Instant::now()));
        }
    }
}

/// Returns whether the subscriber `index` is among those of [`Profile::keyed_subscriber_percent`].
fn has_progress_interval(profile: &Profile, index: usize) -> bool {
    (profile.subscribers - index) * 100 <= profile.subscribers * usize::from(profile.keyed_subscriber_percent)
}

/// Returns the view of the subscriber `index`, and whether it follows only one key.
fn choose_subscription(profile: &Profile, views: &[View], index: usize) -> (usize, bool) {
    let (ordinal, is_keyed) = match profile.mix {
        _ if has_progress_interval(profile, index) => (index, true),
        Mix::Rollups => (index, false),
        // A hash selects one of each pair, because an even --process-count gives a process indexes of one parity.
        Mix::Operations => (index / 2, mix_bits(index as u64 / 2) % 2 == index as u64 % 2),
    };
    let candidates = if is_keyed && profile.mix == Mix::Operations {
        select_views(views, |view| view.family.is_some_and(|family| family != Family::Shipment))
    } else {
        select_views(views, View::is_rollup)
    };
    // Each stride is coprime with the number of subscribed views of every profile.
    let stride = if is_keyed { 3 } else { 7 };
    let subscribed_count = SUBSCRIBED_VIEWS.min(candidates.len());
    (candidates[ordinal * stride % subscribed_count * candidates.len() / subscribed_count], is_keyed)
}

/// Follows one view until the run ends. `rank` counts the subscribers of this process.
pub(super) async fn run_subscriber(run: Arc<Run>, index: usize, rank: usize) -> Option<Arrivals> {
    let (profile, views) = (&run.workload.profile, &run.workload.views);
    let (view, is_keyed) = choose_subscription(profile, views, index);
    let mut random = SmallRng::seed_from_u64(hash_values(&[profile.seed, index as u64, 4]));
    let key = is_keyed.then(|| run.choose_key(views[view].key, random.random()));
    // An idle progress row once a second says nothing about the latency of a write.
    let has_interval = has_progress_interval(profile, index);
    let is_timed = rank < SAMPLED_SUBSCRIBERS && !has_interval;
    let is_among_last = index + SAMPLED_SUBSCRIBERS * run.options.process_count >= profile.subscribers;
    let mut subscriber = Subscriber::new(run.clone(), view, key, is_timed || (has_interval && is_among_last));
    if has_interval {
        subscriber.progress_option = "PROGRESS INTERVAL = '1s'";
    }
    let end = run.measured.end + DRAIN_TIME;
    tokio::time::sleep_until(run.started_at.into()).await;
    for frontend in (rank..).take_while(|_| Instant::now() < end) {
        let lifetime = Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() * MEAN_CONNECTION_SECONDS);
        let disconnect_at = run.find_next_storm().unwrap_or(end).min(Instant::now() + lifetime);
        let stream = tokio::time::timeout_at(disconnect_at.into(), subscriber.follow_stream(frontend));
        if let Ok(Err(error)) = stream.await {
            run.record_error(&error);
            if error.downcast_ref::<ServerError>().is_some_and(|error| error.state == "72000") {
                subscriber.restart_from_snapshot();
            }
            tokio::time::sleep(RECONNECT_DELAY).await;
        }
    }
    subscriber.restart_from_snapshot();
    is_timed.then_some(subscriber.arrivals)
}

/// Records, for each write, the time until one subscriber's first progress row after its timestamp.
pub(super) fn record_progress_latencies(run: &Run, arrivals: &Arrivals, writes: &[(Instant, u64)]) {
    for (scheduled_at, timestamp) in writes {
        let arrival = arrivals.get(arrivals.partition_point(|(upper, _)| upper <= timestamp));
        run.record_latency(Measure::WriteToProgress, *scheduled_at, arrival.map(|(_, arrived_at)| *arrived_at));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::freight::views::list_views;
    use crate::profile::parse_profile;

    #[test]
    fn half_of_the_operations_subscribers_follow_one_key() {
        let profile = parse_profile("--profile=host --mix=operations");
        let views = list_views(&profile);
        let subscriptions = (0..400).map(|index| choose_subscription(&profile, &views, index));
        let (keyed, whole): (Vec<_>, Vec<_>) = subscriptions.partition(|(_, is_keyed)| *is_keyed);
        assert_eq!((keyed.len(), whole.len()), (200, 200));
        assert_eq!([keyed, whole].map(|subscriptions| BTreeSet::from_iter(subscriptions).len()), [56, 110]);
    }

    #[test]
    fn most_tenfold_subscribers_follow_one_key_with_a_progress_interval() {
        let profile = parse_profile("--profile=tenfold");
        let views = list_views(&profile);
        let indexes = (0..profile.subscribers).filter(|index| has_progress_interval(&profile, *index));
        assert_eq!(indexes.filter(|index| choose_subscription(&profile, &views, *index).1).count(), 7600);
    }
}
