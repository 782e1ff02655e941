# W772: a prepared statement reads a source's table as empty

**Found by** a test of connectors, after `DROP TABLE t; CREATE SOURCE ...` in one transaction.

**Cause.** Whether to wait was decided by the statement's first plan, which had no source.

**Fix.** The two places that run a plan check its own sources. If one lacks its first snapshot at that timestamp, they wait for it and fail with 40001, which a transaction's
first statement repeats by itself. Resolving the current plan before every statement would have cost each read, and still left a race with DDL.

**Cost.** One comparison for a plan with a source.

**Test.** `a_plan_that_changes_to_a_new_source_waits_for_its_snapshot`.
