# A file size limit ends the node

**How it showed.** An ingest worker died of SIGXFSZ at `RLIMIT_FSIZE`, although `is_disk_full` treats `EFBIG` as a full disk.

**Cause.** A write fails with `EFBIG` only if the signal does not end the process first. The tests and the checker ignored it, and their nodes
inherited that, so they tested a configuration that no user has.

**Fix.** `main` ignores the signal.

**Test.** `a_coordinator_that_cannot_write_is_not_ready` and the checker no longer ignore it for their nodes.
