# W918: after an upstream `char(n)` becomes `bpchar`, the source's rows lose their trailing spaces

**Found by** a test of schema changes upstream, on real processes. 86331099 does not have it.

**How it showed.** The upstream kept `'a   '`, and the source had `'a'` for good, also for `LIKE`.

**Cause.** A `char(n)` is stored without its padding. The source accepted the new type on the assumption that a rewrite would bring a snapshot, but PostgreSQL does not rewrite the table for this change.

**Fix.** That change of type causes a snapshot, also for arrays and domains.

**Cost.** That snapshot.

**Test.** `a_char_column_that_loses_its_length_keeps_its_padding` in `crates/tidemark/tests/sources/schema_changes.rs`.
