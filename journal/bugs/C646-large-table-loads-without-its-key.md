# C646: a dump of a table above 512 MiB loads into Tidemark without its primary key

**Found by** a test of drivers and tools.

**How it showed.** The dump's `ADD PRIMARY KEY` gave 53200, `psql` exited with 0, and the table then accepted duplicate keys.

**Cause.** The statement copies the rows after its own DDL, and no query after DDL was streamed.

**Fix.** A query after DDL is streamed if it reads only tables that the transaction has neither created nor written. That covers `CREATE TABLE AS` too.

**Remainder.** If the same transaction has loaded the table, as with `psql -1`, the copy still runs whole.

**Cost.** A copy above four write buffers starts twice, as every streamed `INSERT ... SELECT` does.

**Test.** `a_key_is_added_to_a_table_above_the_memory_of_a_query` (live_changes).
The end-to-end test fails on 86331099. The script and its control pass.
