# D607: a dropped former input makes another role's view history unreadable

**Found by** tests of privileges and of subscriptions.

**How it showed.** After `ADD PRIMARY KEY`, or the drop of a former input, every earlier `AS OF` gave 72000, also for a superuser, and subscribers ended with 42P01.

**Cause.** A dropped relation has no grants, so the check accepted it only if the view's owner had owned it.

**Fix.** The privileges at the drop decide. Each view has a summary with the relations that its earlier definitions read (`catalog/src/definition_summary.rs`). A drop removes
the relation from it if the owner could read it. So `REVOKE` followed by `DROP` still denies those times. If the view now reads another relation of the same name, as after
`ADD PRIMARY KEY`, a revocation on that one counts too. The upgrade derives the summaries from the catalog's history, so history that 86331099 has hidden is readable again.

**Test.** `view_consistency/earlier_definitions.rs`, `the_privileges_at_the_drop_of_a_former_input_decide`, and for the upgrade `coordinator/src/tests/replacements.rs`. The end-to-end test fails on 86331099.

**Cost.** A transaction that drops items visits every item once. A summary has at most 4,096 inputs.

**Wrong guess.** The first version accepted everything below a dropped plain view. The test's revocation on that view's table, after the view's drop, showed the leak.
