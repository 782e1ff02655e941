# Incarnations

## Problem

The rejoin rule assumed that a node's earlier process is dead. A follower that was paused, replaced by an empty one and
resumed won an election with the lagging third replica, without acknowledged writes. By reading, the oracle had the same
fault: an old and a new register of one coordinator make two majorities that share no process.

## Model

A breadth-first search in Python. To afford duplicates and rejoins that take several steps, it has one entry (term 1) and
one later election, where the earlier rejoin model had two entries and three terms. One node gets a second process with an
empty disk. Each "restart" replaces any process by one with the same disk and no memory. The violation is an acknowledged
entry that the second leader lacks. Membership changes and the oracle are not modelled.

| Rule | Meaning |
|---|---|
| fence | A report request announces an incarnation; lower ones are refused afterwards |
| recheck | A request is admitted and handled in two steps, and checked again before the response |
| agree | The reports of a rejoin must agree on the incarnations of their senders |
| equal | A higher incarnation is also refused until it is announced |
| assigned | The coordinator numbers processes; otherwise a process takes a number above those that its peers know |
| vectors | Votes and acknowledgments carry the known incarnations, and superseded ones leave the quorum |

| Voters | Restarts | Rules | States | Result |
|--:|--:|---|--:|---|
| 3 | 0 | None | 666 | Violation: the old leader commits after its successor's rejoin |
| 3 | 0 | fence | 644 | Holds |
| 3 | 0 | fence, two steps without recheck | 1,432 | Violation: an append is admitted before the report and acknowledged after it |
| 3 | 0 | fence, recheck | 1,568 | Holds |
| 3 | 1 | fence; also with equal | 178,016; 176,256 | Violation: a restarted peer takes its report from the old process |
| 3 | 1 | fence, agree | 305,346 | Holds |
| 3 | 1 | fence, recheck, agree, equal (built for coordinators) | 706,228 | Holds |
| 3 | 1 | The same, assigned (built for logs) | 68,803 | Holds |
| 3 | 2 | fence, agree, equal, assigned | 1,255,860 | Holds |
| 3 | 2 | fence, agree; also with equal | 4,000,000 | Incomplete, no violation |
| 5 | 0 | fence, agree, equal; reports of all four peers | 28,150 | Holds |
| 5 | 0 | The same; reports of three | 24,458 | Violation: the leader, which was not asked, still counts the old process's acknowledgment |
| 5 | 0 | The same, vectors | 28,916 | Holds |
| 3 | 0 | fence, assigned; the last cut is the floor and no peer is asked | 152 | Violation: a cut names an entry that was committed before the rejoin |
| 3 | 0 | The same; cuts ignore superseded reporters | 140 | Violation: the reporter is current, but the follower in its quorum is not |
| 3 | 2 | The same; cuts ignore heads of terms that began before the rejoin | 7,574 | Holds |

So five coordinators that rejoin with a majority need the table of incarnations in `Reply`, and a leader that drops counted
acknowledgments. The coordinator as a witness needs an epoch per log that rises with any member's registration, and a
head that proves a quorum in that epoch. The model gives a superseded process no way to lead in the new epoch, so that part
is unchecked.

## Options

| Option | Verdict |
|---|---|
| A counter in the data directory | An empty or copied disk repeats it. |
| The start time | Depends on clocks. |
| The registration's metadata version for all | A coordinator needs Raft before it can register. Used for logs. |
| Peers fsync each announced incarnation | Needs no `agree`, but a peer with a full disk could no longer report. |
| Check in the handshake | Open connections and requests in progress outlive the announcement; see `recheck`. |
| A table in memory, checked on each message | Chosen. It needs no disk format. |

For the oracle, a digest of the table in each reply would have stopped reads whenever a starting coordinator reaches only
one peer. Replies are compared pairwise instead, and the table is sent only when it changes.

## Wrong guesses

- I expected the model to show that `equal` is needed. It did not within its bounds. The case that I argued by hand takes
  three restarts: all tables are forgotten, numbers start again at 0, and a paused process then has the greatest. The rule stays.
- A register that refuses values from after its successor's registration looked sufficient. It fences publications, but
  not a read from the old register and a lagging one.
- A superseded directory that is refused for good would keep a node down after an accidental duplicate has gone. It stands by instead.

## A leader that accepts no connection

A takeover was a request to the leader, and so failed in the case that needs it. openraft would let a follower forge a
transfer request to itself, but that skips the leader's check that the successor has caught up. The request now travels in
the response to an append. The coordinators had no detector at all, so hosts probe their voters with a new connection once per
second. A probe of the node's own address was rejected: it passes an inbound firewall, and fails on every node behind some NATs.

In one fault run each (development build, load average above 100), the longest gap in writes was 2.5 s for a log leader that refuses
connections and 2.9 s for one that leaves them hanging.
