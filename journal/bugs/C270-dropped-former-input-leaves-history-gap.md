# C270: a dropped former input can leave a gap in retained history

**Found by** reading the code.

**Cause.** A rebuilt view computes the times that its archive lacks from the former definition. Nothing kept that definition's inputs from being dropped, and
the replay then recorded those times as lost. The first description missed that the retained view can also be a dependent of the replaced one.

**Fix.** The coordinator leader defers DDL that drops such an input until a majority of each affected archive has passed the replacement, and refuses it with 55006
just before the request's deadline.

| Option | Verdict |
|---|---|
| Wait in the frontend | Not built. A replacement can commit between its check and the drop. |
| Refuse in the catalog while any former definition reads the input | Not built. An idle transaction keeps former definitions for a minute, also without retained history. |
| Keep the dropped table under a hidden name | Not built. Its rows would outlive an acknowledged `DROP`. |

A transaction with rows has no deferral, so it gets 40001 meanwhile.

**Independent check, once, on real processes.** Right after a replacement, the only compute worker was killed: alone, with the leader, or with all nodes.
`DROP TABLE` and `DROP SCHEMA ... CASCADE` gave 55006 until it returned. All 99 retained times of a dependent view were right after a further restart.
The transaction with rows was refused too, but with 57P03 after 30 s instead of 40001. The reason was not examined.
