# C49: `tidemark up` reports success on a restart although no ingest worker can start

**Found by** the tester of operators' procedures.

**How it showed.** It printed "Tidemark is serving", kept restarting the workers, and never printed their error.

**Cause.** `wait_for_nodes` accepted the registrations of the previous run.

**Fix.** It also waits until half of the nodes of each role answer at their registered addresses, which change with each run. Meanwhile the third exit
of a node ends the command with that node's error. Waiting for every node was rejected: one damaged worker of three would stop a cluster that can serve.

**Cost.** A restart reports success only after the workers have registered again.

**Test.** `a_restart_of_a_local_cluster_fails_if_no_worker_of_a_role_starts` in `operations`. The tester's script passes.
