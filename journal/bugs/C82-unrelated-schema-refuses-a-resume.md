# C82: a resume with `current_schema()` fails after an unrelated `CREATE SCHEMA`

**Found by** a tester of the fix of W4 (`resume_fails_after_unrelated_schema.py`). It is a regression of that fix.

**How it shows.** A subscriber of `... WHERE tenant = current_schema()` disconnects, another tenant gets a schema, and the resume gives 72000.

**Cause.** The catalog had one timestamp for all schemas, which `DROP ROLE` and a restore also advanced.

**Fix.** It also has the times of the 256 schemas that changed last, and the statement depends only on those of its search path.

**Cost.** A field in the stored catalog and in the protocol. Any grant on a schema of that path still refuses the resume, and so do changes to over 256 other schemas.

**Test.** `only_the_schemas_of_its_search_path_end_a_resume_with_current_schema`.
