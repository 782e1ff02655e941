# C29: a full disk during a snapshot's installation ends the worker

**Open. Found by** the independent tester of losses.

**How it shows.** The ingest worker exits. Each failed rename of the manifest also leaks a checkpoint.

**Cause,** by reading. The state machine returns the error to `openraft`, for which it is fatal. The failed path does not remove its file.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `full_disk_in_snapshot_installation.py`, `failed_manifest_rename_leaks_files.py`.
