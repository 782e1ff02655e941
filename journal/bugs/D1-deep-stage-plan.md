# D1: one view overflows the stack of all coordinators, again at every restart

**Found by** the testers of SQL.

## How it showed

200 `WITH` queries each grouped by an expression of 190 levels. With a condition on top and `PARTITIONS = 2`, every
coordinator aborted while it applied the entry, and again while it replayed it. As a `SELECT`, the same shape ended all
ingest workers. With `a + a` as the key of 32 levels, 1.5 KB of SQL ended the frontend.

## Cause

Only the binder's output had limits. Pushdown substituted group keys into a condition without one, so the condition got
38,000 levels or 2^32 nodes. The leader committed those stages unchecked, and all decoders of plans were recursive.

## Fix

- `optimizer/growth.rs` measures a copy before it is made. A substitution adds at most 4,096 nodes and never exceeds 400
  levels, and pushdown adds 2,000,000 nodes to a plan in all. Beyond that, a condition stays where it is.
- The same mistake was in five more places: a condition copied to each input of a union, a constant copied across join
  keys, a long literal in an inlined select list, a constant `WITH` query copied to its readers, and the height of a chain
  of inlined `WITH` queries.
- The decoders of `ScalarExpr` and `RelationExpr` refuse more than 4,096 levels, in both encodings.
- `catalog/src/stage_limits.rs` scans MessagePack without recursion. The leader proposes only stages that pass it. Decoding
  replaces any others with nil, so an entry that 0efc66b committed replays as a generation with one partition. The leader
  then plans that view again.

## Considered and rejected

- A larger stack for decoding: the plan would also reach every worker, and be cloned and dropped there.
- A failing plan in place of the stages: it loses the view, although its definition is intact.
- The limit of `Map` (256 nodes in all) for group keys: it would keep a long `IN` list above a `GROUP BY`. So the limit is
  on the growth.

Wrong guess: that windows could make an inlined chain 40,000 operators high. Each counts among the 1,000 relations of a
statement, so it ends at a few thousand.

## Cost

A condition beyond the bounds is applied later, so that query reads more rows, and can raise the error of a row that the
condition would have removed first. Every command is scanned once more before it is decoded. The format is unchanged.

## Not bounded

`postpone_partial_maps` replaces each column reference with up to 256 nodes, without a total. That growth is linear, and
decides which errors a query raises. Stages that result from it are still checked.

## Tests

- `sql/tests/statements/optimizer_growth.rs`
- `expr`: `decoding_fails_above_the_depth_limit_and_succeeds_afterwards`
- `catalog`: `decoding_removes_exactly_the_stages_that_are_not_storable`
- `disk_format`: `a_deployment_with_oversized_stages_and_catalog_starts_with_all_rows`, on files that 0efc66b wrote
