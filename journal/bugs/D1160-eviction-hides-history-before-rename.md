# D1160: after an eviction, the times before a rename are unreadable under both names

**Found by** reading `describe_creation`, after a lead of a test of the catalog's history.

**How it showed.** A table is renamed and then altered. Once both versions are evicted, `AS OF` a time before the rename gives 72000 for the new name, and the former name is unknown.

**Cause.** The new name is refused if a tombstone shows that some item has had it. Every evicted version of an item left that tombstone, also if the item kept its name.

**Fix.** A version records that its item has kept the name, and then leaves no such tombstone. A drop or a rename still does.

**Cost.** One stored field. Versions that an earlier release has stored lack it, and still cause the refusal.

**Test.** `a_renamed_relation_stays_readable_unless_another_one_had_its_name` (sql). The random test of histories checks that no other query is accepted wrongly.
