# C952: `ADD PRIMARY KEY` waits for a dead compute worker after its commit

**Found by** reading the commit of DDL, and shown with a killed worker. A cluster that never had a worker does not show it, because its reads fail at once.

**How it showed.** The statement had committed, but answered only at its `statement_timeout`, and never without one.

**Cause.** After a commit, the session waited without a bound until all replaced views served, also those that hydrate only then.

**Fix.** It waits only for the views that have hydrated before the commit, and for at most 10 s. Reads wait for the others, as documented.

**Cost.** The first read of such a view waits instead of the statement.

**Test.** `a_key_is_added_while_the_worker_of_a_view_is_down`.
