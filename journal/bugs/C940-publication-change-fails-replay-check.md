# C940: a transaction that overlaps `ALTER PUBLICATION` stops a source at its next connection

**Found by** reading the replay check, and reproduced on PostgreSQL 15.18.

**How it showed.** A transaction wrote a table, which was then added to the publication and written by another. The first transaction committed last, and the connection ended
before the slot had confirmed it. The source stopped, and claimed that the upstream had returned from a copy. The check is new since 86331099.

**Cause.** The upstream caches whether a table is published. The first stream sent that transaction, because the other had filled the cache. The second started with an empty
cache, and omitted it. The check assumed that two streams of one history are equal.

**Fix.** A difference stops the source only if the upstream's server has started after the time of the offset. Otherwise all tables get a snapshot, which is right for either cause.
Ignoring the transactions of other tables was rejected: they are the only evidence if the copy has lost nothing else, and the added table can be followed.

**Cost.** One snapshot in that case. A connection that is moved to a diverged copy which was already running now gets a snapshot instead of stopping. If the upstream restarts at
that moment, the two causes look alike, and the source stops with `REFRESH` as its remedy.

**Test.** `a_transaction_that_overlaps_a_change_of_the_publication_does_not_stop_the_next_stream` in `crates/tidemark/tests/sources/ownership.rs`. It fails on f5b7a5d5.
