# W629: `ENVELOPE UPSERT` misreports keys when a replacement makes the key unique

**Found by** the recorded load, in 16 of 48 runs.

**How it showed.** A key that kept one of its two rows got `delete`, and others got `key_violation`.

**Cause.** A plan whose key is unique keeps no rows, and classifies each key by its diffs. The retractions of the former plan's rows are not unique.

**Fix.** The rows are kept for the one timestamp of the switch.

**Cost.** Memory for one copy of the result during a switch, within `--max-result-bytes`.

**Test.** `a_key_that_becomes_unique_has_the_state_of_its_rows` in `crates/tidemark/tests/live_changes/subscriber_plans.rs`.
