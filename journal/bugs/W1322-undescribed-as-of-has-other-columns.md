# W1322: asyncpg without a statement cache gets one column's values under another name from `AS OF`

**Found by** a test of drivers. 86331099 has the same code.

**How it showed.** After `DROP COLUMN cost` and `ADD COLUMN weight`, `SELECT * FROM loads AS OF $1` returned the earlier `cost` as `discount`, and so did `SUBSCRIBE`. With only an added column, asyncpg raised `ProtocolError`.

**Cause.** A statement that was never described could return the columns of its time, on the assumption that its client knows none. With `statement_cache_size=0`, asyncpg describes one unnamed statement and
then executes a second one with the same text. A pool that prepares a named statement again on another connection has the same effect.

**Fix.** That exception is removed. An execution has other columns than its first plan only together with its own description, and otherwise gives 72000.

**Considered.** Passing the description on to the next unnamed statement fails behind a pool, where the two can be in different sessions.

**Cost.** A client that really decodes rows without any description must name the columns, or describe the portal.

**Test.** `an_execution_without_a_description_never_has_other_columns_than_the_last_one` (protocol), which had expected the earlier columns for that case.
