# C35: a statement that keeps failing blocks its table's feed

**Open. Found by** the tester of the core.

**How it shows.** Beside a `DELETE` of K26 or an `UPDATE` of C34, a write that reads nothing waits for up to 30 s and gets 57P03.

**Cause,** by reading. Each 40001 reserves again, and `replace_reservation` does not admit the waiting writes in between.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `expiry_delete_blocks_feed.py`.
