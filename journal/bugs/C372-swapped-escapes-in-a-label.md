# C372: a backslash and a newline change places in a label

**Found by** a test of the metrics of views with unusual names.

**Cause.** The Prometheus exporter takes a backslash for the start of an escape. It moves one behind a following newline, and drops one before a quote or another backslash. Two names could so share a series.

**Fix.** Both recorders double each backslash of every label value, which the exporter passes through unchanged.

**Cost.** Each lookup of a metric scans its label values.

**Test.** `every_backslash_keeps_its_position`.
It was not run without the fix.
