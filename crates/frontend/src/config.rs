//! The settings of a frontend.

use std::net::SocketAddr;
use std::path::PathBuf;

/// The settings of a frontend.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "frontend")]
pub struct Config {
    /// The address of the PostgreSQL listener. An address off loopback
    /// requires TLS and a superuser password.
    #[arg(long, default_value = "127.0.0.1:6875")]
    pub sql_listen: SocketAddr,
    /// The PEM certificate chain of the PostgreSQL listener.
    #[arg(long, requires = "sql_tls_key")]
    pub sql_tls_certificate: Option<PathBuf>,
    /// The PEM private key of the PostgreSQL listener.
    #[arg(long, requires = "sql_tls_certificate")]
    pub sql_tls_key: Option<PathBuf>,
    /// A file with the password of the role `postgres`. It applies until ALTER ROLE sets one.
    #[arg(long)]
    pub superuser_password_file: Option<PathBuf>,
    /// The threads that serve short reads. By default there are as many as --threads.
    #[arg(long)]
    pub session_threads: Option<std::num::NonZeroUsize>,
    /// The priority of the threads that serve subscriptions, large queries and handshakes: normal, batch[+NICE] or idle.
    #[arg(long, default_value = "batch+5")]
    pub subscription_priority: tidemark_runtime::ThreadPriority,
    /// The largest number of sessions. Superusers may open 8 more.
    #[arg(long, default_value_t = 20_000)]
    pub max_connections: usize,
    /// The largest SQL string.
    #[arg(long, default_value_t = 8 << 20)]
    pub max_statement_bytes: usize,
    /// The largest input of one COPY, and the largest protocol message. By default only messages are limited, to 256 MiB.
    #[arg(long)]
    pub max_copy_bytes: Option<usize>,
    /// A transaction that writes more than this uses temporary files in the data directory, and commits in chunks.
    #[arg(long, default_value_t = tidemark_protocol::write::DEFAULT_WRITE_BUFFER_BYTES)]
    pub write_buffer_bytes: usize,
    /// The most memory that one query, or the snapshot of one subscription, may use for rows.
    #[arg(long, default_value_t = 1 << 30)]
    pub max_result_bytes: usize,
    /// A larger result or snapshot is computed while it is sent, if its query allows that. A cursor buffers a sixteenth.
    #[arg(long, default_value_t = 4 << 20)]
    pub max_buffered_result_bytes: usize,
    /// The most memory that the rows of all queries, cursors, subscriptions and uncommitted writes may use together.
    #[arg(long, default_value_t = 4 << 30)]
    pub max_memory_bytes: usize,
    /// The limits of the partition cache.
    #[command(flatten)]
    pub cache: tidemark_dataplane::CacheConfig,
}

impl Config {
    /// Returns the size of the pages in which a streamed result or snapshot reads its scan.
    pub(crate) fn get_page_bytes(&self) -> usize {
        (self.max_buffered_result_bytes.min(self.max_result_bytes) / 16).clamp(1, 1 << 20)
    }
}
