# X604: an evicted definition bypasses a REVOKE

**Found by** a test of privileges.

**How it showed.** After 8 MiB of DDL, a view's owner read rows `AS OF` a time after the revocation of its `SELECT` on the former input.

**Cause.** The check of an evicted definition exempted the view's owner, who also needs `SELECT` on the former inputs. Those were evicted with the definition.

**Fix.** The view's [summary](D607-dropped-former-input-blocks-history.md) keeps them. The read gives 72000 if an owner lacks `SELECT` on a relation that the view, or a view below it, has read since that time.

**Test.** `view_consistency/earlier_definitions.rs`, `a_revocation_covers_an_evicted_definition_until_the_next_grant`. The end-to-end test fails on 86331099.

**Cost.** A summary does not say when a relation was first read, so a revocation on a later input also denies the evicted times before it.
