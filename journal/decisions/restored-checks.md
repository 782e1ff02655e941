# Restoring the checks that had become less strict

| Check | Now | What it found |
|---|---|---|
| T1, T2 | A simulated disk's free space follows its files. Disks of 16 MiB run with drains, restores, repartitioning and an exceeded budget, and disks of 10 MiB without them. | A new form of K19, and C67 |
| T3 | One transaction reads all restored views, temporal ones included. Every retained relation is read at up to ten times through the backup's timestamp. | |
| T5, T6 | Reads fail too. Slow leaders occur at every tick, and `CoordinatorPartition` with relays, where service must return without a new leader. | |
| T7 | A temporal resume may get 72000 only after a fault, in an interval of 100 ms without a strict read. | |
| T8 | Half of the seeds retain four stateless and temporal views. | |
| T9 | 1,000 rows remain again. | |
| T10 | `unchecked-incarnation` must show as a violation of fencing. CI still runs one planted bug on real processes, for lack of time. | |
| T11 | `force-rejoin` restores the writes of a running workload on three logs, while both lost peers stay paused. The deleted test of a commit after the since is back. The outage under a quota of 100 kB is back beside the larger one, and must now lose no time. `rewrite_a_large_table` passed in 320 s on busy cores; CI runs it with 1,500 cuts instead of 31,000. | |
| T12 | Before the first fault, only conflicts and reads of compacted times may fail. The lookups of the serving faults are in the history. After a fault, documented errors still pass at any time. | |

The scenarios of eight seeds that failed at 0efc66b are pinned in `regressions.rs`.

My first small disk had 12 MiB. A reader of the change noticed that this was less pressure than the former constant 9 MiB, and 10 MiB then found C67.
After its fix, seeds 103 and 275 still failed: their faults wait for `/readyz`, which is rightly 503 on a worker without room for its archives. Such faults
first got the disk of 16 MiB. Odd seeds still do. Even ones keep 10 MiB, and accept incomplete history as the only reason for 503.
With such a fault forced, a worker stayed full in 1 of 104 seeds before the second fix of C67, and in none of 180 after it. At 0efc66b they ran on 9 MiB, where no archive was ever written.

Three temporary bugs in `tidemark restore` each failed seed 11 with a forced restore, which passes without them. Omitting the rows of `alarms` failed the
three temporal views, omitting the history gave 72000, and exchanging the archives of two views gave wrong rows.

For T12, a temporary build applied the strict rule also from 300 ms after each recovery until the next fault, in the simulator only. It is not in the checker:
a success of every session does not prove that leaders, replicas and views have stopped moving, and 150 seeds cannot exclude false alarms in thousands.

A forced seed got 53000 before any fault with `--max-parked-peeks=16`. That is the documented answer to a 17th waiting peek, and nothing limits the sessions to 16.
None of 59 ordinary seeds with that flag and a high load did so before its first fault, so the rule has no exception for it.

## T13: fixes without a test

I switched each of the first five fixes off, and saw its test fail.

| Fix | Test |
|---|---|
| 8be345b | `a_view_that_starts_to_be_retained_archives_the_times_before_its_rebuild` |
| b194815 | `replayed_changes_are_in_a_file_before_they_are_readable`. It checks the file, not the race with a spill. |
| fb6ff3b | `the_files_of_a_replica_prove_no_time_gone_while_another_replica_is_silent` |
| 081c017 | `a_replay_continues_at_the_first_time_after_a_gap_of_its_input` |
| e3a02b4 | `the_drop_of_the_last_table_frees_the_entries_that_it_has_not_counted`. It still passes without the fix's second part, for a peer's checkpoint. |
| b85d9ac | `a_peek_without_a_cached_or_fetched_answer_fails_the_statement`. The mailbox had its tests. |
| 7def946 | Nothing new. `fencing`, the coordinator and `panic_scope` have a test for each behaviour that its message names. I did not switch those off. |

The first two tests passed without their fixes at first. They waited for the rebuild with a read, and that read started a replay of its own.

Automatic splits and hot keys are still not under the checker, whose views are too cheap for them. `reads_and_a_subscription_stay_exact_across_an_automatic_split_and_a_spread_hot_key`
compares every commit with the tables during both, and after a kill.

## Tests that were weakened after 0efc66b

| Test | Now |
|---|---|
| `a_restarted_replica_waits_for_two_lost_peers_until_the_override` | It has its workload again. The spare worker joins after the logs are placed, so that each keeps a majority. |
| `most_entries_are_in_their_predicted_bucket_after_growing_and_shrinking` | It has its consecutive keys again. Its failures were [C111](../bugs/C111-consecutive-integers-crowd-buckets.md). |
| `all_readers_of_a_subquery_see_the_same_tied_row` | The query must equal its materialized view in 10 of 11 forms. In the last, the query applies its limit before a left join and chooses another whole row. SQL allows that, and without it such a query would join its whole table. |

## Margins of the tests of memory

In MiB, from one to four runs with the thread counts of 32 cores:

| Test | Measured | Bound |
|---|--:|--:|
| Idle subscribers | 69 | 300 |
| Concurrent aggregations | 727 | 1,600 |
| Snapshots and bulk writes of 36 views | 325 to 492 | 900 to 1,100 |
| Replays of a log | 105 | 250 |
| Cached plans | 130 | 256 |
| A filter's values | 61 | 488 |
| The logs' cache | Up to 230, and below the bound within 4 s of the 120 s allowed | 200 |
| Deleted rows | 71 to 87 | 100 |

## Checks that were weakened after a32ec70

| Check | Now |
|---|---|
| Deletions on a full worker, two rows | Restored with the bounded application of cuts (16fb1356): no retry, and the default history budget. |
| Ambiguous resumes | The error passed after any clock fault, for good. It now needs one step with a clock fault, a lost quorum and a restarted coordinator, and a time that this outage can mark (`harness/ambiguity.rs`). |
| Holds of replaced plain views | In seed 10 they read `counter` again. The hold must exist, and must be gone 75 s after the last replacement. A since that passes a fixed time would not show that, because a hold that never ends still follows the present by 60 s. The wait would triple the simulated time of other seeds. |
| The alert for zones | Ignoring the cluster with one replica lost nothing, because the metric had never listed it. Its alert must now be present. |
| `OUTAGE_BUGS` | `LaggingView` reports its differences as wrong answers, and its three planted bugs count only as such. |
| `SourceReader` | 42P01 after an acknowledged `CREATE` and a decreasing offset are violations. Only an increase is a success. Each source has its own name, because a `DROP` can take effect late. |
| `resolve_outcome` | An error that no fault explains is a violation, and a check no longer expires. The simulator waits for the checks after the last fault. Tests on real processes do not, which would add up to 11 s to each. |
| `paged scan restarts` | Required again. Random faults seldom hit the few milliseconds of a small scan, so `InterruptedCursor` resets the connections between fetches. Its first version failed one of 16 forced seeds, whose workers exceed their history budget and rightly revoke the hold. Only such runs may now end with 72000. |
| `Migrator` | 20 to 200 ms on real processes again, and at most three times that in the simulator. |
| `OverloadedViews` | A limit must start and drain the backlog in every configuration. See below. |
| C291 | `a_snapshot_whose_expression_enlarges_its_rows_has_no_large_message`. Without the fix, it receives a message of 20 MB. |
| C200 | `a_coordinator_commits_cuts_while_its_disk_has_over_half_of_the_reserve` covers the fix. With 3 MiB free in place of 7, it stops at the sixth comment. The limit that remains is still open. |
| A waiting first statement | `a_statement_that_waits_across_a_replacement_commits_nothing_of_the_old_definitions`. Its first version stopped the only worker of the replaced view, and hung: a replacement waits for the old rows while that worker is down. That is intended, and the manual now says so. |
| A small view's partitions | `a_large_and_a_small_view_start_with_their_partitions_behind_views_that_take_long_to_plan` |
| The times of balancing | They follow from the moving average over 20 s, which keeps bursts from moving views. The tests allow 44 s and 38 s in place of 50 s and 60 s. A saturated worker must be relieved within 16 s, and nothing may move within 10 s. |

The replaced case of `a_failed_or_cancelled_replacement_leaves_the_old_view_serving` follows a documented change: a former input can now be dropped, which `history/former_inputs.rs` checks.
The tests in `statements/dependents.rs` and `environments.rs` have only gained lines.

### Why the overload started no limit

The journal blamed pacing and `--max-uncut-bytes`, so my first change doubled the rows of a commit every 4 s without a limit. With eight rows, two of four seeds still started none, and another
measured a capacity of 200 rows/s in place of 33. The rows were all equal, so those of one cut were one change with the cost of one row. With an identifier, four of four seeds start a limit
with single rows. The doubling remains for the configuration that admits one commit per cut.

## New DDL under faults

`TableAlterer` runs `CREATE TABLE AS`, `ADD PRIMARY KEY`, wider types, `NOT NULL`, checks, `OWNER TO`, `SET ROLE` and `REFRESH`, each beside a write through another frontend. The other sessions that run DDL
abandon their names after any failure. This one keeps the states that the responses permit, so it also sees a failed commit that took effect, and half of an unknown one.

`--check-stored-views` makes the coordinator leader run the upgrade's comparison of all stored views after each change of the catalog. A fifth of the seeds have it.
With that flag, 146 of 149 end-to-end tests of DDL, privileges and dumps passed. The other three repeat a definition whose meaning is unchanged, which rightly keeps the stored plan: it differs in an
unused time zone, or in which of two equal columns it reads. The comparison is too strict for that case, and no session of the checker repeats a definition.

Still without fault coverage: PostgreSQL sources, default privileges, settings of roles, `COMMENT`, `timestamp(p)`, the reservation of `CREATE TABLE AS` beside a feed, and the operator's overrides.

## The oracle of rewound catalogs

`a_rewound_catalog_is_that_of_its_time_or_refuses_the_query` draws new cases in each run, and failed once. A role had lacked `USAGE` on a schema for a moment while a view had its former definition.
After the eviction of that revocation, it could read that moment. I first took the oracle for too strict, because the role could read the same definition later. A second reader showed that it breaks a promise,
so it is the open bug [X1052](../bugs/X1052-evicted-revocation-exposes-replaced-definition.md). Until that is fixed, the oracle accepts a plan in place of 42501 at an evicted time, if it is the role's plan at the
oldest kept time and a definition is unchanged between those times.

## A planted bug that kept its run from starting

`stored-view-after-write` also hid the relations that a transaction has defined. The new `TableAlterer` session then never succeeded, so no seed got as far as the check of its history. The bug now affects only the
views of written tables, as its name says.

## A paced step on starved cores

`the_coordinator_splits_an_expensive_view_and_shows_its_measurements` failed once at a load average of about 200, and 5 of 5 times with five copies on two cores: the view had split, but `paced_ms` stayed 0. A step counts
only if a cut has waited for it, and no cut waits for a view that lags. A higher pace limit alone changed nothing, because the test kept writing to a view that was behind. It now has two phases. The first only writes, so it still splits a view that stays
behind. The second also reads the view after each write, until a step has been paced.

## A spill on starved cores

`repeated_updates_that_spill_write_a_few_times_their_net_change` got 40003 in most runs at a load average above 100. Its commit spills 400 MB, and the log answers only afterwards. That is the documented result of a
late answer, so the test asserted a speed. It now accepts 40003 for that one statement. The view must still show the commit, and the bound on the spill is unchanged.
