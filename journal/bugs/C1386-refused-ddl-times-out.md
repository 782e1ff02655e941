# C1386: a transaction whose DDL only the leader finds too large gives 57P03 after 30 s

**Found by** a test of the fix of [C12](C12-unreserved-memory.md), whose regression it is.

**How it showed.** Four sessions each committed an `INSERT` and a view of 900 KB at once, with coordinators of 128 MiB. Two committed, and two timed out.

**Cause.** The frontend checked the memory only before the first attempt. The leader refuses a transaction with rows without a reason, so the client repeated it.

**Fix.** After a refusal, the client checks the memory again, and gives 53200. **Cost.** One measurement of the catalog per refusal of DDL above 64 KiB.

**Test.** `concurrent_transactions_whose_definitions_do_not_fit_together_name_the_limit` (`resource_limits/large_values.rs`).
