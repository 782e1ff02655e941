# C632: memory that is freed inside a huge page does not return to the operating system

**Found by** a test of the code's assumptions about Linux. After a view was dropped, 299 MiB stayed allocated in partly mapped huge pages, outside the resident size.

**Cause.** `MADV_DONTNEED` only unmaps a part of a huge page. Linux frees that part when it is short of memory.

**Fix.** The promoter remembers its pages, and checks up to 4,096 of them every 0.5 s. It gives `MADV_COLD` to each that is no longer mapped whole, which makes Linux split it.

**Test.** `crates/runtime/tests/huge_pages.rs`. It checks nothing on a kernel that promotes no page.

**Cost.** One system call per check. With swap, the rest of a split page is swapped out earlier.
