# Naming a failing view, and what the web page shows of views

## Problem

One bad payload failed a view and its dependents with an error that named neither view nor row, while `tidemark status`, the metrics and the page looked healthy. A view that
parses JSON reported almost no CPU time, because its expressions run on the ingest worker. The page had no past, so an operator who opened it after an alert saw nothing.

All alternatives below were rejected by reasoning.

## The origin of an error

| Option | Verdict |
|---|---|
| Add the view and the key when the error is raised | A million bad rows would be a million distinct errors. An archive of an earlier release has the insertion of an error without them, which its retraction would never cancel. So would a rename |
| Keep the last failing key beside the stream | It goes stale when that row is corrected and another still fails, and each operator would need it |
| Search when somebody asks | Chosen. Healthy views pay nothing, and no stored format changes |

The search reuses the paths by which a transaction's own writes are checked, so it covers filters, maps, join keys and the arguments of aggregates. An expression over a join has
no single row. The frontend does not scan itself, because that would transfer the table.

Every dashboard of a failing view fails, so the scan must not be per statement. A frontend runs one at a time, and confirms its result by a lookup. Views are found by probes
and not by the leader's statistics, which are a second old and would miss the read that follows the bad insert.

The first version kept that result by view and error alone. Rereading it showed a leak: after a replacement with the same error, it named a row of the former input to roles that
may read only the new one. The result now belongs to one revision.

A tester found a second leak. The check covered only base tables, so it showed rows of an intermediate view that the role may not read, with the constants of its definition.
The role now also needs `SELECT` on the collection of the row.

## The work at the sources

| Option | Verdict |
|---|---|
| The charged work | It is an estimate by bytes, which does not tell parsing from copying |
| Elapsed time | It includes each wait for a core |
| The thread's CPU clock around each transformation | Two system calls for each view and cut |
| The same once per 100 µs of estimated time | Chosen |

The source reports it on the stream, because it does not know its consumer's view. Splits and write limits still use the view's own time: a split does not relieve a source.
The simulator has no CPU clock, so it hardly sends this message. Locating columns and the predicate index are shared by all views, and are charged to none.

## The charts

Samples in the browser would start when the page opens. Samples on the coordinator leader would end at a failover, which is when they are needed. So each frontend keeps
180 samples with bucket counts, and the page's frontend adds them up. They travel with each poll, which is about 10 kB per frontend.

The first screenshot showed three mistakes. A young deployment had its lines in the last 3 % of each chart, so the period now starts at 3 minutes. Rates over less than
2 s were 0 for the views of one worker, whose totals had not changed yet. And a panel for the selection alone was empty and far from the graph, so the graph moved there.

Reading the code showed that the table of nodes had no entry for serving workers, and so threw an exception in a deployment with one. The browser test now has such a worker.

## Not covered

- The errors of subscriptions and of streamed results name no row.
- `pg_matviews` shows every definition to every role, as in PostgreSQL. The page is stricter.
