# C103: a retained time gives 72000 once while a generation or an archiver leaves

**Found by** the second tester of the operator's tools, once: with `--log-replicas=1`, at the end of a drain and 11 s after `SET (PARTITIONS)`.

**Cause.** Two races fit, and the log does not tell which one it was. A worker that already knew its generation to be retired found no archive for it, and refused a
reader with older metadata. And a former archiver that had deleted its files reported the time as compacted, to a reader that had asked the successor before its copy.

**Fix.** Both answer "unavailable", so the reader retries with newer metadata. It costs nothing.

**Tests.** `a_retired_generation_reports_no_archived_time_as_compacted` and `a_former_archiver_reports_no_time_as_compacted` in `dataplane/tests/protocols`.
