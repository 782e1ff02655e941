# X1128: `tidemark.view_statistics` quotes a hidden value from a replaced definition

**Found by** a test of the fixes of [X609](X609-errors-of-former-definitions.md) and X821.

**How it showed.** A view of a hidden table failed, and so did its dependent. The view was replaced with a query of a readable table while the dependent's worker was down.
Once the catalog had forgotten the former definition, a role without access to that table read the dependent's error with the value.

**Cause.** The check covered only the former definitions that are still listed. A worker's last report has no age limit, and does not say from which timestamp its error is.

**Fix.** If the view or one of its inputs has ever had another query, only a member of `pg_read_all_data` sees the text. The summary of a view cannot give a narrower rule,
because it forgets a dropped input that the owner could read.

**Cost.** Other roles see only that such a view fails, also if they may read every table. A read of the view still gives them its present error.

**Test.** `a_stale_report_quotes_no_value_of_an_evicted_definition` (live_changes).
