//! Tests of groups over real sockets and directories.

mod cluster;
mod disks;
mod duplicates;
mod floors;
mod leadership;
mod machine;
mod membership;
mod snapshots;
