# C777: several wider upstream types stop the source

**Found by** a later test of sources.

**How it showed.** A longer `char`, `char` to `text`, `int[]` to `bigint[]`, a more precise `interval` and `int` to `numeric` all stopped it.

**Cause.** It accepted only the changes that a local table supports without a rewrite.

**Fix.** It accepts all of these that keep the encoding of stored values. The snapshot after the rewrite brings the new text.

**Cost.** None.

**Test.** `wider_characters_arrays_and_intervals_are_followed` in `crates/tidemark/tests/sources/reverted_changes.rs`. It fails on 86331099.

**Open.** An integer that becomes `numeric` still stops the source, and the table must be added again. History, archives, indexes and running
dataflows rely on one encoding per column. Keeping the integer type here would give other answers for a division.

Dropping the column here and adding it with the new type was considered too. It would change the order of the columns, cannot work for a key, and would break each dependent view and index.
The guide lists this change among those that stop a source, so no promise is broken.
`tests/known_issues/numeric_column_stops_source.py` is the expected failure.
