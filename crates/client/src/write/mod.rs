//! The client of the [write protocol](tidemark_protocol::write).

mod client;
mod round_trips;
mod route;

pub use client::WriteClient;
