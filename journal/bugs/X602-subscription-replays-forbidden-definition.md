# X602: `SUBSCRIBE ... AS OF` replays definitions that the role may not read

**Found by** the tests of privileges and of subscriptions, independently.

**How it showed.** A subscription from before a `REVOKE` delivered the rows of replaced definitions for which `SELECT ... AS OF` is refused.

**Cause.** Privileges were checked at the start time and from the present on. In between, a 42501 counted as "the statement is invalid there", which a subscription may pass.

**Fix.** Where the statement is invalid, the privileges of that version are checked as for `AS OF`. A refusal ends the subscription with 72000. Without a
replacement those are the current privileges, so a resume after a new `GRANT` still works.

**Cost.** A subscriber cannot resume across a revocation if the view was replaced afterwards.

**Test.** `a_resume_does_not_pass_a_definition_that_the_role_could_not_read` in `crates/tidemark/tests/live_changes/subscriber_privileges.rs`.
