# D4: a log loses its data to its own target membership

**Found by** the testers of logs, of the operator's tools and of losses: `replace_all_replicas.py`, `drain_sole_replica.py`,
`drain_of_single_replica_log.py`, `two_groups_for_one_log.py`.

**How it showed.** Three workers of a log failed at 0, 5 and 12 s and returned with intact disks, and the tables stayed unreadable. A drain
of a log with one replica did the same. Under staggered partitions a new log got two Raft groups, and the first overwrote acknowledged
entries of the second.

**Cause.** The code took `LogDescriptor::replicas`, which is only the target, for the membership.

- The coordinator counted joining members as the majority that allows a replacement, so it replaced all voters.
- An empty replica asked only the target members, found all empty, and never ran Raft. Reads went only to them.
- The members of a log that no cut had named were replaced too, and whoever was first then created a group of the new members.
- Nothing kept Raft from truncating committed entries.

**Fix.**

- A rejoin also asks the retiring members, and reads fall back to them.
- Until a replacement is committed, only its joining member can be replaced, and the majority is that of the previous voters. The
  truncation of cuts and exclusions count those voters too: a joining member's checkpoint could let the coordinators discard cuts that no voter had stored.
- The members of a log do not change before a cut names it, so its first entry is the same whoever writes it (see C7).
- A replica refuses an append or a snapshot that conflicts with its committed entries, and `truncate_after` fails as a second guard.
  Failing only there would stop a worker for the fault of another.

**Rejected.** An identity of the group in every message needs a stored field, and does not say which of two groups is right.

**Deployments that 0efc66b left stuck.** Each script was run with that release, and this build was started on its directories. After the
replacements and the drains, the first fix alone brought back all rows and writes. Two groups needed more.

- First attempt, wrong: at start, append again the entries through the last cut's position if a truncation had removed them. A dump of the
  segments showed why it never applied. The other group had replaced only the last committed entry, because `openraft` takes any entry
  below the committed one for a match, and later cuts named entries after it. The log is a splice of both groups.
- So `read_entries` now replays the segments up to the truncation when a cut names an entry that was overwritten, and requests a checkpoint. A replica that never had
  the entry waits up to 10 s for that checkpoint.
- The spliced log's voters had been retired. The coordinator makes such a worker a retiring member again. Requiring that most replicas wait for it failed: once
  the first voter is back, the learners stop waiting.
- The guard first also protected the last cut's position against every leader. That kept a leader with the original entry from
  replacing the foreign one, so it now exempts target members after a restart.

With these, 2 of 2 stuck deployments returned all five rows and took writes. In a variant of the script in which one replica keeps the
original entry, the rows were readable in every run, but in 4 of 6 runs a debug assertion of `openraft` stopped an overwritten replica when
the leader replaced its entries. A release build has no such assertion; it was not tried.

**Cost.** A member that is lost during a replacement is replaced only after that has been committed.
A log that loses a majority of its first members before its first cut waits for them, like any other log.

**Tests.** `membership::empty_target_members_get_the_entries_of_the_former_members`,
`membership::an_overwritten_entry_is_read_from_its_segment` and
`membership::a_replica_keeps_its_committed_entries_against_the_leader_of_another_group` (consensus);
`log_membership::only_the_joining_member_is_replaced_while_a_replacement_is_pending`, `a_log_keeps_its_first_members_until_a_cut_names_it`,
`a_retired_worker_gets_a_replica_again_if_the_log_cannot_start_without_it`,
`cuts_are_kept_for_the_previous_voters_until_the_replacement_is_committed` (coordinator);
`log_membership::the_sole_replica_of_a_log_serves_until_its_replacement_has_caught_up` (operations).
