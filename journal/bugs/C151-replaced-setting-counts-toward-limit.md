# C151: a replaced setting counts toward the size limit

**Found by** the third tester of the clients, as a lead.

**How it showed.** Setting one name to 40,000 bytes twice gave 54000. The limit of 64 KiB was not documented.

**Cause.** The check added the new value to all stored ones, including the one that it replaces.

**Fix.** It omits that one, and docs/reference/limits.md lists the limit. **Cost.** None.

**Test.** `a_replaced_value_does_not_count_toward_the_size_limit` (frontend).
