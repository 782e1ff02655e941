//! What a run observed. The records of several driver processes merge into one.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::freight::hash_values;
use crate::freight::reads::{ReadKeys, Statement};
use crate::freight::schedule::Schedule;
use crate::resources::RoleUsage;
use crate::{Mix, Profile};

/// The recorded latency of an error, a timeout or a skipped request.
pub(crate) const INFINITE_US: u64 = 3_600_000_000;
/// Further distinct messages are counted under one.
const MAX_MESSAGES: usize = 20;

/// A kind of latency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Measure {
    Dashboard,
    Joined,
    Pipelined,
    RoundTripStatement,
    SingleView,
    Analyst,
    WriteAcknowledged,
    WriteToProgress,
    NoiseFloor,
    SchedulerDelay,
    LaggingKeyed,
    LaggingScan,
    LaggingStale,
    Staleness,
    Disturbance,
}

/// A histogram of microseconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub(crate) struct Latencies(pub(crate) Histogram<u64>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new_with_max(2 * INFINITE_US, 2).expect("the bounds are valid"))
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(counts: Vec<(u64, u64)>) -> Self {
        let mut latencies = Self::default();
        counts.into_iter().for_each(|(value, count)| latencies.0.saturating_record_n(value, count));
        latencies
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Self {
        latencies.0.iter_recorded().map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}

/// A hash of a sequence of text values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Digest(pub(crate) u64);

impl Digest {
    pub(crate) fn extend<Value: AsRef<[u8]>>(self, values: impl IntoIterator<Item = Value>) -> Self {
        Self(values.into_iter().fold(self.0, |hash, value| {
            let bytes = value
                .as_ref()
                .iter()
                .fold(0xcbf2_9ce4_8422_2325, |hash: u64, byte| (hash ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3));
            hash_values(&[hash, bytes])
        }))
    }
}

/// A statement's result, to be recomputed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReadSample {
    pub(crate) timestamp: u64,
    pub(crate) statement: Statement,
    pub(crate) keys: ReadKeys,
    pub(crate) digest: Digest,
}

/// The acknowledgment of one batch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct BatchCommit {
    pub(crate) timestamp: u64,
    /// Whether an earlier attempt had an unknown outcome, and so may have applied the batch earlier.
    pub(crate) is_repeated: bool,
}

/// The batches of one writer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WriterHistory {
    /// Earlier batches were committed before the run.
    pub(crate) first_batch: u64,
    pub(crate) commits: Vec<BatchCommit>,
    /// Whether the batch after the last commit has an unknown outcome.
    pub(crate) is_incomplete: bool,
}

/// The content of a subscribed view over time, as the sum of its rows' digests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StreamHistory {
    pub(crate) view: usize,
    /// The sum from each timestamp onwards. The first entry is the snapshot.
    pub(crate) sums: Vec<(u64, u64)>,
    /// The last progress timestamp.
    pub(crate) upper: u64,
}

/// Counts messages, with a bound on the distinct ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MessageCounts(pub(crate) BTreeMap<String, u64>);

impl MessageCounts {
    pub(crate) fn add_message(&mut self, message: String, count: u64) {
        let is_listed = self.0.len() < MAX_MESSAGES || self.0.contains_key(&message);
        *self.0.entry(if is_listed { message } else { "others".into() }).or_default() += count;
    }

    pub(crate) fn get_total(&self) -> u64 {
        self.0.values().sum()
    }
}

/// The observations that only `--mix operations` has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OperationsRecord {
    /// The schedules of each writer in this run and all earlier ones, oldest first.
    pub(crate) schedules: BTreeMap<u64, Vec<Schedule>>,
    /// The streams that follow one key, each with that key.
    pub(crate) keyed_streams: Vec<(u16, StreamHistory)>,
}

/// The observations of one or several driver processes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunRecord {
    pub(crate) profile: Profile,
    pub(crate) latencies: BTreeMap<Measure, Latencies>,
    /// The dashboard and write latencies by the measured second in which they were scheduled.
    pub(crate) timeline: BTreeMap<(Measure, u64), Latencies>,
    /// The read transactions and the row changes that completed within the measured seconds.
    pub(crate) read_count: u64,
    pub(crate) change_count: u64,
    pub(crate) resume_count: u64,
    pub(crate) errors: MessageCounts,
    pub(crate) violations: MessageCounts,
    pub(crate) writers: BTreeMap<u64, WriterHistory>,
    pub(crate) samples: Vec<ReadSample>,
    pub(crate) streams: Vec<StreamHistory>,
    pub(crate) usage: BTreeMap<String, RoleUsage>,
    /// The resident memory of each local node every ten seconds.
    pub(crate) memory_mib: BTreeMap<String, Vec<u64>>,
    /// What a scenario observed.
    pub(crate) notes: MessageCounts,
    /// [`RunRecord::save`] encodes it separately.
    #[serde(skip)]
    pub(crate) operations: OperationsRecord,
}

impl RunRecord {
    pub(crate) fn new(profile: &Profile) -> Self {
        Self {
            profile: profile.clone(),
            latencies: BTreeMap::new(),
            timeline: BTreeMap::new(),
            read_count: 0,
            change_count: 0,
            resume_count: 0,
            errors: MessageCounts::default(),
            violations: MessageCounts::default(),
            writers: BTreeMap::new(),
            samples: Vec::new(),
            streams: Vec::new(),
            usage: BTreeMap::new(),
            memory_mib: BTreeMap::new(),
            notes: MessageCounts::default(),
            operations: OperationsRecord::default(),
        }
    }

    /// Records a request that was scheduled in `second`. `None` is a failure.
    pub(crate) fn record_latency(&mut self, measure: Measure, second: u64, latency: Option<Duration>) {
        let latency_us = latency.map_or(INFINITE_US, |latency| latency.as_micros() as u64);
        self.latencies.entry(measure).or_default().0.saturating_record(latency_us);
        match measure {
            Measure::Joined | Measure::Pipelined => self.record_latency(Measure::Dashboard, second, latency),
            Measure::Dashboard | Measure::WriteAcknowledged => {
                self.timeline.entry((measure, second)).or_default().0.saturating_record(latency_us);
            }
            _ => {}
        }
    }

    /// Adds the observations of another process of the same run.
    pub fn merge(&mut self, other: Self) -> anyhow::Result<()> {
        anyhow::ensure!(self.profile == other.profile, "the records come from different workload parameters");
        for (measure, latencies) in other.latencies {
            self.latencies.entry(measure).or_default().0 += latencies.0;
        }
        for (key, latencies) in other.timeline {
            self.timeline.entry(key).or_default().0 += latencies.0;
        }
        self.read_count += other.read_count;
        self.change_count += other.change_count;
        self.resume_count += other.resume_count;
        other.errors.0.into_iter().for_each(|(message, count)| self.errors.add_message(message, count));
        other.violations.0.into_iter().for_each(|(message, count)| self.violations.add_message(message, count));
        other.notes.0.into_iter().for_each(|(message, count)| self.notes.add_message(message, count));
        self.memory_mib.extend(other.memory_mib);
        self.writers.extend(other.writers);
        self.samples.extend(other.samples);
        self.streams.extend(other.streams);
        self.operations.schedules.extend(other.operations.schedules);
        self.operations.keyed_streams.extend(other.operations.keyed_streams);
        other.usage.into_iter().for_each(|(role, usage)| self.usage.entry(role).or_default().add_usage(usage));
        Ok(())
    }

    /// Writes the record to `path`. A second section follows only with `--mix operations`, so builds without that
    /// mix can exchange records of `--mix rollups` with this one.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let mut bytes = postcard::to_stdvec(self)?;
        if self.profile.mix == Mix::Operations {
            bytes.extend(postcard::to_stdvec(&self.operations)?);
        }
        std::fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Reads a record that [`RunRecord::save`] wrote.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let format_error = || format!("{} is no run record", path.display());
        let (mut record, remainder) = postcard::take_from_bytes::<Self>(&bytes).with_context(format_error)?;
        if !remainder.is_empty() {
            record.profile.mix = Mix::Operations;
            record.operations = postcard::from_bytes(remainder).with_context(format_error)?;
        }
        Ok(record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::profile::parse_profile;

    #[test]
    fn keys_without_a_shipment_are_encoded_as_the_dimension_id() {
        let keys = ReadKeys { dimension_id: 4999, shipment_id: 0 };
        assert_eq!(postcard::to_stdvec(&keys).unwrap(), postcard::to_stdvec(&4999u16).unwrap());
    }

    #[test]
    fn saved_records_keep_their_mix() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let [mut rollups, operations] = ["", "--mix=operations"].map(|flags| {
            RunRecord::new(&parse_profile(flags)).save(file.path()).unwrap();
            RunRecord::load(file.path()).unwrap()
        });
        assert_eq!((rollups.profile.mix, operations.profile.mix), (Mix::Rollups, Mix::Operations));
        assert!(rollups.merge(operations).is_err());
    }
}
