# C630: REFRESH before ALTER SECRET leaks the old slot

**Found by** a test of the assumptions about PostgreSQL and TLS.

**How it showed.** The frontend tried the old password without an end, and the slot kept the upstream's log.

**Cause.** A pending drop had a copy of the credentials that nothing updated.

**Fix.** The drop first tries the current connections to the same server or database.

**Cost.** None.

**Test.** `a_slot_that_was_abandoned_with_outdated_credentials_is_dropped` in `crates/tidemark/tests/sources/ownership.rs`. It fails on 86331099.
