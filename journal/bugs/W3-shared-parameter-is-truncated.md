# W3: a parameter that is used with two types is truncated

**Found by** the tester of the clients (`shared_parameter_truncation.py`).

**Symptom.** `INSERT INTO scans (day, scanned_at) VALUES ($1, $1)` stored midnight, where PostgreSQL gives 42P08. A query with
`scanned_at >= $1` in its select list and `day <= $1` in `WHERE` counted other rows than in PostgreSQL.

**Cause.** The first conversion decided the type, and every later one cast from it. PostgreSQL does the same only for a reference that it
visits after that conversion, and it visits the clauses in another order: the select list before `WHERE`, `RETURNING` before `SET`.

**Fix.** A reference that had no type when it was bound must be converted to the inferred type, or the statement fails with 42P08. `VALUES`
and `SET` bind all items before they convert one. `BETWEEN` binds its second bound after its first comparison. A statement that repeats an
undeclared parameter is first bound in PostgreSQL's order, only for the types (`binder/parameters.rs`). Two integer types, and `text` with
`varchar`, are still accepted together, because no value changes.

**Rejected.** Binding every query in PostgreSQL's order would need the select list before the group keys that it reads. Refusing every pair of
types would refuse the statements for which PostgreSQL has an answer.

**Cost.** Such a statement is bound twice. Some statements that PostgreSQL refuses were accepted, and now give 42P08.

**Test.** `a_shared_parameter_has_the_type_of_postgresql` in `relational`.
