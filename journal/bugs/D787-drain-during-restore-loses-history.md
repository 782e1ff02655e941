# D787: a log that moves during a restore loses retained history, and the restore succeeds

**Found by** a test of the operator's tools.

**How it showed.** `restore` had uploaded an archive's changes but not its snapshot when the log was drained. It then exited with 0, and all retained times gave 72000.

**Cause.** Workers copy changes from each other only after the snapshot that they follow, so the former worker deleted them. `restore` never checked the result of its uploads.

**Fix.** Before its last step, it asks the present workers of each archive for their readable times and error intervals. It uploads every archive again that no majority has whole, for up to 10 rounds.

**Rejected.** Uploading in order. An upload can still end on a former worker just after its successor has compared.

**Cost.** One request per archive and copy.

**Test.** `a_restore_uploads_again_what_its_workers_have_lost_meanwhile` (history). It fails on 86331099.
