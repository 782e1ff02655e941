# The wire loop, pipelines and plan sharing

## Problem

The main job is 10 to 30 lookups in one transaction. Run one after another, each costs a round trip to a worker, and a
response flushed per statement costs a system call.

## Codec

Earlier experiments (pgbench, 16 clients, one server core, a hash map behind the protocol) gave these SELECTs per second
for 20 pipelined lookups:

| Server | SELECTs/s | Sends per transaction |
|---|---|---|
| `pgwire` stock handlers | 37k to 50k | 65 |
| `pgwire` codec in an own loop | 715k to 844k | 1 |

So the loop is ours. The codec is ours too, which was not measured separately: it is small, borrows each request from
the input buffer and encodes rows straight into the output buffer. In a profile of the `host` workload, all code of the
frontend crate is 7.6 % of the session threads' time.

## Concurrent reads in a pipeline

`Execute` of a plain query only records it with its offset in the output. The first message with an observable effect
runs the recorded queries together and splices their results in. After the first error the later output is cut off.

The first version gave each query its own future and peek call. A pipeline of 20 lookups then cost 3.3 times the 20-way
join in frontend user time (211 against 64 µs). Running the queries' rounds in lockstep, with one peek call per round,
cut the frontend's time from 547 to 317 µs and the workers' from 194 to 150 µs (medians of 3, on a saturated machine).

To check that clients cannot tell, `tests/protocol.rs` sends random pipelines to Tidemark and to PostgreSQL 15 and
compares every response. The first 1,500 found three differences, none in the splicing: `DECLARE` in a string of several
statements, `Bind` of an empty statement in a failed transaction, and settings after an error under a savepoint. After the
fixes, 20,000 pipelines gave identical responses.

## One oracle request for Parse and Execute

`Parse` must see all acknowledged DDL, so it needs the oracle, and `Execute` needs it again. Taking the transaction's
snapshot at `Parse` would be wrong: asyncpg sends `Parse` and `Flush`, and executes much later without a `Sync` in between.
Instead the answer carries the connection's receive counter, and is reused only while no further byte has arrived.

## Plans for literal SQL

Clients that interpolate values send a new string each time. Replacing the literals on the right of comparisons with
parameters lets those strings share a plan. The replacement is a scan of the text, because parsing is a large part of the
cost that it saves. Whatever fails as a template runs again as the original text. Queries with `OVER` are left alone,
because the optimizer needs the literal bound to turn `row_number()` into a top-k.

Transactions per server CPU-second, three alternating runs of 2 s with 32 clients on 2 CPUs of a saturated machine. The
prepared join is the control for the other changes between the two builds.

| Script | Before | After |
|---|---|---|
| 20-way join, literal | 327 / 307 / 441 | 1,558 / 2,034 / 1,410 |
| One lookup, literal | 4,927 / 2,459 / 1,408 | 6,564 / 2,808 / 2,796 |
| 20-way join, prepared | 1,777 / 1,445 / 2,401 | 1,640 / 2,434 / 2,146 |

The literal join gains about 4x. The lookup's gain is within the noise.

## COPY input

All input is buffered before it is parsed. The rows are one transaction and stay in memory anyway, the parser needs no
resumable state, and the snapshot is taken only after a slow client has finished.

74 variants of one CSV file, as spreadsheets and people write them, loaded correctly or failed with the line and the
cause. The one exception is PostgreSQL's rule that a quoted empty field is not NULL. Reading the rejections showed two
silent misreads that this sample avoided by luck: a day-first file whose days are all 12 or less, and a header in
another order whose types happen to fit. PostgreSQL loads both with wrong values; both are now refused with a hint.
