//! The client of the [write protocol](tidemark_protocol::write).

mod client;
mod round_trips;
mod route;
mod throttle;

pub use client::WriteClient;
