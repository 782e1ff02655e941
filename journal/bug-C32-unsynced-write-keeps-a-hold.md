# C32: a pipelined write without `Sync` keeps a hold

**Open. Found by** the tester of the core.

**How it shows.** A client sends Parse, Bind and Execute of an `UPDATE`, and stalls. Its snapshot hold outlives the idle timeout.

**Cause,** by reading. `is_sync_next` waits for the client without a timeout, while the oracle's answer keeps its hold.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `unsynced_write_leaks_hold.py`.
