# C1402: The upgrade step for a replaced view's evicted times names the wrong role

**Found by** following the changelog after an upgrade from 86331099.

**How it showed.** The step made a member of `pg_read_all_data` the owner of the view. The former owner and a grantee still got 72000 for the times before the replacement.

**Cause.** `describe_privileges` admits only the owner and the members of `pg_read_all_data` to those times, so another owner helps no further reader.

**Fix.** The step says to read those times as a member of `pg_read_all_data`. The code is unchanged, so there is no new test and no cost.
