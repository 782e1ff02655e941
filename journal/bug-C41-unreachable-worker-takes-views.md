# C41: a compute worker with a wrong `--advertise` is ready and takes views

**Open. Found by** the tester of operators' procedures.

**How it shows.** Rebalancing moves unreplicated views to it, and their reads wait. No metric shows it.

**Cause,** by reading. The worker dials out, so it hydrates and reports. Nothing dials its address before it takes over.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `unreachable_worker_takes_views.py`.
