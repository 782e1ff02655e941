# C22: some progress rows are no resume point, and some subscriptions send none

**Open. Found by** the independent testers of streams and views.

**How it shows.** A frontend with a late feed sends progress rows from which a resume gives 72000. A temporal view without a table sends no
progress.

**Cause,** by reading. By reading, both are in the subscription's sequencer, which takes its progress from the streams alone.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `unresumable_progress_row.py`, `constant_temporal_view_progress.py`.
