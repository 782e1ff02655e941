//! The recorder of the metrics that the roles report through the `metrics` facade.

use std::collections::BTreeMap;

use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use tidemark_runtime::timing::BACKGROUND_INTERVAL;

use super::label_escapes::EscapingRecorder;

/// The upper bounds of the buckets of every histogram.
pub const BUCKET_BOUNDS_SECONDS: [f64; 16] =
    [0.0001, 0.0002, 0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0, 2.0, 5.0, 10.0];

/// The process's recorder.
pub struct Exporter(PrometheusHandle);

impl Exporter {
    /// Installs the global recorder. It fails on a second call.
    pub fn install() -> anyhow::Result<Self> {
        let recorder = PrometheusBuilder::new().set_buckets(&BUCKET_BOUNDS_SECONDS)?.build_recorder();
        let handle = recorder.handle();
        tidemark_runtime::process::install_metrics_recorder(EscapingRecorder(recorder))?;
        let maintained = handle.clone();
        tidemark_runtime::spawn(async move {
            loop {
                tokio::time::sleep(BACKGROUND_INTERVAL).await;
                let maintained = maintained.clone();
                tidemark_runtime::task::spawn_blocking(move || maintained.run_upkeep()).await.ok();
            }
        });
        Ok(Self(handle))
    }

    /// Returns all metrics in Prometheus's text format.
    pub fn render_metrics(&self) -> String {
        self.0.render()
    }

    /// Returns the cumulative bucket counts of each histogram, added up over its labels. The last
    /// bucket has no upper bound.
    pub fn read_histograms(&self) -> BTreeMap<String, Vec<u64>> {
        sum_histograms(&self.render_metrics())
    }
}

fn sum_histograms(text: &str) -> BTreeMap<String, Vec<u64>> {
    let buckets = text.lines().filter_map(|line| {
        let (name, rest) = line.split_once("_bucket{")?;
        let (bound, count) = rest.rsplit_once("le=\"")?.1.split_once("\"} ")?;
        Some((name, bound.parse::<f64>().ok()?, count.parse::<u64>().ok()?))
    });
    let mut histograms = BTreeMap::new();
    for (name, bound, count) in buckets {
        let counts = histograms.entry(name.to_owned()).or_insert_with(|| vec![0; BUCKET_BOUNDS_SECONDS.len() + 1]);
        counts[BUCKET_BOUNDS_SECONDS.partition_point(|listed| *listed < bound)] += count;
    }
    histograms
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn histograms_are_added_up_over_their_labels() {
        let recorder = PrometheusBuilder::new().set_buckets(&BUCKET_BOUNDS_SECONDS).unwrap().build_recorder();
        metrics::with_local_recorder(&recorder, || {
            metrics::histogram!("apply_seconds", "log" => "0").record(0.0003);
            metrics::histogram!("apply_seconds", "log" => "1").record(60.0);
            metrics::counter!("cuts_total").increment(1);
        });
        let expected = [vec![0; 2], vec![1; 14], vec![2]].concat();
        assert_eq!(sum_histograms(&recorder.handle().render()), BTreeMap::from([("apply_seconds".into(), expected)]));
    }
}
