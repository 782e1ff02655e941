# X10: a conflict shows the rows that a barrier view hides

**Found by** the second independent tester of clients (`barrier_conflict_reveals_hidden_rows.py`).

**How it showed.** A transaction read `WHERE price >= N` from a view and wrote another table. After an update of a hidden row, its commit
gave 40001 exactly if that row's price was at least N.

**Cause.** The read set had the filter of each fetch, with the role's predicates but without the view's join. It also had the keys
that the hidden row selected in the view's other tables. The deadline of a temporal view came from the hidden rows that passed, too.

**Fix.** If the role lacks `SELECT` on a table of the view, a fetch below the barrier counts as a read of all partitions of its table, even if
it sends no peek. There are two exceptions: a view that only filters one table, whose filter is in the read set, and a lookup by constant
primary keys. The queries that find the deadline push only equalities of key columns below a barrier.

**Rejected.** Removing the role's predicates from the recorded filters leaves the joined keys, and the choice of partitions.

**What remains.** A role that names a primary key learns from 40001 that a row with this key was written meanwhile, and likewise that a
row with a named key reached a bound of a temporal filter. Closing that makes every lookup conflict with the whole feed.
`conflict_reveals_hidden_key.py` shows both on real processes.

I tried it for writes. That half of the script passed, but of 50 transactions of 50 ms that looked up a visible row, 3 committed instead of all, beside only 70 writes a second to another row.
I discarded the attempt. A log validates each written row alone, so it cannot know whether the view's join hides it. A write to the named key can make the row visible, and so
must conflict. It is then indistinguishable only if writes to all other keys conflict too. Exempting a lookup that returned its row would spare
that case, but every lookup of a missing key would still starve. I did not build that.

**Cost.** Such a role's other reads through these views conflict with every change of their tables, as reads of a materialized view do.
Its deadline is that of the whole temporal view unless it selects by key. Roles that may read the tables are unaffected.

**Tests.** `a_conflict_does_not_depend_on_a_hidden_value` and `a_deadline_does_not_depend_on_a_hidden_value` (access).

## A lookup must prove that its keys are visible

A view that only filters one table leaked too: a lookup recorded its key, not its filter. It now records the filter, which no hidden row passes.

Below other barriers, the exemption that was not built above is now the rule. The read set counts the keys looked up in each table, and subtracts
those that a result proves visible. A table with a remainder counts as read whole. Counting first makes a failed or cancelled query safe without
further code. A result proves one key per row if the table occurs once in the plan, contributes to every result row and no operator repeats its
rows. If one can repeat them, it proves one key. "The result is not empty" would have been wrong: `id IN (1, 2)`, `count(*)` and `UNION ALL SELECT 1` all return a row.

The queries for the deadline select by key only if the statement returned a row, and only by equalities that fix a whole key. A list or a part of
a key can include hidden rows.

**Cost.** A transaction that looks up a missing key through such a view, and writes, conflicts with the whole table. The experiment above gives the size:
3 of 50 commits beside 70 writes a second. So does a lookup on the inner side of an outer join. With a temporal view, its deadline query scans the table.
Lookups of visible rows and read-only transactions cost what they did.

**Tests.** `a_conflict_does_not_distinguish_a_hidden_key_from_an_absent_one` and `a_deadline_does_not_distinguish_a_hidden_key_from_an_absent_one` replace the script.

**Expected failure.** `tests/known_issues/missing_key_conflicts_with_table.py`. A lookup of a missing key conflicts with the insert of another key.
