//! A subscriber's rows across several changes of the catalog.

use rand::prelude::*;

use super::commit_sql;
use super::result_copy::{ResultCopy, try_query};
use crate::common::*;

const LOADS: &str = "CREATE TABLE loads (id int PRIMARY KEY, dock int NOT NULL, weight int); \
                     INSERT INTO loads VALUES (1, 7, 10), (2, 7, 20)";

async fn start_with_loads() -> (TestCluster, tokio_postgres::Client) {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    query_rows(&client, LOADS).await;
    (cluster, client)
}

#[tokio::test]
async fn a_renamed_view_delivers_its_later_replacement() {
    let (cluster, client) = start_with_loads().await;
    query_rows(&client, "CREATE SCHEMA reports; CREATE VIEW reports.ids AS SELECT id FROM loads").await;
    let mut copy = ResultCopy::start(&cluster, "postgres", "(SELECT id FROM reports.ids)").await;
    for rename in
        ["VIEW reports.ids RENAME id TO key", "VIEW reports.ids RENAME TO keys", "SCHEMA reports RENAME TO old"]
    {
        query_rows(&client, &format!("ALTER {rename}")).await;
        assert_eq!(copy.fetch_current_rows(&client).await.unwrap(), ["1", "2"]);
    }
    for (condition, expected) in [("id > 1", "2"), ("id < 2", "1")] {
        query_rows(
            &client,
            &format!("CREATE OR REPLACE VIEW old.keys AS SELECT id AS key FROM loads WHERE {condition}"),
        )
        .await;
        assert_eq!(copy.fetch_current_rows(&client).await.unwrap(), [expected]);
    }
}

#[tokio::test]
async fn a_whole_row_does_not_pass_a_rename_that_invalidates_its_statement() {
    let (cluster, client) = start_with_loads().await;
    let mut copy = ResultCopy::start(&cluster, "postgres", "(SELECT to_jsonb(l) FROM loads l WHERE weight > 0)").await;
    query_rows(&client, "ALTER TABLE loads RENAME weight TO weight_kg").await;
    assert_eq!(copy.fetch_current_rows(&client).await.unwrap_err().0, "72000");
}

#[tokio::test]
async fn an_added_column_does_not_replace_its_namesake() {
    let (cluster, client) = start_with_loads().await;
    query_rows(&client, "CREATE TABLE docks (dock int PRIMARY KEY, status text); INSERT INTO docks VALUES (7, 'open')")
        .await;
    let mut copy = ResultCopy::start(&cluster, "postgres", "(SELECT * FROM loads JOIN docks USING (dock))").await;
    query_rows(&client, "ALTER TABLE loads ADD COLUMN status text DEFAULT 'booked'").await;
    query_rows(&client, "ALTER TABLE loads ALTER weight SET NOT NULL").await;
    query_rows(&client, "UPDATE docks SET status = 'closed'").await;
    assert_eq!(copy.fetch_current_rows(&client).await.unwrap(), ["7|1|10|closed", "7|2|20|closed"]);
}

#[tokio::test]
async fn a_resume_passes_definitions_that_have_only_failed() {
    let (cluster, client) = start_with_loads().await;
    let define_rates = async |rate: &str| {
        query_rows(&client, &format!("CREATE OR REPLACE VIEW rates AS SELECT {rate} AS rate FROM loads")).await
    };
    define_rates("100 / weight").await;
    let mut copy = ResultCopy::start(&cluster, "postgres", "rates").await;
    query_rows(&client, "INSERT INTO loads VALUES (3, 7, 0)").await;
    define_rates("200 / weight").await;
    define_rates("400 / nullif(weight, 0)").await;
    copy.resume("rates").await.unwrap();
    assert_eq!(copy.fetch_current_rows(&client).await.unwrap(), ["20", "40", "NULL"]);
    define_rates("400 / (weight - 10)").await;
    define_rates("400 / nullif(weight, 0)").await;
    copy.resume("rates").await.unwrap();
    assert_eq!(copy.fetch_current_rows(&client).await.unwrap(), ["20", "40", "NULL"]);
}

#[tokio::test]
async fn a_key_that_becomes_unique_has_the_state_of_its_rows() {
    let (_cluster, client) = start_with_loads().await;
    query_rows(&client, "INSERT INTO loads VALUES (3, 8, 1), (4, 8, 2), (5, 9, 1), (6, 9, 2)").await;
    let start = commit_sql(&client, "CREATE VIEW weights AS SELECT dock, weight FROM loads").await;
    let query =
        "SELECT dock, CASE dock WHEN 7 THEN min(weight) ELSE 5 END AS weight FROM loads WHERE dock < 9 GROUP BY dock";
    let time = commit_sql(&client, &format!("CREATE OR REPLACE VIEW weights AS {query}")).await;
    let sql = format!(
        "SUBSCRIBE weights ENVELOPE UPSERT (KEY (dock)) WITH (SNAPSHOT = false) AS OF {start} UP TO {time} + 1"
    );
    let expected = ["upsert|7|10", "upsert|8|5", "delete|9|NULL"].map(|change| format!("{time}|{change}"));
    assert_eq!(query_rows(&client, &sql).await, expected);
}

#[tokio::test]
async fn a_subscriber_without_inputs_or_progress_receives_a_replacement() {
    let cluster = TestCluster::start_small();
    let (client, subscriber) = (cluster.connect(0).await, cluster.connect(0).await);
    query_rows(&client, "CREATE VIEW version AS SELECT 1 AS number").await;
    query_rows(&subscriber, "BEGIN; DECLARE changes CURSOR FOR SUBSCRIBE version; FETCH 1 changes").await;
    assert!(query_rows(&subscriber, "FETCH 1 changes WITH (timeout = '100ms')").await.is_empty());
    let time = commit_sql(&client, "CREATE OR REPLACE VIEW version AS SELECT 2 AS number").await;
    let mut changes = query_rows(&subscriber, "FETCH 2 changes WITH (timeout = '30s')").await;
    changes.sort();
    assert_eq!(changes, [format!("{time}|-1|1"), format!("{time}|1|2")]);
}

#[tokio::test]
async fn the_first_progress_row_of_a_resume_does_not_precede_the_last_one() {
    let (_cluster, client) = start_with_loads().await;
    let time = commit_sql(&client, "INSERT INTO loads VALUES (3, 7, 30)").await;
    let sql = format!("SUBSCRIBE loads WITH (SNAPSHOT = false, PROGRESS) AS OF {time} UP TO {time} + 50");
    assert_eq!(query_rows(&client, &sql).await[0], format!("{}|t|NULL|NULL|NULL|NULL", time + 1));
}

#[tokio::test]
async fn a_subscriber_follows_a_swap_to_an_equal_view() {
    let (cluster, client) = start_with_loads().await;
    let create_schema = |name| format!("CREATE SCHEMA {name}; CREATE VIEW {name}.ids AS SELECT id FROM loads");
    query_rows(&client, &format!("{}; {}", create_schema("live"), create_schema("next"))).await;
    let mut copy = ResultCopy::start(&cluster, "postgres", "live.ids").await;
    for sql in ["ALTER SCHEMA live SWAP WITH next", "DROP SCHEMA next CASCADE", "INSERT INTO loads VALUES (3, 7, 30)"] {
        query_rows(&client, sql).await;
    }
    assert_eq!(copy.fetch_current_rows(&client).await.unwrap(), ["1", "2", "3"]);
}

#[tokio::test]
async fn a_token_resumes_with_the_names_of_its_time() {
    let (cluster, client) = start_with_loads().await;
    let mut copy = ResultCopy::start(&cluster, "postgres", "(SELECT id FROM loads WHERE weight > 0)").await;
    let token = copy.token.clone();
    let time = commit_sql(&client, "INSERT INTO loads VALUES (3, 7, 30)").await;
    query_rows(&client, "ALTER TABLE loads RENAME weight TO weight_kg; ALTER TABLE loads RENAME TO freight").await;
    copy.resume("(SELECT id FROM loads WHERE weight > 0)").await.unwrap();
    assert_eq!(copy.fetch_current_rows(&client).await.unwrap(), ["1", "2", "3"]);
    let sql = format!("SUBSCRIBE loads WITH (RESUME AFTER = $1) UP TO {time} + 1");
    assert_eq!(client.query_one(&sql, &[&token]).await.unwrap().get::<_, i32>("weight"), 30);
    assert_eq!(query_error(&client, &format!("SUBSCRIBE missing WITH (RESUME AFTER = '{token}')")).await.0, "42P01");
}

/// A plain view with the subscriber's query follows renames as the subscriber must.
#[tokio::test]
async fn after_random_ddl_a_subscriber_equals_its_query_or_has_ended() {
    const QUERIES: [&str; 6] = [
        "SELECT * FROM plain",
        "SELECT DISTINCT dock FROM stored",
        "SELECT id FROM items WHERE 5 NOT IN (SELECT dock FROM items)",
        "SELECT * FROM items JOIN stored USING (dock)",
        "SELECT to_jsonb(items) FROM items WHERE dock > 0",
        "SELECT dock FROM items UNION ALL SELECT id FROM plain",
    ];
    let cluster = TestCluster::start_small();
    let (client, mut compared_count) = (cluster.connect(0).await, 0);
    for seed in 0..6 {
        let mut random = StdRng::seed_from_u64(seed);
        let setup = "DROP SCHEMA public CASCADE; CREATE SCHEMA public; \
            CREATE TABLE items (id int PRIMARY KEY, dock int NOT NULL, weight int); INSERT INTO items VALUES (0, 1, 1); \
            CREATE VIEW plain AS SELECT id FROM items; \
            CREATE MATERIALIZED VIEW stored AS SELECT dock, count(*) FROM items GROUP BY dock";
        query_rows(&client, setup).await;
        let mut copies = Vec::new();
        for (index, query) in QUERIES.iter().enumerate() {
            query_rows(&client, &format!("CREATE VIEW expected_{index} AS {query}")).await;
            copies.push(Some(ResultCopy::start(&cluster, "postgres", &format!("({query})")).await));
        }
        let (mut names, mut history) = (["items", "plain", "stored", "dock"].map(String::from), Vec::new());
        for step in 1..12 {
            let [items, plain, stored, dock] = names.clone();
            let mut rename_to = |index: usize| {
                names[index] = format!("name_{step}");
                names[index].clone()
            };
            let ddl = match random.random_range(0..9) {
                0 => format!("ALTER TABLE {items} RENAME TO {}", rename_to(0)),
                1 => format!("ALTER VIEW {plain} RENAME TO {}", rename_to(1)),
                2 => format!("ALTER MATERIALIZED VIEW {stored} RENAME TO {}", rename_to(2)),
                3 => format!("ALTER TABLE {items} RENAME {dock} TO {}", rename_to(3)),
                4 => format!("ALTER TABLE {items} ADD COLUMN IF NOT EXISTS count bigint DEFAULT 0"),
                5 => format!("ALTER TABLE {items} ALTER {dock} DROP NOT NULL"),
                6 => format!("ALTER TABLE {items} ALTER weight SET NOT NULL"),
                7 => format!("CREATE OR REPLACE VIEW {plain} AS SELECT id FROM {items} WHERE id % {step} = 0"),
                _ => format!(
                    "CREATE OR REPLACE MATERIALIZED VIEW {stored} AS \
                     SELECT {dock} AS dock, count(*) FROM {items} GROUP BY {dock}, id % {step}"
                ),
            };
            query_rows(&client, &ddl).await;
            history.push(ddl);
            let insert = |dock| format!("INSERT INTO {} VALUES ({step}, {dock}, 1)", names[0]);
            if try_query(&client, &insert("NULL")).await.is_err() {
                query_rows(&client, &insert("1")).await;
            }
            for (index, slot) in copies.iter_mut().enumerate() {
                let Some(copy) = slot else { continue };
                match copy.fetch_current_rows(&client).await {
                    Ok(rows) => {
                        let mut expected = query_rows(&client, &format!("TABLE expected_{index}")).await;
                        expected.sort();
                        assert_eq!(rows, expected, "{} after {history:#?}", QUERIES[index]);
                        compared_count += 1;
                    }
                    Err((state, message)) => {
                        assert_eq!(state, "72000", "{}: {message} after {history:#?}", QUERIES[index]);
                        *slot = None;
                    }
                }
            }
        }
    }
    assert!(compared_count > 250, "only {compared_count} results were compared");
}

#[tokio::test]
async fn a_renamed_result_column_is_not_replaced_by_a_column_with_its_former_name() {
    let (cluster, client) = start_with_loads().await;
    query_rows(&client, "CREATE VIEW board AS SELECT id, weight FROM loads").await;
    let mut copy = ResultCopy::start(&cluster, "postgres", "board").await;
    query_rows(&client, "ALTER VIEW board RENAME weight TO net").await;
    query_rows(
        &client,
        "CREATE OR REPLACE VIEW board AS SELECT id, weight AS net, 0 AS weight FROM loads WHERE id > 1",
    )
    .await;
    assert_eq!(copy.fetch_current_rows(&client).await.unwrap(), ["2|20"]);
}

#[tokio::test]
async fn a_subscriber_ends_at_a_swap_of_the_later_name_of_its_view() {
    let (cluster, client) = start_with_loads().await;
    query_rows(
        &client,
        "CREATE VIEW board AS SELECT id FROM loads; CREATE VIEW staged AS SELECT dock AS id FROM loads",
    )
    .await;
    let mut copy = ResultCopy::start(&cluster, "postgres", "board").await;
    query_rows(&client, "ALTER VIEW board RENAME TO dock_board").await;
    assert_eq!(copy.fetch_current_rows(&client).await.unwrap(), ["1", "2"]);
    query_rows(&client, "ALTER VIEW dock_board RENAME TO retired; ALTER VIEW staged RENAME TO dock_board").await;
    assert_eq!(copy.fetch_current_rows(&client).await.unwrap_err().0, "72000");
    copy.resume("dock_board").await.unwrap();
    assert_eq!(copy.fetch_current_rows(&client).await.unwrap(), ["7", "7"]);
}

#[tokio::test]
async fn a_natural_join_does_not_pass_a_rename_that_invalidates_its_statement() {
    let (cluster, client) = start_with_loads().await;
    query_rows(&client, "CREATE TABLE invoices AS SELECT 1 AS id, 8 AS dock").await;
    let mut copy =
        ResultCopy::start(&cluster, "postgres", "(SELECT loads.dock FROM loads NATURAL JOIN invoices)").await;
    query_rows(&client, "ALTER TABLE loads RENAME dock TO gate").await;
    assert_eq!(copy.fetch_current_rows(&client).await.unwrap_err().0, "72000");
}
