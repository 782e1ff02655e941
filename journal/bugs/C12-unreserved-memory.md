# C12: memory of statements that counts toward no limit

**Found by** the independent tester of guards (`copy_expands_without_limit.py`, `statement_memory_unaccounted.py`,
`portal_parameters_unaccounted.py`) and by the reviewer (`regex_cache_unbounded.py`).

**How it showed.** Small inputs took a frontend with a limit of 256 MiB past 1.5 GiB. Regular expressions with long comments left
800 MiB in the caches of frontends and workers.

**Cause and fix.**

| Memory | Now |
|---|---|
| The rows of a `COPY`, where defaults or exponents make them larger than the input | Reserved row by row |
| The rows of `VALUES` | Checked row by row, instead of when all are built |
| The rows that `ON CONFLICT DO UPDATE` computes | Checked against the limit of a transaction row by row |
| The arguments of a window's aggregates | Checked against the memory limit row by row |
| Lookup keys, which each repeat the constant parts | Reserved while they are built, and limited by `--max-result-bytes` |
| The parameters of a portal | Reserved as long as the portal exists |
| Folded constants | A computation keeps large ones until they have 128 MiB. Later calls stay in the plan, where the limits of a row apply |
| The cache of regular expressions | Cleared at an estimate of 16 MiB per thread; a pattern above 1 MiB is not cached |

**Rejected, for constants.** A count in the binder misses what the optimizer and the binding of parameters fold. Never folding a large
result would parse `$1::jsonb` again for each row. The count is kept with the work meter, whose scope is the computation.

**Cost.** A `COPY` reserves more than before if its table has large defaults. A pattern above 1 MiB is compiled for each row.

**Tests.** `copied_rows_are_reserved_while_they_are_built`, `an_upsert_and_a_window_stop_before_they_have_built_all_values`
and `lookup_keys_and_the_parameters_of_portals_are_reserved`
(resource_limits), `a_statement_folds_a_bounded_total_of_large_constants` and `the_cache_is_bounded_in_bytes` (tidemark-expr).

## Parsing, planning and regular expressions

Parsing 10 MB of JSON took an ingest worker with a limit of 128 MiB to 255 MiB. These now run under the guard of [C250](C250-large-values-exceed-the-memory-limit.md).

| Memory | Now |
|---|---|
| A `jsonb` array had one string for each element | It is written in one pass, and that document takes the worker to 93 MiB |
| A cast of an array collected all its elements | It packs them one by one |
| The members of an object, the syntax tree and the plan | Their loops require room for half of what the computation has allocated, up to 64 MiB |
| The lazy DFAs of cached patterns | The cache of a thread is cleared when they exceed 16 MiB |

**Tests.** `resource_limits/large_values.rs`, and `the_lazy_dfas_of_cached_patterns_count_towards_its_bound` (tidemark-expr).

## The catalog

Every node holds the catalog, which only its fixed limit of 128 MiB bounded. With views of 1 MB, whose definitions take 4 MB, a leader with a limit of 128 MiB passed its cap at the fourth.

**Fix.** A node registers its memory limit. The frontend and the leader refuse DDL of 64 KiB or more with 53200, if an estimate of the catalog's memory exceeds the limit of any node (`node_memory.rs`).
Committed changes and restores are not checked, so a stored catalog always opens. The coordinators' log cache and the updates that a feed retains had 32 MiB each, and now shrink with the limit.

Under `tidemark up`, coordinators have the smallest share, but no cap of their own. A node therefore registers at least the mean of the shares, unless its limit is set explicitly.

**Cost.** A field in the registration (protocol 5) and in the stored node (format 4). The frontend measures the catalog for each such DDL.
Some DDL that would fit is refused, such as `ALTER TYPE` below ten materialized views of 500 KB on coordinators of 256 MiB, which had peaked at 243 MiB.

**Tests.** `large_definitions_that_do_not_fit_a_node_are_refused` (`resource_limits/large_values.rs`) and `large_ddl_must_fit_the_memory_limit_of_every_node` (tidemark-coordinator).

**What remains.** Smaller DDL is not checked, because an estimate must not block ordinary schema changes in a deployment that works. Hundreds of such definitions can still exceed a cap of 160 MiB.
The estimate is also too low for expression trees: checked transactions of 200 views with ten sums each took such a coordinator to 161 MiB at 2,200 views.
So can a restore into smaller nodes, or a node that starts with a lower limit.

**Expected failure.** `tests/known_issues/large_catalog_exceeds_memory_limit.py`.
