# C852: A large row in a published table that the source does not follow stops the source

- **Found:** by reading the fix of C604.
- **Trigger:** plain use. The publication is `FOR ALL TABLES`, and the source has `FOR TABLES (docks)`. The upstream inserts a row into another table whose text
  exceeds a ninth of the frontend's memory limit: here a `bytea` of 32 MB under 512 MiB.
- **Shows:** the status is `stopped`, with `an upstream row of 64000045 bytes exceeds the limit of 59652323 bytes of this frontend`. Later commits to `docks`
  do not arrive. The error names no table. The guide lists this limit, but does not say that it covers tables which the source ignores. 2 of 2 runs. A value
  of 4 MB passes.
- **86331099:** no. It ignores that row with a peak of 100 MiB of memory, so this is a regression for rows that did fit.
- **Cause** (read): `Receiver::receive_message` (source/src/postgres/receiver.rs) discards only large logical messages. It applies the limit to every other message
  before it knows the relation, whose OID is in the next 4 bytes.

**Fix.** The receiver discards the rows of a change above 1 MiB as they arrive, if the stream would ignore it: its table is not followed or is in a pending snapshot, or its
transaction is only replayed. It returns the change with its OID, because `check_partition` must still see it.

**Cost.** None.

**Test.** `a_row_of_any_size_is_ignored_in_a_table_that_the_source_does_not_follow` in `crates/tidemark/tests/sources/connections.rs`. It fails on f5b7a5d5.
