# X837: After `ADD PRIMARY KEY` and a rename, a `REVOKE` no longer covers the history of another role's view

**Found by** reading the fixes of D607 and X604, and shown on real processes without a fault.

**How it shows.** The role `analyst` owns a retained materialized view over the table `rates`. The table's owner runs:

```sql
ALTER TABLE rates ADD PRIMARY KEY (id);
ALTER TABLE rates RENAME TO contract_rates;
REVOKE SELECT ON contract_rates FROM analyst;
```

A current read of the view gives 42501. `SELECT ... AS OF` and `SUBSCRIBE ... AS OF ... UP TO` still return the table's rows for the times before the key.
Without the key, they give 42501. Rows that are written after the key stay hidden.

**86331099** gives 42501, so this is a regression of 0c16f069.

**Promise.** PRIV-2 and PRIV-7. `docs/reference/privileges.md`: "a `GRANT` and a `REVOKE` cover all retained times". To its users, the table was never dropped: it has kept its OID, grants and views.

**Cause.** `ADD PRIMARY KEY` drops the stored table, so `check_dropped_input` (`crates/catalog/src/privileges.rs`) accepts the privileges at that drop. It finds the successor only by the
name that the table had at the read's timestamp, and not by `inherited_ordinal`.

**Fix.** `find_successor` finds the relation with the same ordinal under any name.

**Cost.** A read of a past time scans the catalog's items once for each input that has been dropped since.

**Test.** `a_revocation_covers_a_renamed_table_before_its_primary_key` in `view_consistency/earlier_definitions.rs`.
