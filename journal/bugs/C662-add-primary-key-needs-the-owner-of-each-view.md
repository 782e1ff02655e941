# C662: ADD PRIMARY KEY needs the owner of each view

**Found by** a test of the catalog, on real processes.

**How it showed.** The table's owner got 42501 while another role had a view of it. A concurrent writer got 42P01, and the comments of indexes were lost.

**Cause.** It ran printed statements as the session's role, and to a writer the old table was simply dropped.

**Fix.** See [X605](X605-added-key-undoes-revocation.md). Indexes keep their OID and comments. A commit that misses a table which another one has superseded
gives 40001.

**Cost and limits.** That error path scans the items of the catalog.

**Tests.** `an_owner_adds_a_key_under_the_view_of_another_role_and_a_writer_can_retry` in `crates/tidemark/tests/live_changes/primary_keys.rs`, which fails on
the binary of 86331099. The reproduction and its control pass on the fixed build.
