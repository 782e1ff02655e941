# W34: a cursor survives `ROLLBACK TO`

**Found by** the independent tester of the clients (`cursor_survives_savepoint_rollback.py`).

**How it showed.** `DECLARE c; SAVEPOINT s; CLOSE c; INSERT; DECLARE c; ROLLBACK TO s; FETCH c` returned the rolled-back row.

**Cause.** A savepoint remembered the names of the open portals.

**Fix.** Portals are numbered, and a savepoint remembers the last number.

**Cost.** None.

**Test.** `a_rollback_closes_a_cursor_that_reuses_an_earlier_name` (view_consistency).
