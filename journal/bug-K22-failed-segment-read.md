# K22: a failed read of a log segment ends the whole ingest worker

**Open. Found by** a review of weakened tests; a tester's script confirmed it.

**How it shows.** A leader that reads a corrupt segment for a follower exits, with all its other replicas.

**Cause,** by reading. `openraft` treats a storage error as fatal, and the worker ends when one of its groups does.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `corrupt_segment_stops_leader.py`.
