# C129: a stopped view hides its archived history

**Found by** the third tester of operators' procedures.

**How it showed.** While a retained view had stopped at its memory limit, reads `AS OF` a time that all archives had gave 53200.

**Cause.** Between two rebuilds the worker has no replica, and it answered every time with the recorded failure.

**Fix.** A peek first asks the archivers, and gets the failure only if none has its time.

**Not changed.** A subscription to a stopped view fails at once, also if its `UP TO` is archived.

**Cost.** A failing read of such a view takes a round trip to each archiver.

**Test.** `the_archived_times_of_a_stopped_view_stay_readable` in `history`.
