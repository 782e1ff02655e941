# W730: a `regclass` value keeps the name of a short-lived object

**Found by** looking for the mistake of D602 elsewhere.

**How it showed.** One upstream transaction created a table, stored it in a `regclass` column and dropped it. The source had `public.x`, and the upstream `16402`.
A table without a key would then miss the delete of that row.

**Cause.** The stream prints the name of its own time. The hash of all names in the description is equal before and after.

**Fix.** Before a batch commits, and after a check of the catalog, the upstream parses each new value of such a column. An unknown name causes a snapshot.

**Cost.** One check of the catalog per batch with new values, and one query per value.

**Test.** `a_value_does_not_keep_the_name_of_a_short_lived_object` in `crates/tidemark/tests/sources/reverted_changes.rs`.

**Second fix.** Three cases remained: a temporary table, a TOAST table after a rewrite, and a schema that the source's role may not use, where the upstream refuses to parse a name.

- A streamed value that names a temporary or TOAST relation causes a snapshot. The snapshot records the relations of those schemas that its values name, and each check
  compares their names (source/src/postgres/watched_relations.rs). That comparison skips a snapshot that is not queued yet, which could otherwise starve.
- A name that the upstream refuses to parse is looked up among the printed names of its catalog, which needs no privilege. Inside a domain or a composite type it causes a snapshot.

Hashing all temporary tables was rejected: each one upstream would cause a snapshot. Looking up a streamed temporary name was too: a later table can have taken it.

**Its cost.** One more upstream scan per snapshot of a table with such a column, and a snapshot for each batch that names a temporary or TOAST relation.

**Its tests.** `a_value_does_not_keep_the_name_of_a_temporary_or_toast_relation` and `a_value_does_not_keep_the_name_of_a_short_lived_object_in_a_schema_without_usage`, in the same
file. Both fail on f5b7a5d5.
