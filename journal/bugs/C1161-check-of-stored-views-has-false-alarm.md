# C1161: `--check-stored-views` stops the coordinators after a repeated definition with another time zone

**Found by** a lead from the fault checker, and then on real processes. The flag is hidden, and only for fault tests.

**How it showed.** `CREATE OR REPLACE MATERIALIZED VIEW ... WITH (TIME ZONE 'Asia/Tokyo')` with the same query, which uses no zone, made each leader panic.

**Cause.** That statement stores the zone and keeps the plan, whose calls record the former one. The check compared those too.

**Fix.** The check ignores the zones that a plan does not use. Three repeated definitions after `ADD COLUMN` gave no alarm.

**Cost.** It no longer sees a wrong zone in the conversion of a record. **Test.** `the_check_of_stored_views_ignores_an_unused_time_zone` (live_changes).
