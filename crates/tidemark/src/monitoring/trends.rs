//! The last 15 minutes of a frontend's latencies and of the lag that it has seen, for the charts of the web page.
//!
//! Each frontend keeps its own samples in memory. They end at multiples of [`SAMPLE_INTERVAL_MS`] of the wall clock, so
//! those of several frontends add up, and the restart of one leaves no gap.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde_json::{Value, json};
use tidemark_client::ControlClient;
use tidemark_protocol::node::TrendSample;
use tidemark_runtime::timing::BACKGROUND_INTERVAL;

use super::Monitor;
use super::exporter::BUCKET_BOUNDS_SECONDS;

const SAMPLE_INTERVAL_MS: u64 = 5_000;
const PERIOD_MS: u64 = 15 * 60_000;
/// The histograms of [`TrendSample::bucket_counts`], each with its name in the overview.
const HISTOGRAMS: [(&str, &str); 3] = [
    ("tidemark_sql_read_seconds", "read"),
    ("tidemark_sql_commit_seconds", "commit"),
    ("tidemark_sql_throttle_wait_seconds", "throttle"),
];

/// The samples of one frontend: a pure state machine.
#[derive(Default)]
pub struct Trends {
    samples: VecDeque<TrendSample>,
    /// The interval in progress. Its counts are the totals at its start.
    current: TrendSample,
}

impl Trends {
    /// Records `lag_ms`, and ends the interval if `now_ms` is in another one.
    fn record_state(&mut self, now_ms: u64, lag_ms: u64, read_histograms: impl FnOnce() -> BTreeMap<String, Vec<u64>>) {
        let end_ms = (now_ms + 1).next_multiple_of(SAMPLE_INTERVAL_MS);
        if end_ms != self.current.end_ms {
            let mut histograms = read_histograms();
            let totals = HISTOGRAMS.map(|(name, _)| histograms.remove(name).unwrap_or_default());
            let ended =
                std::mem::replace(&mut self.current, TrendSample { end_ms, lag_ms: 0, bucket_counts: totals.clone() });
            let mut bucket_counts = totals;
            for (counts, earlier_counts) in bucket_counts.iter_mut().zip(&ended.bucket_counts) {
                counts.iter_mut().zip(earlier_counts).for_each(|(count, earlier)| *count -= earlier);
            }
            self.samples.push_back(TrendSample { bucket_counts, ..ended });
            // The wall clock can jump in both directions.
            self.samples.retain(|sample| sample.end_ms < end_ms && end_ms <= sample.end_ms + PERIOD_MS);
        }
        self.current.lag_ms = self.current.lag_ms.max(lag_ms);
    }

    /// Returns the complete samples, oldest first.
    pub fn list_samples(&self) -> Vec<TrendSample> {
        self.samples.iter().cloned().collect()
    }
}

fn read_clock_ms() -> u64 {
    tidemark_runtime::process::read_wall_clock().as_millis() as u64
}

/// Samples the frontend of `monitor` until the runtime stops.
pub async fn record_trends(monitor: Arc<Monitor>, control: ControlClient) {
    loop {
        let has_lag = !control.get_summary().is_empty();
        let lags = if has_lag { crate::lag::find_lags(&control, &control.get_metadata()) } else { BTreeMap::new() };
        let lag_ms = lags.values().map(|lag| lag.lag_ms).max().unwrap_or(0);
        monitor.trends.lock().record_state(read_clock_ms(), lag_ms, || monitor.exporter.read_histograms());
        tokio::time::sleep(BACKGROUND_INTERVAL).await;
    }
}

/// Interpolates within the bucket of `quantile`, as Prometheus does. `counts` are cumulative.
fn estimate_quantile_ms(counts: &[u64], quantile: f64) -> Option<f64> {
    let rank = quantile * counts.last().copied().filter(|total| *total > 0)? as f64;
    let index = counts.partition_point(|count| (*count as f64) < rank);
    let (lower_bound, lower_count) =
        index.checked_sub(1).map_or((0.0, 0), |index| (BUCKET_BOUNDS_SECONDS[index], counts[index]));
    let width = BUCKET_BOUNDS_SECONDS.get(index).map_or(0.0, |bound| bound - lower_bound);
    let seconds = lower_bound + width * (rank - lower_count as f64) / (counts[index] - lower_count) as f64;
    Some((seconds * 1e5).round() / 100.0)
}

/// Returns the series of the charts from the `samples` of all frontends. Without `has_latencies` it has only the lag.
pub fn describe_trends(samples: impl Iterator<Item = TrendSample>, has_latencies: bool) -> Value {
    let mut totals = BTreeMap::<u64, TrendSample>::new();
    for sample in samples {
        let total = totals.entry(sample.end_ms).or_default();
        total.lag_ms = total.lag_ms.max(sample.lag_ms);
        for (sums, counts) in total.bucket_counts.iter_mut().zip(sample.bucket_counts) {
            sums.resize(sums.len().max(counts.len()), 0);
            sums.iter_mut().zip(counts).for_each(|(sum, count)| *sum += count);
        }
    }
    let describe_sample = |(end_ms, sample): (u64, TrendSample)| {
        let mut point = json!({ "time_ms": end_ms, "lag_ms": sample.lag_ms });
        for ((_, name), counts) in HISTOGRAMS.iter().zip(&sample.bucket_counts).filter(|_| has_latencies) {
            point[format!("{name}_p50_ms")] = estimate_quantile_ms(counts, 0.5).into();
            point[format!("{name}_p99_ms")] = estimate_quantile_ms(counts, 0.99).into();
        }
        point
    };
    json!({
        "now_ms": read_clock_ms(),
        "period_ms": PERIOD_MS,
        "interval_ms": SAMPLE_INTERVAL_MS,
        "has_latencies": has_latencies,
        "samples": totals.into_iter().map(describe_sample).collect::<Value>(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records 20 minutes with one read per second in the bucket `bucket_index`.
    fn record_reads(bucket_index: usize) -> Trends {
        let mut trends = Trends::default();
        for second in 0..=1_200 {
            let counts = (0..=BUCKET_BOUNDS_SECONDS.len()).map(|index| second * u64::from(index >= bucket_index));
            let read_histograms = || [(HISTOGRAMS[0].0.into(), counts.collect())].into();
            trends.record_state(PERIOD_MS + 1_000 * second, second % 5, read_histograms);
        }
        trends
    }

    #[test]
    fn the_last_15_minutes_of_two_frontends_add_up() {
        let samples = [4, 9].map(|bucket_index| record_reads(bucket_index).list_samples()).concat();
        let points = describe_trends(samples.iter().cloned(), true)["samples"].take();
        assert_eq!(points.as_array().map(Vec::len), Some(180));
        let values = ["lag_ms", "read_p50_ms", "read_p99_ms", "commit_p99_ms"].map(|name| points[179][name].as_f64());
        assert_eq!(values, [Some(4.0), Some(2.0), Some(99.0), None]);
        assert!(!describe_trends(samples.into_iter(), false).to_string().contains("read_p"));
    }

    #[test]
    fn a_clock_that_jumps_back_repeats_no_interval() {
        let mut trends = record_reads(0);
        trends.record_state(2 * PERIOD_MS, 0, BTreeMap::new);
        assert_eq!(trends.list_samples().last().map(|sample| sample.end_ms), Some(2 * PERIOD_MS));
    }
}
