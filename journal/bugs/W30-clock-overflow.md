# W30: a temporal view differs from its query if its clock overflows

**Found by** the reviewer of the code (`temporal_view_clock_overflow.py`).

**Symptom.** With `mz_now() + 9223371000000000000 > v` the query gave 22003 and the view a row. With an offset that is out of range only in 1970, the query
gave a row and the view 22008.

**Cause.** A temporal filter evaluates its predicate once at the start of each segment, the first of which starts at 0. No segment started where the clock
starts or stops failing, and the search for a crossing took every failure for a late time.

**Fix.** A comparison computes the timestamps at which its clock is valid, one offset at a time. Both ends are breakpoints, and the search stays between them.

**Rejected.** Refusing such a clock at `CREATE` would leave stored views wrong.

**Cost.** Two evaluations for each offset when a dataflow is built.

**Test.** `a_view_fails_exactly_while_its_clock_overflows` in `view_consistency`.
