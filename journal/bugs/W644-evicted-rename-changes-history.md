# W644: after an eviction, AS OF returns another column of a view

**Found by** a test of schema changes.

**How it showed.** Two renames exchanged column names. After 8 MiB of later DDL, `SELECT total ... AS OF t` gave 20 instead of 10, and a resume missed a change. A widened `real` printed other digits.

**Cause.** The check of evicted definitions exempted materialized views, because their archives have the rows. It ignored that their existing columns can change.

**Fix.** The view's [summary](D607-dropped-former-input-blocks-history.md) has the last time at which a column changed. Evicted times before it give 72000, for reads and resumes.

**Test.** `view_consistency/earlier_definitions.rs`, `an_evicted_definition_with_other_columns_is_refused`. The end-to-end test fails on 86331099.

**Cost.** Those times are refused for all columns of the view.

**Open.** A change that 86331099 had already evicted at the upgrade is not detected, because nothing records it. Refusing those times lost correct history
([D838](D838-upgrade-hides-history-of-replaced-view.md)).

**No upgrade can detect it.** In history A, 86331099 creates `v (a, b)`, exchanges the two names with three renames, and runs `CREATE OR REPLACE` with the same query. In history B it creates `v (b, a)`, moves it between clusters
as often, and runs the same replacement. Both a renamed column and a move are a `ReplaceDefinition`, and the archive has no names, so after the eviction both store the same view and the same rows. A rule that refuses A
refuses B, which is D838.

**Expected failure.** `a_rename_that_was_evicted_before_the_upgrade_changes_an_earlier_read` (sql), on a catalog without summaries, as that release stored it.
