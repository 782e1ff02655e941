# C640: A transaction above 16 MiB gets 40001 from writes of unrelated keys

**Found by** a test of membership changes. About half of the commits of a 20 MB `COPY` into a partitioned table failed beside small inserts of other keys.

**Cause.** The prepare of a stage has only placeholders, which counted as a change of every protected read in their partition. In the other direction, a prepared stage protected whole partitions.

**Fix.** The leader already has the hashes of a stage's read and written keys, and now uses them in both directions. Without all of them, as after a change of leader, it assumes a conflict as before.

**Test.** `a_stage_conflicts_only_with_a_prepare_that_has_read_its_keys` and `a_prepared_stage_protects_only_its_keys_until_the_term_ends`.

**Cost.** One hash per protected or written key while a stage is prepared. A stage still conflicts with a prepared transaction that has read its partition by a filter, because the leader has no index of its rows.

**Expected failure.** `tests/known_issues/staged_write_conflicts_with_filter.py`. The large transaction must span several logs. With one log it waits for the reader, and commits.
