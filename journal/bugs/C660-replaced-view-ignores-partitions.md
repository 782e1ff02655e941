# C660: a replaced view ignores SET (PARTITIONS)

**Found by** a test of the catalog.

**How it showed.** A retained view without state was replaced by an aggregate, and then kept one range until a failover.

**Cause.** The leader remembered that the view cannot be split by its retention only.

**Fix.** It also remembers the revision numbers of the view and of its inputs.

**Test.** `coordinator/src/tests/replacements.rs`, `a_view_that_could_not_be_split_is_split_after_its_replacement`. It was not run without the fix.

**Cost.** None.

**C380** had the same symptom, on code that was never released. There, the leader recorded the result of a plan over a shared stage for the whole view. This tree has no shared stages.
