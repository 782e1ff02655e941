# W624: an upstream name of more than 63 bytes in UTF-8 cannot be referenced

**Found by** a test of the assumptions about PostgreSQL and TLS.

**How it showed.** A name of 32 Cyrillic letters gave 42703, or read the column that had its first 31.

**Cause.** The name was stored whole, while the parser truncates every identifier.

**Fix.** Names are truncated in the same way. Two columns with one truncated name are refused, or stop the source.

**Cost.** A table that an earlier release has created keeps its long names until it is added again.

**Test.** `names_that_grow_in_utf8_are_truncated_like_identifiers` in `crates/tidemark/tests/sources/encodings.rs`. It fails on 86331099.
