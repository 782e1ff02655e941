# K21: no frontend accepts a session at a round trip of 320 ms

**Open. Found by** the measurements of journal/election-timeouts.md; a tester's script confirmed it.

**How it shows.** With 320 ms between nodes, no session starts. At 200 ms writes still commit.

**Cause.** Not isolated. Election timeouts are bounded by 450 to 900 ms, which is the first suspect.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `k21_slow_links_stop_writes.py`.
