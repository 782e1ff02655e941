# W1015: a listing of schemas counts as a lookup of types if a subquery forwards the outer column

**Found by** a test of the fix of [C81](C81-type-lookup-stalls-stale-reads.md).

**How it showed.** With `(SELECT n.oid) o JOIN pg_type ON typnamespace = o.oid` in a subquery, a stale transaction listed a later schema.

**Cause.** The output of a subquery stood for its source column also if that belonged to an outer query, whose rows no filter in the subquery removes.

**Fix.** Only the columns of the subquery's own input count. It has no cost.

**Test.** A case of `only_a_query_that_no_ddl_changes_is_a_lookup_of_types`.
