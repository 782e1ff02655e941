# C608: a subscriber that stalls inside its snapshot pins history without a limit

**Found by** a test of subscriptions. With `--resume-history=5s`, the since was 47 s old after 47 s.

**Cause.** The holds of a streamed snapshot ended only with its last page.

**Fix.** They also end once the client has asked for no page for 30 s, as the hold of a stalled stream does. The hold of the subscription itself stays.

**Test.** `the_holds_of_a_snapshot_last_while_it_is_read_and_end_when_it_stalls` in `crates/frontend/src/subscribe/paged_snapshot.rs`. It covers the timer, not a whole deployment.

**Cost.** A subscriber that pauses for longer than that and than `--resume-history` gets 72000.
