# C40: one start of a clone's ingest worker stops the original's frontends

**Open. Found by** the tester of operators' procedures.

**How it shows.** The worker is started with the original's `--coordinators`. All frontends exit with "the coordinators have lost cuts"
until the original's worker of that name restarts.

**Cause,** by reading. `RecordLostCut` stores the report by name, although another process of that node is up and follows this history.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `clone_worker_stops_original_frontends.py`.
