# W35: an earlier restore writes history after another has finished

**Found by** the independent tester of the operator's tools (`earlier_restore_writes_history.py`).

**How it showed.** A restore was paused during its upload, and a second one finished. After the owner had purged the history, the first
continued, and the purged rows were readable again.

**Cause.** Rows and DDL of a restore require that it is incomplete. Uploads of history files did not.

**Fix.** A worker refuses an upload once its metadata says that the restore has finished. A purge comes later in the same metadata, so a
worker that is behind still applies it afterwards.

**Cost.** None.

**Test.** `no_file_is_uploaded_after_a_restore_has_finished` (dataplane).
