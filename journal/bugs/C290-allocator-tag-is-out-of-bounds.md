# C290: link-time optimization treats the allocator's tag as out of bounds

**Found by** CI: all 300 seeds of the simulator died of SIGILL, SIGSEGV or absurd allocations. Builds without link-time optimization passed, and so did a release build on 39 machines.

**Cause.** `Box::new(0u8)` and its drop had become `ud2`. The compiler knows that the allocation has one byte, and the inlined `dealloc` reads the account's tag behind it. That read was
always there. It is harmless where `alloc` is inlined too, and the new stacks of freed blocks probably made `alloc` too large for that. A program of one line did not reproduce it.
With the fix below, on a later commit, 20 of 20 seeds passed.

**Fix.** `dealloc` and `realloc` pass the pointer through an empty `asm!` block. `black_box` and `#[inline(never)]` are only hints.

**Test.** The simulator's profile has link-time optimization, so every seed covers it.
