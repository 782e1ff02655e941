# The manual is divided by reader, and its examples are tests

**Problem.** The 20 pages were divided by mechanism, so each mixed readers: the page on timestamps had both `BEGIN` and the file `clock-lead`, and the
remedies for a stopped deployment were on four pages. Known issues were three quarters of a README of 13,970 bytes, and repeated the ids of
`issues.toml`. A trial as a freight team found no tutorial, no sizing example, and no word about change capture or dbt.

**Decision.** There are four parts: guide, reference, operations and internals. A script moved the existing sections, and failed unless each was used exactly
once, so no section was lost. Introductions and the densest paragraphs of the first three parts were rewritten. Much of the reference and of the internals
keeps its compressed prose.

| Choice | Rejected | Reason |
|---|---|---|
| One `[[issue]]` block per id | One per row of the README | A row had up to three ids with separate scripts and fixes. |
| The test reads the examples from the pages | SQL files with copies in the pages | The copies are what readers run, and nothing would check them. |
| tokio-postgres, with `\gset` and `COPY` input in the test | Running psql | `cargo test` must pass without PostgreSQL's programs. The printed results came from psql against a32ec70. |
| The README shows a read | Its `COPY (SUBSCRIBE ...)` | That never ends. The tutorial uses a cursor, and the cookbook `UP TO`. |
| A temporal example reads `AS OF` a future time | A sleep between two reads | The first read would race the deadline on a busy machine. |

The order of one timestamp's changes is unspecified, so each subscription example has one change per timestamp.

**What the sizing sample showed.** `DISTINCT ON` over a million scans takes 187 MB, three times the table's 61 MB. Sizing from the tables alone
would have missed three quarters of the example's memory.
