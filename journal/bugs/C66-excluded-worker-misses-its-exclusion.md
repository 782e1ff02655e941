# C66: a worker that was excluded and then removed keeps running

**Found by** `an_excluded_worker_that_was_removed_does_not_register_again`, in one of three runs.

**How it showed.** The resumed worker deleted its replica and stayed up, although it should have exited.

**Cause,** by reading. It applied the exclusion and the removal in one burst. The watcher of the metadata saw only the last version, which
has no incarnation of the node.

**Fix.** The feed records the node's incarnation at every version. A worker that receives only a snapshot after the removal still stays up,
unready, like any drained one.

**Test.** The one above, which hits the race only at times.
