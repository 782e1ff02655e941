//! 86331099 keeps no dropped inputs, so its data directory can have former definitions that no worker can compute.
//!
//! `fixtures/format-3-dropped-inputs/generate.py` wrote such a directory with that build.

use tokio_postgres::Client;

use crate::common::{TestCluster, query_error, query_rows, wait_until_rows};
use crate::disk_format::format_1::{TOPOLOGY, extract_archive_directory};

/// Returns a time at which the view `name` had the definition at `index`.
fn find_timestamp(name: &str, index: usize) -> &'static str {
    let mut lines = include_str!("../fixtures/format-3-dropped-inputs/timestamps.tsv").lines();
    lines.find_map(|line| line.strip_prefix(&format!("{name}\t{index}\t"))).expect("the fixture has the definition")
}

/// Opens the fixture, and waits until the archives of `split`, `unsplit` and their dependents have passed all replacements.
async fn start_upgraded_cluster() -> (TestCluster, Client) {
    let directory = extract_archive_directory("../format-3-dropped-inputs/files.tar.gz", "data");
    let cluster = TestCluster::start_in(directory, &TOPOLOGY);
    let client = cluster.connect(0).await;
    let last_timestamp = find_timestamp("split_twice", 2);
    let sql =
        format!("SELECT count(*) FROM tidemark.archives WHERE name NOT LIKE '%twice%' AND upper > {last_timestamp}");
    wait_until_rows(&client, &sql, &["4"]).await;
    (cluster, client)
}

#[tokio::test]
async fn only_the_times_of_a_definition_without_its_input_are_lost() {
    let (_cluster, client) = start_upgraded_cluster().await;
    for (name, definition_count) in [("unsplit", 3), ("split", 2)] {
        for relation in [name.to_string(), format!("{name}_dependent")] {
            assert_eq!(query_rows(&client, &format!("TABLE {relation}")).await, [format!("1|{definition_count}")]);
            for index in 0..definition_count {
                let sql = format!("TABLE {relation} AS OF {}", find_timestamp(name, index));
                if index == definition_count - 2 {
                    assert_eq!(query_error(&client, &sql).await.0, "72000", "{sql}");
                } else {
                    assert_eq!(query_rows(&client, &sql).await, [format!("1|{}", index + 1)], "{sql}");
                }
            }
        }
    }
}

/// The expected failure of C1406.
#[tokio::test]
async fn a_split_generation_keeps_a_later_one_without_its_input() {
    let (_cluster, client) = start_upgraded_cluster().await;
    query_rows(&client, "SET statement_timeout = '3s'").await;
    let sql = format!("TABLE split_twice AS OF {}", find_timestamp("split_twice", 1));
    assert_eq!(query_error(&client, &sql).await.0, "57014");
}
