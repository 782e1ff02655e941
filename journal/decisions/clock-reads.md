# Commits that read the clock

## Problem

A transaction read an auction as open (`mz_now() < closes_at`), the auction closed, a strict reader saw it closed without a bid, and
the transaction then committed its bid. Validation covered base tables only, and no row had changed. No fault is needed.

## Options

| Option | Verdict |
|---|---|
| Any read of the clock conflicts with any later cut | Correct and useless. Several cuts are in flight between a publication and the next commit, so nothing would commit. |
| Run the statements again at the commit timestamp | That timestamp is chosen by a cut, after which nothing can be refused. |
| Run them again at a deadline, and compare | Equal results at both ends miss a window that opens and closes in between. Any statement that returns `mz_now()` would differ. |
| Have views report their next scheduled change | Covers no table filter, and one auction's end would abort the bids on all others. |
| **Find the first breakpoint with a query, and make it the transaction's deadline** | Chosen. |

Transaction identifiers already carry a deadline that every cut obeys, so the logs and the coordinator did not change. For each comparison
in the plan, with temporal views expanded, one query finds the least bound ahead of the clock. The optimizer pushes the statement's key into
it, so a bid depends on its own auction only. Those queries are part of the read set, which catches a concurrently inserted row that would
become visible before the commit.

## Details that I first had wrong

- I planned to run the queries at the commit. A transaction that reads an auction and then extends it would see its own new bound. They now run
  before the first write, and after that with each statement. A transaction that never writes pays one list entry.
- I wanted to limit the queries to the next 10 s, so that inserts of rows with distant bounds do not conflict. A table with steady turnover has
  as many expiries as inserts, so that gains a factor of two and needs another constant. Dropped.

## Cost

`DELETE ... WHERE mz_now() > expires_at` cannot commit while rows expire more often than once per commit latency. It is not serializable
then either. The error points to `now()`. An autocommit statement now [schedules its commit](../bugs/K26-statements-never-commit.md) instead.
