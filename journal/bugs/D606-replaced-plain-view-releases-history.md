# D606: a replaced plain view releases the history of its former table

**Found by** a test of the catalog, which killed a view's worker right after the replacement and restarted it 25 s later.

**How it showed.** 12 to 14 of 40 retained times gave 72000 for good.

**Cause.** Holds followed the `dependencies` of a former definition. Those name the plain view, whose edges were the new ones, so no hold reached the table in the former plan.

**Fix.** Holds follow the collections in the former and staged plans. So does the check for a full log. The derivation of input holds made two passes, which covers one
cycle of former definitions; it now makes one more pass for each collection that closes a cycle.

**Test.** `history/former_inputs.rs`, `a_replaced_plain_view_keeps_its_former_table_held`. The end-to-end test fails on 86331099.

**Cost.** None.

**Wrong guess.** The first version of the test passed on 86331099, because the lag of a second view held the table.
