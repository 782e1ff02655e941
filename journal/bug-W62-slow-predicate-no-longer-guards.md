# W62: a stored view's long predicate no longer prevents an error below a barrier

**Found by** a comparison of 160 views of the last release after the upgrade, each with stored stages and without. It followed W60.

**How it showed.** One view, written for this suspicion, differed: `WITH w AS MATERIALIZED (SELECT b, sum(10 / b) FROM t GROUP BY b)` with
`b::text NOT LIKE` a pattern of 301 bytes that excludes 0. For a row with 0, its stored stages returned rows, and the new plan gave 22012.

**Cause.** Since X9, the optimizer keeps a function with a literal above 256 bytes above a barrier, also in a stored plan.

**Still open.** I attempted no fix. Undoing X9 for views would let a role read hidden values through a view of its own, which is worse.
A fix needs a field in the stored `Barrier` that tells old materialized views from new ones, but not old plain views from new ones.
A script would need the last release's binary.
