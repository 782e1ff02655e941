# C1220: `pg_dump --quote-all-identifiers` fails

**Found by** a test of `pg_dump`, on real processes. It sets `quote_all_identifiers`, which did not exist.

**Fix.** The setting is accepted and has no effect. `pg_dump` quotes the names that it prints itself. Those inside queries, defaults and constraints are quoted only where that is needed.

**Test.** `a_dump_has_the_grammar_of_postgresql_and_the_types_of_the_original`. Without the setting, its `pg_dump` fails.
