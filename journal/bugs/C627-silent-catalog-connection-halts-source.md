# C627: a source halts if its catalog connection stops answering

**Found by** a test of the assumptions about PostgreSQL and TLS.

**How it showed.** With that session paused, the status stayed `running` and no row arrived.

**Cause.** Only the handshake and the stream had a timeout.

**Fix.** Every read and write has one of 60 s. The creation of a slot and the reads of a snapshot may be silent for longer, while another connection
finds their session at work.

**Cost.** A query of the catalog may take at most 60 s.

**Test.** `a_silent_upstream_times_out_and_a_slow_one_does_not` in `crates/source/src/postgres/receiver.rs`, with a simulated clock. The paused
session was run by hand. The probe has no test in the suite.
