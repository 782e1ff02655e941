# C170: the loss of a host without any log stops all writes

**Found by** killing each host in turn under a recorded write load, on this build and on a32ec70.

**How it showed.** Two hosts had a coordinator, an ingest worker, a compute worker and a frontend each, and a third only a coordinator. The only log had one replica, on the first.
After the loss of the second, a32ec70 acknowledged four more writes within 0.4 s. With [witnesses](../decisions/witness-quorum.md), writes stopped until it returned.

**Cause.** One of two hosts must have two of three witnesses. The order of registration chose it, so both hosts could be indispensable.

**Fix.** The third member goes to the host with more coordinators, and then to one with a log. A host without any coordinator still comes first, because the
snapshot of one machine would otherwise roll back the coordinators and a majority of the witnesses.

**Limit.** If both hosts have logs, the loss of one of them stops the other's tables too. No majority can avoid that on two hosts.

**Test.** `on_two_hosts_the_majority_is_where_the_logs_or_most_coordinators_are`.

**Expected failure.** `tests/known_issues/loss_of_one_of_two_hosts_stops_writes.py`. Three loopback addresses are its hosts.
