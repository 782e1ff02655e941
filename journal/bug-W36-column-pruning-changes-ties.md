# W36: the readers of one subquery get different rows among ties

**Found by** the second independent tester of clients (`column_pruning_changes_ties.py`).

**How it showed.** Two reads of a correlated `WITH ... ORDER BY ... LIMIT 1` returned the dock of one scan and the weight of another.
`TABLE v` and `SELECT sum(weight) FROM v` disagreed for a plain view with `DISTINCT ON`.

**Cause.** A top-k or a window breaks ties by its whole input row. Column pruning left each copy of the operator another row.

**Fix.** Rows compare from left to right, so pruning keeps every column before the last one that is read. It stops earlier at the end of a
unique key, and keeps nothing more if the sort columns contain one.

My first version also kept unread casts and scalar subqueries, which then raised errors. Such columns now break
ties last, and are computed only if they are read. Rows that differ in nothing but two or more of them can still be mixed.

**Rejected.** Keeping all columns gives the same results with more state. Sharing the copies of a correlated query leaves plain views wrong.

**Cost.** Without a unique sort key, these operators can hold more columns, and compute ones that no reader selects. Such a column can
overflow. A stored view can choose another of its tied rows after the upgrade.

**Test.** `all_readers_of_a_subquery_see_the_same_tied_row` (relational).
