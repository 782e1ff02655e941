# W771: `real_time_recency` has no effect in a transaction that begins with `COPY FROM`

**Found by** a test of connectors, which tried 35 first statements. The join after the `COPY` lacked an earlier upstream commit in 20 of 20 transactions.

The cause and the fix are those of [W612](W612-transaction-with-ddl-skips-recency.md). No test of the project begins with `COPY`; the report's script was run.
