# K32: logs stay after their tables are dropped

**Open. Found by** the design of journal/decisions/cuts-in-the-log.md.

**How it shows.** The logs of a dropped table of many partitions keep running. A drop during a bulk write is undercounted if another table
shares the log. A join keeps about 64 KiB per surviving row after deletes.

**Cause,** by reading. No command removes a log; later tables reuse it.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `logs_are_never_removed.py`.
