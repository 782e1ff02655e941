# C58: a view that has stopped on one of two workers shows nowhere

**Found by** the second tester of the operator's tools: `stopped_replica_is_invisible.py`.

**How it showed.** A worker restarted with a lower memory limit was ready, and no metric or status named its stopped view. The restart of the other worker then failed reads with 53200.

**Cause.** The fix of C39 exempted every stopped replica from readiness and relied on the lag, which is that of the best replica.

**Fix.** `lag::list_stopped_replicas` lists the stopped replicas of views whose every partition runs elsewhere. Their worker fails `/readyz`, the view counts in
`tidemark_underreplicated_views`, and `tidemark status` names both. A view that runs nowhere still blocks nothing, since no restart makes it worse.

**Cost.** A rolling restart stops at such a worker until its limit is raised, it is drained, or the view is dropped.

**Test.** `readiness::a_worker_is_not_ready_while_a_view_has_stopped_only_there` (operations).
