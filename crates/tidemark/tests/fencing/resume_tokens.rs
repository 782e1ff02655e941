//! Resume tokens across restarts, restores and rollbacks.

use tokio_postgres::Client;

use crate::common::{TestCluster, query_error, query_integer, query_rows, restore_backup};
use crate::fencing::deployment::Deployment;

/// Subscribes to `items` through the present, after `token` or else with a snapshot. Returns the inserted ids and the
/// last token, or the SQLSTATE.
async fn fetch_changes(client: &Client, token: Option<&str>) -> Result<(Vec<i32>, String), String> {
    let up_to = query_integer(client, "SELECT mz_now()").await + 1;
    let clauses = match token {
        Some(_) => "(RESUME TOKEN, RESUME AFTER = $1)".into(),
        None => format!("(RESUME TOKEN) AS OF {}", up_to - 1),
    };
    let parameters = Vec::from_iter(token.iter().map(|token| token as _));
    let rows = client.query(&format!("SUBSCRIBE items WITH {clauses} UP TO {up_to}"), &parameters).await;
    let rows = rows.map_err(|error| error.code().unwrap().code().to_owned())?;
    let tokens = Vec::from_iter(rows.iter().map(|row| row.get::<_, Option<&str>>("mz_resume_token")));
    assert_eq!(tokens[0], token, "the first progress row has the position at which the subscription starts");
    for (row, token) in rows.iter().zip(&tokens).skip(1) {
        assert_eq!(token.is_some(), row.get::<_, bool>("mz_progressed"));
    }
    Ok((rows.iter().filter_map(|row| row.get("id")).collect(), tokens[tokens.len() - 1].unwrap().into()))
}

async fn insert_and_fetch_token(client: &Client, id: i32) -> String {
    query_rows(client, &format!("INSERT INTO items VALUES ({id})")).await;
    fetch_changes(client, None).await.unwrap().1
}

async fn assert_refused(client: &Client, token: &str) {
    let (state, message) = query_error(client, &format!("SUBSCRIBE items WITH (RESUME AFTER '{token}') UP TO 0")).await;
    assert!(state == "72000" && message.contains("is not a position in the history"), "{state}: {message}");
}

#[tokio::test]
async fn an_original_and_a_restored_deployment_accept_only_their_own_tokens() {
    let (original, restored) = (TestCluster::start_small(), TestCluster::start_small());
    let clients = [original.connect(0).await, restored.connect(0).await];
    query_rows(&clients[0], "CREATE TABLE items (id int PRIMARY KEY) WITH (RETAIN HISTORY FOR '1h')").await;
    restore_backup(&original, &restored);
    let tokens = [insert_and_fetch_token(&clients[0], 1).await, insert_and_fetch_token(&clients[1], 2).await];
    for (index, client) in clients.iter().enumerate() {
        query_rows(client, "INSERT INTO items VALUES (3)").await;
        assert_eq!(fetch_changes(client, Some(&tokens[index])).await.unwrap().0, [3]);
        assert_refused(client, &tokens[1 - index]).await;
    }
    // The statement does not wait for a time in the future.
    assert_refused(&clients[0], &format!("9{}", tokens[0])).await;
    assert_eq!(fetch_changes(&clients[0], Some("17")).await, Err("22023".into()));
    assert_eq!(query_error(&clients[0], "SUBSCRIBE items WITH (RESUME AFTER = NULL)").await.0, "22004");
    for clauses in ["(RESUME AFTER '', SNAPSHOT)", "(RESUME AFTER '') AS OF 1", "(RESUME TOKEN, PROGRESS false)"] {
        let (state, message) = query_error(&clients[0], &format!("SUBSCRIBE items WITH {clauses}")).await;
        assert!(state == "42601" && message.contains("cannot be used with"), "{clauses}: {message}");
    }
}

/// Restarts all nodes. Meanwhile each directory with `target_suffix` becomes a copy of that with `source_suffix`.
async fn restart_with_copies(deployment: &mut Deployment, source_suffix: &str, target_suffix: &str) -> Client {
    deployment.kill_processes("").await;
    for name in deployment.list_nodes("") {
        let source = deployment.get_path(&format!("{name}{source_suffix}"));
        deployment.replace_directory(&format!("{name}{target_suffix}"), &source);
        let flag = name.starts_with("coordinator").then_some("--clock-offset-file=offset");
        deployment.start_process(&name, flag.as_slice()).await;
    }
    deployment.wait_until_all_ready().await;
    deployment.connect("frontend-0").await
}

#[tokio::test]
async fn a_rollback_of_all_directories_invalidates_exactly_the_lost_tokens() {
    let mut deployment = Deployment::start(1, 1).await;
    let client = deployment.connect("frontend-0").await;
    query_rows(&client, "ALTER TABLE items SET (RETAIN HISTORY FOR '1h')").await;
    let kept_token = insert_and_fetch_token(&client, 21).await;
    // With a clock that is behind, both histories continue at the last cut of the copies and use the same timestamps.
    std::fs::write(deployment.get_path("offset"), "-3600000").unwrap();

    let client = restart_with_copies(&mut deployment, "", ".old").await;
    query_rows(&client, "INSERT INTO items VALUES (22)").await;
    let (ids, lost_token) = fetch_changes(&client, Some(&kept_token)).await.unwrap();
    assert_eq!(ids, [22]);
    let lost_timestamp = query_integer(&client, "SELECT mz_now()").await;

    let client = restart_with_copies(&mut deployment, ".old", "").await;
    query_rows(&client, &format!("SELECT count(*) FROM items AS OF {lost_timestamp}")).await;
    query_rows(&client, "INSERT INTO items VALUES (23)").await;
    assert_refused(&client, &lost_token).await;
    assert_eq!(fetch_changes(&client, Some(&kept_token)).await.unwrap().0, [23]);
}

#[tokio::test]
async fn a_lost_timestamp_is_refused_after_a_rollback_of_a_timeline_that_is_ahead() {
    let mut deployment = Deployment::start(1, 1).await;
    query_rows(&deployment.connect("frontend-0").await, "ALTER TABLE items SET (RETAIN HISTORY FOR '1h')").await;
    std::fs::write(deployment.get_path("offset"), "3600000").unwrap();
    let client = restart_with_copies(&mut deployment, "", ".old").await;
    // The clock is corrected, and the timeline stays an hour ahead of it.
    std::fs::write(deployment.get_path("offset"), "0").unwrap();
    let kept_token = insert_and_fetch_token(&client, 21).await;
    let kept_timestamp = query_integer(&client, "SELECT mz_now()").await;

    let client = restart_with_copies(&mut deployment, "", ".old").await;
    query_rows(&client, "INSERT INTO items VALUES (22)").await;
    let lost_timestamp = query_integer(&client, "SELECT mz_now()").await;

    let client = restart_with_copies(&mut deployment, ".old", "").await;
    query_rows(&client, "INSERT INTO items VALUES (23)").await;
    let format_resume =
        |as_of: i64| format!("SUBSCRIBE items WITH (SNAPSHOT = false) AS OF {as_of} UP TO {}", as_of + 2);
    let (state, message) = query_error(&client, &format_resume(lost_timestamp)).await;
    assert!(state == "72000" && message.contains("is ambiguous"), "{state}: {message}");
    query_rows(&client, &format_resume(kept_timestamp)).await;
    let (ids, token) = fetch_changes(&client, Some(&kept_token)).await.unwrap();
    assert_eq!(ids, [23]);
    assert_eq!(fetch_changes(&client, Some(&token)).await.unwrap().0, [0; 0]);
}
