# W646: ALTER TABLE drops what it adds

**Found by** a test derived from public bug reports of similar systems, on real processes.

**How it showed.** One statement silently dropped the constraint, column or default that it had added.

**Cause.** The actions ran in the order of the text.

**Fix.** They run in PostgreSQL's passes: drops, changes of type, new columns, and the rest.

**Cost and limits.** None.

**Tests.** `one_alter_table_runs_its_drops_first_and_its_constraints_last` in `crates/tidemark/tests/live_changes/definitions.rs`, which fails on the binary of
86331099. The reproduction and its control pass on the fixed build.
