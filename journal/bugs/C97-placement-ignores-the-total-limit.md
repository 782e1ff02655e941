# C97: placement ignores the memory limit of a worker

**Found by** a tester of the fixes of C82 and K31.

**How it showed.** After a short outage, a view stayed stopped on a full worker beside an empty one. A large view moved, but its stopped replica kept the first worker unready.

**Cause.** The leader knew neither the free memory of a worker nor why a replica had stopped. `place_range` removed a surplus replica only if all had caught up or all had stopped.

**Fix.** Workers report both. A replica that has stopped at the total limit is removed if it is surplus, and otherwise moves to the worker with the most
free memory. Rebalancing needs twice a range's size free at the target, and a replacement prefers a worker where it fits.

The size of a view whose build failed is unknown, so the leader remembers for 5 minutes the most memory that was too little. The next worker must have more.
Comparing only the present free bytes was rejected: they change whenever a stage of another stopped view retries, and each move resets the rebuild's backoff.

**Not done at first.** No running view moved to make room, so a view stayed stopped if the free memory was spread over several workers. With only a lower bound of its
size, a view that fits nowhere would empty its worker.

**Cost.** `Report::Loads` has two new fields. A view that fits nowhere is built once more on each worker with more free memory.

**Tests.** `coordinator/src/tests/worker_memory.rs`, and `a_stopped_view_moves_to_a_worker_with_free_memory` in `resource_limits`.

**A tester of the fix** found that a worker without memory stayed the least loaded, and so was the only target of rebalancing. The worker with the most free memory is
now tried next. Trying all would cost the square of the worker count in every round.

**Making room** came with the [reconciler](../decisions/reconciler.md), which remembers the source of a move. Before, the busiest replica left, which
could be the new one. A stopped range has already reached the worker with the most free memory. The running ranges of that worker now leave one at a time,
largest first, if those that fit elsewhere would cover the known lower bound. A view that fits nowhere can still empty its worker that way. That is accepted: each
range moves once, nothing moves back while the view is stopped, and `ReplicaUnplaceable` fires. Two views are never exchanged, so this is no exact bin packing.
The test is `a_running_view_moves_to_make_room_for_a_stopped_one`.
