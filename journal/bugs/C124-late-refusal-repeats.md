# C124: a snapshot that is refused after its first chunk repeats indefinitely

**Found by** the third tester of the core.

**How it showed.** A projection exceeded the expansion limit only in later rows of a table. Its subscription hung instead of giving 54000. Its view
kept hydrating at the same time after the rows were deleted, and held the table's since.

**Cause.** Any message of a replica cleared the refusals of the others. Each sent a chunk before it refused, so the client never had all refusals.
The announcement of a large timestamp cleared them too.

**Fix.** Once a replica has refused after a response, only an advance clears them.

**Rejected.** Never clearing them at a chunk. If the worker of a long snapshot died, an old refusal of a replica that has since copied the history
would be final, and a replay would record a gap.

**Cost.** Two flags per source.

**Test.** `a_snapshot_that_every_replica_refuses_after_its_first_chunk_fails` in `resource_limits`.
