# Positions across a restore, and the state of ENVELOPE UPSERT

## Positions

A restored relation is created after the backup's timestamp, so older positions were already refused. But the original
keeps running, and a position that it issues after the restore is also a readable time of the restored deployment. The
resume succeeded, and the subscriber's copy stayed wrong.

| Option | Verdict |
|---|---|
| Move the restored timeline far ahead | Temporal filters need timestamps to follow the clock |
| Encode the deployment in the low bits of progress times | Existing positions have arbitrary bits, and a few bits collide |
| Refuse bare resumes for some time after a restore | The original can run for any time |
| Require a deployment in every resume | Breaks every existing program |
| Require it only on a restored deployment | Chosen |

The name is an option of the statement, because a session setting would leak through a pool and invite a constant in the
connection string. The error is 72000, to which programs already react by taking a snapshot. One case stays undetectable: a
bare position from a restored deployment that is resumed on its original.

## ENVELOPE UPSERT

The envelope classified the changes of one timestamp, so (1, 1), later (1, 2), then the deletion of (1, 1) gave upsert,
upsert, delete. A count per key would detect the violation, but the recovery must emit the remaining row, which did not
change. A peek at that timestamp could fetch it only for a stored collection with an index on the key. So the frontend
keeps every row unless the plan proves the key unique. The state rewrites the changes, and the envelope stays a pure
function of them, which the shared COPY encodings require.
