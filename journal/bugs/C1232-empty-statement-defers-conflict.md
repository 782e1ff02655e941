# C1232: a pipeline that ends with an empty statement gets its conflict in response to Sync

**Found by** a test of the second fix of C121, which was incomplete.

**How it showed.** After a conflict of an `UPDATE` that a comment followed, psycopg's connection was unusable.

**Cause.** The error replaced only a `CommandComplete`.

**Fix.** It also replaces an `EmptyQueryResponse` or a `PortalSuspended`, at no cost.

**Test.** `the_last_query_of_a_pipeline_reports_the_conflict_of_its_commit` (protocol).
