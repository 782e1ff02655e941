# K33: upserts of different columns build a row of nearly 32 MiB

**Found by** the design of partial upserts ([ddl-with-rows.md](../decisions/ddl-with-rows.md)), and shown by the tester of leads (`k33_row_above_limit`).

**How it showed.** One value of 15.9 MiB and 30 of 0.49 MiB made a row of 30.6 MiB, although the limit is 16 MiB.

**Cause.** A blind partial upsert cannot see the rest of its row. So that it stays blind, the limit left out all values of up to 16 MiB
divided by the number of columns, in every kind of write.

**Fix.** Each value counts, as at least 2 KiB. An upsert of values up to that size cannot raise the sum and stays blind; any other reads its rows.

An exact check in the log was considered and not built. It needs a lookup for each partial upsert on the log's thread, and the sizes of
all pending writes of the key, because prepares can commit in another order than the log's.

**Cost.** `COPY ... WITH (CHANGES)` that omits columns and has a value above 2 KiB reads its rows and can conflict. A row loses up to 2 KiB of its limit per
column. A stored row above the limit stays readable, and an update must bring it within the limit. `ADD COLUMN` does not check the existing rows.

**Test.** `values_of_any_size_count_toward_the_row_limit` in `crates/tidemark/tests/partial_upserts.rs`.
