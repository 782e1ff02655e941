# D921: a dump moves the `timestamptz` literals of checks, defaults and views

**Found by** a test of dumps, on real processes.

**How it showed.** A check `at >= '2020-01-01'` from a session in Tokyo refused a stored row when the dump was loaded in UTC, so its table had no rows. Defaults and views changed without an error.

**Cause.** Only `SHOW CREATE TABLE` added offsets to literals. The system relations printed the stored text.

**Fix.** They share that printer for defaults and checks. In the query of a dump, a literal gets its offset if the stored plan has its instant, or a cast to `timestamptz` follows it.
It is bound only if the plan also has the same string as `text`.

**Rejected.** Binding every such view. `pg_dump` reads all definitions once per view.

**Cost and limits.** A few bindings for each default or check with a local time, whenever a system relation lists it. A materialized view still evaluates functions such as `date_trunc` in the zone of the loading session.

**Test.** `a_dump_keeps_the_instants_of_literals_in_another_time_zone`, which loads into both systems.
