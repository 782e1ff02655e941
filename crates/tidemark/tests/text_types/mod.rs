//! `COPY` input, `json`, `character(n)`, patterns and `pg_type`, compared with PostgreSQL.

mod arrays;
mod catalog;
mod copy;
mod refusals;
mod scripts;

use crate::common::TestCluster;
use tidemark_conformance::ScratchPostgres;
use tokio_postgres::{Client, NoTls};

/// A session of Tidemark and one of PostgreSQL.
struct Servers {
    tidemark: Client,
    postgres: Client,
    _processes: (TestCluster, ScratchPostgres),
}

impl Servers {
    async fn start() -> Self {
        let (cluster, reference) = (TestCluster::start_small(), ScratchPostgres::start().unwrap());
        let (postgres, connection) = tokio_postgres::connect(&reference.get_url(), NoTls).await.unwrap();
        tokio::spawn(connection);
        Self { tidemark: cluster.connect(0).await, postgres, _processes: (cluster, reference) }
    }

    async fn execute_on_both(&self, sql: &str) {
        self.tidemark.batch_execute(sql).await.unwrap();
        self.postgres.batch_execute(sql).await.unwrap();
    }
}
