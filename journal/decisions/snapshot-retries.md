# Error 72000 on a first statement

## Problem

In 1,105 faults, 10 reads of unreplicated views got 72000, one of them in autocommit. I guessed that the tests' short history of 3 s was needed.
It was not: with default flags, a view whose only worker was down for 7 s failed every waiting read.

A rebuilt view starts 5 s before the published timestamp, and restores older history only for a range hold. A waiting read could lack one in three ways:

1. A hold within the default history of 10 s is not listed, so nothing was restored between 5 and 10 s.
2. The view's own hold follows its current placement, and jumps forward when the next worker dies too.
3. That hold ends when the view catches up, which can precede the waiting peek's next attempt.

## Options

| Option | Verdict |
|---|---|
| Close each of the three gaps | Also helps open transactions, but lists every hold in every compaction command, and a revoked hold still fails. Not built. |
| Retry the peek at a later timestamp | Wrong: the statement's other peeks have read the earlier one. |
| Run the transaction's first statement or pipeline again on a new snapshot | Chosen. The client has seen nothing of the old one, and it covers every cause. |

The retry raises the session's floor to the published timestamp, or a stale mode would select the lost time again.

## Result

In the regression test, all four waiting statements retry once. The checker now counts 72000 on a first statement as a violation. Open
transactions can still get it, as `docs/internals/timestamps.md` says.
