# The parser: `sqlparser` or our own

## Problem

The starting design was `sqlparser` with a wrapper. Three requirements made that doubtful before any code existed:

- A clause must never be ignored silently. `sqlparser` accepts the union of many dialects, so the binder would have to
  refuse every field of its tree that it does not implement, and again after each upgrade.
- `SUBSCRIBE`, `AS OF`, `IN CLUSTER` and `FETCH ... WITH` need a wrapper anyway.
- An unprepared dashboard query pays for parsing on the read path.

## Options

`cargo run --release -p tidemark-sql --example compare_parsers`: the median of 2,001 calls in microseconds, in three
runs on one AMD EPYC core with mimalloc. Other jobs loaded the machine (load average 74 on 32 cores), hence the spread.

| Statement | `sqlparser` 0.64 | Our parser | Our binder, for scale |
|---|---|---|---|
| Lookup by key | 6.1, 4.3, 6.1 | 1.5, 1.0, 1.5 | 3.1, 2.0, 3.0 |
| Join of 30 views | 243, 154, 148 | 24, 23, 23 | 54, 55, 54 |
| `INSERT` of 1,000 rows | 2,972, 2,981, 2,371 | 323, 365, 325 | 448, 572, 449 |

I wrote the parser first and measured afterwards. No binder over `sqlparser`'s tree was built, so its cost in code is
an estimate and only the parse times are compared.

## Decision

Our own recursive-descent parser. It is 4 to 10 times faster on these statements, and its tree holds only what the
binder implements. It was not profiled: tokens are 16-byte spans into one lower-case copy of the text, so keywords
cost no allocation. `sqlparser` remains a dev-dependency for the comparison.

The cost is a grammar to maintain, and obsolete forms that it omits, such as `FROM t *`.

## Nesting

A limit on recursion depth is not enough. `1 + 1 + ...` is parsed by a loop but builds a left-deep tree, which every
later stage recurses over. The parser therefore tracks the height of the tree. The binder has separate limits, because
views, `BETWEEN` and `CASE` copy or deepen subtrees: nested `BETWEEN` doubles at each level.

Large statements over the wire, on the dev profile:

| Statement | Result |
|---|---|
| Join of 990 tables | 0.15 s one-shot, 0.30 s as a view |
| `IN` list of 200,000 values | 0.33 s |
| 20,000 distinct aggregates | 12.8 s: removing duplicates is quadratic. Now refused above 1,600. |
| 20,000 conjuncts `a <> n` | 3.5 s one-shot, 8.4 s as a view. A profile shows pairwise comparison of expressions. Now refused above 5,000. |

## What testing against PostgreSQL found

The first 312 script statements gave two differences. One was a bug: `ON` could see the `FROM` entries before a comma.
The other, a second `ORDER BY` around a parenthesized query with `LIMIT`, is accepted on purpose.

Mutating the scripts' queries and running them on both servers (390,000 mutations, of which about 25,000 were valid and
compared) found that PostgreSQL allows reserved words as bare column labels (fixed), and that nested row constructors
printed as arrays (now refused). The report shows the 12 shortest differences of each script, and I read only those.
The rest of them were ties under `LIMIT`, `DISTINCT ON` and `array_agg`, the range of `numeric`, a missing cast from
`integer` to `"char"`, and one division by zero in a row that PostgreSQL filters out first.

Two bugs had no PostgreSQL counterpart and showed only in direct tests. `AS OF $1 - 1` inferred `integer` for `$1`,
and `mz_now() - 1000` resolved to `double precision`.
