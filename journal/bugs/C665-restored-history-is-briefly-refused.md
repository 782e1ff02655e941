# C665: just after a restore, retained times give 72000

**Found by** a test of backups and restores.

**How it showed.** In 4 of 7 small restores, a read `AS OF` a retained time failed directly after the command had returned, and succeeded later.

**Cause.** The frontend took the since of a restored relation from the leader's holds. Those are sent every 100 ms, and not at all after an election until every
frontend has reported, so they could be older than the relation.

**Fix.** While the holds lack the retention of a restored relation, the frontend assumes no since. Workers already kept all files in that state.

**Rejected.** A wait in `restore`. It would know only its own copy of the holds, not that of each frontend.

**Cost.** None.

**Test.** `restored_history_is_readable_before_the_holds_name_its_relation` (history) delays the holds by an election beside a paused frontend. It fails on 86331099, and the script passes.
