# C612: a follower whose disk has filled stays full until it is restarted

**Found by** a test of membership. After a `COPY` had exceeded the disks, one replica kept 186 MB of an expired stage, and could write no checkpoint.

**Cause.** The writer of a log repeats a failed batch for ever, so the follower received neither later entries nor the leader's small checkpoint. Stages expire and tables are dropped only in an applied cut.

**Fix.** The replica restarts itself when its writes fail and it has missed the cuts of 10 s, if it has an expired stage or a dropped table. Otherwise it does so after 2 minutes, which
covers a `DELETE`. An expired stage also makes a checkpoint due on healthy replicas ([D619](D619-deleted-rows-block-restart.md)).

**Test.** `a_follower_that_a_table_has_filled_continues_once_that_is_dropped` in `crates/tidemark/tests/resource_limits/disks.rs`.

**Cost.** A follower whose disk stays full loads its tables again every 2 minutes. It serves no current read in that state anyway.

**The first fix was incomplete.** The find's script still failed in 4 of 11 runs, and later in 3 of 5. The logs showed the follower restarting every 12 s, while both peers had a checkpoint of
260 bytes and 30 to 55 MB of entries below it. Only a checkpoint after a drop discards those entries, so the leader sent them again.

**Second fix.** After 10 s, the follower tells the other voters its position and its free bytes every second. Each discards the entries below its checkpoint if that is later and fits. Otherwise it writes a
new one, if its rows, history and stages fit. The follower restarts once a peer has such a checkpoint, and after the timeouts of the first fix in any case.

**What failed.** Discarding alone: after a `DELETE`, the last checkpoint still has the deleted rows as history, and an idle log takes no other. Restarting right after the request: in 2 of 5 runs of the
test the follower stayed full for its 2 minutes, probably because it was back before the new checkpoint. Asking early only with a dropped table or an expired stage: a restart
can forget the dropped table, and a `DELETE` has neither. Asking only the leader: one run took the 2 minutes, probably because a follower that cannot store a vote does not learn of a new leader.

**Test.** `a_full_follower_gets_the_checkpoint_in_place_of_retained_entries`, in the same file, failed without the fix. The find's script passed in 3 of 3 runs.

**Cost.** One request between replicas. While a follower stays full, its peers can write one checkpoint that fits its free space for each of its restarts. A third replica that lags then needs the checkpoint too.
