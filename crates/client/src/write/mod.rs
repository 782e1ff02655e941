//! The client of the [write protocol](tidemark_protocol::write).

mod client;
mod gate;
mod reservation;
mod round_trips;
mod route;
mod staging;

pub use client::WriteClient;
pub use gate::CommitGate;
pub use reservation::ReadReservation;
