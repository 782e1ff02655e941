# C41: a compute worker with a wrong `--advertise` is ready and takes views

**Found by** the tester of operators' procedures.

**How it showed.** Rebalancing moved unreplicated views to it, and their reads waited. No metric showed it.

**Cause.** The worker dials out, so it hydrated and reported. Nothing dialed its address before it took over.

**Fix.** A worker of any role with a new address registers only once the coordinator leader has dialed it. Until then it is unready and logs why.

**Rejected.** A worker that dials itself does not notice a firewall. Exiting would turn a short partition into a dead node.

**Wrong guess.** The first fix accepted any node of the deployment at that address. A tester copied another worker's `--advertise`, so the name is now compared.

**Cost.** Two requests before a registration. A firewall that admits only the coordinators is K20.

**Test.** `a_worker_joins_only_once_its_address_is_reachable` in `fencing`.
