# C828: a read with `real_time_recency` does not see a column that was just added upstream

**Found by** a test of sources on real processes, once.

**How it showed.** The upstream added a column. The next read with `real_time_recency` named that column, and gave 42703.

**Cause.** The statement is bound first, because only its plan says which sources to await. A failure to bind therefore precedes the wait. It is not rare: an idle source
learns of the column only at its next check of the catalog.

**Fix.** After 42703, a session with `real_time_recency` and no snapshot awaits each source with a table whose name occurs in the statement's text, and binds once more.
Awaiting all sources would make a mistyped column wait for the snapshot of an unrelated one.

**Cost.** Such a statement with a mistyped column fails only after that wait.

**Test.** `recency_covers_the_name_of_an_added_column` in `crates/tidemark/tests/sources/read_waits.rs`. It fails on f5b7a5d5.
