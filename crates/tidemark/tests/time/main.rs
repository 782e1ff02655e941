//! Time: commits that read the clock, the staleness bound, and history across outages.

mod clock_reads;
#[path = "../common/mod.rs"]
mod common;
mod contention;
mod retention;
mod staleness;
