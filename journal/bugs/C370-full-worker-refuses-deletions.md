# C370: a full worker refuses deletions and `TRUNCATE`

**Found by** a review of the [memory pool](../decisions/memory-pool.md). Its test repeated refused deletions, which hid the fault.

**Cause.** A deleted row existed three times for about 2 s: in its cell, in the undo log and in the changelog. So `TRUNCATE` needed twice the table in free memory, and
a series of small deletions used up the reserve until their history had expired. `DELETE` also fetched whole rows.

| Option | Verdict |
|---|---|
| A larger reserve | Twice the largest table is most of the memory |
| Replace the store by an empty one | Views, subscribers and archives need the retractions, and readers need the previous timestamp |
| Keep the old store as the history, and derive the retractions from it | It would cost nothing per row. But `get_changes` returns whole timestamps, scans belong to one store, and it does not help `DELETE` |
| Move each row from its cell to the changelog, and let its undo record point there | Chosen. The price is one unsafe dereference, whose lifetime rule is in `store/src/table/moved_rows.rs` |

A batch has the size of a page of cells. The pages of all partitions are interleaved in the allocator's pages, so by reasoning a larger batch could not reuse them.
A spill encoded a whole timestamp in one buffer, which would have been the second copy again. It now streams.

**Result,** one run in the dev profile, with a limit of 256 MiB and rows of 1 kB. A worker that refuses inserts truncates its table beside a view and an open
transaction, and peaks at 287 MiB. Ten consecutive deletions after a restart need no retry, and peak at 250 MiB.

**What remains.** A deletion still costs about 90 bytes per row, for its key, its tombstone and its record. A full worker therefore refuses to truncate a table whose rows are
shorter than about 300 bytes, or that has over 8 million. The third option would remove that limit.
