# K26: some statements never commit beside other writers

**Open. Found by** the designs of journal/clock-reads.md and journal/large-transactions.md; a tester's script confirmed it.

**How it shows.** `DELETE ... WHERE mz_now() > expires_at`, and a large `UPDATE` in a block, get 40001 at every attempt.

**Cause,** by reading. Validation is optimistic. A row that expires between the read and the commit is a conflict, and a block has no
reservation.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `k26_statements_never_commit.py`.
