//! The history checker and the fault harness.
//!
//! This crate is a PostgreSQL client and shares no code with the server. [`workload`] records a
//! [`history`] of concurrent sessions, and [`verify`] compares it with the [`model`].
//! [`harness`] runs that workload on real or simulated processes and injects faults.

pub mod gaps;
pub mod harness;
pub mod history;
pub mod model;
pub mod verify;
pub mod workload;
