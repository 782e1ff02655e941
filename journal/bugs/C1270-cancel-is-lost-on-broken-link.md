# C1270: the first cancel request for a frontend behind a broken link is lost

**Found by** a test of the fixes of K20 and C152, which leave this case out. The link between two frontends had dropped packets for 14 s. A cancel request at one did not end the statement on the other.

**Cause.** A dial uses a tunnel only 2 s after an earlier one has had no answer. Frontends that are up dial each other only on demand, and a signal has one attempt of 750 ms.

**Status.** Open, and no fix was tried. A repeated cancel could hit the session's next statement, so the frontends should probe each other instead. `tests/known_issues/cancel_is_lost_on_broken_link.py` is the expected failure.
