# C1340: the switch to a larger definition takes a compute worker past its cap

**Found by** a sweep of limits, after the replacement of a view of 100 MB had needed 720 MiB.

**How it showed.** A view of 25 MB was replaced by one of 100 MB under a limit of 330 MiB. The worker reached 445 MiB, where the cap is 412. Replacements by a view of the same size stayed within the cap, at up to 1.16 times the limit.

**Cause.** The staged partition checked the memory for its snapshots only. At the switch, the changelog copies the difference of the two definitions, and the store copies its insertions. The commit has then happened.

**Fix.** Once a staged partition has both snapshots, it requires that memory, up to 3 steps above the limit. Otherwise the statement gives 53200, and the old view keeps serving. The difference is also freed before its batch is copied.

**Cost.** Some replacements that would have stayed within the cap are refused. One of 51 MB by the same size under 330 MiB had peaked at 372 and 395 MiB; one of 45 MB passes.

**Not covered.** The check is made once, and reserves nothing. A replacement that is not staged is not checked.

**Test.** `a_replacement_whose_switch_does_not_fit_is_refused` (`resource_limits/view_totals.rs`).
