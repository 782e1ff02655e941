# W651: a portal sees later writes, and `AS OF $1` misses a table of that time

**Found by** the tests of the catalog, which reproduced the remainders of [W9](W9-portal-sees-later-writes.md) and [W120](W120-check-of-unknown-ddl-fails-early.md).

**The portal.** Each case was run on PostgreSQL 15: bind in a block, delete both rows, execute.

| Portal | PostgreSQL counts | Outcome |
|---|--:|---|
| `EXECUTE` of a prepared count | 0 | No bug. It is a utility statement, which starts at its first `Execute`. The report expected 2, so that half of its script is wrong. |
| A count beside `set_config` | 2 | Fixed. The rows are computed early, as for other queries, and the effects run at the first `Execute` or `FETCH`. |

**The missing name.** `Parse` must describe the result before it knows `$1`, and a transaction with a snapshot has fixed its catalog, so no right answer can be known.
These give 55000 instead of 42P01, 42703 or 3F000, which a client takes as proof that its DDL has failed.

**Cost.** A misspelt name in a query with `AS OF $1` gives 55000, with the usual message.

**Tests.** `a_portal_with_a_side_effect_has_the_rows_at_its_bind_and_the_effect_at_its_execute` and `a_missing_name_is_no_proof_at_a_time_that_cannot_be_awaited`.
