//! Compares Tidemark's answers with those of a real PostgreSQL, as a client over the wire.
//!
//! [`random`] sends seeded random queries and changes to both, and [`tpch`] maintains the TPC-H queries
//! as materialized views. [`scripts`] and [`sqllogictest`] run files. None shares any code with the server.

pub mod mutation;
mod pair;
pub mod postgres;
pub mod random;
pub mod scripts;
pub mod sqllogictest;
pub mod tpch;
mod views;

pub use pair::{Endpoints, Report};
pub use postgres::ScratchPostgres;
