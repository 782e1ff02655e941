# C612: a follower whose disk has filled stays full until it is restarted

**Found by** a test of membership. After a `COPY` had exceeded the disks, one replica kept 186 MB of an expired stage, and could write no checkpoint.

**Cause.** The writer of a log repeats a failed batch for ever, so the follower received neither later entries nor the leader's small checkpoint. Stages expire and tables are dropped only in an applied cut.

**Fix.** The replica restarts itself when its writes fail and it has missed the cuts of 10 s, if it has an expired stage or a dropped table. Otherwise it does so after 2 minutes, which
covers a `DELETE`. An expired stage also makes a checkpoint due on healthy replicas ([D619](D619-deleted-rows-block-restart.md)).

**Test.** `a_follower_that_a_table_has_filled_continues_once_that_is_dropped` in `crates/tidemark/tests/resource_limits/disks.rs`.

**Cost.** A follower whose disk stays full loads its tables again every 2 minutes. It serves no current read in that state anyway.

**Still open.** The find's script showed the bug in 4 of 11 runs on a busy machine. In the one log that was read, the follower restarted every 12 s, and each time the leader sent it entries that did not fit, instead of
a checkpoint. The probable cause is that a leader keeps 64 MiB of entries below its checkpoint, so only a follower that is further behind gets one. A follower that cannot append would have to ask for the checkpoint.

**No expected failure.** Whether it shows depends on how far the follower is behind when its disk fills.
