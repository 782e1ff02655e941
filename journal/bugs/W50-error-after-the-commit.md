# W50: an autocommit write reports an error after it has committed

**Found by** the second tester of the core.

**How it shows.** `UPDATE ... RETURNING` of a deeply nested record gives 54000, and the row has changed. A client that retries applies it
twice.

**Cause.** The statement commits before its rows are encoded, and the encoding can exceed the limit of an output.

**Fix.** Each attempt encodes its rows before its commit, in the client's formats, and discards the bytes. Keeping them would need memory
for the whole text.

**Cost.** The rows of an autocommit `RETURNING` are encoded twice.

**Test.** `a_write_whose_returned_row_exceeds_the_output_limit_does_not_commit`.
