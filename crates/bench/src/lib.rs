//! Freight change generator and open-loop load driver.
//!
//! This crate is a client over the wire and shares no code with the server. The change stream is a
//! pure function of the seed, so a run records only the commit timestamp of each batch. The verifier
//! replays the stream and recomputes every view at the sampled timestamps.

mod driver;
mod freight;
mod profile;
mod record;
mod replay;
mod report;
mod resources;
mod setup;
mod verify;
mod wire;

pub use driver::{RunOptions, Scenario, run_workload};
pub use profile::{Mix, Profile, ProfileName, WorkloadOptions};
pub use record::RunRecord;
pub use replay::{TableChanges, WorkloadReplay};
pub use report::Report;
pub use resources::{MonitoredProcess, measure_fsync_ms};
pub use setup::install_workload;
pub use wire::{Connection, Target, TextRow};
