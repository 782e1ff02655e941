# C126: after its executable is replaced, `tidemark up` stops when one node exits

**Found by** the tester of the operator's tools.

**Cause.** On Linux, `current_exe()` then ends in " (deleted)". The restart of an excluded ingest worker had the same call.

**Fix.** Both run `/proc/self/exe` if the file is gone. Running the new file instead would upgrade one node's directory by accident.

**Cost.** The kernel's name of such a process is `exe`; its command line is unchanged.

**Test.** `a_node_restarts_after_the_executable_is_deleted`.
