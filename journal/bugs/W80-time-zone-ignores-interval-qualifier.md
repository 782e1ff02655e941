# W80: SET TIME ZONE ignores the qualifier of its interval

**Found by** reading the parser for W76.

**How it showed.** `INTERVAL '45' HOUR TO MINUTE` is 45 minutes in PostgreSQL, and `'-2:10:30'` loses its seconds. Here both were read as without a qualifier.

**Cause.** The parser skipped the words `HOUR TO MINUTE`, and did not know `HOUR` alone.

**Fix.** It reads the text as an interval with that qualifier.

**Test.** `a_time_zone_may_be_an_interval` (access).
