# C1233: drops from another publication cause snapshots while a deleted membership is retained

**Found by** a test of the fix of W941, whose regression it is. a06c800f and 86331099 take no snapshot in its script.

**How it shows.** The source's publication once listed a partition, and a long upstream transaction retains that deleted row. Each `ALTER PUBLICATION other DROP TABLE` then causes a snapshot of the
partition: 3 of 3. The rows stay right.

**Cause.** `find_max_invisible_oid` (source/src/postgres/filter_traces.rs) bisects over the invisible rows of all publications, because no index has both the OID and the publication.

**Status.** Open, because no fix was found that provably keeps the rows right. `tests/known_issues/other_publication_causes_snapshots.py` is the expected failure.

Two histories have the same count and a greater OID. In one, the old row is still there and another publication has a new one. In the other, the old row is gone and a new one has hidden changes.
A fix must tell them apart, and an invisible row shows none of its columns. The second and third options were tried in SQL on PostgreSQL 15.

| Option | Verdict |
|---|---|
| Ignore the OID while the upstream's horizon retains the old row | That needs the transaction that deleted the row, which is invisible, and can precede the source. The row of an aborted `ADD` can go at any horizon |
| Prove that the old row remains, by counting the entries up to its OID | Each index loses its entry separately. After the row was replaced and one index scan of its key, both counts were as before |
| Intersect both indexes with a `BitmapAnd` | Cost settings forced that plan only until the catalog was analyzed. The node reports no row count either |
| Attribute the new OIDs to other keys by counting those | It compares the counts of two indexes, with the same flaw as the second option |
| Ignore the OID | It leaves wrong rows, as the second test of W941 shows |
