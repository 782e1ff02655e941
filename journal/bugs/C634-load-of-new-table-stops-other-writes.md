# C634: loading a table in the transaction that creates it stops the other tables of its log

**Found by** a test of the write path. Writes to another table waited about 1 s per million rows.

**Cause.** Only a registered partition was detached for a bulk write, and a table is registered after the cut that creates it. Its rows were applied in the replica's own task.

**Fix.** A serving replica detaches every partition with a bulk write, and registers a new one once it is attached again. That covers `CREATE TABLE AS` and `ADD PRIMARY KEY` too.
A log without tables also counted every staged chunk as dropped, and rewrote the stage continuously. It now counts as empty only without a stage; that part has no test.

**Cost.** None measured. The readers of the new table wait for its load, as before.

**Test.** `the_load_of_a_table_that_its_transaction_creates_is_a_bulk_write`.
The script and its control pass on the fixed build. The Rust test failed without the fix.
