# C652: Ordinary exports of one scan are not streamed

**Found by** a test of drivers. A temporal view outside `READ ONLY`, a row comparison, an `OR` of ranges and an indexed filter with `ORDER BY id` all gave 53200.

**Cause.** The stream reused the access path of a small result: a union, or a lookup without the order. A plan with a clock was refused, in the belief that its validation needs the result.

**Fix.** If the usual program has no stream, a second one reads each collection once, and prefers an index with the order. It also moves the limit below a select list that can fail to the end of
the query, which the fix of W648 allows. A stream records its clock read at its start, as a result without rows, which leaves out no bound.

**Test.** `a_scan_is_streamed_whichever_access_path_a_small_result_would_take` and `a_streamed_temporal_view_gives_its_transaction_a_deadline`.

**Cost.** One more lowering of a query that has no stream and reads more than unique keys. The second program can scan a whole table, so it runs only after the first has exceeded `--max-result-bytes`. It also
evaluates the select list for the rows before an `OFFSET`.
