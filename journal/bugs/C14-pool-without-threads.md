# C14: one refused thread stops the CPU pool for good

**Found by** the independent tester of SQL (`pool_without_threads.py`).

**How it showed.** After a short time with a full limit on processes, every statement that needed the pool hung, while `/readyz` was 200.

**Cause.** Only a thread of the pool starts another, because a thread cannot raise its priority. A failed start was only logged. When the
last foreground thread then moved to the background, no thread was left to try again.

**Fix.** Each priority has one more thread, which runs no poll and repeats a refused start every 100 ms. A node that cannot start that
thread panics at its start.

**Rejected.** Keeping the last thread in the foreground: it can still block on a job that is queued behind it, and then nothing retries.

**Cost.** Two idle threads per node. While the system refuses threads, work on the pool can still wait.

**Test.** `the_pool_recovers_after_the_system_has_refused_threads` (tidemark-runtime), in which the system refuses a stack of 2^60 bytes.
