# D22: a resume needs the history of an input that the optimizer has removed

## How it showed

The tester of clients found it. A subscriber of one branch of a `UNION ALL`, or of a query with an unused `WITH` query, got 72000 after 10 s away.

## Cause

The subscription held the sources of its dataflow, but the resume checked the since of every relation that the query names.

## Fix

A removed input must only have existed at the timestamp. The subscription holds exactly the collections whose since a resume checks.
Holding the removed inputs instead would keep changes that nothing reads, and would not help a resume from `RETAIN HISTORY`.

## Cost

None.

## Test

`a_resume_needs_no_history_of_an_input_that_the_optimizer_has_removed` in `tidemark/tests/history/resumes.rs`.
