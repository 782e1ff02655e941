# Coordinator membership

## Problem

At a32ec70, one dead coordinator and one restart stopped everything (K17), because a restarted replica needs the report of every voter. After the override, both
coordinators exited as superseded when the third returned: it alone remembered their earlier, greater incarnations. The number of coordinators was fixed.

## Model

`crates/consensus/examples/membership_model` searches all states of one removal and readmission, with joint consensus, one write, one published value, and a second process
on the initial disk while the first still runs. Elections, rejoins and publications are atomic, and the witnesses are one durable log.

| Bounds | Rule left out | States | Result |
|---|---|--:|---|
| 3 coordinators, 2 elections | None | 19,566,313 | Holds |
| | A rejoin waits for all voters of a joint membership; registers refuse removed ones | 14,152; 756,487 | A stale read |
| | A rejoin waits for learners; the leader shares its incarnations | 147,393; 108,478 | An acknowledged entry is lost |
| The same with a rollback of both voters in place of the second process | None | 572,467 | Holds |
| | The witnesses | 5,597 | An acknowledged entry is lost |
| 3 coordinators, 1 election, 1 further restart | None | 19,911,489 | Holds |
| | A publication between the agreement and the promotion | 18,373,138 | A stale read |
| | A register waits for the floor of its rejoin | 932,075 | A stale read |
| 5 coordinators of which 2 leave, no election | None | 4,972,488 | Holds |
| A fourth votes, is counted, and one is removed; 1 election | None | 6,298,386 | Holds |
| | A voter that is being removed does not campaign | 1,037,086 | An acknowledged entry is lost |
| The same with 1 further restart instead of the election | None | 2,252,257 | Holds |
| The oracle alone from 3 to 5, 2 restarts, single messages | None | 2,678,513 | Holds |
| | Replies carry the count; each addition is published; a restart recovers the count | 285,116; 2,237,874; 3,962,944 | A stale read |

The first four rules came from an argument on paper, and the model confirmed each before the code was written. The search with a restart finished only after the code existed,
and found two more. In the first, the second process of B publishes with C; C restarts on the report of B's first process; A is readmitted, and forms a stale majority with that one.
In the second, a new process has not yet received the removal that its predecessor acknowledged. Neither has a planted bug, and nor has the wait for learners, because
each needs a fault within a few messages.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| The oracle's quorum | A majority of all members, who must have each other as voters | A majority of the voters with a configuration number. Each change would need a transfer of the registers' values, and a client with the old number that reaches only old processes learns nothing |
| When does a register know of a removal? | When the entry is in its log | When it is applied. A follower acknowledges first, and its successor can rejoin in between |
| How does a returning member learn incarnations? | The leader sends them, and compares all answers | A table in every message, with which a removed member could bring back a superseded process. A restart of the returning member, which races with the next restart of another |
| Numbers after all tables are lost | At least the log's length times 65,536 | A counter on disk, which a rollback repeats. The term, which need not rise between two restarts |
| Delay of a removal | The node timeout | A longer one, which lengthens the window of K17. A removal costs two entries and no data |
| Addresses of added coordinators | `--coordinators` of the coordinators, from which other nodes fetch them | The metadata. A clone would then dial the original's added coordinators and supersede its first three. The price is a rolling restart of the coordinators |
| Growth | One member at a time, which votes before it is counted, and is published before the next | Both at once: two of three and three of five need not intersect. Counting first: [C610](../bugs/C610-failure-during-coordinator-addition.md) |

## Cost

Two voters tolerate no further failure. Before, a coordinator that had only been cut off could replace one that failed at the moment of its return. Now it must be readmitted first, which needs both
others. Each oracle reply reads the membership under the lock of the log's index; that was not measured. A rejoin takes one more round of reports.

## What failed

- One coordinator could not become two. The promotion waited for a publication, which needed the promoted register. A sole voter has no stale peer, so it is exempt.
- A restart beside an unreachable member stopped the group for 2.0 s, of which 1 s was a first announcement that waited for that member after it had been refused. The other second is
  the check for diverged directories, which stays.
- The planted bug `unfenced-register` was not found at first. Every read carries the latest value, so the other frontend kept the removed register current. The fault now cuts that link too.
- An empty disk beside a dead member still waits, because one directory cannot confirm the deployment's identity.

## Next steps

- Remove a coordinator for good. Its index is its identifier, so only the last could leave.
- Model several removals that overlap, and five coordinators with elections. The search is too large without a symmetry reduction.
