# The inserts of a keyless source table counted as deletions

Write admission keeps memory for deletions, so that a full table can be emptied. It took each write without an `UPSERT` for one, but a PostgreSQL source
inserts into a table without a key with `ADD_COPY`. If its progress table was in another log, such a source could use up that reserve.

Found by reading the code, when expiry added another kind of entry. Not reproduced. `MOVE` and `ADD_COPY` now count as upserts.
