# Journal

<!-- Generated from the titles of the entries by `python3 docs/generate.py journal`. -->

The journal says why the code is as it is. A [decision](#decisions) has the problem, the options with their figures,
and what failed. A [bug](#bugs) has the symptom, the cause and the fix. An entry describes the code of its time: the
[manual](../docs/README.md) describes today's, and the [known issues](../README.md#known-issues) list the open bugs.

## Decisions

- [Backpressure per table](decisions/backpressure.md)
- [Backup and restore](decisions/backup.md)
- [Ordered indexes in batches](decisions/batched-ordered-indexes.md)
- [Benchmark runs before a32ec70](decisions/benchmark-runs.md)
- [Bounded waits for an overloaded view](decisions/bounded-lag.md)
- [Large COPY input and large subscription snapshots](decisions/bulk-rows.md)
- [Validating the catalog at commit](decisions/catalog-validation.md)
- [Checking where features meet](decisions/checking-feature-intersections.md)
- [Commits that read the clock](decisions/clock-reads.md)
- [Columnar batches](decisions/columnar-batches.md)
- [Operators on batches of columns](decisions/columnar-operators.md)
- [A compressed changelog](decisions/compressed-changelog.md)
- [Consensus: the write-ahead log and the rejoin rule](decisions/consensus.md)
- [The control plane: state-based reports, commands that state results, deadlines instead of aborts](decisions/control-plane.md)
- [Coordinator membership](decisions/coordinator-membership.md)
- [One rule for copies, and which read paths stay](decisions/copy-selection.md)
- [The cores of the main job](decisions/cores-of-the-main-job.md)
- [The cost of the correctness fixes](decisions/cost-of-the-correctness-fixes.md)
- [The cost of the fixes for data loss](decisions/cost-of-the-loss-fixes.md)
- [The CPU time per change](decisions/cost-per-change.md)
- [The frontend's cost per read](decisions/cost-per-read.md)
- [The cost of a view per cut](decisions/cost-per-view.md)
- [Work quotas and one CPU pool](decisions/cpu-pool.md)
- [Checkpoints only for disk space](decisions/cuts-in-the-log.md)
- [Fused hash operators instead of differential dataflow](decisions/dataflow-operators.md)
- [DDL among other statements outside a block](decisions/ddl-in-implicit-transactions.md)
- [DDL and rows in one commit](decisions/ddl-with-rows.md)
- [Subqueries without correlation](decisions/decorrelation.md)
- [The identity and the lineage of a deployment](decisions/deployment-identity.md)
- [Routes to the coordinator leader, and replacing an impaired one](decisions/detours-and-handovers.md)
- [Differential testing against PostgreSQL](decisions/differential-testing.md)
- [On-disk format 2](decisions/disk-format-2.md)
- [Telling a slight overload from a burst](decisions/diverging-delay.md)
- [Election timeouts from measured delays](decisions/election-timeouts.md)
- [A restart beside a dead member of a log](decisions/excluding-a-member.md)
- [The history checker](decisions/fault-checker.md)
- [The fault harness, and what it found](decisions/fault-harness.md)
- [Float functions that give one result on every machine](decisions/float-functions.md)
- [A limit on the memory of a whole frontend](decisions/frontend-memory.md)
- [The frontier flood](decisions/frontier-flood.md)
- [Freezing the stored types of the coordinators](decisions/frozen-stored-types.md)
- [Comparing functions with PostgreSQL on generated values](decisions/function-differential.md)
- [Errors for rows that PostgreSQL never evaluates](decisions/guarded-errors.md)
- [Headroom on one machine](decisions/headroom.md)
- [Retained history above the budget](decisions/history-budget.md)
- [History on disk, and retained views](decisions/history-on-disk.md)
- [Idle views sleep on a shared upper](decisions/idle-views.md)
- [Incarnations](decisions/incarnations.md)
- [Indexes for more forms of queries](decisions/index-access.md)
- [`json` text and `char(n)` padding](decisions/json-and-padding.md)
- [Strict reads of a lagging view](decisions/lagging-reads.md)
- [Lanes and one health rule](decisions/lanes.md)
- [A cut needs only the memory of its rows](decisions/large-cuts.md)
- [Large transactions beside small ones](decisions/large-transactions.md)
- [The layout of the crates](decisions/layout.md)
- [Log replicas follow the ingest workers](decisions/log-balance.md)
- [The throughput and the CPU cost of a log](decisions/log-throughput.md)
- [The manual is divided by reader, and its examples are tests](decisions/manual.md)
- [Memory accounts](decisions/memory-accounts.md)
- [One memory pool per node](decisions/memory-pool.md)
- [The HTTP port, readiness and the web page](decisions/monitoring.md)
- [Moving ranges, hot keys and subscribers of serving copies](decisions/moving-ranges.md)
- [The multi-version store](decisions/multi-version-store.md)
- [One machine with competing processes](decisions/noisy-host.md)
- [One fsync for all logs of a worker](decisions/one-fsync-per-worker.md)
- [One hold type](decisions/one-hold-type.md)
- [The operations mix](decisions/operations-mix.md)
- [When an oracle round starts](decisions/oracle-rounds.md)
- [Pacing the oracle](decisions/pacing.md)
- [Packed rows, and versions that scans skip](decisions/packed-store.md)
- [Parallel CI](decisions/parallel-ci.md)
- [Computing a large snapshot](decisions/parallel-snapshots.md)
- [Upserts that omit columns](decisions/partial-upserts.md)
- [A cache of partitions in the frontend](decisions/partition-cache.md)
- [Partitioned views](decisions/partitioned-views.md)
- [Messages, system calls and failover of peeks and streams](decisions/peek-and-stream-transport.md)
- [Keeping plans across DDL](decisions/plan-invalidation.md)
- [Keeping a stale mode with its client in a transaction pool](decisions/pooled-isolation.md)
- [dbt, Alembic and pg_dump](decisions/postgres-tools.md)
- [Reads in one round trip](decisions/prefetches.md)
- [One-shot query execution](decisions/query-execution.md)
- [One reconciler for splits, moves and rebuilds](decisions/reconciler.md)
- [Reconnect storms](decisions/reconnect-storms.md)
- [Regular expressions](decisions/regular-expressions.md)
- [Rebuilding a view: the present first](decisions/rehydration.md)
- [Replacing a view under its dependents](decisions/replacing-views.md)
- [Limits that failed only over time](decisions/resource-limits.md)
- [Restores that survive disturbances](decisions/restore.md)
- [Restoring the checks that had become less strict](decisions/restored-checks.md)
- [Resume tokens](decisions/resume-tokens.md)
- [Retained history waits or stores an error](decisions/retained-history-waits.md)
- [Ending a subscription when its privileges end](decisions/revocation.md)
- [Role identity, view owners and values in errors](decisions/role-identity.md)
- [Rolling upgrades](decisions/rolling-upgrades.md)
- [Row order in a system of multisets](decisions/row-order.md)
- [Durations on a timeline that can stop](decisions/running-time.md)
- [The reference load on separate machines](decisions/separate-machines.md)
- [Serving copies, direct lookups and the cache](decisions/serving-copies.md)
- [Serving workers under faults](decisions/serving-workers-under-faults.md)
- [Which threads serve a session](decisions/session-threads.md)
- [`SET ROLE`, role settings and default privileges](decisions/set-role.md)
- [Batches as slices of the receive buffer](decisions/shared-buffers.md)
- [Catching up with thousands of filtered streams](decisions/shared-catch-up.md)
- [One stream for the subscribers of a view](decisions/shared-subscriptions.md)
- [The simulator](decisions/simulator.md)
- [Moving leadership away from a slow or unreachable leader](decisions/slow-leaders.md)
- [Error 72000 on a first statement](decisions/snapshot-retries.md)
- [Snapshots at the present](decisions/snapshots-at-the-present.md)
- [Fault tests of PostgreSQL sources](decisions/source-fault-tests.md)
- [Sources](decisions/sources.md)
- [The parser: `sqlparser` or our own](decisions/sql-parser.md)
- [Transactions of any size](decisions/staged-transactions.md)
- [The step in load on separate machines](decisions/step-on-separate-machines.md)
- [Binding stored definitions again](decisions/stored-definitions.md)
- [Fan-out of a table to hundreds of filtered views](decisions/stream-fanout.md)
- [Results that are computed while they are sent](decisions/streamed-results.md)
- [Errors of subqueries that no row needs](decisions/subquery-gates.md)
- [One encoding of a batch for all its subscribers](decisions/subscriber-encoding.md)
- [Positions across a restore, and the state of ENVELOPE UPSERT](decisions/subscription-positions.md)
- [Thread priorities on a shared machine](decisions/thread-priorities.md)
- [The source of time zone rules](decisions/time-zone-data.md)
- [Telling a torn tail from corruption](decisions/torn-tails.md)
- [Tunnels around a broken link](decisions/tunnels.md)
- [Mistakes that leave little or no evidence](decisions/undecidable-mistakes.md)
- [Unknown outcomes: deadlines exist only on the timeline](decisions/unknown-outcomes.md)
- [Unprepared reads](decisions/unprepared-reads.md)
- [The features that were built after 86331099](decisions/unreleased-features.md)
- [Stored materialized views after an upgrade, and positions that a history does not contain](decisions/upgrade-of-stored-views.md)
- [Rows, numbers and accumulators](decisions/values-and-expressions.md)
- [A catalog with versions](decisions/versioned-catalog.md)
- [A view's error is part of its state](decisions/view-errors.md)
- [Partition counts and placement](decisions/view-placement.md)
- [Scheduling the views of one worker](decisions/view-scheduling.md)
- [Where the time goes](decisions/where-the-time-goes.md)
- [Numerics beyond 38 digits](decisions/wide-numerics.md)
- [The wire loop, pipelines and plan sharing](decisions/wire-protocol.md)
- [No publication without a majority of the witnesses](decisions/witness-quorum.md)
- [Three classes of work, and large timestamps in chunks](decisions/work-classes.md)
- [The write protocol: validation, retries and aborts](decisions/write-protocol.md)
- [Writes in fewer trips](decisions/write-trips.md)
- [Zones](decisions/zones.md)

## Bugs

- [C1: a short statement builds a value without a bound](bugs/C1-unbounded-values.md)
- [C2: planning the stages of a view stops all writes](bugs/C2-stage-planning-stops-cuts.md)
- [C3: idle subscription cursors kill a frontend](bugs/C3-idle-subscribers-kill-frontend.md)
- [C4: slow views are rebuilt without end, and overloaded ones never](bugs/C4-slow-views-are-rebuilt-for-ever.md)
- [C5: a restart or one bulk write needs a copy of the input for every view](bugs/C5-snapshots-and-bulk-writes-per-view.md)
- [C6: concurrent scans kill their workers or their connection, and are resent without end](bugs/C6-concurrent-scans.md)
- [C7: a new log needs all ingest workers](bugs/C7-new-log-with-a-worker-down.md)
- [C8: one flipped bit in `lineage.json` stops every frontend](bugs/C8-corrupt-lineage-file.md)
- [C9: drivers do not prepare a statement again after `ADD COLUMN`](bugs/C9-drivers-keep-stale-statements.md)
- [C10: held times are lost without a fault](bugs/C10-moves-and-restarts-lose-held-times.md)
- [C11: a subscriber with a backlog gets 53200](bugs/C11-subscription-backlog.md)
- [C12: memory of statements that counts toward no limit](bugs/C12-unreserved-memory.md)
- [C13: work that is not charged ignores timeouts](bugs/C13-uncharged-work.md)
- [C14: one refused thread stops the CPU pool for good](bugs/C14-pool-without-threads.md)
- [C15: rolled-back DDL uses up all identifiers](bugs/C15-identifier-exhaustion.md)
- [C16: lookups of lagging views deadlock, or use the plan of a rolled-back catalog](bugs/C16-lookups-of-lagging-views-wait.md)
- [C17: one TCP reset gives 40003 at once](bugs/C17-unknown-outcome-after-a-reset.md)
- [C18: a first statement fails after `CREATE OR REPLACE`, or after `SAVEPOINT` and a rebuild](bugs/C18-first-statement-is-not-retried.md)
- [C19: commands that accept what they cannot do](bugs/C19-drain-and-force-rejoin.md)
- [C20: a concurrent `DROP` fails a backup](bugs/C20-drop-fails-a-backup.md)
- [C21: `LogWithoutLeader` is silent for a leader without a quorum](bugs/C21-log-without-leader.md)
- [C21: `NodeDown` and `HoldsRevoked` stay silent](bugs/C21-silent-alerts.md)
- [C22: some progress rows are no resume point, and some subscriptions send none](bugs/C22-unresumable-progress-rows.md)
- [C23: archived times give 72000 before a gap, or while a split generation remains](bugs/C23-archived-times-give-72000.md)
- [C24: failed web logins and silent sockets block a frontend](bugs/C24-logins-block-a-frontend.md)
- [C25: a prepared query fails for good once it reads another kind of relation](bugs/C25-prepared-statement-source-change.md)
- [C26: false conflicts for 2 s after `ADD COLUMN`](bugs/C26-false-conflicts-after-add-column.md)
- [C27: no internal retry if `Close` or `Flush` precedes `Sync`](bugs/C27-no-retry-before-close-or-flush.md)
- [C28: process identifiers repeat after 2,146 backups](bugs/C28-process-identifiers-repeat.md)
- [C29: a full disk during a snapshot's installation ends the worker](bugs/C29-full-disk-in-snapshot-installation.md)
- [C30: the queries of a string or a pipeline share one timeout and memory limit](bugs/C30-batch-shares-limits.md)
- [C31: a disconnect behind over 8 KiB of pipeline is not noticed](bugs/C31-disconnect-behind-a-pipeline.md)
- [C32: a pipelined write without `Sync` keeps a hold](bugs/C32-unsynced-write-keeps-a-hold.md)
- [C33: a clock read of a rolled-back table fails the next write](bugs/C33-clock-read-of-a-rolled-back-table.md)
- [C34: an autocommit `UPDATE` starves behind prepared readers of its rows](bugs/C34-update-starves-behind-readers.md)
- [C35: a statement that keeps failing blocks its table's feed](bugs/C35-failing-statement-blocks-the-feed.md)
- [C36: simple queries get "cached plan must not change result type"](bugs/C36-cached-plan-error-without-prepare.md)
- [C37: some ordinary calls of psycopg, asyncpg and Sequelize fail](bugs/C37-driver-calls-fail.md)
- [C38: the example programs exit on recoverable conditions](bugs/C38-examples-exit.md)
- [C39: a stopped view blocks readiness and drains](bugs/C39-stopped-view-blocks-readiness.md)
- [C40: one start of a clone's ingest worker stops the original's frontends](bugs/C40-clone-worker-stops-frontends.md)
- [C41: a compute worker with a wrong `--advertise` is ready and takes views](bugs/C41-unreachable-worker-takes-views.md)
- [C42: a restore always fails over a link of 10 Mbit/s](bugs/C42-restore-over-a-slow-link.md)
- [C43: a draining frontend is removed while it is alive](bugs/C43-draining-frontend-is-removed.md)
- [C44: a coordinator's `--min-timestamp` has no upper bound](bugs/C44-min-timestamp-is-unbounded.md)
- [C45: the dead only worker of a cluster cannot be drained](bugs/C45-last-worker-of-a-cluster.md)
- [C46: a removed log replica keeps alerting](bugs/C46-removed-replica-keeps-alerting.md)
- [C47: an interrupted backup stays in the deployment](bugs/C47-interrupted-backup-stays.md)
- [C48: `tidemark logs` lists a dead worker as healthy](bugs/C48-logs-lists-a-dead-worker.md)
- [C49: `tidemark up` reports success on a restart although no ingest worker can start](bugs/C49-up-reports-serving.md)
- [C50: `SET (RETAIN HISTORY ...)` after two repartitionings never starts an archive](bugs/C50-retention-behind-three-generations.md)
- [C51: slow scans block the other large reads of their worker](bugs/C51-slow-scans-block-other-reads.md)
- [C52: a new subscriber keeps a restarted compute worker unready for up to 50 s](bugs/C52-new-subscriber-delays-readiness.md)
- [C54: a rolling restart of the ingest workers ends open transactions](bugs/C54-ingest-restarts-end-transactions.md)
- [C55: a failover drops the holds of a frontend that has been silent for only 2 s](bugs/C55-failover-drops-holds-within-lease.md)
- [C56: an outage of one cluster keeps restarted workers of another unready, and blocks their drain](bugs/C56-down-input-blocks-readiness.md)
- [C57: a backup fails while one ingest worker catches up](bugs/C57-backup-fails-during-a-catch-up.md)
- [C58: a view that has stopped on one of two workers shows nowhere](bugs/C58-stopped-replica-is-invisible.md)
- [C59: the upgrade changes the meaning of a stored CHECK](bugs/C59-upgrade-changes-a-check.md)
- [C60: a named `Parse` splits a pipeline, which then waits for a lagging view](bugs/C60-named-parse-splits-a-pipeline.md)
- [C62: `COPY ... WITH (CHANGES)` fails on a default that no row needs](bugs/C62-changes-evaluate-unused-defaults.md)
- [C63: a `D` row with only the key gets the NULL options of other columns](bugs/C63-null-options-of-a-key-only-delete.md)
- [C64: a statement that waits for a future timestamp keeps a snapshot hold](bugs/C64-future-read-keeps-a-hold.md)
- [C65: a deposed coordinator leader panics while it builds a cut](bugs/C65-deposed-leader-panics.md)
- [C66: a worker that was excluded and then removed keeps running](bugs/C66-excluded-worker-misses-its-exclusion.md)
- [C67: the open segments of the logs fill a small disk for good](bugs/C67-open-segments-fill-a-small-disk.md)
- [C70: the restart of a compute worker multiplies the memory of the ingest workers](bugs/C70-small-partitions-skip-admission.md)
- [C71: `$1::regclass` rejects an OID](bugs/C71-regclass-parameter-rejects-oid.md)
- [C72: a column that the query does not read raises an error](bugs/C72-unread-column-raises-error.md)
- [C73: a window stores unread wide columns](bugs/C73-window-keeps-unread-column.md)
- [C74: an `OR` of indexed comparisons fetches the whole table of a barrier view](bugs/C74-disjunction-scans-barrier-view.md)
- [C75: ordered float aggregates fail or are slow](bugs/C75-ordered-float-aggregate-cost.md)
- [C80: the reservations of several sessions stop a table's feed](bugs/C80-overlapping-reservations-stop-a-feed.md)
- [C81: a driver's lookup of types fails or delays stale reads](bugs/C81-type-lookup-stalls-stale-reads.md)
- [C82: a resume with `current_schema()` fails after an unrelated `CREATE SCHEMA`](bugs/C82-unrelated-schema-refuses-a-resume.md)
- [C90: `/readyz` lets a rolling restart stop the last hydrated replica](bugs/C90-rolling-restart-stops-last-hydrated-replica.md)
- [C91: one stale transaction makes all ingest workers unready](bugs/C91-stale-transaction-makes-ingest-workers-unready.md)
- [C92: a stopped view holds its inputs for its whole backoff](bugs/C92-stopped-view-holds-inputs-for-its-backoff.md)
- [C93: workers with failed disks are ready and get new logs](bugs/C93-failed-workers-get-new-logs.md)
- [C94: a closed replica keeps its peers from archiving and from becoming ready](bugs/C94-failed-replica-blocks-archives.md)
- [C95: a backup from the last ingest worker fails](bugs/C95-backup-fails-on-last-worker.md)
- [C96: a spare worker with a full disk blocks a replacement](bugs/C96-full-spare-blocks-replacement.md)
- [C97: placement ignores the memory limit of a worker](bugs/C97-placement-ignores-the-total-limit.md)
- [C98: a view at half its memory limit cannot be rebuilt](bugs/C98-running-view-cannot-be-rebuilt.md)
- [C101: the statement of a stored view with current_schema() cannot be repeated](bugs/C101-unchanged-view-with-current-schema.md)
- [C103: a retained time gives 72000 once while a generation or an archiver leaves](bugs/C103-transient-refusal-of-a-retained-time.md)
- [C104: a verification reports a deleted history file as damaged](bugs/C104-verification-races-deletion.md)
- [C105: `tidemark logs` exits with 0 if no worker answers](bugs/C105-logs-succeeds-without-an-answer.md)
- [C107: a repartitioning stops the view that serves](bugs/C107-pending-generation-stops-its-view.md)
- [C108: the snapshots of transactions ignore the total memory limit](bugs/C108-transaction-snapshots-skip-the-limit.md)
- [C111: some seeds crowd consecutive integers into few buckets](bugs/C111-consecutive-integers-crowd-buckets.md)
- [C116: a worker's returned memory becomes resident again](bugs/C116-huge-pages-keep-freed-memory.md)
- [C117: a history file that gives EIO is never replaced, and blocks new copies](bugs/C117-unreadable-history-file-is-kept.md)
- [C118: LIMIT, a join and FILTER do not guard a correlated subquery](bugs/C118-select-list-subquery-is-unguarded.md)
- [C119: a column probe runs its query](bugs/C119-column-probe-runs-its-query.md)
- [C120: a recursive reference in a nested WITH query gives 42P19](bugs/C120-recursive-reference-in-a-nested-with.md)
- [C121: a conflict in psycopg's executemany leaves the connection unusable](bugs/C121-conflict-at-sync-breaks-psycopg.md)
- [C122: information_schema.columns lists a table on which the role has only DELETE](bugs/C122-columns-listed-for-delete.md)
- [C123: one full disk of three fails a restore](bugs/C123-one-full-disk-fails-restore.md)
- [C124: a snapshot that is refused after its first chunk repeats indefinitely](bugs/C124-late-refusal-repeats.md)
- [C125: two healthy members elect no leader, because their floor is an entry of the third](bugs/C125-floor-of-a-member-that-cannot-lead.md)
- [C126: after its executable is replaced, `tidemark up` stops when one node exits](bugs/C126-restart-after-a-replaced-executable.md)
- [C127: `tidemark up` with fewer clusters serves, and the omitted cluster's views wait indefinitely](bugs/C127-up-with-fewer-clusters.md)
- [C129: a stopped view hides its archived history](bugs/C129-stopped-view-hides-its-archive.md)
- [C130: `ADD COLUMN` ends subscriptions whose rows it cannot change](bugs/C130-add-column-ends-unaffected-subscriptions.md)
- [C131: the checksum pass before an upgrade fails a replay with 53200](bugs/C131-upgrade-check-exceeds-result-limit.md)
- [C132: unrelated grants refuse `AS OF` and resumes](bugs/C132-unrelated-grants-hide-history.md)
- [C133: a role that gains a privilege loses its subscription](bugs/C133-added-privilege-ends-subscription.md)
- [C134: LIMIT does not end a joined recursion if the select list can fail](bugs/C134-fallible-select-list-over-an-endless-recursion.md)
- [C135: a correlated subquery of a volatile view loses its guard](bugs/C135-volatile-view-loses-its-guard.md)
- [C136: an unread volatile column makes a correlated subquery quadratic](bugs/C136-unread-volatile-column-is-quadratic.md)
- [C137: statement_timeout counts the pause before Sync](bugs/C137-pause-before-sync-times-out.md)
- [C138: a postponed subquery makes a join 55 times slower](bugs/C138-postponed-subquery-slows-a-join.md)
- [C139: the unchanged statement of a stored view fails](bugs/C139-stored-statement-cannot-be-repeated.md)
- [C140: a command that has succeeded ends with SIGSEGV](bugs/C140-command-crashes-at-exit.md)
- [C141: an archive that begins while one worker is down fails every backup](bugs/C141-archive-from-an-outage-fails-backups.md)
- [C142: the archive of a view fills a small disk and stops the writes to other tables](bugs/C142-view-archive-stops-other-writes.md)
- [C143: writes to a small retained table stall with a third of the disk free](bugs/C143-retained-table-stalls-on-a-small-disk.md)
- [C144: a member with a full disk blocks the drain of another, and then its own](bugs/C144-full-member-blocks-drains.md)
- [C145: no leader is elected if the holder of the floor answers, but its fsync blocks](bugs/C145-blocked-floor-holder-prevents-election.md)
- [C148: LIMIT does not stop the join of a finite recursion](bugs/C148-limit-does-not-stop-the-join-of-a-recursion.md)
- [C149: an unread volatile column of a correlated WITH query gives 0A000](bugs/C149-unread-volatile-column-of-a-with-query.md)
- [C150: a large transaction with a failed statement does not commit beside frequent DDL](bugs/C150-failed-statement-conflicts-with-any-ddl.md)
- [C151: a replaced setting counts toward the size limit](bugs/C151-replaced-setting-counts-toward-limit.md)
- [C152: a cancel does not reach a frontend that is cut off from the coordinators](bugs/C152-cancel-skips-disconnected-frontend.md)
- [C153: CASE does not guard a volatile plan that two references share](bugs/C153-case-does-not-guard-shared-plan.md)
- [C154: a correlated WITH query that reads another one scans its table](bugs/C154-chained-with-scans-table.md)
- [C155: the first view of a new deployment finds no cluster](bugs/C155-first-view-finds-no-cluster.md)
- [C170: the loss of a host without any log stops all writes](bugs/C170-tiebreaker-on-the-host-without-logs.md)
- [C171: a dead ingest worker displaces the running tiebreaker](bugs/C171-dead-worker-displaces-the-tiebreaker.md)
- [C180: intermittent lag leaves a drain one review in 20 s](bugs/C180-intermittent-lag-starves-drains.md)
- [C181: `SET (PARTITIONS)` of an overloaded view waits for ever](bugs/C181-partitions-option-waits-for-ever.md)
- [C182: an ingest worker reports free memory while it loads its logs](bugs/C182-recovering-workers-report-free-memory.md)
- [C183: an ingest worker needs more memory to restart than to run](bugs/C183-recovery-exceeds-steady-memory.md)
- [C184: a drain waits for a view that is overloaded or never hydrates](bugs/C184-slow-view-blocks-drain.md)
- [C185: a short stall of a compute worker ends the throttling of an overloaded table](bugs/C185-stall-ends-throttling.md)
- [C186: a rolling restart waits for a transaction that a32ec70 did not wait for](bugs/C186-rolling-restart-waits-for-transaction.md)
- [C187: throttling starts splits for which the workers have no cores](bugs/C187-throttling-starts-splits-that-do-not-fit.md)
- [C190: an upgrade resolves a `regnamespace` constant again](bugs/C190-upgrade-resolves-schema-constant-again.md)
- [C200: the catalog's history fills a coordinator's small disk](bugs/C200-catalog-history-fills-a-small-disk.md)
- [C210: two `regnamespace` constants are ambiguous when a view is planned again](bugs/C210-two-schema-constants-are-ambiguous.md)
- [C240: reads of an overloaded view time out after its replacement](bugs/C240-replaced-view-does-not-skip.md)
- [C250: large values and answers exceed the memory limit](bugs/C250-large-values-exceed-the-memory-limit.md)
- [C270: a dropped former input can leave a gap in retained history](bugs/C270-dropped-former-input-leaves-history-gap.md)
- [C290: link-time optimization treats the allocator's tag as out of bounds](bugs/C290-allocator-tag-is-out-of-bounds.md)
- [C291: a view that enlarges its rows never hydrates on a slow link](bugs/C291-large-snapshot-chunk-never-arrives.md)
- [C292: a frontend misses the report of lost cuts](bugs/C292-frontend-misses-the-report-of-lost-cuts.md)
- [C310: a row above the size limit leaves 512 MiB in its operator](bugs/C310-failed-row-keeps-its-buffer.md)
- [C360: a leader that resumes its term publishes nothing](bugs/C360-resumed-term-waits-for-witnesses.md)
- [C372: a backslash and a newline change places in a label](bugs/C372-swapped-escapes-in-a-label.md)
- [C480: the join of a query is quadratic in its rows with a NULL key](bugs/C480-null-join-keys-are-quadratic.md)
- [C500: a full file system mounted at `logs` is not reported](bugs/C500-full-mount-at-logs-is-not-reported.md)
- [C601: moved indexes crash coordinators](bugs/C601-moved-indexes-crash-coordinators.md)
- [C602: a few ordered or old reads kill every replica of a table](bugs/C602-scan-copies-kill-all-replicas.md)
- [C603: a backup takes an ingest worker to 1.9 times its limit](bugs/C603-backup-exceeds-worker-memory.md)
- [C604: one large upstream value kills every frontend](bugs/C604-large-upstream-value-kills-frontends.md)
- [C605: one `COPY` into a table with indexes kills all replicas](bugs/C605-indexed-write-kills-all-replicas.md)
- [C606: a returning worker is killed at every start by a commit that it missed](bugs/C606-returning-replica-dies-on-large-commit.md)
- [C607: leaked prepared statements kill a frontend](bugs/C607-leaked-prepared-statements-kill-frontend.md)
- [C608: a subscriber that stalls inside its snapshot pins history without a limit](bugs/C608-stalled-snapshot-pins-history.md)
- [C609: Each skip of an overloaded temporal view leaks a spinning thread](bugs/C609-skip-of-temporal-view-spins.md)
- [C610: one coordinator's failure while a fourth is added stops everything](bugs/C610-failure-during-coordinator-addition.md)
- [C611: a restarted compute worker is ready without its replicas](bugs/C611-ready-worker-lacks-its-replicas.md)
- [C612: a follower whose disk has filled stays full until it is restarted](bugs/C612-full-follower-stays-full.md)
- [C613: a dead ingest worker is not replaced, although an empty spare has room](bugs/C613-history-blocks-replacement.md)
- [C614: a throttle never ends if the worker of its views dies](bugs/C614-dead-worker-keeps-table-throttled.md)
- [C615: One failed recomputation makes other lookups wait for the view](bugs/C615-failed-recomputation-blocks-later-reads.md)
- [C616: A restarted frontend waits for a lagging view whose table is unchanged](bugs/C616-new-frontend-waits-for-unchanged-view.md)
- [C617: the replays of two views that have reversed their dependency wait for each other](bugs/C617-reversed-dependency-deadlocks-replay.md)
- [C618: a view that cannot finish its query cannot be replaced](bugs/C618-stuck-view-cannot-be-replaced.md)
- [C619: a replacement that does not fit commits anyway](bugs/C619-replacement-commits-without-memory.md)
- [C620: an unstaged replacement restarts a partitioned view as one partition](bugs/C620-added-key-stops-partitioned-view.md)
- [C621: a view that cannot use a widened column stalls the source](bugs/C621-widened-column-stalls-source.md)
- [C622: a column alias blocks an added column](bugs/C622-a-column-alias-blocks-an-added-column.md)
- [C623: a snapshot never starts beside overlapping writers](bugs/C623-overlapping-writers-block-snapshot.md)
- [C624: a snapshot that outlasts a session timeout is repeated](bugs/C624-session-timeouts-restart-snapshot.md)
- [C625: a byte that is not UTF-8 stalls a source](bugs/C625-invalid-byte-stalls-source.md)
- [C626: one silent upstream blocks real_time_recency for all sources](bugs/C626-unresponsive-upstream-blocks-recency.md)
- [C627: a source halts if its catalog connection stops answering](bugs/C627-silent-catalog-connection-halts-source.md)
- [C628: a source never passes a large filtered transaction](bugs/C628-long-sender-timeout-restarts-decoding.md)
- [C629: the connections of real_time_recency never close](bugs/C629-idle-marker-connections.md)
- [C630: REFRESH before ALTER SECRET leaks the old slot](bugs/C630-refresh-before-alter-secret-leaks-slot.md)
- [C631: a source refuses the certificates of PostgreSQL's manual](bugs/C631-documented-certificates-are-refused.md)
- [C632: memory that is freed inside a huge page does not return to the operating system](bugs/C632-freed-parts-of-huge-pages.md)
- [C633: The readers of one failing view stall the other views of its workers](bugs/C633-failing-view-stalls-other-views.md)
- [C634: loading a table in the transaction that creates it stops the other tables of its log](bugs/C634-load-of-new-table-stops-other-writes.md)
- [C635: a leader with a hung disk keeps leading, and stops all writes at its next snapshot](bugs/C635-hung-disk-of-leader-stops-writes.md)
- [C636: the balancer moves a log to a disk that is too small, and back, without an end](bugs/C636-log-moves-to-small-disk.md)
- [C637: the documented check of a replication factor reports that it is done too early](bugs/C637-replication-check-reports-done-early.md)
- [C638: `ZoneIndispensable` is silent about zones whose loss stops views or all writes](bugs/C638-zone-alert-misses-zones.md)
- [C639: A streamed read of a lagging view waits although its tables are unchanged](bugs/C639-streamed-read-waits-for-unchanged-view.md)
- [C640: A transaction above 16 MiB gets 40001 from writes of unrelated keys](bugs/C640-large-copy-conflicts-with-other-keys.md)
- [C641: A streamed join by primary key conflicts with every write to the joined table](bugs/C641-streamed-join-conflicts-with-unread-keys.md)
- [C642: after a bulk deletion, writes to other retained tables get 53100](bugs/C642-bulk-deletion-refuses-retained-writes.md)
- [C643: a rename breaks stored expressions](bugs/C643-a-rename-breaks-stored-expressions.md)
- [C644: an unchanged definition fails on an unused column](bugs/C644-an-unchanged-definition-fails-on-an-unused-column.md)
- [C645: a dump loses every view that groups by a primary key and selects another column](bugs/C645-dump-loses-views-grouped-by-key.md)
- [C646: a dump of a table above 512 MiB loads into Tidemark without its primary key](bugs/C646-large-table-loads-without-its-key.md)
- [C647: after a rename, two primary keys have one name, and PostgreSQL loads one table without its key](bugs/C647-two-keys-have-one-name.md)
- [C648: a dump leaves a stacked materialized view unpopulated in PostgreSQL](bugs/C648-dump-leaves-stacked-view-unpopulated.md)
- [C649: dbt's `table` materialization fails whenever a feed writes its source](bugs/C649-dbt-table-model-fails-under-a-feed.md)
- [C650: dbt with several threads gets 40001 when two plain views under one materialized view change](bugs/C650-dbt-threads-conflict-on-a-shared-dependent.md)
- [C651: A constraint on a column that its transaction adds conflicts with harmless writes](bugs/C651-constraint-on-added-column-conflicts.md)
- [C652: Ordinary exports of one scan are not streamed](bugs/C652-large-scan-is-not-streamed.md)
- [C653: a large transaction is charged over four times its size](bugs/C653-staged-chunks-count-twice.md)
- [C654: a position is resumable for only 10 s across a swap or a plain view's new input](bugs/C654-resume-fails-after-new-input.md)
- [C655: a resume token from before a rename is refused under every name](bugs/C655-token-across-a-rename.md)
- [C656: with asyncpg's messages, a resume across a new column gives 72000](bugs/C656-described-resume-fails-after-a-new-column.md)
- [C657: SET CLUSTER hides a view's history from later grantees](bugs/C657-set-cluster-hides-history.md)
- [C658: a subscriber does not follow a swap to an equal plain view](bugs/C658-swap-to-an-equal-view.md)
- [C659: a third replacement discards the default history](bugs/C659-third-replacement-discards-default-history.md)
- [C660: a replaced view ignores SET (PARTITIONS)](bugs/C660-replaced-view-ignores-partitions.md)
- [C661: one failing row blocks ALTER](bugs/C661-failing-row-blocks-alter.md)
- [C662: ADD PRIMARY KEY needs the owner of each view](bugs/C662-add-primary-key-needs-the-owner-of-each-view.md)
- [C663: an added key pins an unused column](bugs/C663-an-added-key-pins-an-unused-column.md)
- [C664: after `DROP COLUMN`, blind upserts conflict](bugs/C664-upsert-conflicts-after-a-dropped-column.md)
- [C665: just after a restore, retained times give 72000](bugs/C665-restored-history-is-briefly-refused.md)
- [C666: after a restore, `SHOW CREATE INDEX` has the names of its creation](bugs/C666-restored-index-has-old-names.md)
- [C667: valid SQL outside the subset gives 42601](bugs/C667-unsupported-sql-gives-a-syntax-error.md)
- [C761: a transaction of several logs gets 40001 from its own expired attempt](bugs/C761-expired-attempt-conflicts-with-retry.md)
- [C777: several wider upstream types stop the source](bugs/C777-wider-upstream-types-stop-source.md)
- [C778: a slot stays on the server that its connection has left](bugs/C778-moved-connection-leaks-slot.md)
- [C779: a `COPY` of narrow rows gets 53200 on a small frontend](bugs/C779-copy-of-narrow-rows.md)
- [C781: updates of rows with and without TOAST values kill the frontend](bugs/C781-alternating-toast-updates-kill-frontend.md)
- [C788: a running backup makes an outage of all frontends count, so subscribers cannot resume](bugs/C788-backup-counts-as-serving-frontend.md)
- [C790: an ingest worker that returns from a pause is ready without the retained history that it missed](bugs/C790-resumed-worker-is-ready-without-history.md)
- [C825: a subscriber cannot resume after a view below it has moved to a source](bugs/C825-resume-is-refused-after-an-input-moves-to-a-source.md)
- [C828: a read with `real_time_recency` does not see a column that was just added upstream](bugs/C828-recent-read-misses-an-added-column.md)
- [C835: The upgrade makes correct materialized views over a widened column fail, with their dependents](bugs/C835-upgrade-fails-correct-views-of-widened-column.md)
- [C850: A source stops for good if one connection ends at the start of a snapshot](bugs/C850-lost-snapshot-exporter-stops-source.md)
- [C851: Steady inserts of Chinese keys into an `EUC_TW` upstream halt the whole source, in an endless loop of snapshots](bugs/C851-ambiguous-keys-repeat-snapshots.md)
- [C852: A large row in a published table that the source does not follow stops the source](bugs/C852-large-row-of-unfollowed-table-stops-source.md)
- [C853: While a retained view is stopped, restarted ingest workers never replace a dead one, and all stay unready](bugs/C853-stopped-view-blocks-replacement-of-dead-worker.md)
- [C854: The upgrade from 86331099 stalls a running source whose tables do not fit in memory a second time](bugs/C854-upgrade-snapshot-stalls-source.md)
- [C865: an ordered read of a retained time gets 53200, also with `LIMIT 5` and no other read](bugs/C865-ordered-read-of-retained-time-is-refused.md)
- [C867: a test's commit times out after a change of leader (a bug of the test)](bugs/C867-commit-times-out-without-cuts.md)
- [C900: a small change feed fills the disks of all replicas of its log, again at each replay](bugs/C900-spilled-updates-fill-all-disks.md)
- [C901: after repeated reversals of a dependency, replays outlast the hold of a resume](bugs/C901-repeated-reversals-outlast-the-resume.md)
- [C902: a table that is rewritten while a retained view is down stops that view's archive](bugs/C902-rewritten-table-stops-view-archive.md)
- [C903: one `INSERT` under a view with indexes takes a compute worker to 2.3 times its memory limit](bugs/C903-view-indexes-exceed-the-cap.md)
- [C915: after a worker's restart, resumes of replaced views wait until their history has expired](bugs/C915-replays-hold-slots-that-their-input-needs.md)
- [C919: after a column is widened, a quoted literal makes retained times unreadable](bugs/C919-quoted-literal-cannot-read-before-widening.md)
- [C922: a position is resumable for only 10 s if a plain view changes twice in quick succession](bugs/C922-resume-lacks-intermediate-input.md)
- [C940: a transaction that overlaps `ALTER PUBLICATION` stops a source at its next connection](bugs/C940-publication-change-fails-replay-check.md)
- [C952: `ADD PRIMARY KEY` waits for a dead compute worker after its commit](bugs/C952-committed-ddl-waits-for-dead-worker.md)
- [C1000: a position is resumable for only 10 s if a plain view moves to another one that is replaced right afterwards](bugs/C1000-resume-lacks-former-input-of-nested-view.md)
- [C1001: in a deployment that 86331099 has restored, restarted ingest workers never replace a dead one](bugs/C1001-restored-deployment-cannot-replace-dead-worker.md)
- [C1016: a `regclass` literal without `::regclass` is printed with the former name of its relation](bugs/C1016-uncast-regclass-literal-keeps-former-name.md)
- [C1032: steady temporary tables upstream halt a whole source that has a `regtype` column](bugs/C1032-upstream-ddl-starves-snapshot.md)
- [C1033: a `REVOKE` at the time of `ADD PRIMARY KEY` outlasts a later `GRANT`](bugs/C1033-revoke-at-added-key-outlasts-grant.md)
- [C1034: upstream commands that change no row cause snapshots](bugs/C1034-column-grant-stalls-source.md)
- [C1045: two runs of a simulator seed differ (a bug of the simulation)](bugs/C1045-session-times-escape-the-simulator.md)
- [C1051: `pg_dump` rewrites the time literals of all views for each view that it dumps](bugs/C1051-dump-binds-all-views-for-each-view.md)
- [C1100: a returning ingest worker panics if its checkpoint has a dropped table](bugs/C1100-dropped-table-crashes-replay.md)
- [C1101: after a restart that follows several replacements, replays stall for minutes](bugs/C1101-restart-after-replacements-stalls-replays.md)
- [C1121: with `real_time_recency`, a quoted literal fails after an upstream widening](bugs/C1121-quoted-literal-fails-after-widening.md)
- [C1122: a longer `char` or a more precise `interval` stops a source if a materialized view selects it](bugs/C1122-view-of-wider-char-stops-source.md)
- [C1123: a source refuses signature algorithms that libpq accepts](bugs/C1123-signature-algorithms-are-refused.md)
- [C1125: the drop of a former input view during a `REVOKE` on its table denies history for good](bugs/C1125-dropped-view-makes-revoke-permanent.md)
- [C1129: after a coordinator failover, the documented check of a replication factor reports that it is done](bugs/C1129-replication-check-after-failover.md)
- [C1146: Tidemark accepts forms whose dump PostgreSQL 15 refuses](bugs/C1146-dump-has-forms-that-postgresql-refuses.md)
- [C1147: a dump loses a view with the literal `regclass 'name'`](bugs/C1147-dump-loses-view-with-typed-regclass-literal.md)
- [C1161: `--check-stored-views` stops the coordinators after a repeated definition with another time zone](bugs/C1161-check-of-stored-views-has-false-alarm.md)
- [C1170: the first snapshot of a source scans each of its empty tables](bugs/C1170-first-snapshot-scans-empty-tables.md)
- [C1171: a read with `real_time_recency` gives 72000 after its frontend was cut off](bugs/C1171-recency-wait-fails-with-72000.md)
- [C1190: the resize of a primary index takes a full worker past its cap](bugs/C1190-index-resize-exceeds-the-cap.md)
- [C1191: a start under a far lower limit exceeded the cap](bugs/C1191-replayed-truncation-exceeds-the-cap.md)
- [C1210: a table that is dropped right after a bulk write stays on a follower's disk](bugs/C1210-table-dropped-during-bulk-write-stays-on-disk.md)
- [C1213: a read gets 53000 without a fault under a low limit of waiting reads](bugs/C1213-read-exceeds-a-low-limit-of-parked-peeks.md)
- [C1220: `pg_dump --quote-all-identifiers` fails](bugs/C1220-dump-with-quoted-identifiers-fails.md)
- [C1221: a backup of a nearly full worker takes minutes](bugs/C1221-backup-of-full-worker-takes-minutes.md)
- [C1230: the fix of W92 refuses rollups that were right](bugs/C1230-qualified-constant-key-is-refused.md)
- [C1232: a pipeline that ends with an empty statement gets its conflict in response to Sync](bugs/C1232-empty-statement-defers-conflict.md)
- [C1233: drops from another publication cause snapshots while a deleted membership is retained](bugs/C1233-other-publication-causes-snapshots.md)
- [C1234: with `real_time_recency`, a statement that counts the columns of `*` fails after an upstream `ADD COLUMN`](bugs/C1234-recent-read-misses-added-column.md)
- [C1250: two ordinary regular expressions were compiled again for each row](bugs/C1250-regex-cache-recompiles-for-each-row.md)
- [C1251: a log that fitted the memory alone stayed down without disk space](bugs/C1251-failed-disk-replay-ends-sequential-recovery.md)
- [C1252: a third of the frontend's limit bounds the worker's state for a `DISTINCT` aggregate](bugs/C1252-frontend-limit-bounds-worker-state.md)
- [C1270: the first cancel request for a frontend behind a broken link is lost](bugs/C1270-cancel-is-lost-on-broken-link.md)
- [C1280: a role without privileges disconnects the pooled clients of every other role](bugs/C1280-unprivileged-role-disconnects-pooled-clients.md)
- [C1291: a third of the frontend's limit bounds the worker's state for a grouped aggregate](bugs/C1291-frontend-limit-bounds-grouped-state.md)
- [C1292: three large regular expressions of one statement are compiled again for each row](bugs/C1292-large-patterns-evict-each-other.md)
- [C1293: the answer of a grouped `DISTINCT` aggregate takes a frontend past its limit](bugs/C1293-grouped-distinct-exceeds-frontend-limit.md)
- [C1300: after a restart that follows replacements, replays wait for the hydrations that need them](bugs/C1300-replays-wait-for-hydrations-that-need-them.md)
- [C1301: a split view loses its default history 2 s after a replacement](bugs/C1301-replaced-split-view-loses-default-history.md)
- [C1302: small replays that stall keep the slots from their inputs](bugs/C1302-stalled-replays-fill-the-slots.md)
- [C1321: a correlated subquery that is a key of every grouping set gives 42803 inside an expression](bugs/C1321-subquery-key-beside-rollup.md)
- [C1324: ADBC and asyncpg cannot read the history of a `varchar` that was widened](bugs/C1324-widened-varchar-refuses-history.md)
- [C1326: the dump of a view with a long split `IN` list takes minutes](bugs/C1326-dump-of-split-list-is-quadratic.md)
- [C1327: nine patterns like `^\w{1,40}$` of one statement are compiled again for each row](bugs/C1327-patterns-with-prefilters-evict-each-other.md)
- [C1340: the switch to a larger definition takes a compute worker past its cap](bugs/C1340-replacement-switch-exceeds-the-cap.md)
- [C1341: a worker with many long logs exceeds its cap at every start](bugs/C1341-opening-many-logs-exceeds-the-cap.md)
- [C1342: an election during a replay that does not fit exceeds the cap of a small worker](bugs/C1342-election-during-a-replay-exceeds-the-cap.md)
- [C1343: a replay of small cuts resizes a primary index past the cap](bugs/C1343-small-cuts-resize-an-index-past-the-cap.md)
- [C1360: a periodic `TRUNCATE` keeps a source from ever finishing its snapshot](bugs/C1360-periodic-truncate-starves-snapshot.md)
- [C1361: a source that is the only synchronous standby blocks a commit with `LOCK TABLE`, and reports `running`](bugs/C1361-locked-table-blocks-synchronous-commit.md)
- [C1362: no snapshot succeeds while one rewrite of a table follows the other without a pause](bugs/C1362-continuous-rewrites-fail-snapshots.md)
- [C1363: one added column halts a source while steady DDL outdates the snapshots of another table](bugs/C1363-added-column-halts-source-under-steady-ddl.md)
- [C1383: the replacement of a view that lags by 2 s abandons the time of an open transaction](bugs/C1383-replacement-abandons-a-transaction.md)
- [C1384: a replacement waits for the dead input of the former query](bugs/C1384-replacement-waits-for-a-dead-input.md)
- [C1385: a worker that is killed right after the checkpoint for a dropped table keeps its segments](bugs/C1385-killed-worker-keeps-dropped-segments.md)
- [C1386: a transaction whose DDL only the leader finds too large gives 57P03 after 30 s](bugs/C1386-refused-ddl-times-out.md)
- [C1387: a source that has reconnected reports `stalled` for up to 13 s](bugs/C1387-reconnected-source-stays-stalled.md)
- [C1388: a `TRUNCATE` beside steady writes takes a snapshot](bugs/C1388-truncation-beside-writes-takes-a-snapshot.md)
- [C1389: a source that is the only synchronous standby blocks some harmless commits](bugs/C1389-only-standby-blocks-harmless-commits.md)
- [C1390: a view that gets `RETAIN HISTORY` between replacements does not start its archive](bugs/C1390-archive-does-not-start-after-many-replacements.md)
- [C1402: The upgrade step for a replaced view's evicted times names the wrong role](bugs/C1402-upgrade-step-names-the-wrong-role.md)
- [C1404: After an upgrade, a replay retries the switch to a definition without its input forever](bugs/C1404-a-replay-retries-the-switch-to-a-dropped-input.md)
- [C1405: After an upgrade, a generation without its input is never removed](bugs/C1405-a-generation-without-its-input-is-never-removed.md)
- [C1406: After an upgrade, a split generation keeps a later one that has no input](bugs/C1406-a-split-generation-keeps-one-without-its-input.md)
- [D1: one view overflows the stack of all coordinators, again at every restart](bugs/D1-deep-stage-plan.md)
- [D2: above 128 MiB of metadata, no node registers after a restart](bugs/D2-large-catalog-blocks-restart.md)
- [D3: a restart of an ingest worker needs several times the memory in which it ran](bugs/D3-replay-keeps-all-history.md)
- [D4: a log loses its data to its own target membership](bugs/D4-log-membership.md)
- [D5: a write or DDL commits long after its caller has gone](bugs/D5-commits-after-the-caller-has-gone.md)
- [D6: resent DDL runs twice](bugs/D6-resent-ddl-runs-twice.md)
- [D7: `PASSWORD NULL` is never stored](bugs/D7-removed-password-returns.md)
- [D8: a restore overwrites another deployment's rows](bugs/D8-restore-writes-to-another-deployment.md)
- [D9: a drain ends before the new membership is committed](bugs/D9-drain-before-commit.md)
- [D10: /readyz returns 200 before the archives are copied](bugs/D10-ready-before-archives-are-copied.md)
- [D11: a drain or a restore succeeds and has lost retained history](bugs/D11-expired-base-snapshot.md)
- [D12: a drain does not move spilled changes](bugs/D12-drain-drops-spilled-changes.md)
- [D13: an archive gains a snapshot every 30 s](bugs/D13-archive-grows-without-changes.md)
- [D14: replays of stacked views deadlock](bugs/D14-replays-deadlock.md)
- [D15: a replay gives up all its times at the first error](bugs/D15-replay-gives-up.md)
- [D16: an archive above the history budget is never copied](bugs/D16-large-archive-is-never-copied.md)
- [D17: an unchanged `CREATE OR REPLACE` deletes a view's history](bugs/D17-unchanged-view-is-replaced.md)
- [D18: `COPY ... WITH (CHANGES)` alters an omitted column](bugs/D18-partial-upsert-alters-added-column.md)
- [D19: the feed loader skips the first rows of a second file](bugs/D19-feed-loader-skips-rows.md)
- [D20: `CASCADE` drops relations that were committed after the statement](bugs/D20-cascade-drops-later-relations.md)
- [D21: a subscriber cannot resume from a recent progress row](bugs/D21-subscribers-lose-their-position.md)
- [D22: a resume needs the history of an input that the optimizer has removed](bugs/D22-resume-with-removed-input.md)
- [D23: a restore changes the default cluster](bugs/D23-restore-changes-the-default-cluster.md)
- [D24: a long compute outage ends a subscription](bugs/D24-compute-outage-ends-subscriptions.md)
- [D25: a worker copies no archive for up to 80 s after its full disk has space again](bugs/D25-archive-copy-waits-after-a-full-disk.md)
- [D26: after a restore, retained history is not readable through a plain view](bugs/D26-restore-hides-history-behind-plain-views.md)
- [D27: a subscriber of a join cannot resume after a long outage of one log](bugs/D27-other-inputs-of-a-subscription-expire.md)
- [D28: a backup omits retained history while its archivers are down](bugs/D28-backup-omits-history-of-down-workers.md)
- [D29: a view without a backlog of its own is rebuilt, and ends its subscriber](bugs/D29-caught-up-view-ends-its-subscriber.md)
- [D30: a new replica of a log alone declares a held time compacted](bugs/D30-new-replica-alone-ends-a-stream.md)
- [D33: a restore archives its own load, and the quota deletes the restored history](bugs/D33-restore-exceeds-history-quota.md)
- [D34: a sole replica discards its corrupt files while it is being replaced](bugs/D34-replaced-sole-replica-discards-corrupt-log.md)
- [D35: the feed loader stores the incomplete last line of a growing file](bugs/D35-feed-loader-stores-a-partial-line.md)
- [D36: an outage expires no deadline while the timeline is ahead of the wall clock](bugs/D36-outage-takes-no-time-on-the-timeline.md)
- [D37: a target that has run for long expires the restored history at once](bugs/D37-old-target-expires-restored-history.md)
- [D38: a drain ends, and a replica is ready, before that replica can recover from its disk](bugs/D38-retirement-before-the-successors-checkpoint.md)
- [D41: psql's `\copy` of a UTF-16 file succeeds and loads nothing](bugs/D41-truncated-utf16-loads-no-rows.md)
- [D42: a damaged spill file leaves a gap in a view's retained history](bugs/D42-damaged-spill-loses-retained-history.md)
- [D50: full followers stop all tables while a retained view is down](bugs/D50-full-followers-stop-all-tables.md)
- [D51: the errors of a partitioned view become gaps](bugs/D51-stage-errors-become-gaps.md)
- [D601: a closed replica reports an empty log](bugs/D601-closed-replica-reports-an-empty-log.md)
- [D602: writes to a partition between its DETACH and ATTACH never arrive](bugs/D602-reattached-partition-loses-changes.md)
- [D603: an unchanged replacement recreates a view with a widened sum](bugs/D603-an-unchanged-replacement-recreates-a-view-with-a-widened-sum.md)
- [D604: a replacement with other columns drops a view with its retained history](bugs/D604-replacement-drops-retained-history.md)
- [D605: ADD PRIMARY KEY leaves a gap in a view's retained history](bugs/D605-added-key-loses-view-history.md)
- [D606: a replaced plain view releases the history of its former table](bugs/D606-replaced-plain-view-releases-history.md)
- [D607: a dropped former input makes another role's view history unreadable](bugs/D607-dropped-former-input-blocks-history.md)
- [D608: a restore discards the earlier definitions of its backup](bugs/D608-restore-evicts-earlier-definitions.md)
- [D609: a slow or resumed restore discards the retained history of tables](bugs/D609-slow-restore-expires-history.md)
- [D610: `pg_dump` lists tables at one timestamp and reads rows at a later one](bugs/D610-dump-lists-tables-before-its-snapshot.md)
- [D611: a restored copy drops the slot of its original](bugs/D611-restored-copy-drops-original-slot.md)
- [D612: a clone takes or drops the slot of its original](bugs/D612-clone-takes-original-slot.md)
- [D613: a `COPY` into a partitioned table is acknowledged although it does not fit](bugs/D613-partitioned-copy-exceeds-all-replicas.md)
- [D614: an upstream `TRUNCATE` kills all replicas of the log](bugs/D614-upstream-truncate-kills-all-replicas.md)
- [D615: a `DELETE` of a table's largest rows kills all replicas of the log](bugs/D615-deleting-large-rows-kills-all-replicas.md)
- [D616: small deletions during a partition kill all replicas of the log](bugs/D616-deletions-in-one-cut-kill-all-replicas.md)
- [D617: one key update beside many updates of a large row kills all replicas of the log](bugs/D617-key-update-copies-every-version.md)
- [D618: a checkpoint decompresses all history, and a restart must hold all of it](bugs/D618-checkpoint-decompresses-all-history.md)
- [D619: a restart never loads a log whose rows were deleted](bugs/D619-deleted-rows-block-restart.md)
- [D620: one transaction above 1 GiB stops a table's archive and all backups](bugs/D620-large-transaction-stops-archives.md)
- [D621: an upstream that returns from a copy diverges silently](bugs/D621-restored-upstream-diverges.md)
- [D622: a change of a dbt model's materialization destroys the retained history of its dependents](bugs/D622-dbt-materialization-change-drops-dependents.md)
- [D623: `dbt build --full-refresh` destroys the retained history of the models below a seed](bugs/D623-dbt-full-refresh-drops-live-models.md)
- [D751: a backup succeeds despite a gap in an archive, and calls itself intact](bugs/D751-backup-does-not-report-gaps.md)
- [D774: a change feed that updates the same rows repeatedly kills all replicas of its log](bugs/D774-repeated-updates-keep-every-version.md)
- [D785: With `initialize = true` left in the configuration, coordinators that lose all disks serve an empty deployment](bugs/D785-initialize-starts-empty-deployment.md)
- [D786: A rollback of the coordinators before the first ingest worker has joined drops acknowledged DDL](bugs/D786-rollback-before-first-ingest-worker.md)
- [D787: a log that moves during a restore loses retained history, and the restore succeeds](bugs/D787-drain-during-restore-loses-history.md)
- [D789: after one lost disk, the replacement of a worker that is only down deletes the last copy of retained history](bugs/D789-replacement-discards-last-history-copy.md)
- [D792: `drain` counts a worker that is cut off from its peers as a copy, and leaves retained history on one disk](bugs/D792-drain-counts-a-worker-that-is-cut-off.md)
- [D810: a coordinator that is being removed can lead with a superseded process](bugs/D810-removed-coordinator-campaigns.md)
- [D838: The upgrade makes the retained history of a replaced or moved view unreadable, also for a superuser](bugs/D838-upgrade-hides-history-of-replaced-view.md)
- [D914: a followed table loses its writes while it is briefly a partition of a table with a row filter](bugs/D914-briefly-attached-table-loses-writes.md)
- [D917: `dbt clone --full-refresh` drops live models with their retained history](bugs/D917-dbt-clone-drops-retained-history.md)
- [D921: a dump moves the `timestamptz` literals of checks, defaults and views](bugs/D921-dump-moves-time-literals.md)
- [D925: The restore of a backup of 86331099 loses the history of replaced views, and can return another column](bugs/D925-restore-omits-definition-summaries.md)
- [D926: Replacing a restored view that is still hydrating discards its retained times since the restore](bugs/D926-replacement-abandons-restored-view.md)
- [D927: A view that has moved to a source loses its earlier retained times at an eviction](bugs/D927-source-hides-earlier-history.md)
- [D928: The replacement of a worker that is only down deletes the last copy of a restored history](bugs/D928-replacement-discards-restored-history.md)
- [D929: After a catalog eviction, the replacement of a worker that is only down deletes the last copy of earlier times](bugs/D929-replacement-discards-history-before-eviction.md)
- [D930: a trial upgrade on a copy of a `tidemark up` directory takes the original's replication slot](bugs/D930-upgraded-up-copy-takes-slot.md)
- [D1126: `dbt test --store-failures` drops retained history](bugs/D1126-dbt-stored-failures-drop-history.md)
- [D1140: a dump prints a default without the parentheses that `CREATE TABLE` needs](bugs/D1140-dump-prints-default-without-parentheses.md)
- [D1141: a dump loses the rows of a table with a `regclass` column, and a table whose default names a later relation](bugs/D1141-dump-loses-tables-with-regclass.md)
- [D1144: the rows of a table without columns do not load from a dump](bugs/D1144-dump-loses-rows-without-columns.md)
- [D1145: an upgrade that fails a retained view loses its last times, also in its dependents](bugs/D1145-failed-upgrade-of-view-loses-last-times.md)
- [D1160: after an eviction, the times before a rename are unreadable under both names](bugs/D1160-eviction-hides-history-before-rename.md)
- [D1380: `dbt retry` drops retained history](bugs/D1380-dbt-retry-drops-history.md)
- [D1381: without quoting, dbt drops the retained history below a seed with a capital letter](bugs/D1381-dbt-without-quoting-drops-history.md)
- [D1382: a rebuild is taken for a first hydration, and its retained history is abandoned](bugs/D1382-rebuild-is-taken-for-a-first-hydration.md)
- [D1403: An upgrade loses the retained history of a lagging dependent whose input cannot replay it](bugs/D1403-an-upgrade-loses-the-history-of-a-lagging-dependent.md)
- [D1420: many replacements of a view discard retained history that is not archived yet](bugs/D1420-replacements-discard-unarchived-definitions.md)
- [K1: coordinators on copies from the last second lose its cuts undetected](bugs/K1-coordinator-copies-after-power-loss.md)
- [K2: damage to the last fsynced batch passes for a torn tail](bugs/K2-damaged-last-batch.md)
- [K3: a forced rejoin of a coordinator on a rolled-back disk loses cuts](bugs/K3-forced-rejoin-on-an-old-disk.md)
- [K4: a checkpoint on a nearly full disk omits retained history](bugs/K4-checkpoint-omits-retained-history.md)
- [K5: a replay starts after the since of its input](bugs/K5-replay-margin-leaves-gap.md)
- [K6: a definition that one build cannot load is lost for all builds](bugs/K6-unloadable-definition.md)
- [K7: a position of a restored deployment continues on the original](bugs/K7-resume-on-the-original.md)
- [K8: the upgrade from format 1 guesses a view's time zone](bugs/K8-upgrade-guesses-the-time-zone.md)
- [K9: a materialized view fails on a row that no result needs](bugs/K9-unneeded-errors-in-views.md)
- [K10: listed differences from PostgreSQL give other results without an error](bugs/K10-listed-differences.md)
- [K11: a privilege is used after an acknowledged `REVOKE`](bugs/K11-revocation-not-applied.md)
- [K12: every role reads all system relations and the web page](bugs/K12-system-relations-are-public.md)
- [K13: a log's leadership flaps while one worker refuses connections](bugs/K13-leadership-flaps.md)
- [K14: a node that starts on an empty, full disk exits](bugs/K14-start-on-a-full-disk.md)
- [K15: a worker in a crash loop registers twice within one cut](bugs/K15-two-registrations-in-one-cut.md)
- [K16: a worker that was only cut off exits after its exclusion](bugs/K16-excluded-worker-exits.md)
- [K17: one dead coordinator and one restart stop the deployment](bugs/K17-two-of-three-coordinators-stop.md)
- [K18: all reads time out under the operations mix at 1.5 million changes/s](bugs/K18-reads-time-out-under-overload.md)
- [K19: a repartitioning, a drain and a restore do not finish on a nearly full disk](bugs/K19-nearly-full-disk.md)
- [K20: some partial partitions stall clients for as long as they last](bugs/K20-partial-partitions.md)
- [K21: no frontend accepts a session at a round trip of 320 ms](bugs/K21-slow-links.md)
- [K22: a failed read of a log segment ends the whole ingest worker](bugs/K22-failed-segment-read.md)
- [K23: a new partitioned view is rebuilt with `--rebuild-lookback=0s`](bugs/K23-rebuild-without-lookback.md)
- [K24: views and streams that are behind can starve](bugs/K24-background-streams-starve.md)
- [K25: an open transaction gets 72000 when an unreplicated view is rebuilt](bugs/K25-rebuild-ends-transactions.md)
- [K26: some statements never commit beside other writers](bugs/K26-statements-never-commit.md)
- [K27: a log leader that is mostly paused is never replaced](bugs/K27-paused-leader-stays.md)
- [K28: a frontend may wait without end for an old catalog version](bugs/K28-old-catalog-version.md)
- [K29: losing two machines at peak load stalls writes for 25 s](bugs/K29-two-machines-at-peak.md)
- [K30: leaked holds were never run at full size](bugs/K30-leaked-holds-at-full-size.md)
- [K31: nothing limits a node's total memory](bugs/K31-no-total-memory-limit.md)
- [K32: logs stay after their tables are dropped](bugs/K32-logs-are-never-removed.md)
- [K33: upserts of different columns build a row of nearly 32 MiB](bugs/K33-row-above-the-limit.md)
- [N1: a write appears after its deadline has passed by every clock](bugs/N1-unpublished-cut-outlives-its-deadline.md)
- [N2: a backup succeeds without the history of a view](bugs/N2-backup-lacks-view-history.md)
- [N3: the default quota deletes retained history](bugs/N3-quota-deletes-retained-history.md)
- [N4: another local user backs up all rows](bugs/N4-local-user-copies-all-rows.md)
- [N5: stored views keep plans that are known to be wrong or to leak](bugs/N5-stored-plans-outlive-their-fixes.md)
- [N6: a password that an earlier release removed is still valid](bugs/N6-removed-password-stays-valid.md)
- [N7: a node that missed 1,024 elections vouches for any leader](bugs/N7-missed-elections.md)
- [W1: `ORDER BY ... LIMIT` returns other rows once an index exists](bugs/W1-fixed-sort-column.md)
- [W2: the plan cache changes the rows of `ROLLUP`, `CUBE` and `GROUPING SETS`](bugs/W2-literal-template-and-grouping-sets.md)
- [W3: a parameter that is used with two types is truncated](bugs/W3-shared-parameter-is-truncated.md)
- [W4: a stale read sees a transaction's DDL without its rows](bugs/W4-stale-read-sees-ddl-without-rows.md)
- [W5: a subscription with a whole-row reference is wrong after `ADD COLUMN`](bugs/W5-whole-row-subscription-after-add-column.md)
- [W6: the upgrade from format 1 changes the rows of right views](bugs/W6-upgrade-rebinds-views-wrongly.md)
- [W7: `AS OF` a time during a restore returns a partly loaded table](bugs/W7-restore-exposes-partial-tables.md)
- [W8: a recomputed view has rows or errors that the stored one lacks](bugs/W8-recomputed-view-differs.md)
- [W9: a cursor that `Bind` opens returns later writes](bugs/W9-portal-sees-later-writes.md)
- [W10: a string commits although other DDL changed the effect of its DDL](bugs/W10-ddl-string-skips-recheck.md)
- [W11: a running `COPY` is bound again at its end](bugs/W11-copy-is-bound-again.md)
- [W12: `last_commit_timestamp` shows an unpublished time](bugs/W12-unpublished-commit-timestamp.md)
- [W13: a backup of a clone contains the original's rows](bugs/W13-backup-of-a-clone.md)
- [W14: errors of rows that a transaction does not see, and missed errors of views](bugs/W14-errors-after-own-writes.md)
- [W15: a partitioned view fails only in part](bugs/W15-json-operator-in-partitioned-view.md)
- [W16: grouping sets confuse keys, and `NOT IN` ignores the NULL of a constant key](bugs/W16-grouping-set-key-identity.md)
- [W17: a column in an `IN` list changes how its constants compare](bugs/W17-in-list-with-a-column.md)
- [W18: a filter moves into a shared `WITH` query](bugs/W18-query-without-columns-is-a-gate.md)
- [W19: a volatile function is called once for each copy of a plan, or once for equal rows](bugs/W19-volatile-calls-and-copies.md)
- [W20: `first_value` and `last_value` drop the padding of `char(n)`](bugs/W20-window-value-padding.md)
- [W21: `EXECUTE` converts through text, and two settings have other values](bugs/W21-execute-arguments-and-settings.md)
- [W22: sums of multiplicities wrap](bugs/W22-multiplicities-wrap.md)
- [W23: valid query forms give other rows or errors, or never end](bugs/W23-valid-forms-give-errors.md)
- [W24: a query that is folded from the catalog misses acknowledged DDL](bugs/W24-constant-query-old-catalog.md)
- [W25: `COPY` exchanges day and month if the zone's name contains a month](bugs/W25-zone-name-with-a-month.md)
- [W26: `Parse` and `Close` take effect after a failing query of a pipeline](bugs/W26-skipped-messages-take-effect.md)
- [W27: DDL that is open across a restore commits with a restored OID](bugs/W27-open-ddl-survives-restore.md)
- [W28: a damaged `manifest.json` passes verification](bugs/W28-damaged-manifest.md)
- [W29: indexes make an `OR` raise a suppressed error](bugs/W29-index-exposes-error-in-or.md)
- [W30: a temporal view differs from its query if its clock overflows](bugs/W30-clock-overflow.md)
- [W31: a prepared literal follows `SET TimeZone`, and four smaller differences](bugs/W31-prepared-literal-and-small-forms.md)
- [W32: a prepared `AS OF mz_now()` misses acknowledged writes](bugs/W32-as-of-mz-now-is-stale.md)
- [W33: some comparisons with `mz_now()` are not validated](bugs/W33-unvalidated-clock-comparisons.md)
- [W34: a cursor survives `ROLLBACK TO`](bugs/W34-cursor-survives-rollback.md)
- [W35: an earlier restore writes history after another has finished](bugs/W35-earlier-restore-writes-history.md)
- [W36: the readers of one subquery get different rows among ties](bugs/W36-column-pruning-changes-ties.md)
- [W37: a key-only `D` row follows the column order](bugs/W37-order-of-key-only-deletes.md)
- [W39: a resume across an upgrade retracts rows that were never sent](bugs/W39-resume-across-an-upgrade.md)
- [W40: an undefined setting fails a query from a branch that is not taken](bugs/W40-unevaluated-setting.md)
- [W41: aggregates with the same `ORDER BY` pair the values of different rows](bugs/W41-aggregates-with-equal-sort-keys.md)
- [W43: five small differences in whole rows, grouping sets, `USING` and `mz_now()`](bugs/W43-small-sql-differences.md)
- [W45: an open transaction uses a dropped relation](bugs/W45-transaction-uses-dropped-relation.md)
- [W46: a blind write's `RETURNING *` lacks a column that was added before its commit](bugs/W46-returning-lacks-added-column.md)
- [W50: an autocommit write reports an error after it has committed](bugs/W50-error-after-the-commit.md)
- [W51: a transaction commits to a table that DDL has hidden in its search path](bugs/W51-write-commits-to-a-hidden-table.md)
- [W52: `SET DateStyle` makes a transaction strict and keeps its stale snapshot](bugs/W52-date-style-keeps-a-stale-snapshot.md)
- [W53: `current_setting` of a parameter or an expression misses an application's setting](bugs/W53-current-setting-of-an-expression.md)
- [W54: `RESET ALL` under a savepoint gives a strict transaction a stale snapshot](bugs/W54-reset-all-under-a-savepoint.md)
- [W57: a resume between two `ADD COLUMN` statements retracts a row that was never sent](bugs/W57-resume-between-added-columns.md)
- [W60: after the upgrade, a partitioned view has two answers](bugs/W60-upgraded-view-has-two-tie-orders.md)
- [W61: a whole row and a column of `USING` differ from PostgreSQL under `GROUP BY`](bugs/W61-grouped-whole-row-and-using.md)
- [W62: a stored view's long predicate no longer prevents an error below a barrier](bugs/W62-slow-predicate-no-longer-guards.md)
- [W63: a recursion with an empty first term omits the constant rows of its second](bugs/W63-recursion-with-an-empty-first-term.md)
- [W70: JDBC reads the value of another column from `SELECT * ... AS OF ?`](bugs/W70-cached-description-of-as-of.md)
- [W71: a resume continues on another relation](bugs/W71-resume-on-a-hiding-relation.md)
- [W72: a natural join that gains a key and a result column resumes on other rows](bugs/W72-natural-join-gains-key-and-column.md)
- [W73: a restore forgets the upgrade, so a subscription mixes two builds](bugs/W73-restore-forgets-upgrade.md)
- [W74: a resume gets another value of `current_schema()`](bugs/W74-resume-changes-current-schema.md)
- [W75: a recursion with an empty first term, reported again](bugs/W75-duplicate-of-W63.md)
- [W76: an interval of 100 hours or more sets another time zone](bugs/W76-interval-time-zone-wraps.md)
- [W80: SET TIME ZONE ignores the qualifier of its interval](bugs/W80-time-zone-ignores-interval-qualifier.md)
- [W83: a resume continues on the history that a restore has brought](bugs/W83-resume-across-restore-into-same-deployment.md)
- [W84: after a rollback of all directories, the timeline issues the lost timestamps again](bugs/W84-rollback-leaves-no-gap.md)
- [W85: a row gets the result of another row whose value compares as equal](bugs/W85-equal-values-share-a-result.md)
- [W86: a sort key with COLLATE refers to the output column](bugs/W86-collate-sorts-by-the-output-column.md)
- [W87: a correlated subquery misses the volatile calls of a view or VALUES](bugs/W87-volatile-view-in-a-correlated-subquery.md)
- [W88: three forms of GROUP BY differ from PostgreSQL](bugs/W88-three-forms-of-group-keys.md)
- [W89: SHOW CREATE TABLE loses the zone of a default's literal](bugs/W89-show-create-table-loses-the-zone.md)
- [W90: a volatile input of IN or of a recursive term is evaluated too often](bugs/W90-volatile-input-evaluated-too-often.md)
- [W91: a statement that failed in a savepoint is not validated against concurrent DDL](bugs/W91-failed-statement-is-not-validated.md)
- [W92: an expression over a constant key of a rollup differs from PostgreSQL](bugs/W92-constant-rollup-key.md)
- [W93: stored views with COLLATE sort keys or ROW group keys fail or change their rows](bugs/W93-stored-views-with-earlier-keys.md)
- [W98: each reference to a correlated WITH query evaluates its nested volatile WITH query again](bugs/W98-nested-with-query-repeats-volatile-call.md)
- [W99: a slow clock that is corrected during an outage moves the timeline ahead](bugs/W99-corrected-clock-moves-timeline-ahead.md)
- [W120: the check of an unknown outcome reports a missing table, which then appears](bugs/W120-check-of-unknown-ddl-fails-early.md)
- [W601: after a rename, a subscription ignores all later DDL on its relation](bugs/W601-renamed-subscription-misses-ddl.md)
- [W602: a printed query captures a qualifier](bugs/W602-a-printed-query-captures-a-qualifier.md)
- [W603: a renamed input takes the name of another one](bugs/W603-a-renamed-input-takes-the-name-of-another-one.md)
- [W604: A streamed join evaluates a volatile subquery again for each chunk](bugs/W604-streamed-join-repeats-volatile-subquery.md)
- [W605: a view misses a concurrent change of its input](bugs/W605-a-view-misses-a-concurrent-change-of-its-input.md)
- [W606: cached stages rely on a key that the input has lost](bugs/W606-cached-stages-keep-lost-key.md)
- [W607: A lookup of a lagging view is recomputed with a later `NOT NULL`](bugs/W607-recomputation-uses-later-not-null.md)
- [W608: a keyless table whose upstream gained a key misses deletes](bugs/W608-keyless-table-with-later-key.md)
- [W609: rows under a changed upstream key overwrite each other](bugs/W609-extended-key-overwrites-rows.md)
- [W610: `CREATE TABLE AS` commits an empty copy of a table that awaits its first snapshot](bugs/W610-create-table-as-copies-an-unloaded-table.md)
- [W611: a portal that is executed after a `Sync` skips the waits for sources](bugs/W611-bound-portal-skips-source-waits.md)
- [W612: `real_time_recency` has no effect in a transaction that begins with DDL](bugs/W612-transaction-with-ddl-skips-recency.md)
- [W613: a later statement reads a stopped source despite `real_time_recency`](bugs/W613-later-statement-reads-a-stopped-source.md)
- [W614: the empty table before the first snapshot is visible](bugs/W614-history-before-the-first-snapshot.md)
- [W615: an added column appears before its transaction](bugs/W615-added-column-precedes-transaction.md)
- [W616: the rows of a short-lived partition remain](bugs/W616-dropped-partition-rows-remain.md)
- [W617: an enum label that is added, used and renamed keeps its old text](bugs/W617-renamed-enum-label-remains.md)
- [W618: a TRUNCATE hides a rewrite](bugs/W618-truncate-hides-rewrite.md)
- [W619: columns that exchange their names keep exchanged values](bugs/W619-exchanged-column-names.md)
- [W620: an unlogged partition is in the snapshot and never changes](bugs/W620-unlogged-partition-never-changes.md)
- [W621: an interrupted DETACH CONCURRENTLY leaves its rows](bugs/W621-pending-detach-keeps-rows.md)
- [W622: a source divides money by 100](bugs/W622-money-is-rescaled.md)
- [W623: keys that are equal in UTF-8 become one row](bugs/W623-converted-keys-collide.md)
- [W624: an upstream name of more than 63 bytes in UTF-8 cannot be referenced](bugs/W624-converted-names-exceed-limit.md)
- [W625: behind pgbouncer, a strict client gets a stale mode if its role has a stale default](bugs/W625-pooled-strict-client-gets-a-stale-mode.md)
- [W626: behind pgbouncer, the check after a lost connection misses a later commit](bugs/W626-outcome-check-behind-a-pool.md)
- [W627: a resume by bare timestamp is accepted after a rollback](bugs/W627-bare-resume-misses-rollback.md)
- [W628: a resume omits changes if a view was replaced twice while its query failed](bugs/W628-resume-across-failing-definitions.md)
- [W629: `ENVELOPE UPSERT` misreports keys when a replacement makes the key unique](bugs/W629-upsert-after-a-gained-key.md)
- [W630: a subscriber of a constant view never receives its replacement](bugs/W630-constant-view-misses-replacement.md)
- [W631: the subscriber of a join silently gets another table's column](bugs/W631-added-column-replaces-namesake.md)
- [W632: a whole-row subscriber keeps its old rows after `RENAME COLUMN`](bugs/W632-whole-row-passes-a-column-rename.md)
- [W633: the first progress row of a resume precedes the position](bugs/W633-first-progress-row-of-a-resume.md)
- [W634: a view of format 2 misses a renamed column](bugs/W634-a-view-of-format-2-misses-a-renamed-column.md)
- [W635: a moved view forgets a renamed input](bugs/W635-a-moved-view-forgets-a-renamed-input.md)
- [W636: repeated DDL skips its steps](bugs/W636-repeated-ddl-skips-its-steps.md)
- [W637: an unchanged option has no guard](bugs/W637-an-unchanged-option-has-no-guard.md)
- [W638: a widened column rounds a view](bugs/W638-a-widened-column-rounds-a-view.md)
- [W639: a widened column changes literals](bugs/W639-a-widened-column-changes-literals.md)
- [W640: a wider type does not validate checks](bugs/W640-a-wider-type-does-not-validate-checks.md)
- [W641: a repeated definition keeps a former column](bugs/W641-a-repeated-definition-keeps-a-former-column.md)
- [W642: a renamed schema freezes a view](bugs/W642-a-renamed-schema-freezes-a-view.md)
- [W643: a view keeps a dropped NOT NULL](bugs/W643-a-view-keeps-a-dropped-not-null.md)
- [W644: after an eviction, AS OF returns another column of a view](bugs/W644-evicted-rename-changes-history.md)
- [W645: a replacement drops omitted options](bugs/W645-a-replacement-drops-omitted-options.md)
- [W646: ALTER TABLE drops what it adds](bugs/W646-alter-table-drops-what-it-adds.md)
- [W647: a dump loads without an error, but its whole-row views lack the columns that were added later](bugs/W647-dump-changes-whole-row-views.md)
- [W648: A streamed `ORDER BY ... LIMIT` fails on a row beyond its limit](bugs/W648-streamed-limit-raises-error-of-later-row.md)
- [W649: a `LEFT JOIN` evaluates its condition on the value of a skipped subquery](bugs/W649-left-join-fails-on-a-skipped-subquery.md)
- [W650: the live dbt materializations ignore `sql_header` and enforced contracts](bugs/W650-live-models-ignore-header-and-contract.md)
- [W651: a portal sees later writes, and `AS OF $1` misses a table of that time](bugs/W651-portal-and-outcome-check.md)
- [W652: `mz_now()` in an argument of `EXECUTE` is ahead of its transaction](bugs/W652-execute-argument-is-ahead.md)
- [W720: an upgrade gives a former generation the stages of the current definition](bugs/W720-upgrade-gives-former-generation-current-stages.md)
- [W730: a `regclass` value keeps the name of a short-lived object](bugs/W730-short-lived-object-keeps-its-name.md)
- [W760: a transaction gets each row of a partitioned table twice from a prefetch](bugs/W760-prefetch-repeats-rows.md)
- [W762: a new subscriber gets NULL for an added column from a shared stream](bugs/W762-shared-stream-lacks-added-column.md)
- [W770: a recent read misses silent DDL beside another writer](bugs/W770-recency-read-precedes-catalog-check.md)
- [W771: `real_time_recency` has no effect in a transaction that begins with `COPY FROM`](bugs/W771-transaction-with-copy-skips-recency.md)
- [W772: a prepared statement reads a source's table as empty](bugs/W772-prepared-statement-reads-an-unloaded-table.md)
- [W773: a waiting statement reads an empty table when its source is created again](bugs/W773-waiting-read-gets-an-empty-replacement.md)
- [W775: a table with a foreign partition lacks its rows](bugs/W775-foreign-partition-is-partly-copied.md)
- [W776: a range over an altered composite type keeps its old text](bugs/W776-range-of-altered-composite.md)
- [W780: after a short partition, a prepared statement skips both waits for its source](bugs/W780-late-catalog-skips-source-waits.md)
- [W791: After an upgrade, archived times of a retained view give the new build's rows, and later the old ones again](bugs/W791-upgrade-changes-archived-rows.md)
- [W820: after `RENAME COLUMN`, a replacement that reuses the name gives the subscriber another column](bugs/W820-renamed-column-is-replaced-by-a-namesake.md)
- [W822: after a rename, a subscriber misses a swap of the new name](bugs/W822-renamed-subscriber-misses-a-swap.md)
- [W823: `real_time_recency` has no effect after a first read of the catalog](bugs/W823-catalog-read-skips-recency.md)
- [W824: a rename that changes the key of a natural join is ignored](bugs/W824-renamed-join-column-is-ignored.md)
- [W826: `SUBSCRIBE ... AS OF` shows the empty table once a view in between is replaced](bugs/W826-subscription-shows-an-unloaded-table.md)
- [W827: behind pgbouncer, a strict client gets a stale default that its role receives later](bugs/W827-pooled-strict-client-gets-a-later-role-default.md)
- [W836: After `real` becomes `double precision`, literals in set operations and array operators still change, and views lose rows](bugs/W836-widened-real-still-changes-literals.md)
- [W910: behind pgbouncer, `SET transaction_isolation` is lost if the pooled session already has that mode](bugs/W910-pooled-choice-is-not-reported.md)
- [W911: behind pgbouncer, new clients keep a stale default that their role no longer has](bugs/W911-pool-keeps-former-stale-default.md)
- [W912: DDL that is reverted during a source's snapshot leaves wrong rows](bugs/W912-snapshot-reads-transient-relation.md)
- [W913: a source misses deletes while a partition briefly has another replica identity](bugs/W913-reverted-partition-identity-misses-deletes.md)
- [W918: after an upstream `char(n)` becomes `bpchar`, the source's rows lose their trailing spaces](bugs/W918-unbounded-char-loses-padding.md)
- [W920: after `real` becomes `double precision`, an untyped parameter changes past results](bugs/W920-parameter-takes-later-type.md)
- [W941: a reverted `ALTER PUBLICATION` changes a table's row filter through another object](bugs/W941-brief-publication-changes-row-filter.md)
- [W950: `CREATE TABLE AS` lists its own table in the system relations](bugs/W950-create-table-as-lists-its-table.md)
- [W951: a cursor or a bound portal reads the settings of its start](bugs/W951-cursor-reads-settings-of-its-start.md)
- [W1015: a listing of schemas counts as a lookup of types if a subquery forwards the outer column](bugs/W1015-forwarded-outer-column-counts-as-type-lookup.md)
- [W1030: a dump adds an offset to a view's text or integer literal](bugs/W1030-dump-adds-offset-to-text-literal.md)
- [W1031: a dump omits the offset of a view's folded `timestamptz` literal](bugs/W1031-dump-moves-folded-time-literals.md)
- [W1050: a dump omits the offset of a `timestamptz` literal whose effect depends on another literal](bugs/W1050-dump-omits-offset-of-dependent-literal.md)
- [W1120: with `real_time_recency`, a parameter keeps the type from before an upstream widening](bugs/W1120-recent-read-keeps-former-parameter-type.md)
- [W1130: a source that is a synchronous standby overwrites rows after a key is extended](bugs/W1130-synchronous-standby-skips-catalog-check.md)
- [W1142: after a widened column, the readers of a materialized `sum` have other rows in a loaded dump](bugs/W1142-dump-changes-readers-of-widened-sum.md)
- [W1143: a dump omits the offsets of two `timestamptz` literals that only change the plan together](bugs/W1143-dump-omits-offsets-of-folded-literals.md)
- [W1211: the outcome check is still wrong for a pooled client that loses its `DateStyle`](bugs/W1211-pooled-client-loses-its-identifier.md)
- [W1212: a dump omits the offset of a literal that is read with two types](bugs/W1212-dump-moves-literal-with-two-types.md)
- [W1231: a window key that repeats a subquery key of grouping sets is not NULL in the total](bugs/W1231-window-ignores-subquery-key.md)
- [W1281: behind pgbouncer, the outcome check misses a commit if it runs under `SET ROLE`](bugs/W1281-pooled-check-under-another-role-misses-commit.md)
- [W1282: after pgbouncer has moved to a restored deployment, the termination of a connected client has no effect](bugs/W1282-pooled-check-after-restore-misses-commit.md)
- [W1290: behind pgbouncer, a superuser's outcome check under `SET ROLE` misses a commit](bugs/W1290-superuser-check-under-set-role-misses-commit.md)
- [W1320: a dump omits an offset in a repeated expression if another has the same string as `text`](bugs/W1320-dump-omits-offsets-in-repeated-expressions.md)
- [W1322: asyncpg without a statement cache gets one column's values under another name from `AS OF`](bugs/W1322-undescribed-as-of-has-other-columns.md)
- [W1323: ADBC gets one column's values under another name from `AS OF`](bugs/W1323-binary-copy-as-of-has-other-columns.md)
- [W1325: a subquery that is written in two grouping sets is NULL in the rows of the second](bugs/W1325-repeated-subquery-key-is-null.md)
- [W1328: two spellings of one subquery are two keys of grouping sets](bugs/W1328-respelled-subquery-key-is-null.md)
- [W1364: a source that is the synchronous standby commits half of a transaction with `ATTACH PARTITION`](bugs/W1364-synchronous-standby-splits-attach.md)
- [W1365: a source commits half of a transaction that truncates one partition and writes another](bugs/W1365-truncated-partition-splits-transaction.md)
- [W1370: a source commits the writes of a transaction to an unpartitioned table without the effects of its DDL](bugs/W1370-ddl-beside-write-splits-transaction.md)
- [W1371: a source that is the synchronous standby commits a write without the renamed enum label of its transaction](bugs/W1371-synchronous-standby-splits-enum-rename.md)
- [W1391: a writer commits on an expired row after a temporal input has gained a column](bugs/W1391-clock-check-of-a-widened-input.md)
- [W1400: After a quick upgrade, a dependent has a snapshot of the old build and the changes of the new one](bugs/W1400-dependent-mixes-two-builds.md)
- [W1401: A subscription from before a view's `RETAIN HISTORY` crosses an upgrade](bugs/W1401-subscription-before-retention-crosses-upgrade.md)
- [X1: a role reads the rows that a barrier view hides](bugs/X1-barrier-bypass.md)
- [X2: a writing transaction shows the rows that a temporal view hides](bugs/X2-temporal-view-leak.md)
- [X3: DDL in one string commits with a revoked privilege](bugs/X3-ddl-commits-with-revoked-privilege.md)
- [X4: DDL in an open transaction switches off the check of a `REVOKE`](bugs/X4-own-ddl-hides-revocation.md)
- [X5: three kinds of errors quote hidden values](bugs/X5-errors-quote-hidden-values.md)
- [X6: a running plan lacks the barrier that a `REVOKE` calls for](bugs/X6-running-plans-lack-a-barrier.md)
- [X7: row counts spell out values after a `REVOKE`](bugs/X7-statistics-reveal-values.md)
- [X8: `tidemark status` writes a name's control characters to the terminal](bugs/X8-status-prints-control-characters.md)
- [X9: a timeout shows the rows that a barrier view hides](bugs/X9-timeout-reveals-hidden-rows.md)
- [X10: a conflict shows the rows that a barrier view hides](bugs/X10-conflict-reveals-hidden-rows.md)
- [X11: a restore makes the password file valid again](bugs/X11-restore-revives-removed-password.md)
- [X12: an index belongs to its creator](bugs/X12-index-belongs-to-its-creator.md)
- [X13: an owner runs DDL without privileges on the schema](bugs/X13-ddl-without-schema-privileges.md)
- [X14: CREATE OR REPLACE VIEW requires USAGE on the schema](bugs/X14-replacing-a-view-requires-usage.md)
- [X20: a comparison of two hidden values shows in the duration](bugs/X20-comparison-of-two-hidden-values.md)
- [X21: nodes and commands dial the ports of any local user](bugs/X21-dialer-trusts-any-listener.md)
- [X40: a replaced definition is readable through another view](bugs/X40-replaced-view-readable-through-another-view.md)
- [X601: `REFRESH` and replacements return a view's errors unredacted](bugs/X601-view-ddl-errors-quote-hidden-values.md)
- [X602: `SUBSCRIBE ... AS OF` replays definitions that the role may not read](bugs/X602-subscription-replays-forbidden-definition.md)
- [X603: a subscriber that is behind a swap misses a `REVOKE`](bugs/X603-revocation-behind-a-swap.md)
- [X604: an evicted definition bypasses a REVOKE](bugs/X604-evicted-definition-bypasses-revoke.md)
- [X605: added key undoes revocation](bugs/X605-added-key-undoes-revocation.md)
- [X606: a superuser's DDL removes a barrier](bugs/X606-a-superuser-ddl-removes-a-barrier.md)
- [X607: in an open transaction, DDL reads rows after a `REVOKE`](bugs/X607-ddl-reads-rows-after-a-revoke.md)
- [X608: the INPUT option reads a dropped column](bugs/X608-the-input-option-reads-a-dropped-column.md)
- [X609: the errors of a former definition quote hidden values](bugs/X609-errors-of-former-definitions.md)
- [X610: OWNER TO leaves a view without a barrier](bugs/X610-owner-to-leaves-a-view-without-a-barrier.md)
- [X611: an idle subscription survives an evicted OWNER TO](bugs/X611-evicted-owner-change-keeps-subscription.md)
- [X612: verify-full trusts an expired authority](bugs/X612-expired-authority-is-trusted.md)
- [X750: dbt does not revoke the grants of a materialized view](bugs/X750-dbt-keeps-grants-of-materialized-views.md)
- [X821: the error of a view's intermediate definition quotes a hidden value](bugs/X821-intermediate-definition-quotes-a-hidden-value.md)
- [X837: After `ADD PRIMARY KEY` and a rename, a `REVOKE` no longer covers the history of another role's view](bugs/X837-rename-after-added-key-bypasses-revoke.md)
- [X916: after `ADD PRIMARY KEY`, dropping the table undoes a `REVOKE` for the history of another role's view](bugs/X916-drop-after-added-key-undoes-revoke.md)
- [X1052: after an eviction, a role reads a replaced definition at a time when it lacked access](bugs/X1052-evicted-revocation-exposes-replaced-definition.md)
- [X1124: a source accepts two certificates that libpq refuses](bugs/X1124-client-certificate-is-accepted.md)
- [X1127: a role that is removed from the `grants` of a `live_view` keeps its access](bugs/X1127-dbt-live-view-keeps-grants.md)
- [X1128: `tidemark.view_statistics` quotes a hidden value from a replaced definition](bugs/X1128-stale-report-quotes-hidden-value.md)
- [The available memory of a cgroup is overestimated](bugs/cgroup-memory-is-overestimated.md)
- [An unreadable log entry gives a result that openraft forbids](bugs/empty-read-violates-raft-contract.md)
- [A file size limit ends the node](bugs/file-size-limit-ends-node.md)
- [The timeout of a leadership transfer is scaled twice](bugs/transfer-timeout-is-scaled-twice.md)
