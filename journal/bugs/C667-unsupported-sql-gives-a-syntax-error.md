# C667: valid SQL outside the subset gives 42601

**Found by** a test that ran Alembic and a freight application.

**Fix.** `NOT VALID` and the column definition list of a table function give 0A000.

**Limit.** The parser knows only the clauses that it supports or refuses by name, so other valid clauses can still give 42601. No survey of PostgreSQL's grammar was made.

**Test.** `valid_clauses_outside_the_subset_are_no_syntax_errors`.
