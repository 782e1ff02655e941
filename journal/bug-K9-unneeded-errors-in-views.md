# K9: a materialized view fails on a row that no result needs

**Open. Found by** the comparison with PostgreSQL (journal/guarded-errors.md).

**How it shows.** A view fails on a row or subquery that its one-shot query and PostgreSQL skip. `WHERE 1 = 0 AND 1/0 > id` fails too.

**Cause,** by reading. A dataflow evaluates every input of a join, and an error does not travel with its row.

**Tried.** No code yet. journal/guarded-errors.md has the earlier attempts, and journal/bug-W14-errors-after-own-writes.md the same
difference from the other side.

**Test.** An expected failure in `tests/known_issues`: `k9_unneeded_errors.py`.
