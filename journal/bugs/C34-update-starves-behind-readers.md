# C34: an autocommit `UPDATE` starves behind prepared readers of its rows

**Found by** the tester of the core.

**How it shows.** 64 sessions read a rate and write a partitioned table. An `UPDATE` of that rate gets 40001 after 60 s.

**Cause.** The sequencer rejects a write with reads if any prepare has read its rows. A reservation holds back writers of its
reads, and no new readers of its writes.

**Fix.** The write waits for those prepares, as a blind one does. Its rows count as pending meanwhile, so later readers conflict and cannot prolong
the wait. Its reads are validated again when it is appended.

A single-log transaction protects nothing, so it always waits. Two that span logs could wait for each other. Such a one waits only once it has a
reservation identifier, and only for readers with none or a later one. I first wanted to order them by transaction identifier, but all readers of one
publication have the same deadline, so the writer would rarely be the last.

**Cost.** The prepare of a dead frontend delays such a write until its deadline, where it gave 40001. A new leader lacks the priority of inherited prepares,
so a deadlock through one lasts until that deadline.

**Tests.** `an_update_commits_beside_prepared_readers_of_its_rows`, `a_write_with_reads_waits_for_a_protected_read_unless_that_can_deadlock`,
`a_write_that_has_waited_is_validated_again`.
