# W26: `Parse` and `Close` take effect after a failing query of a pipeline

**Found by** the tester of the clients (`pipeline_skipped_messages.py`).

**Symptom.** The client was told that they were skipped, but the unnamed statement was replaced and a cursor was closed.

**Cause.** Queries are collected and run later, and these two messages did not run them first.

**Fix.** `Close` of a named portal runs the collected queries first. Each collected query remembers the unnamed statement, and its failure
restores that. Running them before an unnamed `Parse` too would serialize every pipeline of unprepared queries.

**Cost.** One lookup and one reference count per query.

**Test.** `the_messages_after_a_failing_query_of_a_pipeline_have_no_effect` in `protocol`.
