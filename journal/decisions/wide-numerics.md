# Numerics beyond 38 digits

## Problem

`numeric` was an `i128` with a scale of at most 200, and rounded whatever did not fit. `1e-250::float8` was 0, because
the literal is a `numeric` first. `round(1e38 + 1) - 1e38` was 0, because a literal that overflowed became a float.
Ordinary SQL reaches the limit too: a quotient has 16 to 20 fractional digits, so a product of two has up to 40.

## Options

| Option | Verdict |
|---|---|
| Raise 22003 instead of rounding | Not built. It fails products of averages, which worked before. |
| A 256-bit coefficient | Not built. A `Datum` grows from 24 to 40 bytes for every type, and a product of four quotients still overflows. |
| A second `Datum` variant for wide values | Not built. Each `match` on `Datum::Numeric` with a default arm would skip wide values silently. |
| A second form inside `Numeric`, borrowed from the row or arena | Chosen. The new lifetime and the `Option` from `to_parts` make the compiler list every use. |

The wide form is its decimal text. Output and keys need decimal digits anyway, so comparing, grouping and printing are linear.
Only arithmetic converts to a big integer. The key encoding already had an unbounded digit string and did not change. Rows got one
new tag, and every value that fitted before has the same bytes.

## Cost

Nanoseconds per call, release build, the least of 240 batches on a busy machine, on `1234.56` and `7.5`. Single runs varied
by a factor of up to 1.8.

| Operation | Before | After |
|---|--:|--:|
| Parse as numeric(10,2) | 51 | 49 |
| Add | 24 | 28 |
| Multiply | 24 | 20 |
| Divide | 83 | 73 |
| Compare | 19 | 19 |
| Encode a key | 36 | 32 |
| Decode a row of four columns | 20 | 17 |
| Update a sum | 6 | 6 |

## Wrong guesses

- The compiler did not list every use. `sum` and `avg` skipped wide inputs, because `None` from `split_number` also means NULL.
  The comparison with PostgreSQL found it on its first run.
- I derived the scale of a power from an exact logarithm. PostgreSQL derives it from a logarithm that is rounded to 8 digits,
  times a rounded constant. The two differ when the result is a power of ten, as for `1e38 ^ -2.5`.
- The binary input dropped the scale when PostgreSQL omits trailing groups of zeros. The round-trip property test found it.
