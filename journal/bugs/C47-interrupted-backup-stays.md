# C47: an interrupted backup stays in the deployment

**Found by** the tester of the operator's tools: `interrupted_backup_leaves_node.py`.

**How it showed.** A backup that got Ctrl-C just after its start stayed as a frontend that is down, and `NodeDown` fired.

**Cause.** It registered and drained itself in two requests.

**Fix.** The registration says that the node drains from the start.

**Cost.** One more field in the registration.

**Test.** `drains::a_backup_is_draining_from_its_registration` (operations).
