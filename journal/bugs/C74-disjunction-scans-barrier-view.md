# C74: an `OR` of indexed comparisons fetches the whole table of a barrier view

**Found by** the tester of the latest SQL fixes (`barrier_disjunction_scans_table.py`).

**How it showed.** `id = ANY($1) OR code = ANY($2)` and `id = 1 OR code = current_setting('app.code')` took 400 ms instead of 1 ms.

**Cause.** Since X9, `= ANY` with an array of unknown size passed a barrier only as a whole predicate. Since W40, a setting after `OR` can fail.

**Fix.** Up to 8 such terms pass under `AND` and `OR`. In a disjunction directly above a barrier, a setting that is compared with a column is read
before the query starts.

**Cost.** Such a setting gives 42704 if it is undefined, even if no row needs it. PostgreSQL's planner raises that error too.

**Tests.** `a_disjunction_of_comparisons_passes_a_barrier` (access), and the last query of `session_values.sql` (relational).
