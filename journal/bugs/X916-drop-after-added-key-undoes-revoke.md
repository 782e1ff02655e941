# X916: after `ADD PRIMARY KEY`, dropping the table undoes a `REVOKE` for the history of another role's view

**Found by** a test of the fix of [X837](X837-rename-after-added-key-bypasses-revoke.md), on real processes without a fault. 86331099 does not have it.

**How it showed.** A role's retained view had read `rates`. After `ADD PRIMARY KEY`, a replacement of the view and a `REVOKE`, its earlier times were refused. After `DROP TABLE rates` they were readable again.

**Cause.** The view's summary settled the privileges on the superseded table at `ADD PRIMARY KEY`, as if that were its drop. The denial at the real drop was recorded under the identifier of the keyed table,
or not at all if the view had been replaced before the key.

**Fix.** When a relation takes over the ordinal of a dropped one, the summaries follow it. A denial is also recorded and looked up under the first identifier of that ordinal.

**Cost.** A transaction that drops a relation scans the catalog's items once more.

**Test.** `a_revocation_outlasts_the_drop_of_a_table_that_has_got_a_primary_key`, with the replacement before and after the key.
