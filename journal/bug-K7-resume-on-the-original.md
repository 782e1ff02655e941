# K7: a position of a restored deployment continues on the original

**Open. Found by** the design of `DEPLOYMENT`; a tester's script confirmed it.

**How it shows.** A subscriber resumes on the original deployment from a position of a restored one, without `DEPLOYMENT`. It gets changes
that do not fit its rows.

**Cause,** by reading. A bare timestamp names no deployment, and both timelines follow the wall clock.

**Tried.** No code yet. Requiring `DEPLOYMENT` for every resume would close it, and break each subscriber that follows the released
documents.

**Test.** An expected failure in `tests/known_issues`: `k7_resume_on_original.py`.
