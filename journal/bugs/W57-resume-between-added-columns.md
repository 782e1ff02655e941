# W57: a resume between two `ADD COLUMN` statements retracts a row that was never sent

**Found by** a tester of the core (`resume_between_added_columns.py`).

**Symptom.** A subscriber of `SELECT id FROM (SELECT * FROM a EXCEPT SELECT * FROM b) d` disconnected after `a` had gained a column, and resumed after `b` had.
It ended with a count of -1.

**Cause.** A subscription keeps its old plan while its query is invalid. A resume whose query did not bind in the shape of its position fell back to the
current plan, which had other rows at that time.

**Fix.** The fix of W4 removed that fallback, so the resume gives 72000. Looking for the same mistake found another: a new key of `SELECT * ... NATURAL JOIN`
only reorders the result columns. That counted as adding some, so the subscription continued, and a later resume had the same column names and other rows.
Only a changed number of columns now lets it continue.

**Cost.** Those subscribers need a new snapshot.

**Tests.** `no_resume_starts_at_a_time_when_its_query_was_invalid` and `a_new_key_of_a_natural_join_ends_its_subscription` in `view_consistency`.
