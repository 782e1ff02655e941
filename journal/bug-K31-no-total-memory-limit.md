# K31: nothing limits a node's total memory

**Open. Found by** the design of journal/memory-accounts.md.

**How it shows.** Views that each fit their limit, or large tables, kill a worker under a memory cap.

**Cause,** by reading. Accounts limit a query, a frontend and a view, and not their sum.

**Tried.** No code yet for the sum. C3, C5, C6 and C12 bound some of the temporary memory.

**Test.** An expected failure in `tests/known_issues`: `views_exceed_worker_memory.py`.
