# C650: dbt with several threads gets 40001 when two plain views under one materialized view change

**Found by** a test of dbt projects.

**How it showed.** Of 4 changed staging models, 3 failed, and the mart served one new filter and three old ones.

**Cause.** A replacement plans the views above it again, and requires their revisions. So siblings always conflict, and dbt does not retry.

**Fix.** If a statement of a block differs at the commit only by the definitions of those dependents, the commit takes the new plans. A block without rows repeats that after each
conflict, up to 256 times. It still fails if the replaced view itself has changed, if a dependent was created, or if the block has read one that changed.

**Rejected.** An autocommit statement in the package. It would separate a model from its hooks and grants, and its retries end after 60 s.

**Cost.** The dependent is hydrated once for each of the transactions, one after another.

**Test.** `blocks_replace_different_views_below_one_materialized_view` (live_changes).
The end-to-end test fails on 86331099. The script and its control pass.
