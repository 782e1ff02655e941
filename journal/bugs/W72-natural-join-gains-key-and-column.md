# W72: a natural join that gains a key and a result column resumes on other rows

**Found by** a tester of the fix of W57 (`natural_join_resume_after_two_columns.py`).

**How it shows.** Both tables of `SELECT * ... NATURAL JOIN` gain `updated_at`. After a later resume, the subscriber keeps rows that the query lacks.

**Cause.** A subscription continued whenever its statement had gained result columns.

**First fix.** With a natural join, it continued only if the added columns could not change its rows (`a_subscription_ends_when_its_resume_would_follow_other_rows`).

**What stayed open,** found by a tester of that fix (`second_resume_changes_rows.py`). A resume that fell back to the plan for the earlier columns passed the
migration unchecked. `to_jsonb(t), *`, `DISTINCT *` and a new column that hides an outer one diverged too.

**Fix.** For every statement, the later plan, projected to the earlier result columns and optimized, must equal the earlier plan. A running subscription, a resume
and a subscription that starts on the earlier plan all use that comparison. Columns from `UP TO` onwards do not count.

**Rejected.** The old test, that the plan reads no added column, misses `ORDER BY 5` and a list of column aliases, which an added column only shifts.
Equality alone misses ties, because the optimizer prunes the added column from the input of a `LIMIT`. So ties have a test of their own.

**What failed.** That test first counted every shared subplan as having the added column, which ended `SELECT * FROM bays, LATERAL (... LIMIT 1)`.

**Cost.** `ADD COLUMN` ends a running `SELECT DISTINCT *`, and a `LIMIT` over `*` of a join, although their streams would stay correct until a resume.
Equal plans that the optimizer writes differently would give a needless 72000; none of the test's 20 ordinary queries does.

**Test.** `added_columns_end_only_the_subscriptions_whose_rows_they_can_change` (view_consistency). `a_wildcard_has_the_columns_of_its_timestamp` had expected
the earlier plan of a natural join to pass the migration, and now expects 72000.

**A third case** was found by the fixer of C130, who compared the rows of a running subscription with those of its resume. In a table without a key, two rows that
differ only in the added column get different values of `lead` or `row_number`. A limit or a window above that broke their tie by the added column, so
`SELECT *, lead(x) OVER () FROM t ORDER BY y LIMIT 1` resumed on another row. Such a window now counts like a join. The test of C130 covers it.
That also ends some subscriptions to a table without a key whose rows would stay, such as `*` with two `row_number()` windows.
