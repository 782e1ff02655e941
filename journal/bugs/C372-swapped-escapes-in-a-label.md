# C372: a backslash and a newline change places in a label

**Found by** a tester of [failing views](../decisions/failing-views.md), in `tidemark_view_failing`. It is open.

The name is passed to the Prometheus exporter unchanged, so its escaping is the probable cause. That was not examined, and neither were the other labels with names.
