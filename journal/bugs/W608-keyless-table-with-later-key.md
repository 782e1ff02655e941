# W608: a keyless table whose upstream gained a key misses deletes

**Found by** a test that followed the public bug reports of similar systems.

**How it showed.** After `ADD PRIMARY KEY` and a later `ADD COLUMN` upstream, a deleted row stayed and an updated one was duplicated.

**Cause.** An added column needs a snapshot if the table has a hidden key, which hashes all values. The check looked at the upstream's key instead.

**Fix.** It looks at the table here.

**Cost.** None.

**Test.** `a_table_without_a_key_follows_an_added_key_and_column` in `crates/tidemark/tests/sources/reverted_changes.rs`. It fails on 86331099.
