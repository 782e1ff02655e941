# W36: the readers of one subquery get different rows among ties

**Found by** the second independent tester of clients (`column_pruning_changes_ties.py`).

**How it showed.** Two reads of a correlated `WITH ... ORDER BY ... LIMIT 1` returned the dock of one scan and the weight of another.
`TABLE v` and `SELECT sum(weight) FROM v` disagreed for a plain view with `DISTINCT ON`.

**Cause.** A top-k or a window breaks ties by its whole input row. Column pruning left each copy of the operator another row.

**Fix.** Where the binder copies a correlated query with a limit, a window or a `WITH` query, a filter that is always true reads all its columns, so every
copy is pruned alike. That applies to a `WITH` query with several references, and to the input of grouping sets. Stored plans do not change.
Two reads of a plain view are two evaluations, for which SQL allows different tied rows.

| Failed attempt | Result |
|---|---|
| Pruning keeps every column before the last one that is read, unless it can reject a row. | Stored views changed (W60), unread columns raised errors (C72) and took memory (C73). Rows that differed in two fallible columns were still mixed. |
| It also keeps a copy of each fallible column that gives NULL for an error. | It cured C72 but for aggregates. Random queries still mixed rows where a limit ran below a left join, or an unread window was removed. |

**Cost.** Each reference to such a `WITH` query computes all its columns, as PostgreSQL does once. A stored materialized view keeps its
plan, with the mixed rows, until it is created again.

**Test.** `all_readers_of_a_subquery_see_the_same_tied_row` (relational).

**Two further forms,** found by a tester of the second fix:

- The parser finished `reference_count` before it merged an `ORDER BY` outside the parentheses. It now resumes counting for the outer clauses
  (`a_reference_outside_the_parentheses_sees_the_same_tied_row`).
- The filter also read an unread `mz_now()` column, which gave 0A000 in a new materialized view or a subscription. `logical/ties.rs` removes it for
  the columns that derive from `mz_now()`. No copy in a dataflow can read those, so the copies still agree. Omitting the whole filter would have mixed the rows
  again (`an_unread_clock_column_is_no_tie_breaker_of_a_dataflow`). Such a view of the last release has no filter, and had the same rows after the upgrade.
