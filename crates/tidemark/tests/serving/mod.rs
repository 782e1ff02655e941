//! The read path: prefetches, serving copies and keyed subscriptions.

mod batches;
mod copies;
mod copy_subscriptions;
mod keyed_subscriptions;
mod repeated_lookups;
mod unprepared_reads;

use crate::common::TestCluster;

/// Starts one node of each required role with `flags`. The frontend's cache is off, so that every read needs a worker.
fn start_without_cache(flags: &[&str]) -> TestCluster {
    let topology =
        ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"];
    TestCluster::start(&[&topology, flags, &["--set=frontend.cache-bytes=0"]].concat())
}
