# W32: a prepared `AS OF mz_now()` misses acknowledged writes

**Found by** two independent testers, of the core and of the clients (`as_of_mz_now_is_stale.py`).

**How it showed.** On another frontend, up to half of such reads returned the row from before an acknowledged write, without any fault.
A simple query did not, because its planning asks the oracle.

**Cause.** Outside a query, `mz_now()` was the last publication that the frontend had heard of, which is only a lower bound. `UP TO` and
the arguments of `EXECUTE` had the same value.

**Fix.** These expressions ask the oracle unless the transaction has a snapshot. `evaluate_constant` no longer knows the last publication,
so a caller that forgets to ask gets an error and not an old time.

**Cost.** None for `AS OF`, which reuses that answer. One round of the oracle for such an `EXECUTE`.

**Test.** `the_clock_outside_a_query_follows_every_acknowledged_write` (time).
