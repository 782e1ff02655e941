# X609: the errors of a former definition quote hidden values

**Found by** the tests of privileges and of subscriptions, independently.

**Cause.** A subscription's error was redacted by the present definition of its views, which can hide less than the one that failed.

**Fix.** It is redacted if any definition since the subscriber's position hides a table, or if one of those is evicted.
`tidemark.view_statistics` shows an error in full only if the role may also read the tables of the recent definitions and of the latest one.

**Cost.** An error of a readable definition also loses its value while the subscriber is behind a hiding one.

**Test.** `the_error_of_a_former_definition_omits_hidden_values` in `crates/tidemark/tests/live_changes/subscriber_privileges.rs`. The statistics need a race, and have no test.
