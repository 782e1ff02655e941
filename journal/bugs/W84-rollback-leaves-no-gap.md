# W84: after a rollback of all directories, the timeline issues the lost timestamps again

**Found by** the testers of the core and of the operator's tools.

**How it showed.** With the timeline ahead of the wall clock, a resume from a lost time was accepted, and retracted rows that the subscriber never had.

**Cause.** A lost time is recognized as a gap between two epochs, and a new leader continued at the copy's last cut.

**First fix.** That of D36 leaves a gap of the wall time since the copy, up to 65 s. The first tester's script uses a younger copy, and passes.
The second one's still fails: its clock returns by 2 minutes just as the coordinators stop, so both starts from the copy add the same 11 s.

**What remained.** A position over 65 s after the copy, if the timeline is ahead by more than that, and almost any position if the clocks were set back
since the copy, or rolled back with the disks.

- Without the cap, a clock that was an hour behind and is corrected during a restart would move the timeline an hour ahead for good, and expire
  an hour of temporal rows at once. The coordinators see the same disks and the same clock as after the rollback of an hour.
- With the clocks rolled back too, everything equals an immediate restart, so no rule of the nodes can detect it.

**Second fix.** A position names its epoch: see [resume tokens](../decisions/resume-tokens.md). That needs no clock.

**Test.** `a_rollback_of_all_directories_invalidates_exactly_the_lost_tokens`, in which both histories use the same timestamps.
