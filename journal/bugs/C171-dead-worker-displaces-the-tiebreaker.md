# C171: a dead ingest worker displaces the running tiebreaker

**Found by** reading `choose_witnesses`.

**Cause.** With two ingest workers, a node of another role is the third witness. If one worker died and a replacement joined under a new name, three were registered. The set
then dropped the tiebreaker and kept the dead worker, so the next failure would have stopped all writes and DDL.

**Fix.** A set that has a tiebreaker keeps one until three ingest workers are healthy.

**Test.** `a_dead_worker_does_not_displace_the_tiebreaker`.
