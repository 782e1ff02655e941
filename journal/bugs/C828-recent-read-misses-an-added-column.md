# C828: a read with `real_time_recency` does not see a column that was just added upstream

**Found by** a test of sources on real processes, once.

**How it showed.** The upstream added a column. The next read with `real_time_recency` named that column, and gave 42703.

**Probable cause.** The statement is bound first, because only its plan says which sources to await. A failure to bind therefore precedes the wait. `SELECT *` binds, waits,
and is bound again.

**Status.** Open, and without a script: the source usually applies the change before the next statement arrives. A fix would await the sources of the relations that
the failed binding has resolved, and bind once more.
