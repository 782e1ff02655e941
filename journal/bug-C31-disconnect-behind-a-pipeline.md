# C31: a disconnect behind over 8 KiB of pipeline is not noticed

**Open. Found by** the testers of the core and of clients.

**How it shows.** The session and its holds stay until its waiting statement ends.

**Cause,** by reading. `poll_closed` stops reading when its buffer is full, and does not watch for a hang-up.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `disconnect_behind_pipeline_leaks_hold.py`.
