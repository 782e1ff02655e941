# C1291: a third of the frontend's limit bounds the worker's state for a grouped aggregate

**Found by** a test of the fix of [C1252](C1252-frontend-limit-bounds-worker-state.md), with `mode()` over 50 MB. It is a regression of the fix of C250.

**Cause.** A peek has one limit for its answer and its state. Ungrouped aggregates of scalars are exempt now, but the answer of a grouped one can be as large as its state.

**Status.** Open. The request needs a second limit. The refusal stays until then, because the answer could otherwise kill the frontend. `tests/known_issues/frontend_limit_bounds_grouped_state.py` is the expected failure.
