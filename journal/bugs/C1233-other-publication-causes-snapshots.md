# C1233: drops from another publication cause snapshots while a deleted membership is retained

**Found by** a test of the fix of W941, whose regression it is. a06c800f and 86331099 take no snapshot in its script.

**How it shows.** The source's publication once listed a partition, and a long upstream transaction retains that deleted row. Each `ALTER PUBLICATION other DROP TABLE` then causes a snapshot of the
partition: 3 of 3. The rows stay right.

**Cause.** `find_max_invisible_oid` (source/src/postgres/filter_traces.rs) bisects over the invisible rows of all publications, because no index has both the OID and the publication.

**Status.** Open, and no fix was tried. Without that OID, a new row that replaces a vacuumed one would leave wrong rows, as the test of W941 shows. A fix could ignore the OID while the upstream's
horizon proves that the old row cannot have been vacuumed. `tests/known_issues/other_publication_causes_snapshots.py` is the expected failure.
