# C625: a byte that is not UTF-8 stalls a source

**Found by** a test that followed the public bug reports of similar systems.

**How it showed.** The source stayed `stalled` without a remedy, even after the row was corrected.

**Cause.** Only 42704 counted as an error that repeats at one position.

**Fix.** Every error of the classes 22 and 54 stops the source with a remedy, whether from the stream, a snapshot or a commit.

**Cost.** None. Such a byte in the prefix of a logical message also stops the source, because the upstream fails to send it.

**Test.** `a_byte_that_is_not_utf8_stops_the_stream_and_the_snapshot` in `crates/tidemark/tests/sources/encodings.rs`. It fails on 86331099.
