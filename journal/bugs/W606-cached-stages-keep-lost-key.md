# W606: cached stages rely on a key that the input has lost

**Found by** a test of the catalog.

**How it showed.** `SELECT DISTINCT dock FROM totals`, with two partitions, had two equal rows for good after the `GROUP BY` of `totals` gained a column.

**Cause.** The leader keeps planned stages for 10 s, and took them for any view with an equal definition. Stages also depend on the inputs' keys and `NOT NULL`, which DDL can now change.

**Fix.** A result has the columns, key and partitioning of each input, and is taken only if those are equal.

**Test.** `coordinator/src/tests/replacements.rs`, `unused_stages_are_not_taken_after_their_input_has_lost_its_key`. The upgrade plans all stored stages again, which repairs affected views. It was not run without the fix.

**Cost.** None.

**Rejected.** Comparing revisions. Stages are planned in a catalog that predicts the commit, whose revisions have other times.
