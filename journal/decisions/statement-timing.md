# Showing why a statement or a view is slow

## Problem

Plans showed `#4` for a column. Nothing said which statement was slow, whether it had waited for the oracle or for a view, or which operator of a view had its memory.

## pg_stat_statements

| Option | Verdict |
|---|---|
| Atomic counters on the shared plan | Not built. A pipeline of 20 lookups would move 20 cache lines between cores, at about 440 ns each, in a transaction whose target is 45 µs. |
| A table per session | Not built. 20,000 sessions would each have one. |
| A table per session thread, merged when it is read | Chosen. |

Waits for views are recorded only on the path of an overdue read, so an ordinary read takes no further clock reading for them. The fingerprint comes from the
parser's tokens. It has no literal, which also keeps passwords and secrets out of the log.

## The reads of a query

The wrong guess was that hiding the row counts of hidden tables is enough. A tester showed that the mere presence of a second round's line tells whether a hidden
row has passed the role's predicate, which allows a binary search of its values. Such a role now sees no read at all.

## The operators of a view

| Option for their memory | Verdict |
|---|---|
| A method that walks each operator's state | Not built. Every operator and container would need one, and a large view would pause. |
| Extrapolate from a sample of keys | Not built. It misses one huge key, which is the case to find. |
| A memory account per operator | Not built. The limit of a view would be a sum at every batch. |
| The difference of the thread's allocation counter around each call | Chosen. Shards of a snapshot and imports of state add theirs. |

The thread's CPU clock is a system call, and a step of a small view takes a few microseconds. So it is read only during the second of a profile. A wall clock would
count the time for which the pool has suspended the step.

## Not done

`EXPLAIN ANALYZE` of writes, other formats, and times per operator of a one-shot query. A profile names kinds of operators, not their expressions.
