# C1051: `pg_dump` rewrites the time literals of all views for each view that it dumps

**Found by** a test of the fix of [W1030](W1030-dump-adds-offset-to-text-literal.md), of which it was a regression. A dump of 100 views with two `timestamptz` literals each took 57 s instead of 2.9 s (debug builds, busy machine).

**Cause.** Each read of `tidemark.definitions` bound every such view several times, and a dump reads it once per view.

**Fix.** A process keeps the rewritten text of each version of a view (`offset_cache.rs`).

**Cost.** Up to 16 MiB. The first read after a change still binds that view three times per literal.

**Test.** The unit test of that file covers the cache, but not its use, which only a duration shows. The find's script passes.
