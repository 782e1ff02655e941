# Comparing functions with PostgreSQL on generated values

## Problem

The comparison had 48,698 cases and passed, yet `make_timestamptz(..., '+02')`, `@ real` and `to_char` of a float were wrong.
It had fixed samples, called only the overloads that Tidemark declares, excluded the arguments that differed, accepted every
0A000, and rounded PostgreSQL's numerics before comparing.

## Changes

| Change | What it found |
|---|---|
| Every combination of argument types that Tidemark resolves | Missing closer overloads, such as `@ real` and `date(date)` |
| A seeded grammar for values, input syntaxes and templates | About 200 differences in 1,000 inputs for each date and time type, 388 for intervals, and 1,375 for `to_date` |
| A named reason for each difference, and a list of refusals | Refusals and tolerances no longer hide new faults |

The first run had 31,307 unexplained differences in 333,295 cases. Many were one fault in an argument, such as `1e38`.

## Patching or rewriting the parsers

The date and interval parsers collected fields in any order and guessed their meaning at the end. PostgreSQL decides the meaning of
each token from the fields before it, and reads intervals from right to left. No set of patches makes the first into the second, so I
rewrote both, and the template functions likewise. Dates in ISO form are read by position first, which makes them faster
than before. Other dates, and times, are slower:

| Input (ns, release build, least of 240 batches) | Before | After |
|---|--:|--:|
| 2024-03-09 | 42 | 18 |
| 2024-03-09 10:11:12.345+00 | 141 | 75 |
| 2024-03-09 10:11:12 in New York | 206 | 122 |
| 3/9/2024 10:11 | 86 | 140 |
| 10:11:12 | 48 | 93 |
| 1 day 02:00 | 197 | 156 |

## What is not copied

Where PostgreSQL 15 overflows silently, as in `age('infinity', ...)` or `make_interval(secs => 1e15)`, Tidemark raises an
error. Quirks that give a defined answer are copied, even odd ones: `to_char` of a float ends its output after 15 digits and drops the rest
of the template.
