# C34: an autocommit `UPDATE` starves behind prepared readers of its rows

**Open. Found by** the tester of the core.

**How it shows.** 64 sessions read a rate and write a partitioned table. An `UPDATE` of that rate gets 40001 after 60 s.

**Cause,** by reading. The sequencer rejects a write with reads if any prepare has read its rows. A reservation holds back writers of its
reads, and no new readers of its writes.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `update_starves_behind_prepared_readers.py`.
