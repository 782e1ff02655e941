# D604: a replacement with other columns drops a view with its retained history

**Found by** a test of dbt projects.

**How it showed.** A model was `SELECT s.*, d.site`. After `s` gained a column, a routine `dbt run` succeeded, and every retained time of the model gave 72000.

**Cause.** `CREATE OR REPLACE` drops and creates a materialized view that no other view reads if its columns are incompatible. It did not look at the retention.

**Fix.** Such a replacement gives 42P16 if the view has retained history. The hint names `DROP`, which says what it does.

**Cost.** That dbt model fails until its new columns are last, or its view is dropped.

**Test.** `a_replacement_does_not_discard_retained_history` (history). It fails on 86331099. Both scripts pass.
