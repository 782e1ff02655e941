# D3: a restart of an ingest worker needs several times the memory in which it ran

**Found by** the tester of load and memory (`log_replay_keeps_all_history.py`).

**Symptom.** A table of 10 MB got 900,000 changes of one column through `COPY ... WITH (CHANGES)`. Its workers ran in 470 MiB and needed up
to 3.2 GiB to start. Under a memory cap all three replicas died at every start, and nothing ever shortened the replay.

**Cause.** Only the host's maintenance compacted a store, and a replica registers its stores only at the latest cut. Until then each
replayed change kept its old and new whole row in the changelog and the undo log. The log has only the changed columns, so the threshold of
checkpoints did not bound that. A new replica, and a follower that loads a checkpoint, take the same path.

**Fix.** A replay calls `compact_unregistered` after each 4 MiB of history. It applies the leader's holds and then the history budget, with
the steps of the maintenance: it drops changes that are in files or archives, and spills others. The replay waits for the disk. While
the holds are unknown, the replays of a worker pause at 64 MiB of history. No file changes, so a deployment that is stuck starts on this build.

**Rejected.** Checkpoints by applied bytes do not help a log that is already written. Registering the stores early leaves compaction to a
round every 100 ms, which revokes holds once a fast replay is 512 MiB ahead of the disk. Compacting to the upper loses held changes.

**Still open.** The time of a replay follows the size of the changed rows, and not that of the log.

**Cost.** After a restart of the whole deployment, a long replay waits for the frontends' holds, at most `--hold-lease` (5 s).

**Tests.** `memory::replays::a_replay_waits_for_the_holds_and_keeps_no_expired_history` and
`a_replay_keeps_held_changes_above_the_budget_on_disk` in `resource_limits`.
