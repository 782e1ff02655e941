# C624: a snapshot that outlasts a session timeout is repeated

**Found by** a test of sources.

**How it showed.** Under `idle_session_timeout`, the source read and discarded 10 to 12 snapshots in 60 s.

**Cause.** The connections overrode neither that setting nor `transaction_timeout`, and one was idle during the snapshot.

**Fix.** Both are disabled, and that connection is opened after the snapshot.

**Cost.** One more query per connection.

**Test.** `a_snapshot_waits_for_a_long_writer_under_any_timeouts_of_the_upstream` in `crates/tidemark/tests/sources/connections.rs`. It covers C623,
C624 and C628 together, and fails on 86331099.
