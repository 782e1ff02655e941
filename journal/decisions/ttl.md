# Expiry of rows

## Problem

An event table grew without a bound: 90 days of 10 million scans need about 150 GB per replica. One `DELETE` of a million rows stalled dashboards for 4.5 s.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who decides? | A frontend logs each deleted key | Each replica at each cut needs no log traffic. But the rows of a table would depend on the catalog's history during a replay, and on an index that a replica may drop when memory is short |
| A row that is renewed meanwhile | The log compares the column when it applies the entry | A validated transaction needs no new kind of entry, but one expired row that is updated continuously fails its whole slice forever |
| Finding the rows | An index on the column, which only the workers know | An item in the catalog could be dropped, and needs a name. Any expression would need an index on an expression, or a scan per pass |
| Months | Up to four ranges | `now - interval` is not the inverse: 31 January 01:00 plus a month precedes 30 January 23:00 plus a month |
| The clock | The lesser of the wall clock and the read timestamp | The timeline stays ahead after a coordinator's clock has jumped, and a frontend's clock can be wrong too |

A row that predates `ADD COLUMN ... DEFAULT` is in the index under NULL. Once that default has expired, one pass also reads those.

## Next steps

1. Read the next slice while one commits. One partition expires about 100,000 rows/s on a busy machine, so a faster feed outruns it.
2. Let queries use the index.
3. An option of `tidemark restore` that suspends expiry.
