# C1324: ADBC and asyncpg cannot read the history of a `varchar` that was widened

**Found by** a test of the fixes of [W1322](W1322-undescribed-as-of-has-other-columns.md) and [W1323](W1323-binary-copy-as-of-has-other-columns.md), which caused it. No release has it.

**How it showed.** After `varchar(10)` became `varchar(20)`, `SELECT id, note FROM loads AS OF time` gave 72000. A stale read of ADBC waited for a lagging view, or gave 72000.

**Cause.** Those statements must keep the columns of their first plan, and the comparison included the type modifiers.

**Fix.** A plan for an earlier catalog may have a narrower type if the formats are the same (`fits_description`): a smaller modifier, or `varchar` for `text`. The description stays the current one.
This also serves drivers that describe a named statement. A plan for the current catalog must still have exactly the described types, as in PostgreSQL.

**Cost.** None. An `integer` that became `bigint`, or a `real` that became `double precision`, has another binary format and still needs a cast.

**Test.** `a_current_description_serves_the_rows_from_before_a_wider_type_modifier` (protocol).
