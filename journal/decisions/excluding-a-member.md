# A restart beside a dead member of a log

## Problem

A restarted replica cannot tell whether its disk is current, so it waited for both peers. One dead worker and one restart stopped
their common logs until an operator ran an override that is unsafe after a rollback.

## Options

| Option | Verdict |
|---|---|
| Trust a disk that was closed cleanly | A restored copy looks the same. |
| An epoch per log that every message and head carries | A member that is only cut off keeps a commit index in memory that the new epoch may contradict. Each replica would have to reopen its group. |
| **Supersede the dead member's process** | Chosen. Incarnations already fence its reports and its messages, and its next process has no volatile state. The price: a worker that was only cut off exits. |

## Model

A breadth-first search with atomic messages: three members, a second process of one with an empty disk while the first still runs, one
exclusion, one return of the excluded member, and four campaigns. A violation is a reported head that contradicts a cut. Membership changes are not modelled.

| Rule left out | States | Result |
|---|--:|---|
| None | 714,287 | Holds |
| The last cut is a floor | 31,353 | An acknowledged entry is lost |
| Cuts ignore the excluded process | 33,429 | It reports an entry after the floor was chosen |
| The remaining member refuses that process before it reports | 720,740 | The two superseded processes elect a leader that overwrites it |
| The term jumps | 101,706 | The returning member wins with a term that the others never saw |

The third counterexample needs four campaigns; with three, the rule looked unnecessary.

## What the model did not show

Two answers relied on Raft's commit, not on a cut. Both were found by reading.

- A cut committed a prepare if its index was covered. After an exclusion that index can hold another entry. A decision now expires if the terms differ by the jump.
- A leader's rejection was final for copies of a submission in earlier terms. An exclusion can undo that leader's term and revive a copy, so the client's retry would
  apply twice. A leader now accepts submissions only once a cut names its term, which adds one cut to each change of leader.

Coordinators have no witness above them, and still wait for both peers.
