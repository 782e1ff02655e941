# W45: an open transaction uses a dropped relation

**Found by** the second independent tester of the core, without a script.

**How it showed.** A transaction committed after an `INSERT` of no rows into a table that was dropped meanwhile. Another read a dropped plain view.

**Cause.** A commit depended on a target table only through its written rows. If the transaction also wrote another table, it committed after
the `DROP`, where its statement would have failed. The same held after `ROLLBACK TO` had discarded the rows.

**Fix.** `INSERT`, `UPDATE` and `DELETE` record their table like a plain view that they read, so that commit gives 42P01.

**The plain view is no wrong answer.** Only a superuser can still read it. The definition and the rows are those of the snapshot, at which a
reading transaction is serialized, and a writing one got 42P01 at its commit already. A refusal would cost each statement of `postgres` in a
transaction a round trip to the oracle, only to replace a right answer with an error. `docs/reference/sql.md` promised that error, and is corrected.

**Test.** `a_blind_write_depends_on_the_definition_that_it_used` (access).

**A second case** was found by a tester of this fix. If the transaction's only change was DDL that adds objects, it counted as one that only reads, and
its commit checked nothing. A write statement now makes such a commit validate, whether or not it wrote a row. `COPY FROM` records its table too.
That transaction can now get 40001 if rows that it read have changed. The test is `a_statement_without_rows_depends_on_the_definition_that_it_used` (access).
