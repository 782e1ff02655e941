# C29: a full disk during a snapshot's installation ends the worker

**Found by** the independent tester of losses.

**How it showed.** The ingest worker exited if its disk had room for the leader's checkpoint but not for the manifest. Each failed rename of
the manifest also leaked a checkpoint.

**Cause.** The state machine returned the error to `openraft`, for which it is fatal. The data file had its final name by then, and only a
restart deleted it.

**Fix.** An installation repeats its writes until they succeed or the replica closes, and reports a storage error meanwhile, as the log's
writer does. A failed replacement deletes its data file, unless the manifest may name it. A successful one deletes all others, and no
longer fails because one cannot be deleted.

**Cost.** The replica takes no part in its group during the retries.

**Tests.** `installation_waits_until_the_manifest_can_be_written`, `failed_registration_leaves_no_data_file`.
