# W76: an interval of 100 hours or more sets another time zone

**Found by** a tester, in a comparison with PostgreSQL.

**How it showed.** `SET TIME ZONE INTERVAL '200:00'` set UTC. PostgreSQL gives 22023.

**Cause.** The setting printed the offset as a zone's name and checked the range when it parsed that name. The name has two digits for the hours.

**Fix.** The range is checked first. As for every other spelling, the offset of a session is less than 16 hours.

**Test.** `a_time_zone_may_be_an_interval` (access).
