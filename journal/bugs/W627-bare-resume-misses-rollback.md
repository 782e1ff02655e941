# W627: a resume by bare timestamp is accepted after a rollback

**Found by** a test of suspected wrong answers. It is a regression: a32ec70 gave 72000.

**How it showed.** The timeline was an hour ahead of the clock. After a rollback of all directories, a resume `AS OF` a lost time succeeded, and the subscriber kept a row that the table no longer had.

**Cause.** The third fix of [D36](D36-outage-takes-no-time-on-the-timeline.md) deleted the clock leads. A restarted timeline that is ahead then continues at its last cut, and leaves no gap for the resume to fall into.

**Fix** (`coordinator/src/lost_times.rs`). The state stores the lead again, but it never changes a timestamp. A leader whose process has seen no cut released computes where the timeline
would be now, and marks the times up to there as ambiguous in its epoch. A resume without a token from such a time gives 72000. A failover marks nothing, because its leader has seen a release.

**Rejected.**

| Option | Why |
|---|---|
| Skip those times, as a32ec70 did | A corrected slow clock then moves the timeline ahead: [W99](W99-corrected-clock-moves-timeline-ahead.md) |
| Send no progress row at such a time, as in a gap | Progress would stop for as long as the outage has lasted |
| Take a young process for one that was part of the outage | A rolling restart with skewed clocks would mark times too |

**Cost.** A restart of all coordinators cannot be told from a rollback. So on a timeline that is ahead, it also refuses valid bare resumes from the first times after it, for as long as the outage lasted.
A slow clock that is corrected during the outage lengthens that. Times from before the restart and tokens are not affected. The fault checker therefore accepts this one error, only
without a token and after a restart of a coordinator during a clock fault and a loss of the quorum. Three stored fields, and one byte per epoch in the lineage's message.

**What remains** is [K7](K7-resume-on-the-original.md): the bound trusts the wall clock. It is too low if the clock went back during the outage, if the new leader's clock is slower than the last one's,
or if the lost history jumped ahead after the copy. Where the clock is behind the last cut, 60 s are marked. A copy of 86331099 has no lead, and counts as that case.

**Tests.** `a_lost_timestamp_is_refused_after_a_rollback_of_a_timeline_that_is_ahead` failed without the fix. The module has its own.
Its script and the control pass on the fixed build.
