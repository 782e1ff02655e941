# D10: /readyz returns 200 before the archives are copied

## How it showed

The tester of the operator's tools found it. A worker on an empty disk was ready after 0.6 s with 0 of 470 MB. After the three disks had been replaced in turn,
16 of 20 retained times gave 72000. The simulator's seed 1103 at 0efc66b looked the same. It passes now, which proves little, because its trace has changed.

## Cause

Readiness looked only at the log replicas.

## Fix

An ingest worker is ready only when its history of each log is complete: every archive (see D11) and the held changes of every table (see D12).

## What else was considered

The success of a copy is the wrong condition: with a full disk on every worker or a failed view, no worker would ever be ready, although none lacks a time that
another has. Completeness compares the files instead. An archive or a table that is created in a complete log starts complete, or each `CREATE` would fail
`/readyz` for a moment.

## Cost

A rolling restart waits for one comparison per archive on each ingest worker, which for a view includes a snapshot. A worker that cannot store what its peers have
is not ready.

## Test

`empty_disks_in_turn_lose_no_retained_time` in `tidemark/tests/history/replacements.rs`.
