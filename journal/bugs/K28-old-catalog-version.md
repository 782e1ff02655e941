# K28: a frontend may wait without end for an old catalog version

**Does not occur. Found by** one run of the fault harness (journal/decisions/fault-harness.md), in which connections timed out.

**Cause,** by reading. That run had the planted bug that lets coordinators with stale disks elect a leader. The oracle then named versions *below* the
frontend's latest, of a history that had lost about 48. `resolve_catalog` waited until the latest version that it knew was published, which that history
could reach only by further DDL. Today a node that sees such a leader stops with "the coordinators have lost cuts".

**Why one history cannot cause it.** `resolve_catalog` never waits for an old version. If it lacks the oracle's, it records the latest one, waits until
that is published, and uses that publication. The version is committed, so the wait ends whenever the timeline advances. The loop repeats only if the
metadata has changed again meanwhile, and the version that is then published was also skipped or is already 32 versions old.

**Tried.** `catalog_versions::reads_continue_after_their_frontend_has_missed_many_versions` in `access` pauses a reading frontend five times for 40
versions, and continues the DDL while it catches up. Every read returns, with all acknowledged schemas. No code changed.
