# D921: a dump moves the `timestamptz` literals of checks, defaults and views

**Found by** a test of dumps, on real processes.

**How it showed.** A check `at >= '2020-01-01'` from a session in Tokyo refused a stored row when the dump was loaded in UTC, so its table had no rows. Defaults and views changed without an error.

**Cause.** Only `SHOW CREATE TABLE` added offsets to literals. The system relations printed the stored text.

**Fix.** They share that printer for defaults and checks. The query of a dump is bound in the same way. A first version inferred the types of its literals from the stored plan, which caused
[W1030](W1030-dump-adds-offset-to-text-literal.md).

**Cost and limits.** A few bindings for each default or check with a local time, whenever a system relation lists it. A materialized view still evaluates functions such as `date_trunc` in the zone of the loading session.

**Test.** `a_dump_keeps_the_instants_of_literals_in_another_time_zone`, which loads into both systems.
