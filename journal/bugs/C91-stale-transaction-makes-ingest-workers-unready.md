# C91: one stale transaction makes all ingest workers unready

**Found by** a tester of the fix of C54, which caused it (`old_transaction_makes_all_ingest_unready.py`).

**How it showed.** A serializable transaction on a lagging view got a past time. All ingest workers answered 503 until the newest table was 60 s old.

**Cause.** The transaction took its hold after compaction had passed its time. Every new replica that lacked the time waited, although no peer had it.

**Fix.** Only times below the replica's upper at its registration count.

**Cost.** None. After a restart, the wait can still be for a time that no peer has.

**Test.** `an_ingest_worker_stays_ready_beside_a_transaction_at_a_time_that_it_has_compacted` (operations).
