# D26: after a restore, retained history is not readable through a plain view

**Found by** the second independent tester of the operator's tools (`restore_hides_history_behind_plain_views.py`).

**How it showed.** `SELECT * FROM plain_view AS OF t` worked on the source and gave 72000 on the target, for every retained time.

**Cause.** A restore gave every item its own timestamp as the creation time, and a plain view is not readable before that.

**Fix.** A plain view keeps its original creation time. The sinces of its inputs and the interval of the restore still apply.

**Rejected.** Exempting restored plain views from the check would answer earlier times with a definition that did not exist then.

**Cost.** None. A deployment that was restored earlier has lost the original times, unless it is restored again.

**Test.** `restored_history_is_readable_through_the_plain_views_of_its_time` (view_consistency).
