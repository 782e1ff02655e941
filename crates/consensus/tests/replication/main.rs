//! Tests of groups over real sockets and directories.

mod blocked_syncs;
mod closed_replicas;
mod cluster;
mod disks;
mod duplicates;
mod floors;
mod leadership;
mod machine;
mod membership;
mod snapshots;
