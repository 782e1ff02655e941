# C62: `COPY ... WITH (CHANGES)` fails on a default that no row needs

**Found by** the second tester of clients.

**How it shows.** If an omitted column's default, or a `CHECK` of it, raises an error, a `D` and a `U` of an existing row fail.

**Cause.** Every row got the defaults, and only 23502 and 23514 made the statement read the old rows.

**Fix.** Any error but 53200 does that now, and then only new rows get the defaults.

**Cost.** A batch that fails for another reason reads its old rows first.

**Test.** `a_default_that_fails_is_an_error_only_for_a_new_row`.
