# D930: a trial upgrade on a copy of a `tidemark up` directory takes the original's replication slot

**Found by** a test of the operator's procedures. It is a remainder of D612.

**How it showed.** This build started a copy of a directory of 86331099. Its source advanced the original's slot, and the original's source then stopped until `REFRESH`.

**Cause.** That release recorded no location, and `plan_locations` treated such a directory as the original.

**Fix.** Without a recorded location, a directory that was created after one of its sources is a copy. Stopping the sources of every such directory was rejected, because each
ordinary upgrade would then serve stale rows until `RESUME`.

**Cost.** None for an original. This first start does not detect a block-level clone, a copy into an older directory, or any copy on a file system without creation times.

**Test.** `a_directory_without_a_recorded_location_is_a_copy_if_it_is_newer_than_its_source` in `crates/coordinator/src/locations.rs`.
