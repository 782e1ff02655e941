# D838: The upgrade makes the retained history of a replaced or moved view unreadable, also for a superuser

**Found by** reading the fix of W644, and shown on real processes without a fault.

**How it shows.** On 86331099, a materialized view with `RETAIN HISTORY FOR '400 days'` gets another query with the same columns, or only `SET CLUSTER`.
Later DDL exceeds the 8 MiB of earlier catalog versions. A superuser's `AS OF` a time before the change still returns the right rows.

After the upgrade of the data directory, or a restore of that release's backup, the same read gives 72000: `the definition of public.moved changed at ...`.
An unchanged view keeps its history, and so do all three if this build runs every step. The changelog does not announce it. With less DDL the history survives the upgrade;
by the code, it is then lost at the later eviction.

**86331099** reads that history, so this is a regression of 0c16f069.

**Promise.** HIST-1 and HIST-4, and the upgrade's promise that a view keeps its archived history. The columns of these views have never changed.

**Cause.** `describe_definition` (`crates/catalog/src/history/tombstones.rs`) refuses the times before `get_columns_timestamp`. A view of 86331099 has no `DefinitionSummary`, so that is
`revision.defined_at`, the time of its last replacement of any kind. `copy_summary` carries the value into every later summary, so no statement restores access.

**Fix.** A view without a summary is taken to have had its columns, as the earlier release assumed. The fix of [W644](W644-evicted-rename-changes-history.md) had chosen the
refusal knowingly, as the answer that cannot be wrong. That weighed the cases badly: it lost the history of every replaced or moved view, to guard against an exchange of names.

**Cost.** W644 stays open for changes that 86331099 had already evicted.

**Test.** `an_upgrade_keeps_the_history_before_an_evicted_replacement` in `crates/coordinator/src/tests/replacements.rs`.
