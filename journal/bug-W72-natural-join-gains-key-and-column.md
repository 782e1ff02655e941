# W72: a natural join that gains a key and a result column resumes on other rows

**Found by** a tester of the fix of W57 (`natural_join_resume_after_two_columns.py`).

**How it shows.** Both tables of `SELECT * ... NATURAL JOIN` gain `updated_at`. After a later resume, the subscriber keeps rows that the query lacks.

**Cause.** A subscription continued whenever its statement had gained result columns.

**Fix.** With a natural join, it continues only if the added columns cannot change its rows, by the test that a resume uses. Otherwise it ends with 72000.

**Rejected.** That test for every statement would end a running `SELECT DISTINCT *` at each `ADD COLUMN`, although its stream stays correct.

**Open, by reading.** So `DISTINCT *`, a set operation or ties of a `LIMIT` over `*` still continue, and a later resume has more columns and can have other rows.

**Test.** `a_subscription_ends_when_its_resume_would_follow_other_rows`.

**More is open,** found by a tester of the fix (`second_resume_changes_rows.py`). A subscriber that is disconnected during the migration crosses it unchecked, because
`SubscribedQuery::new` takes the column counts of the current catalog. `to_jsonb(t), *` and a new column that hides an outer one diverge too. Nothing is tried yet.
