# C31: a disconnect behind over 8 KiB of pipeline is not noticed

**Found by** the testers of the core and of clients.

**How it shows.** The session and its holds stay until its waiting statement ends.

**Cause.** `poll_closed` stops reading when its buffer is full, and does not watch for a hang-up.

**Fix.** While the buffer is full, a waiting statement asks the kernel for `POLLRDHUP` twice per second. The runtime cannot wait for that event
alone, because the unread input keeps the socket readable. Reading on would need an unbounded buffer.

**Cost.** One system call per 0.5 s for such a session. If the pipeline also exceeds the kernel's receive buffer, the client's FIN stays in its
own kernel. The session then ends when that kernel gives up and resets the connection, which takes minutes. Only Linux has the event.

**Test.** `a_disconnect_behind_a_long_pipeline_ends_the_session`.
