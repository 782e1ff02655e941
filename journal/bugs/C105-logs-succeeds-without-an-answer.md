# C105: `tidemark logs` exits with 0 if no worker answers

**Found by** the second tester of the operator's tools.

**Cause.** It printed each failed call and then an empty table.

**Fix.** It fails unless a worker lists a replica. A partial answer still succeeds, because the command is for outages.

**Test.** `a_tool_reaches_no_node_of_another_deployment_at_a_reused_address` (fencing) checks the status.
