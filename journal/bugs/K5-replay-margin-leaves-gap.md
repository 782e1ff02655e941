# K5: a replay starts after the since of its input

## How it showed

It was known from reading, and the tester of streams reproduced it: after the loss of a machine moved the `archive` hold back, the archives of partitioned
views got a gap of about 100 ms.

## Cause

After a compacted input, the next attempt started 200 ms after that input's since, in case the since was moving. Each stage added its own 200 ms.

## Fix

The next attempts start exactly at the since. Only from the third consecutive refusal on is there a margin, and the times within it stay pending: they
either expire, if the since does move, or get an attempt of their own.

## What else was considered

Telling a moving since from a fixed one by the holds is unreliable, because two workers receive them at different times.

## Cost

None in the usual case.

## Test

`a_replay_of_several_stages_starts_exactly_at_the_since_of_its_input` in `tidemark/tests/history/replays.rs`.
