# C657: SET CLUSTER hides a view's history from later grantees

**Found by** a test of subscriptions.

**How it showed.** A role read a time before its `GRANT`. After `SET CLUSTER`, `RENAME COLUMN`, a wider type or `ADD PRIMARY KEY`, the same read gave 72000.

**Cause.** Every new definition number counted as a replacement, for which the role needs the grant of that time.

**Fix.** The view's [summary](D607-dropped-former-input-blocks-history.md) has the last time at which its query changed. That takes another plan, and either another text or a statement of the view that gives its names another meaning.

**Test.** `view_consistency/earlier_definitions.rs`, `a_grant_covers_earlier_times_unless_the_query_has_changed`. The end-to-end test fails on 86331099.

**Cost.** None.
