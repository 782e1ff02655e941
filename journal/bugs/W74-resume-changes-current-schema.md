# W74: a resume gets another value of `current_schema()`

**Found by** a tester of the fixes of C82 and K31 (`resume_changes_current_schema.py`).

**How it showed.** A running subscription passed a `CREATE SCHEMA` in its search path. Its next resume used the new value, and retracted rows that it never sent.

**Cause.** `check_meaning` ignored the constants that the binder takes from the catalog. `current_schemas()` and literals of `regnamespace` and `regclass` had the same defect.
A resume also ignored memberships, which can make a schema count in the path.

**Fix.** After DDL that can change such a constant, the subscription compiles its statement again, and ends with 72000 unless the plan is equal. The journal of W71
has the rule and the times of memberships.

**Cost.** One compilation for each such subscriber and change.

**Tests.** `a_subscription_ends_when_a_constant_of_its_plan_would_change` and `only_ddl_that_changes_a_name_ends_a_subscription_and_its_resume` (view_consistency).
