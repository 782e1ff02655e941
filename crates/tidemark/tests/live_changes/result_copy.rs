//! A client that keeps a copy of a subscription's result, and its last resume token.

use std::collections::BTreeMap;

use tokio_postgres::Client;

use crate::common::{TestCluster, format_rows, query_integer, query_rows};

/// The SQLSTATE and the message.
pub type Failure = (String, String);

pub struct ResultCopy {
    client: Client,
    counts: BTreeMap<String, i64>,
    pub token: String,
}

/// Returns the rows of `sql`.
pub async fn try_query(client: &Client, sql: &str) -> Result<Vec<String>, Failure> {
    client.simple_query(sql).await.map(|messages| format_rows(&messages)).map_err(|error| {
        let error = error.as_db_error().unwrap_or_else(|| panic!("{sql}: {error}"));
        (error.code().code().to_owned(), error.message().to_owned())
    })
}

pub async fn connect_with_role(cluster: &TestCluster, role: &str) -> Client {
    let client = cluster.connect(0).await;
    query_rows(&client, &format!("SET ROLE {role}")).await;
    client
}

impl ResultCopy {
    /// Subscribes to `target` as `role`, and receives the snapshot.
    pub async fn start(cluster: &TestCluster, role: &str, target: &str) -> Self {
        let client = connect_with_role(cluster, role).await;
        query_rows(&client, &format!("BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE {target} WITH (RESUME TOKEN)")).await;
        let mut copy = Self { client, counts: BTreeMap::new(), token: String::new() };
        copy.fetch_current_rows(&cluster.connect(0).await).await.unwrap();
        copy
    }

    /// Replaces the subscription with one to `target` from the last token.
    pub async fn resume(&mut self, target: &str) -> Result<(), Failure> {
        let statement = format!("SUBSCRIBE {target} WITH (RESUME TOKEN, RESUME AFTER = '{}')", self.token);
        query_rows(&self.client, "ROLLBACK").await;
        try_query(&self.client, &format!("BEGIN; DECLARE changes CURSOR FOR {statement}")).await.map(drop)
    }

    /// Applies one row, and returns its time if it is a progress row.
    pub async fn fetch_row(&mut self) -> Result<Option<i64>, Failure> {
        let row = try_query(&self.client, "FETCH 1 changes").await?.remove(0);
        let [time, is_progress, token, diff, values] = Vec::from_iter(row.splitn(5, '|'))[..] else { panic!("{row}") };
        if is_progress == "t" {
            self.token = token.to_owned();
            return Ok(Some(time.parse().unwrap()));
        }
        *self.counts.entry(values.to_owned()).or_default() += diff.parse::<i64>().unwrap();
        Ok(None)
    }

    /// Applies the changes through the present time of `observer`, and returns the sorted rows.
    pub async fn fetch_current_rows(&mut self, observer: &Client) -> Result<Vec<String>, Failure> {
        let timestamp = query_integer(observer, "SELECT mz_now()").await;
        while self.fetch_row().await? <= Some(timestamp) {}
        Ok(self.list_rows())
    }

    pub fn list_rows(&self) -> Vec<String> {
        let repeat_row = |(row, count): (&String, &i64)| {
            vec![row.clone(); usize::try_from(*count).unwrap_or_else(|_| panic!("{row} has the multiplicity {count}"))]
        };
        self.counts.iter().flat_map(repeat_row).collect()
    }
}
