//! Resumes across DDL that gives a statement or a view other inputs.

use crate::history::*;

/// A resume of a one-row view needs this long only if replays wait for each other. Its hold lasts 60 s.
const STALL_TIMEOUT_SETTING: &str = "SET statement_timeout = '20s'";

/// Subscribes to `name` until its hold is stored, and returns a position.
async fn subscribe_briefly(client: &Client, name: &str) -> i64 {
    let timestamp = query_integer(client, "SELECT mz_now()").await;
    query_rows(client, &format!("SUBSCRIBE {name} WITH (PROGRESS) AS OF {timestamp} UP TO {}", timestamp + 1)).await;
    timestamp
}

/// Returns the sorted changes of `name` after `position`, without their timestamps.
async fn fetch_changes(client: &Client, name: &str, position: i64) -> Vec<String> {
    let upper = query_integer(client, "SELECT mz_now()").await + 1;
    let rows =
        query_rows(client, &format!("SUBSCRIBE {name} WITH (SNAPSHOT = false) AS OF {position} UP TO {upper}")).await;
    let mut changes = Vec::from_iter(rows.iter().map(|row| row.split_once('|').unwrap().1.to_owned()));
    changes.sort();
    changes
}

#[tokio::test]
async fn a_position_outlives_the_default_history_of_the_inputs_that_ddl_adds() {
    let (_cluster, client) = start_cluster(1, &[]).await;
    let tables = [("scans", 1), ("loads", 2), ("trips", 3), ("live.docks", 1), ("next.docks", 2), ("clock", 0)];
    let tables = tables.map(|(name, id)| format!("CREATE TABLE {name} AS SELECT {id} AS id;")).concat();
    query_rows(&client, &format!("CREATE SCHEMA live; CREATE SCHEMA next; {tables} CREATE VIEW events AS TABLE scans"))
        .await;
    let positions = [subscribe_briefly(&client, "events").await, subscribe_briefly(&client, "live.docks").await];
    for change in [
        "CREATE OR REPLACE VIEW events AS TABLE loads; ALTER SCHEMA live SWAP WITH next",
        "CREATE OR REPLACE VIEW events AS TABLE trips",
    ] {
        let timestamp = commit_statement(&client, change).await;
        wait_until_compacted(&client, "clock", timestamp + 500).await;
    }
    assert_eq!(fetch_changes(&client, "events", positions[0]).await, ["-1|1", "-1|2", "1|2", "1|3"]);
    assert_eq!(fetch_changes(&client, "live.docks", positions[1]).await, ["-1|1", "1|2"]);
}

#[tokio::test]
async fn views_that_have_reversed_their_dependency_replay_each_other() {
    let (cluster, client) = start_cluster(1, &["--restart-delay=100ms", "--set=compute.rebuild-lookback=100ms"]).await;
    query_rows(&client, "CREATE TABLE scans AS SELECT 10 AS weight").await;
    let define_view = |name: &str, addend: i32, input: &str| {
        format!("CREATE OR REPLACE MATERIALIZED VIEW {name} AS SELECT weight + {addend} AS weight FROM {input};")
    };
    query_rows(&client, &(define_view("details", 0, "scans") + &define_view("totals", 1, "details"))).await;
    let position = subscribe_briefly(&client, "totals").await;
    query_rows(&client, &(define_view("totals", 2, "scans") + &define_view("details", 3, "totals"))).await;
    wait_for_metric(&cluster, "compute-0", "tidemark_compute_views", |view_count| view_count == 2.0).await;
    cluster.get_node("compute-0").send_signal(libc::SIGKILL);
    assert_eq!(fetch_changes(&client, "totals", position).await, ["-1|11", "1|12"]);
}

#[tokio::test]
async fn repeated_reversals_of_a_dependency_are_replayed_without_a_stall() {
    let (cluster, client) = start_cluster(1, &["--restart-delay=100ms", "--set=compute.rebuild-lookback=100ms"]).await;
    query_rows(&client, "CREATE TABLE scans AS SELECT 10 AS weight").await;
    let define_views = |[first, second]: [&str; 2], addend: usize| {
        format!(
            "CREATE OR REPLACE MATERIALIZED VIEW {first} AS SELECT weight + {addend} AS weight FROM scans;
            CREATE OR REPLACE MATERIALIZED VIEW {second} AS SELECT weight + {addend} AS weight FROM {first}"
        )
    };
    query_rows(&client, &define_views(["details", "totals"], 0)).await;
    let position = subscribe_briefly(&client, "totals").await;
    let (mut expected, mut weight) = (Vec::new(), 10);
    for index in 1..=12 {
        let (names, factor) = if index % 2 == 0 { (["details", "totals"], 2) } else { (["totals", "details"], 1) };
        query_rows(&client, &define_views(names, index)).await;
        expected.push(format!("-1|{}", std::mem::replace(&mut weight, 10 + factor * index)));
        expected.push(format!("1|{weight}"));
        // One preemption can pass over switches that are nearer to each other.
        tokio::time::sleep(std::time::Duration::from_millis(1200)).await;
    }
    expected.sort();
    wait_for_metric(&cluster, "compute-0", "tidemark_compute_views", |view_count| view_count == 2.0).await;
    cluster.get_node("compute-0").send_signal(libc::SIGKILL);
    query_rows(&client, STALL_TIMEOUT_SETTING).await;
    assert_eq!(fetch_changes(&client, "totals", position).await, expected);
}

#[tokio::test]
async fn many_views_that_have_moved_to_an_intermediate_view_are_replayed_without_a_stall() {
    let topology =
        ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"];
    let cluster = TestCluster::start(
        &[&topology[..], &["--restart-delay=100ms", "--set=compute.rebuild-lookback=100ms"]].concat(),
    );
    let client = connect_client(&cluster).await;
    let schema = "CREATE TABLE scans AS SELECT 10 AS weight; CREATE MATERIALIZED VIEW base AS TABLE scans;
        CREATE MATERIALIZED VIEW staging AS TABLE base";
    query_rows(&client, schema).await;
    let names = Vec::from_iter((0..24).map(|index| format!("report_{index}")));
    let define_views = |query: &str| {
        String::from_iter(names.iter().map(|name| format!("CREATE OR REPLACE MATERIALIZED VIEW {name} AS {query};")))
    };
    query_rows(&client, &define_views("TABLE scans")).await;
    let mut positions = Vec::new();
    for name in &names {
        positions.push(subscribe_briefly(&client, name).await);
    }
    query_rows(&client, &define_views("SELECT weight + 1 AS weight FROM staging")).await;
    wait_for_metric(&cluster, "compute-0", "tidemark_compute_views", |view_count| view_count == 26.0).await;
    cluster.get_node("compute-0").send_signal(libc::SIGKILL);
    query_rows(&client, STALL_TIMEOUT_SETTING).await;
    for (name, position) in names.iter().zip(positions) {
        assert_eq!(fetch_changes(&client, name, position).await, ["-1|10", "1|11"]);
    }
}

#[tokio::test]
async fn replays_through_the_former_generations_of_their_inputs_do_not_stall() {
    // Each entry is a view, followed by its inputs.
    const DEFINITIONS: &str = "v0 b, v1 v0, v4 v0 b, v6 v4, v7 v4, v8 v6, v9 b, v11 v6, v12 v11, v14 v12";
    const REPLACEMENTS: &str = "v12 v9, v8 a, v6 v14, v0 v11, v0 v9, v6 v7, v4 v12 v8, v11 v14, v6 v12, v7 v14, \
        v11 a, v8 v1, v4 a v0, v8 b";
    const SUBSCRIBED_VIEWS: [&str; 5] = ["v0", "v1", "v4", "v8", "v11"];
    let topology =
        ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"];
    let settings =
        ["--restart-delay=100ms", "--set=compute.rebuild-lookback=100ms", "--set=coordinator.default-history=60s"];
    let cluster = TestCluster::start(&[&topology[..], &settings].concat());
    let client = connect_client(&cluster).await;
    let define_view = async |definition: &str, addend: usize| {
        let (name, inputs) = definition.split_once(' ').unwrap();
        let kind = if ["v7", "v12", "v14"].contains(&name) { "VIEW" } else { "MATERIALIZED VIEW" };
        let options = if name == "v1" { "WITH (RETAIN HISTORY FOR '1h')" } else { "" };
        let inputs = inputs.replace(' ', " UNION ALL TABLE ");
        let query = format!("SELECT (sum(weight) + {addend})::bigint AS weight FROM (TABLE {inputs}) inputs");
        query_rows(&client, &format!("CREATE OR REPLACE {kind} {name} {options} AS {query}")).await;
    };
    query_rows(&client, "CREATE TABLE a AS SELECT 0::bigint AS weight; CREATE TABLE b AS TABLE a").await;
    for definition in DEFINITIONS.split(", ") {
        define_view(definition, 0).await;
    }
    query_rows(&client, "TABLE v14 UNION TABLE v8 UNION TABLE v9 UNION TABLE v1").await;
    let mut positions = Vec::new();
    for name in SUBSCRIBED_VIEWS {
        positions.push(subscribe_briefly(&client, name).await);
    }
    for (index, definition) in REPLACEMENTS.split(", ").enumerate() {
        define_view(definition, index + 1).await;
        query_rows(&client, &format!("UPDATE {} SET weight = weight + 1", ["a", "b"][index % 2])).await;
    }
    let fetch_all_changes = async || {
        let views = SUBSCRIBED_VIEWS.iter().zip(&positions);
        futures::future::join_all(views.map(|(name, position)| fetch_changes(&client, name, *position))).await
    };
    let expected = fetch_all_changes().await;
    assert!(expected.iter().all(|changes| !changes.is_empty()), "{expected:?}");
    cluster.get_node("compute-0").send_signal(libc::SIGKILL);
    query_rows(&client, "SET statement_timeout = '45s'").await;
    assert_eq!(fetch_all_changes().await, expected);
}

/// Replaces a chain of split views from the last to the first, kills their worker, and resumes from before that.
async fn check_resume_through_replaced_chain(resumes_before_kill: bool) {
    const VIEW_COUNT: usize = 12;
    let topology =
        ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"];
    let settings =
        ["--restart-delay=100ms", "--set=compute.rebuild-lookback=100ms", "--set=coordinator.default-history=60s"];
    let cluster = TestCluster::start(&[&topology[..], &settings].concat());
    let client = connect_client(&cluster).await;
    let define_view = async |index: usize, addend: i32| {
        let query = format!("SELECT weight + {addend} AS weight FROM v{}", index - 1);
        query_rows(&client, &format!("CREATE OR REPLACE MATERIALIZED VIEW v{index} WITH (PARTITIONS = 2) AS {query}"))
            .await;
    };
    query_rows(&client, "CREATE TABLE v0 AS SELECT 0 AS weight").await;
    for index in 1..=VIEW_COUNT {
        define_view(index, 0).await;
    }
    // The hold of this archive keeps the former generations.
    let last_view = format!("v{VIEW_COUNT}");
    let retained_view = format!("CREATE MATERIALIZED VIEW report WITH (RETAIN HISTORY FOR '1h') AS TABLE {last_view}");
    query_rows(&client, &retained_view).await;
    query_rows(&client, "TABLE report").await;
    let position = subscribe_briefly(&client, &last_view).await;
    for index in (1..=VIEW_COUNT).rev() {
        define_view(index, 1).await;
    }
    let mut expected =
        Vec::from_iter((0..VIEW_COUNT).flat_map(|weight| [format!("-1|{weight}"), format!("1|{}", weight + 1)]));
    expected.sort();
    if resumes_before_kill {
        assert_eq!(fetch_changes(&client, &last_view, position).await, expected);
    }
    cluster.get_node("compute-0").send_signal(libc::SIGKILL);
    query_rows(&client, "SET statement_timeout = '35s'").await;
    assert_eq!(fetch_changes(&client, &last_view, position).await, expected);
}

/// Each former generation ends before that of its input, so its hydration needs a replay of that one.
#[tokio::test]
async fn a_replay_does_not_wait_for_the_hydration_that_needs_it() {
    check_resume_through_replaced_chain(false).await;
}

/// The former generations are rebuilt at the time of the first resume. Each replay then has a snapshot at once, and stalls
/// where its input is replaced.
#[tokio::test]
async fn small_replays_that_stall_leave_the_slots_to_their_inputs() {
    check_resume_through_replaced_chain(true).await;
}

#[tokio::test]
async fn a_position_outlives_the_default_history_of_an_input_between_two_quick_replacements() {
    let (_cluster, client) = start_cluster(1, &[]).await;
    query_rows(&client, "CREATE TABLE scans AS SELECT 1 AS id; CREATE TABLE clock (id int)").await;
    let (mut positions, mut last_timestamp) = (Vec::new(), 0);
    for index in 0..4 {
        let schema =
            format!("CREATE TABLE staged_{index} AS SELECT 2 AS id; CREATE VIEW report_{index} AS TABLE scans");
        query_rows(&client, &schema).await;
        positions.push(subscribe_briefly(&client, &format!("report_{index}")).await);
        for input in [&format!("staged_{index}"), "scans"] {
            let replacement = format!("CREATE OR REPLACE VIEW report_{index} AS TABLE {input}");
            last_timestamp = commit_statement(&client, &replacement).await;
        }
    }
    wait_until_compacted(&client, "clock", last_timestamp + 500).await;
    for (index, position) in positions.into_iter().enumerate() {
        assert_eq!(fetch_changes(&client, &format!("report_{index}"), position).await, ["-1|1", "-1|2", "1|1", "1|2"]);
    }
}
