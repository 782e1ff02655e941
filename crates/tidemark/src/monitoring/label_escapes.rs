//! Keeps the backslashes of label values, which can be the names of users' objects.
//!
//! The exporter takes a backslash for the start of an escape. It drops one before a quote or another backslash, and moves
//! one behind a newline. It passes each pair through unchanged, so every backslash is doubled first.

use std::borrow::Cow;

use metrics::{Counter, Gauge, Histogram, Key, KeyName, Label, Metadata, Recorder, SharedString, Unit};
use metrics_exporter_prometheus::PrometheusRecorder;

/// A recorder whose label values are rendered exactly.
pub(super) struct EscapingRecorder(pub(super) PrometheusRecorder);

fn escape_labels(key: &Key) -> Cow<'_, Key> {
    if !key.labels().any(|label| label.value().contains('\\')) {
        return Cow::Borrowed(key);
    }
    let labels = key.labels().map(|label| Label::new(label.key().to_owned(), label.value().replace('\\', r"\\")));
    Cow::Owned(Key::from_parts(key.name().to_owned(), Vec::from_iter(labels)))
}

impl Recorder for EscapingRecorder {
    fn describe_counter(&self, name: KeyName, unit: Option<Unit>, description: SharedString) {
        self.0.describe_counter(name, unit, description);
    }

    fn describe_gauge(&self, name: KeyName, unit: Option<Unit>, description: SharedString) {
        self.0.describe_gauge(name, unit, description);
    }

    fn describe_histogram(&self, name: KeyName, unit: Option<Unit>, description: SharedString) {
        self.0.describe_histogram(name, unit, description);
    }

    fn register_counter(&self, key: &Key, metadata: &Metadata<'_>) -> Counter {
        self.0.register_counter(&escape_labels(key), metadata)
    }

    fn register_gauge(&self, key: &Key, metadata: &Metadata<'_>) -> Gauge {
        self.0.register_gauge(&escape_labels(key), metadata)
    }

    fn register_histogram(&self, key: &Key, metadata: &Metadata<'_>) -> Histogram {
        self.0.register_histogram(&escape_labels(key), metadata)
    }
}

#[cfg(test)]
mod tests {
    use metrics_exporter_prometheus::PrometheusBuilder;

    use super::*;

    #[test]
    fn every_backslash_keeps_its_position() {
        for (name, expected) in [("a\\\nb", r"a\\\nb"), (r"a\\b", r"a\\\\b"), (r#"a\"b"#, r#"a\\\"b"#), (r"a\", r"a\\")]
        {
            let recorder = EscapingRecorder(PrometheusBuilder::new().build_recorder());
            metrics::with_local_recorder(&recorder, || metrics::gauge!("lag", "view" => name).set(1));
            let text = recorder.0.handle().render();
            assert!(text.contains(&format!("lag{{view=\"{expected}\"}} 1")), "{name:?} gives {text}");
        }
    }
}
