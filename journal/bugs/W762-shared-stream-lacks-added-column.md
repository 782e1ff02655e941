# W762: a new subscriber gets NULL for an added column from a shared stream

**Found by** a test of the core, by reading what a member assumes about a stream that it did not open.

**How it showed.** A serving worker was cut off from the coordinators around an `ADD COLUMN`. A new subscriber received `(2, NULL)` for the inserted row `(2, 500)`.

**Cause.** A serving copy keeps the columns of its creation, and a shared stream leaves an outdated one only at its next review, up to 1.2 s later. That is harmless for
its members, but a new subscriber joined it by its partitions alone.

**Fix.** Subscribers share a stream only if their plans know the same number of columns.

**Cost.** One more shared stream for each added column while older subscribers run.

**Test.** `subscribers_of_an_added_column_do_not_join_an_older_stream` checks the number of streams. The wrong row itself needs a race, and was checked with the report's script.
