# C1147: a dump loses a view with the literal `regclass 'name'`

**Found by** a test of `pg_dump`, on real processes.

**How it showed.** The dump printed the name without its schema, so the view gave 42P01 when it was loaded. After a rename, `SHOW CREATE VIEW` printed the former name.

**Cause and fix.** Those of [C1016](C1016-uncast-regclass-literal-keeps-former-name.md).

**Cost.** A view is bound when it is printed, if it has a string that equals the name of an input, and a keyword, a function or a column that can make that a `regclass`.

**Test.** `a_view_has_the_present_name_of_an_uncast_literal` (sql).
