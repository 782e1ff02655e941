//! Time: commits that read the clock, the staleness bound, and history across outages.

mod clock_reads;
mod contention;
mod retention;
mod staleness;
