# C23: archived times give 72000 before a gap, or while a split generation remains

## How it showed

The tester of streams found both. A subscription to two relations with an `UP TO` before a gap failed with 72000. A time just after `SET (RETAIN HISTORY ...)` on a
partitioned view gave 72000 after a restart of its worker, although all archives had it.

## Cause

A stream closed all sources at the first final refusal, and a quiet source reaches a gap long before a busy one. In the second case the read went to the old
generation, whose split output cannot read the archive.

## Fix

A stream fails on a compacted time only once no other source is behind that one. A peek or a stream that a split generation refuses as compacted moves to the next
generation with one output, and waits for it while it hydrates.

## What else was considered

Passing `UP TO` to the sources would not help a subscription without it. A split partition cannot filter the archive, because not every view's rows are assigned by
columns. Routing all reads to the successor would fail the transactions that began before it.

## Cost

A stream reports a compacted source later, when its slowest source has reached that time.

## Test

`a_stream_delivers_all_times_before_the_gap_of_its_fastest_source` in `dataplane/tests/protocols/archives.rs`, and
`an_archived_time_is_readable_while_a_split_generation_remains` in `tidemark/tests/history/replacements.rs`.
