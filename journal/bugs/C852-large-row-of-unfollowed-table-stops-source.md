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

**Status.** Open. `tests/known_issues/large_ignored_row_stops_source.py` is its expected failure. The receiver should discard the message and report its OID, because
`check_partition` must still see changes of tables that are not followed.
