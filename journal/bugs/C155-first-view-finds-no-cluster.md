# C155: the first view of a new deployment finds no cluster

**Found by** `held_changes_above_the_budget_are_read_from_disk`, once, on a busy machine.

**How it showed.** Just after `tidemark up`, `CREATE MATERIALIZED VIEW` gave 42704, "no cluster exists".

**Cause.** `up` waited until the committed metadata had a cluster. A statement uses the metadata of the published cut, and a cut that
changes the catalog is published only after the witnesses' fsyncs. If the compute worker registered last, `up` returned between the two.

**Fix.** `up` waits until the published metadata version reaches the one that has all registrations. The earlier idea, that the statement
refreshes its catalog, would not help: the frontend's catalog was already the latest published one.

**Test.** `the_first_statement_finds_the_default_cluster` preloads a library that starts the compute worker last and then slows the witness's fsyncs.
