//! The frontend role: the PostgreSQL wire protocol and sessions.
//!
//! A frontend keeps no durable state. Each connection is one task that owns its session.
//!
//! Invariant: **nothing leaves the frontend ahead of the oracle.** A write is acknowledged, a read
//! answered and a subscription's row or progress marker at `t` delivered only once a timestamp of
//! at least `t` is published. Every later strict read, on any frontend, therefore sees at least `t`.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod activity;
mod config;
mod connection;
mod copy;
mod descriptors;
mod eviction;
mod handle;
mod handshake;
mod introspection;
mod listener;
mod producer;
mod protocol;
mod rewound_catalogs;
mod security;
mod server;
mod session;
mod settings;
mod source_relations;
mod statement;
mod statement_cache;
mod subscribe;
mod template;
mod threads;

pub use config::Config;
pub use eviction::Eviction;
pub use handle::FrontendHandle;
pub use security::tls::load_acceptor;
pub use server::start;
use tidemark_repr::{SqlError, SqlState};

/// Returns the 54000 error for a `subject` that exceeds `limit_name`.
fn build_limit_error(subject: &str, limit_name: &str, limit: usize) -> SqlError {
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, format!("{subject} exceeds {limit_name} ({limit})"))
}

/// Returns the wall-clock time in microseconds since the Unix epoch.
fn read_clock_us() -> i64 {
    tidemark_runtime::process::read_wall_clock().as_micros() as i64
}
