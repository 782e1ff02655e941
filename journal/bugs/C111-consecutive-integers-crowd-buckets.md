# C111: some seeds crowd consecutive integers into few buckets

**Found by** `most_entries_are_in_their_predicted_bucket_after_growing_and_shrinking`, which failed now and then. It was first changed to hash its keys
beforehand. That hid the cause, because the tables of `min`, `max` and joins do get consecutive integers.

**Cause.** `foldhash` hashes an integer with one folded multiplication by a random seed of the process. For some seeds the low bits of the results take few
values, and the salt of a `PrefetchableTable` only permutes the buckets. Lookups then probe further and miss their prefetch. No result changes.

**Fix.** A second folded multiplication, by a constant. The share of entries in their first bucket, in a copy of the test with 3,000 seeds:

| Hash | Lowest of 100,000 entries | Lowest after shrinking to 1,000 | Seeds that then fail the test | Worst mean displacement |
|---|--:|--:|--:|--:|
| One multiplication | 28 % | 12 % | 130 | 7.7 |
| Two | 61 % | 52 % | 0 | 1.8 |
| Keys hashed with SipHash beforehand | 61 % | 52 % | 0 | 1.8 |

**Cost.** One multiplication for each access to such a table. I did not measure it.

**Test.** The one above, with its consecutive integers again. It passed in 300 processes.
