# C32: a pipelined write without `Sync` keeps a hold

**Found by** the tester of the core.

**How it shows.** A client sends Parse, Bind and Execute of an `UPDATE`, and stalls. Its snapshot hold outlives the idle timeout.

**Cause.** `is_sync_next` waits for the client without a timeout, while the oracle's answer keeps its hold.

**Fix.** A write or DDL that must wait for its next message first drops the oracle's answer, which that message would outdate anyway. It then
holds nothing, like an idle session. With an open transaction the idle timeout applies.

**Cost.** None.

**Test.** `a_write_or_ddl_that_awaits_its_sync_has_no_hold`.
