# C641: A streamed join by primary key conflicts with every write to the joined table

**Found by** a test of drivers. Five of five commits gave 40001 after the insert of a key that the join never read.

**Cause.** A stream outlives its statement, so it recorded everything that it might read at its start, and each joined table whole.

**Fix.** The stream shares its transaction's read set. Each chunk records its lookups by the code of a whole query, before the client gets its rows.

**Test.** `a_streamed_join_conflicts_only_with_the_keys_that_it_has_looked_up`.

**Cost.** The keys take memory up to the limit of a read set, after which the table counts as read whole.
