# W638: a widened column rounds a view

**Found by** a test of schema changes, on real processes.

**How it showed.** After `int` became `bigint`, `sum(x) / count(*)` was 3, neither the old 2 nor the 2.5 of its query.

**Cause.** Each column of a materialized view that could not follow its new type kept the old one, with an assignment cast.

**Fix.** It keeps it only if the plan proves that the value is an integer (`binder/integral.rs`). Otherwise the statement gives 0A000 and names the view, also
when a later replacement of an input makes the value fractional. Arrays of a widened column now follow it. The upgrade fails the views that round. A check at
run time was rejected, because it would stop the view at some later write.

**Cost and limits.** Such a view needs a cast before its table is widened. A source cannot follow that upstream change until then.

**Tests.** `a_wider_input_is_refused_unless_each_stored_column_holds_its_result` in `crates/sql/tests/statements/dependents.rs`. It was not run on the code of
86331099, whose API its harness lacks. The reproduction and its control pass on the fixed build.
