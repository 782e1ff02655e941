# D612: a clone takes or drops the slot of its original

**Found by** a test of the operator's procedures.

**How it showed.** A copy of all directories with its own coordinators followed the original's slot. The original's source stopped, and no status or
alert showed that.

**Cause.** Only a restore marked a source as another deployment's.

**Fix.** The catalog stores the `--coordinators` of its leader. A leader that shares no address with them treats all sources as restored, and forgets
the pending drops, before any other change of its term. For data of an earlier release, it compares the registered addresses of the coordinators.
`tidemark status` and the alert `SourceStopped` show stopped sources.

**Cost.** A deployment that moves all coordinators at once cannot be told from a clone, and needs `RESUME`. A clone with the same addresses in another
network is not detected. D930 covers a `tidemark up` directory that this release has never run.

**Test.** `a_clone_of_all_directories_leaves_the_slot_of_the_original` in `crates/tidemark/tests/sources/ownership.rs`. It fails on 86331099.

**Wrong guess.** Addresses alone would have stopped the sources of `tidemark up` at every start, because it chooses new ports. It passes its directory
as the location instead.
