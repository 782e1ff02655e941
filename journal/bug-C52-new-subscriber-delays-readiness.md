# C52: a new subscriber keeps a restarted compute worker unready for up to 50 s

**Open. Found by** a tester of the fix of C10. It is a regression of that fix.

**How it shows.** A replicated view gets its first subscriber, and one of its workers restarts 2 s later. `/readyz` took 0.2 s at 0efc66b, and
now takes 48 s. Reads are unaffected.

**Cause,** by reading. The `subscription` hold starts 60 s back, where no replica has history. `View::is_incomplete` waits for those times
until `--hold-wait-timeout`, also after the replay has ended.

**Tried.** No code yet. The fix stays, because without it rolling restarts failed open transactions.

**Test.** An expected failure in `tests/known_issues`: `new_subscriber_delays_readiness.py`.
