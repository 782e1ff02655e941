# C919: after a column is widened, a quoted literal makes retained times unreadable

**Found by** a test of reads across schema changes, on real processes.

**How it showed.** After `ALTER id TYPE bigint`, `WHERE id = '7' AS OF` an earlier time gave 72000.

**Cause.** The statement became a template, whose literal was converted to the column's present type before the catalog of that time was known.

**Fix.** A statement with `AS OF` and a quoted literal has no template.

**Cost.** Such statements no longer share a plan. They did so only if their `AS OF` clauses had the same text.

**Test.** `a_past_read_has_the_types_of_its_time_or_is_refused`.
