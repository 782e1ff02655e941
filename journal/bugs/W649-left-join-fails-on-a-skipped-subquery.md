# W649: a `LEFT JOIN` evaluates its condition on the value of a skipped subquery

**Found by** a test that ran a freight application, and by SQLAlchemy's reflection after a `COMMENT`.

**Cause.** A subquery that can fail is skipped for the rows that an earlier operand of `AND` or `OR` decides, and then has a default value. The operand relied on the
short circuit to never see it. But the conjuncts of an outer join are split: the first became the key, and the second ran on the cross product.

**Fix.** An operand that can fail is conditional on the guard of its subquery. The first attempt covered only operands that fail on a column, and so missed the
constant error behind a `regclass` lookup, which is SQLAlchemy's case.

**Cost.** Such an operand is no join key. It already depended on the guard's columns through its subquery.

**Test.** `crates/tidemark/tests/relational/skipped_subqueries.sql`, beside PostgreSQL.
