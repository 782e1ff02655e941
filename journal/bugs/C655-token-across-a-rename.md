# C655: a resume token from before a rename is refused under every name

**Found by** the tests of subscriptions.

**Cause.** A statement that is invalid now was bound in an earlier catalog only for a literal `AS OF`.

**Fix.** One with `RESUME AFTER` is prepared in the latest catalog in which it is valid, because its token can be a parameter. It then runs in the catalog of its position, as before.

**Cost.** A resume with a misspelt name walks the catalog's history, which is at most 8 MiB, before it gives its error.

**Test.** `a_token_resumes_with_the_names_of_its_time` in `crates/tidemark/tests/live_changes/subscriber_plans.rs`.
