# C49: `tidemark up` reports success on a restart although no ingest worker can start

**Open. Found by** the tester of operators' procedures.

**How it shows.** It prints "Tidemark is serving", keeps restarting the workers, and never prints their error.

**Cause,** by reading. `wait_for_nodes` accepts the registrations of the previous run.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `up_reports_serving_without_workers.py`.
