# C104: a verification reports a deleted history file as damaged

**Found by** the second tester of the operator's tools, as one "cannot read a history file" without a disk fault.

**Cause.** `delete_obsolete_files` took the files with one reference, and kept that reference while it deleted them. `verify_files` could upgrade its weak one
meanwhile, and then found no file. That counted as corruption, and made the worker unready until its next comparison.

**Fix.** The deletion unwraps each `Arc`, which atomically ends its weak references. It costs nothing.

**Test.** `a_verification_cannot_open_a_file_whose_deletion_has_started` in `dataplane/src/history/tests.rs`. The race was not repeated on real processes.
