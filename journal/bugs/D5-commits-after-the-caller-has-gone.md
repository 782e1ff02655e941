# D5: a write or DDL commits long after its caller has gone

**Found by** the testers of recorded histories (`cancelled_write_commits_later`) and of losses (`ended_session_commits_later`,
`delayed_ddl_commits_later`).

**How it showed.** A write of several logs, or one with DDL, timed out while its frontend was cut off from the logs. It committed 14 s later,
over newer acknowledged rows. Over a slow link to the coordinator leader, a `GRANT` committed 45 s after its 40003 and undid a `REVOKE`.

**Cause.** There were two, and a search for the same mistake found a third.

- `WriteClient::commit` detached the whole retry loop from its caller, so each expired attempt was followed by one with a new deadline.
- Requests that change the metadata had no deadline. The leader applied whatever arrived.
- Each wait of a statement had its own 1 s to notice a closed connection. An autocommit write whose attempts conflicted faster than that was
  retried for up to 60 s after its client had gone.

**Fix.**

- The detached task finishes its current attempt and starts no other once the caller has dropped its receiver. Aborting the task would have
  left prepares that block writers.
- DDL, reservations of identifiers and logs, the steps of a restore, registrations, drains and reports of lost cuts carry a `RequestId` whose
  deadline is 10 s after a time that the sender knows the timeline has reached. No later cut applies the request. The leader answers `Expired`
  with its latest cut, and a caller that still waits starts another attempt from that time. So a node that knows no time yet, or follows no
  leader, needs no clock.
- The 1 s after a disconnect spans all waits of the statement.
- `AdvanceTimeline` has no deadline: it only raises a lower bound, so a late copy does what a timely one does.
- The leader's own upgrade of the catalog has none either. With one it would expire in the first cut after any outage above 10 s.

A commit can still happen until the deadline of the attempt that was running when the client got 40003. The attempts of a waiting
transaction of several logs have deadlines of 2, 4, 8 and 10 s. The documents named only the first, and now name all: without the growth, a
transaction whose prepares take over 2 s would never commit.

**Cost.** The protocol changes. A node's first request can take one more round trip. DDL that cannot reach the leader within 10 s
fails with 57P03 or 40003 instead of committing late.

**Tests.** `a_write_that_timed_out_starts_no_further_attempt` and `a_statement_is_not_retried_after_its_client_has_gone` in
 `crates/tidemark/tests/fencing/retries.rs`, and
`no_cut_after_its_deadline_applies_a_request` in `crates/coordinator/src/tests/requests.rs`.
