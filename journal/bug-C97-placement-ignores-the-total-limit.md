# C97: placement ignores the memory limit of a worker

**Open. Found by** a tester of the fixes of C82 and K31.

**How it shows.** After a short outage, a view stays stopped on a full worker beside an empty one. With large views it moves, but its stopped replica keeps the first worker unready.

**Cause,** by reading. A stopped replica is no reason to move in `view_placement.rs`, and `place_range` removes a surplus replica only if all have caught up or all have stopped.

**Tried.** Nothing yet.

**Test.** An expected failure in `tests/known_issues`: `stopped_view_ignores_empty_worker.py`.
