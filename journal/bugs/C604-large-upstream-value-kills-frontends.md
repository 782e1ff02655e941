# C604: one large upstream value kills every frontend

**Found by** a test of the assumptions about PostgreSQL and TLS.

**How it showed.** A value of 250 MB, or a foreign logical message of 700 MB, killed three frontends of 512 MiB in turn, and again at every start.

**Cause.** The receiver buffered a message of any length without a reservation, and the converter and the batch kept further copies.

**Fix.** A logical message above 1 MiB is discarded as it arrives. Any other reserves three times its size first, and its buffers are freed after it.
A row that can never fit stops the source with the remedy.

**Cost.** A row may have at most a ninth of the frontend's `--memory-limit-bytes`. Before, about 40% passed.

**Test.** `a_row_that_does_not_fit_the_frontend_stops_the_source_and_a_foreign_message_does_not` in `crates/tidemark/tests/sources/connections.rs`. It
fails on 86331099. `receiver.rs` has a unit test of the discarding.
