# Rows, numbers and accumulators

## Problem

Every change is decoded, filtered and summed several times, and every result has to equal PostgreSQL's. Replicas,
restarts and one-shot queries also have to agree with each other, whatever the order of their updates.

## Decisions

These were chosen by reasoning. The alternatives were not built, so they have no numbers.

| Decision | Alternative | Reason |
|---|---|---|
| Rows are tagged bytes, and decoding checks lengths and UTF-8 | Validate once on receipt, then decode unchecked | Most columns are skipped or copied, never decoded. Validation on receipt reads all of them. |
| Rows compare by bytes, keys by SQL value | One encoding | A retraction of `1.0` must not cancel `1.00`, but both belong to one group. |
| `numeric` is a 128-bit coefficient and a scale | Arbitrary precision | `Datum` stays `Copy` and 24 bytes, and arithmetic needs no arena. Results beyond 38 digits are rounded. |
| Sums keep one exact integer per scale or per 32 binary exponents | One running float or decimal | A float sum does not survive the retraction of a large value, and PostgreSQL's result scale falls when the row with the greatest scale is deleted. |
| `jsonb` is its normalized text | A binary tree with offsets | Output is a copy and `->` returns a slice. A key lookup is linear in the document. |
| Functions are table entries, serialized by signature | One enum variant each | An overload is one line, and stored plans do not depend on the table order. |
| The time zone is captured at resolution | A context argument | Constants fold at once, and a view does not depend on its reader's session. |

## Comparison with PostgreSQL 15

The first run of the generated cases had 664 unexplained differences in 49,211. Most were edge cases with several
invalid arguments or silent overflow in PostgreSQL, which the test now accepts or excludes by name. These were wrong
guesses, and are fixed:

- Rust's shortest float output is not PostgreSQL's. PostgreSQL rounds a tie to even: `100000001490116.12`, not `.13`.
- POSIX classes such as `[[:alpha:]]` are ASCII-only in the regex library.
- A top-level `[]` sorts before every `jsonb` scalar.
- `variance` overflowed in its intermediate numerator although the result fitted.

The regex library prefers the first alternative, and PostgreSQL the longest (`a|ab`). A second, anchored search now
finds the longest match.

## Cost per row

`cargo run --release -p tidemark-expr --example row_costs`: 200,000 rows of 9 columns and 72 bytes, best and worst of
nine passes, AMD EPYC. The 32-core machine had a load average of 75, so these are upper bounds. Nothing is tuned yet.

| Operation | ns per row |
|---|---|
| Iterate over the batch | 4.2 to 26.9 |
| Skip all columns | 11.3 to 31.9 |
| Decode all columns | 39.2 to 61.6 |
| Pack an integer key | 15.3 to 16.0 |
| `Mfp`: integer filter that keeps 5 %, 3 output columns | 39.8 to 45.7 |
| `Mfp`: text filter that keeps 33 %, 3 output columns | 53.3 to 86.2 |
| `Mfp`: numeric product, 2 output columns | 108.2 to 143.3 |
| Decode and sum a numeric column | 24.4 to 45.0 |

The integer filter costs over three times as much as skipping the whole row. An untested guess is that a stage which
compares one column with a constant, without the arena and the datum vector, would remove most of that.
