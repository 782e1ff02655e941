# Regular expressions

## Problem

`regexp_replace('a-12-b', '.*?-(\d+)', '<\1>')` gave `<12>-b` instead of `<1>2-b`. Patterns were translated as text for
`regex-automata`, which has Perl's priorities. In PostgreSQL the first quantifier makes the whole pattern greedy or lazy,
and the match is divided among the groups afterwards. The translation also let the library's syntax through, such as
`[a&&b]` and `\p{L}`.

## Options

| Option | Assessment |
|---|---|
| Refuse mixed greediness and ambiguous groups | `.*?` next to `\d+` is ordinary. |
| One library automaton for each subexpression and suffix | Byte automata of `\w` are large: `^\w{1,50}$` alone exceeded the 2 MiB limit. The division also needs all ends of a match. |
| A parser and one automaton over characters, whose fragments run in both directions | Chosen. It also gives lookaround. |

The library still answers `~` and finds the start of a match. The first version divided every match itself, and was four to
six times slower than before. For flat patterns both sets of rules select the same match (`prefilter.rs` has the argument),
so those use the library's captures again.

Nanoseconds per call on a text of 62 bytes, in a release build on a busy machine. Each run is the best of 15 batches, and
the ranges cover three alternating runs.

| Call | Before | Own division only (one run) | With the flat path |
|---|--:|--:|--:|
| `regexp_like`, `TRK\d+` | 235 to 281 | 300 | 253 to 324 |
| `regexp_like`, `\yTRK\d+` | 258 to 290 | 895 | 556 to 838 |
| `regexp_match`, `dock (\w+)-(\d+)` | 566 to 619 | 3,446 | 420 to 645 |
| `regexp_match`, `^(.*) parcel (.*) weight (.*)$` | 4,061 to 5,278 | 18,761 | 1,428 to 2,156 |
| `regexp_replace`, `\s+`, global | 1,290 to 1,795 | 1,824 | 995 to 1,633 |

Word constraints, and captures beside alternatives or repeated groups, remain slower than before.

## Verification

Of 58,298 generated calls (seed 7, 8,000 per signature), 57,672 equal PostgreSQL 15's answer, 615 are refused with 0A000,
and 11 differ because PostgreSQL gives `name` the collation `C`. A first grammar with unbounded nesting had 23 other
differences in 70,028 calls, all of them patterns that exactly one server refuses as too complex.
