# D51: the errors of a partitioned view become gaps

**How it showed.** Four intervals above the memory limit gave 53200 in a view with one partition. With `PARTITIONS` of 2 or 3 they gave 72000 and a `gap_count`
of 4, also in a dependent view, and a backup accepted them as gone.

**Cause.** A replay inherited errors only from the output partitions of the input that had refused a time. For a later stage that input is its own view, whose errors are in an exchange stage.

**Fix.** It asks the earlier stages of its generation. It also asks an input's archive, which outlives the files of the replicas; that case came from reading, and has no test of its own.

**Test.** `the_errors_of_an_earlier_stage_are_archived`.
