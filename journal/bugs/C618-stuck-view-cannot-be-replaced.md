# C618: a view that cannot finish its query cannot be replaced

**Found by** a test of the catalog, with a join of 900 million evaluations.

**How it showed.** `CREATE OR REPLACE` with the correct join waited until its timeout. The replacement of a view that had stopped committed, and reads gave 53200 for 6 s more.

**Cause.** A staged generation needs the old rows for the difference, and waited for them without an end. After a commit, a rebuild started before the replacement, and ran the former definition first.

**Fix.** An output partition that has hydrated the new definition reports that it waits. The leader lets the replacement commit once all have, and the old generation has stopped, or lags while its workers
are up (`coordinator/src/stalled_views.rs`). No build of the present runs a former definition any more: without the old rows it starts at the replacement, and a replay supplies the change at that time.
The old times are abandoned only if nothing holds them, or the view has never had a result. They are then an error interval.

**Test.** `live_changes/stalled_views.rs`: a stuck step with a dependent, a retained view that has never hydrated, and a stopped view. The end-to-end tests fail on 86331099.

**Cost.** The new definition hydrates twice. After a crash within the rebuild lookback of a replacement, dependents that no hold covers are rebuilt too. A view that is replaced more than 15 s into its first hydration has no rows for the earlier times.

**Remainder.** A view that has had results, is stuck for good, and has an archive or a subscriber: its replacement serves, but the archive and the dependents wait for the old query, until `RESET (RETAIN HISTORY)` or the end of the subscriber's hold.
A stuck step cannot be told from a long one, and abandoning a long one would lose retained history.
