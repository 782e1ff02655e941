# X9: a timeout shows the rows that a barrier view hides

**Found by** the second independent tester of clients (`barrier_timeout_reveals_hidden_rows.py`).

**How it showed.** `btrim(CASE WHEN price >= N THEN <long text> END, <long text>)` gave 57014 exactly if a hidden price was at least N.

**Cause.** Every predicate that cannot fail moved below the view's join, whatever its cost. Reading the executor showed four more ways
in which a hidden row reached the role's expressions:

1. A join took its lookup keys from the fetched rows, before the view's filters and joins. A predicate on the role's own table then
   failed, or was slow, for the row that a hidden value selected. This one needs no timing.
2. A join with a single-row input evaluated its keys before that input's filter.
3. The frontend evaluated a function of parameters for each row, so a slow one took its time only if earlier predicates passed.
4. The memory limit was exact, so one fetched hidden row could decide about 53200.

**Fix.** Only predicates whose work per row is linear in the size of the statement pass a barrier: comparisons, lists, key lookups in
`jsonb`, and functions whose constants are literals of up to 256 bytes. `HiddenRows` tells the executor which collections have hidden
rows. It then takes no keys from their unfiltered rows, filters before it joins, evaluates constants once, and adds a random amount of up
to an eighth to the memory limit. Lagging views and views after own writes needed no change: they pass only comparisons with evaluated
constants to the definition.

After that, a subscription to a temporal view still took 0.48 s or 5 ms, depending on a row that was not visible yet: its predicates were
merged into the temporal filter. Its plan now keeps the barrier between the two.

**Rejected.** Pushing only key equalities would make every other selective query fetch whole tables, and so give 53200 in ordinary use.
A list of permitted functions for constants would turn `key = md5($1)` into a scan.

**Materialized views.** A role's own view over a temporal plain view was ready after 0.26 s or 0.02 s, depending on a hidden price. Its
dataflow now keeps that barrier. Measuring it showed another way: a partition computed the key of a join or a window directly on the table,
before the plain view's filter (0.73 s or 0.02 s). The test of a computed key now follows that filter, and stays above a barrier.
A view of an earlier release must keep the errors of its stored stages. At first I therefore dropped the barrier whenever an expression below it
could reject a row, which left the leak open for those. Now the barrier itself says whether an earlier release stored it (W62), and a new view always keeps it.

**What remains.** The rows that pass a pushed comparison still take time and memory. With a hidden text of 900 kB,
`price = N AND note ILIKE '%xy%'` took 100 times as long for the right price (`duration_reveals_hidden_value.py`). Merely fetching that
text made no clear difference in 30 repetitions. I did not try the memory limits of a process or a subscription.

I then tried to push only equalities of keys. The script passed, but a lookup by a secondary index in 400,000 rows took 1.2 s instead of 0.9 ms, because it fetched the
table. No rule between the two closes the leak: an index finds hidden rows with the visible ones, and the join that tells them apart takes time for each. PostgreSQL's
barrier views pass comparisons too. I discarded the attempt.

**Cost.** Other predicates, such as `document @> $1`, run above a barrier that does more than filter one table. That includes
`WITH ... AS MATERIALIZED`. A join by a column of a barrier view can take further round trips.
A temporal filter below a barrier holds the rows that a slow predicate above it rejects, and can fail for them.

**Tests.** `a_slow_predicate_sees_no_hidden_row` and `a_join_looks_up_no_key_of_a_hidden_row` (access),
`a_slow_expression_of_a_materialized_view_sees_no_hidden_row` (access), and
`one_hidden_row_does_not_decide_whether_the_memory_limit_is_exceeded` (query). The third way has no test, since only a duration shows it.

## Calls on fixed-width arguments only

`ILIKE` on the hidden text was 16 to 22 times slower for the right price, and in PostgreSQL it was not. The conclusion above, that no rule closes
the leak, mixed two channels. The number of hidden rows that an index finds is one, and PostgreSQL shares it. The size of one hidden value is the
other, and it amplifies a single row. "Linear in the statement" had bounded the work per stored byte, not per row.

**Fix.** A cast or a function passes a barrier only if all its argument types have a fixed width (`variable_width.rs`). The same holds for the view's
own expressions that pushdown would substitute into the predicate. Comparisons and prefix tests end with their shorter operand, so lookups and
index ranges stay. The rule stands beside `has_bounded_cost` and not in it, because a gate is a barrier too, and hides nothing.

**Cost.** `LIKE '%x%'` and `jsonb` lookups now run above a barrier that does more than filter one table, after the rows were fetched.

**Test.** `only_calls_on_fixed_width_values_and_comparisons_pass_a_barrier` reads the plan, and replaces the timed script.

## The rest matches PostgreSQL

On PostgreSQL 15, `count(*)` of a `security_barrier` view with a join returned 0 for two prices. It took 73 and 80 ms for the price of a million hidden rows, and under 1 ms for the other.
The manual promises no more than that, and a materialized view has no such channel, so this is no open bug.
