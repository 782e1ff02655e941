# X607: in an open transaction, DDL reads rows after a `REVOKE`

**Found by** the tests of privileges.

**Cause.** The privileges of DDL were left to its commit, but `CREATE TABLE AS`, `ADD CHECK`, `SET NOT NULL` and `ADD PRIMARY KEY` read rows before that, and their errors quote them.

**Fix.** Each step of a statement passes the check of a later statement in an open transaction.

**Cost.** None outside a transaction block.

**Test.** `ddl_in_an_open_transaction_reads_no_row_after_a_revocation`.
