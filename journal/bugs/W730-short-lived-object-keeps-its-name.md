# W730: a `regclass` value keeps the name of a short-lived object

**Found by** looking for the mistake of D602 elsewhere.

**How it showed.** One upstream transaction created a table, stored it in a `regclass` column and dropped it. The source had `public.x`, and the upstream `16402`.
A table without a key would then miss the delete of that row.

**Cause.** The stream prints the name of its own time. The hash of all names in the description is equal before and after.

**Fix.** Before a batch commits, and after a check of the catalog, the upstream parses each new value of such a column. An unknown name causes a snapshot.

**Cost.** One check of the catalog per batch with new values, and one query per value.

**Test.** `a_value_does_not_keep_the_name_of_a_short_lived_object` in `crates/tidemark/tests/sources/reverted_changes.rs`.

**Open.** The name stays if the object is a temporary table that is dropped later: hashing those would cause a snapshot for every temporary table upstream.
It also stays if the source's role may not use the object's schema, because the upstream then refuses to parse the name.
