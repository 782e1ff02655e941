# C39: a stopped view blocks readiness and drains

**Found by** the tester of the operator's tools: `stopped_view_blocks_readiness_and_drain.py`.

**How it showed.** The workers of a view above its memory limit answered `/readyz` with "1 replicas are hydrating" without end, their drain timed out,
and the cause of the lag was `hydrating`, whose documented action is to wait.

**Cause.** A failed replica was reported only as not hydrated.

**Fix.** A frontier exception says whether the replica has stopped. The mark lasts through the attempts to rebuild it, until one hydrates. Readiness
ignores such a replica. A drain removes it at once, like one on a dead worker, and a move ends when the view has stopped on all its workers. The
cause of the lag is `stopped`, and `input` for the views that read it.

**Cost.** One more field in frontier reports. A view that runs on the old worker and stops on the new one, which takes different limits, still
keeps its old replica; `tidemark drain` names it.

**Test.** `drains::a_stopped_view_is_reported_and_blocks_neither_readiness_nor_a_drain` (operations).
