# C330: a shared stage that exceeds a memory limit fails its readers

**Open. Found by** its author, while designing shared stages.

**Cause.** A view reads its shared stage like any input, and so gets its error. It recovers once it has a private generation again.
