# W951: a cursor or a bound portal reads the settings of its start

**Found by** a comparison with PostgreSQL 15 of the fix of [W9](W9-portal-sees-later-writes.md).

**How it showed.** After `DECLARE` or `Bind`, `SET app.x = 'new'` and the first `FETCH` or `Execute`, `current_setting('app.x')` had the old value, also in `WHERE`. PostgreSQL has the new one.

**Cause.** The query runs early, so that its rows exclude later writes, and evaluated the setting then.

**Fix.** The portal records the settings that its query reads. If one differs when the client asks for the first row, the query runs again at the same timestamp, with its former role and search path.
If the transaction has written meanwhile, the earlier rows are gone, and it gives 0A000.

**Cost and limits.** That second execution, and that error. A change after the first row has no effect; in PostgreSQL that depends on the plan. `current_user` and conversions by `TimeZone` keep the values
of the start, and so does a cursor that calls `set_config`.

**Tests.** `a_cursor_reads_the_settings_of_its_first_fetch`, beside PostgreSQL, and `a_portal_has_the_rows_at_its_bind_and_the_settings_at_its_execute`.
