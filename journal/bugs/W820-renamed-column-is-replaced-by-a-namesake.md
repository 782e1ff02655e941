# W820: after `RENAME COLUMN`, a replacement that reuses the name gives the subscriber another column

**Found by** a test of the fix of [W631](W631-added-column-replaces-namesake.md), which caused it. No release has it.

**Cause.** A rename under `SELECT *` left the plan equal, so the subscription kept the old names. At the next change of its plan, it searched the result for those.

**Fix.** A rename of a result column binds the statement again, without a difference.

**Cost.** A query with state reads its inputs again at such a rename.

**Test.** `a_renamed_result_column_is_not_replaced_by_a_column_with_its_former_name`.
