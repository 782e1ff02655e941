# D621: an upstream that returns from a copy diverges silently

**Found by** a test of sources.

**How it showed.** The source kept a row that the upstream no longer had, and skipped one that it had committed after its return.

**Cause.** Only the identity and the end of the log were checked. Both agree once the new history has passed the offset.

**Fix.** The progress table stores the position, identifier and time of the last applied commit. Each stream starts at the slot's confirmed position,
which belongs to the common history, and must end with that commit before the offset. Nothing is confirmed until then. A reader with
`real_time_recency` also compares the upstream's clock, because its marker can lie below the offset.

**Cost.** The progress table has the further column `last_transaction`; an existing one gets it with the snapshot of the upgrade. A restart decodes
the unconfirmed transactions again, usually those of 250 ms.

**Test.** `an_upstream_that_returns_from_a_copy_stops_the_source` in `crates/tidemark/tests/sources/ownership.rs`. It fails on 86331099.
