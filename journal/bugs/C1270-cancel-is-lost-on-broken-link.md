# C1270: the first cancel request for a frontend behind a broken link is lost

**Found by** a test of the fixes of K20 and C152, which leave this case out. The link between two frontends had dropped packets for 14 s. A cancel request at one did not end the statement on the other.

**Cause.** A dial uses a tunnel only 2 s after an earlier one has had no answer. Frontends that are up dial each other only on demand, and a signal has one attempt of 750 ms.

**Fix.** Each frontend keeps a connection to every other one that is up, and dials again each second while it has none. So the tunnel exists before a signal needs it.

**Considered.** A repeated cancel could hit the session's next statement.

**Cost and limits.** One idle connection in each direction between two frontends. A signal is still lost in the first seconds of a fault, until the tunnel is open.

**Test.** `the_first_signal_passes_a_broken_link_between_frontends` (fencing).

**Effect on a check.** The simulator no longer detected the planted bug `unconfirmed-termination`, because the termination now waits in the open connection of the paused frontend. That fault
now closes those connections in three runs of four.
