# Validating the catalog at commit

## Problem

A commit checked its tables only in the frontend's copy of the catalog, and its views not at all. A paused frontend
acknowledged `INSERT INTO archive ...; DELETE FROM loads` after `DROP TABLE archive`, and the rows were in neither table.

The coordinator can check a cross-log transaction when it decides it. A single-log transaction is decided by replicas,
which may replay the cut days later under another catalog, and must all agree.

## Options

| Option | Verdict |
|---|---|
| Check again after the commit | Too late for the other writes of the transaction. |
| `DROP` waits for the lifetime of open commits | At least 10 s for each drop. |
| Tombstones with timestamps in the metadata | Exact, but an idle log keeps old cuts and so pins them, and removing one races with a replica that has already fetched its cuts. |
| Each cut names the catalog version of the last drop, and each record the version that it checked | Two integers and nothing to collect, but any drop aborts every commit in flight. |

The last one was chosen, and the others were not built. Alone it could starve a large `COPY` under frequent drops. So the
retry takes the cross-log path, where the coordinator checks the exact relations, and an unrelated drop costs one retry at most.

A decision whose relation is gone is not answered: it expires after its 2 s, and the client then reports 42P01.
