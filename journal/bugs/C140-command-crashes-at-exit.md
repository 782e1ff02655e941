# C140: a command that has succeeded ends with SIGSEGV

**Found by** `a_restore_refuses_a_damaged_backup_and_a_used_deployment`, once, on a loaded machine. `restore --verify-only` printed its result and died of signal 11.

**Cause.** I first suspected the allocator, which had just been changed (C116). The kernel's log had the instructions at the fault, and they are those of glibc's
`pthread_detach`: it marks the thread as detached and then reads its descriptor again. A thread that exits in between frees its stack, which holds the descriptor.
Tokio's `shutdown_background` tells all threads to exit and then detaches them, and glibc's cache keeps only one of our stacks of 32 MiB mapped.

**Fix.** A dropped runtime is shut down by a new thread, which joins the others. The benchmark's driver still detaches its few threads, whose stacks of 2 MiB stay in that cache.

Threads of the CPU pool are detached right after their start. They exit only after a long wait for work, so they are left alone.

**Cost.** The stack of that thread stays mapped, once for each dropped runtime. A process drops at most a few.

**Test.** `a_dropped_runtime_stops_its_threads_and_detaches_none` counts the calls of `pthread_detach`. I did not reproduce the crash itself.
