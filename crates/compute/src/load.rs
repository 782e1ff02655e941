//! Measures the cost and the hot keys of one partition, from which the coordinator splits and places views.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidemark_expr::{HashTest, Mfp, RouteId};
use tidemark_protocol::load::{PartitionLoad, SAMPLE_INTERVAL, ViewStatistics};
use tidemark_repr::{KeyPacker, PartitionId, RowBatch, SqlError, Timestamp, hash_key};

/// The cost is the median of this many samples, which ignores a bulk load or a burst of two seconds.
const SAMPLE_COUNT: usize = 5;
/// A partition that has advanced by less than this fraction of an interval counts as having advanced that far. It is in
/// the middle of a long step, whose cost is not known yet.
const MIN_PROGRESS_DIVISOR: u64 = 8;
/// One of this many input rows is hashed. An odd number samples retractions and insertions alike.
const KEY_SAMPLING_STRIDE: u64 = 31;
/// A key is hot from this fraction of a partition's input, at which it makes that a quarter larger than the others.
const HOT_SHARE_DIVISOR: u64 = 5;
/// A key with fewer samples may have that share by chance.
const MIN_HOT_SAMPLE_COUNT: u64 = 16;

/// A lower utilization is reported as none.
const MIN_REPORTED_PERCENT: u8 = 20;

/// A route, and the columns that have its key in the rows of one source.
pub(crate) type RoutedKey = (RouteId, Vec<usize>);

/// Returns the key by which the source with `mfp` selects its rows, if a plan could spread its hot values.
pub(crate) fn find_routed_key(mfp: &Mfp) -> Option<RoutedKey> {
    mfp.list_hash_tests().find_map(|(_, columns, test)| {
        let HashTest::InRange(_, Some(route)) = test else { return None };
        let find_output = |column: &usize| mfp.projection.iter().position(|projected| projected == column);
        Some((route, columns.iter().map(find_output).collect::<Option<_>>()?))
    })
}

/// The measurements of one replica: a pure state machine.
#[derive(Default)]
pub(crate) struct LoadMeter {
    statistics: ViewStatistics,
    exceeds_total_limit: bool,
    /// The CPU time and the upper at the previous sample, if the partition was hydrated then.
    previous_sample: Option<(Duration, Timestamp)>,
    millicore_samples: VecDeque<u32>,
    /// The sampled rows of each key, and all input rows. Each interval halves both.
    key_counts: BTreeMap<(RouteId, u16), u64>,
    recent_change_count: u64,
    packer: KeyPacker,
    /// The busy time at the last sample of the utilization.
    busy_time: Duration,
}

impl LoadMeter {
    /// Counts the input `rows` of a source, and samples their `key`.
    pub fn record_input(&mut self, rows: &RowBatch, key: Option<&RoutedKey>) {
        if let Some((route, columns)) = key {
            let skipped_count = KEY_SAMPLING_STRIDE - 1 - self.statistics.input_change_count % KEY_SAMPLING_STRIDE;
            for (row, _) in rows.iter().skip(skipped_count as usize).step_by(KEY_SAMPLING_STRIDE as usize) {
                *self.key_counts.entry((*route, hash_key(self.packer.pack_columns(row, columns)))).or_default() += 1;
            }
        }
        self.statistics.input_change_count += rows.len() as u64;
        self.recent_change_count += rows.len() as u64;
    }

    /// Adds the `duration` of a step that writers were waiting for.
    pub fn record_paced_step(&mut self, duration: Duration) {
        self.statistics.paced_us += duration.as_micros() as u64;
    }

    /// Sets the size of the operators' state, and the error with which reads fail.
    pub fn record_state(&mut self, state_bytes: usize, error: Option<&SqlError>) {
        self.statistics.state_bytes = state_bytes as u64;
        self.statistics.error = error.map(|error| error.message.clone());
        self.exceeds_total_limit = false;
    }

    /// Records that the error of the last [`LoadMeter::record_state`] is that of the worker's total memory limit.
    pub fn mark_total_limit_exceeded(&mut self) {
        self.exceeds_total_limit = true;
    }

    /// Returns the size that [`LoadMeter::record_state`] has set.
    pub fn get_state_bytes(&self) -> usize {
        self.statistics.state_bytes as usize
    }

    /// Ends an interval, given the total `cpu_time` of the partition, and its `upper` if it is hydrated.
    ///
    /// The cost is CPU time per progress of the upper, not per elapsed time. So it is also right for a partition that is
    /// starved or overloaded, and for one that catches up.
    pub fn take_sample(
        &mut self,
        partition: PartitionId,
        cpu_time: Duration,
        upper: Option<Timestamp>,
    ) -> PartitionLoad {
        let previous_sample = std::mem::replace(&mut self.previous_sample, upper.map(|upper| (cpu_time, upper)));
        if let Some(((previous_cpu_time, previous_upper), upper)) = previous_sample.zip(upper) {
            let min_progress_ms = SAMPLE_INTERVAL.as_millis() as u64 / MIN_PROGRESS_DIVISOR;
            let progress_ms = upper.saturating_sub(previous_upper).max(min_progress_ms);
            self.millicore_samples.push_front(((cpu_time - previous_cpu_time).as_micros() as u64 / progress_ms) as u32);
            self.millicore_samples.truncate(SAMPLE_COUNT);
        }
        let mut samples = Vec::from(self.millicore_samples.clone());
        samples.sort_unstable();
        PartitionLoad {
            partition,
            millicores: (samples.len() == SAMPLE_COUNT).then(|| samples[SAMPLE_COUNT / 2]),
            hot_keys: self.take_hot_keys(),
            exceeds_total_limit: self.exceeds_total_limit,
            statistics: ViewStatistics { cpu_us: cpu_time.as_micros() as u64, ..self.statistics.clone() },
        }
    }

    /// Returns the percentage of the time in which the partition had input to process, unless that is low. Its total
    /// `busy_time` was last sampled `elapsed` ago.
    pub fn sample_utilization(&mut self, busy_time: Duration, elapsed: Duration) -> Option<u8> {
        let added = busy_time.saturating_sub(std::mem::replace(&mut self.busy_time, busy_time));
        Some((100.0 * added.div_duration_f64(elapsed).min(1.0)) as u8)
            .filter(|percent| *percent >= MIN_REPORTED_PERCENT)
    }

    fn take_hot_keys(&mut self) -> Vec<(RouteId, u16)> {
        let min_count = MIN_HOT_SAMPLE_COUNT.max(self.recent_change_count / KEY_SAMPLING_STRIDE / HOT_SHARE_DIVISOR);
        let hot_keys = self.key_counts.iter().filter(|(_, count)| **count >= min_count).map(|(key, _)| *key).collect();
        self.key_counts.values_mut().for_each(|count| *count /= 2);
        self.key_counts.retain(|_, count| *count > 0);
        self.recent_change_count /= 2;
        hot_keys
    }
}

#[cfg(test)]
mod tests {
    use tidemark_repr::{CollectionId, Datum, Key, Row};

    use super::*;

    const PARTITION: PartitionId = PartitionId::new(CollectionId(1), 0);

    /// Each interval is its CPU time and its progress in milliseconds.
    fn measure_intervals(intervals: &[(u64, u64)]) -> Option<u32> {
        let (mut meter, mut cpu_ms, mut upper) = (LoadMeter::default(), 9_000, 0);
        meter.take_sample(PARTITION, Duration::ZERO, None);
        let mut load = meter.take_sample(PARTITION, Duration::from_millis(cpu_ms), Some(upper));
        for (added_cpu_ms, progress_ms) in intervals {
            (cpu_ms, upper) = (cpu_ms + added_cpu_ms, upper + progress_ms);
            load = meter.take_sample(PARTITION, Duration::from_millis(cpu_ms), Some(upper));
        }
        load.millicores
    }

    #[test]
    fn the_cost_is_the_median_cpu_time_per_progress() {
        assert_eq!(measure_intervals(&[(100, 1000); 4]), None);
        assert_eq!(measure_intervals(&[(100, 1000), (900, 0), (900, 2000), (100, 1000), (100, 1000)]), Some(100));
        assert_eq!(measure_intervals(&[(500, 250); 5]), Some(2000));
        assert_eq!(measure_intervals(&[(1000, 10_000); 5]), Some(100));
    }

    #[test]
    fn a_key_with_a_large_share_is_hot_until_its_changes_end() {
        let (mut meter, key) = (LoadMeter::default(), (RouteId(1), vec![0]));
        for batch in 0..2_000 {
            let values = (0..10).map(|index| if index < 3 { -1 } else { 10 * batch + index });
            meter.record_input(&values.map(|value| (Row::pack([Datum::Int(value)]), 1)).collect(), Some(&key));
        }
        let hot_keys: Vec<_> = (0..6).map(|_| meter.take_hot_keys()).collect();
        assert_eq!(hot_keys[0], [(RouteId(1), hash_key(&Key::pack([Datum::Int(-1)])))]);
        assert_eq!(hot_keys[5], []);
    }
}
