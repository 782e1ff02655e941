//! The removal of a password is durable.

use tokio_postgres::NoTls;

use crate::access::connect_to;
use crate::common::{TestCluster, query_rows, restore_backup};

fn format_url(cluster: &TestCluster, credentials: &str) -> String {
    cluster.get_url(0).replace("postgres@", &format!("{credentials}@"))
}

async fn assert_refused(cluster: &TestCluster, credentials: [&str; 3]) {
    for credentials in credentials {
        let error = tokio_postgres::connect(&format_url(cluster, credentials), NoTls).await.err();
        assert_eq!(
            error.as_ref().and_then(|error| error.code()).map(|code| code.code()),
            Some("28P01"),
            "{credentials}"
        );
    }
}

#[tokio::test]
async fn neither_a_removed_password_nor_the_password_file_admits_a_role_after_a_restart_or_restore() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "initial\n").unwrap();
    let file_flag = format!("--set=frontend.superuser-password-file={}", file.path().display());
    let flags = ["--coordinators=1", "--frontends=1", "--ingest-workers=1", &file_flag];
    let mut cluster = TestCluster::start(&flags);
    let client = connect_to(&format_url(&cluster, "postgres:initial")).await;
    query_rows(&client, "CREATE USER ada PASSWORD 'a'; CREATE USER bob PASSWORD 'b'; CREATE USER eve PASSWORD 'e'")
        .await;
    query_rows(&client, "ALTER ROLE ada PASSWORD NULL; ALTER ROLE bob PASSWORD ''; ALTER ROLE eve SUPERUSER").await;
    query_rows(&client, "ALTER ROLE postgres PASSWORD NULL").await;
    let removed = ["ada:a", "bob:b", "postgres:initial"];
    assert_refused(&cluster, removed).await;
    let restored = TestCluster::start(&flags);
    restore_backup(&cluster, &restored);
    assert_refused(&restored, removed).await;
    connect_to(&format_url(&restored, "eve:e")).await;
    cluster.crash_and_restart();
    assert_refused(&cluster, removed).await;
    let client = connect_to(&format_url(&cluster, "eve:e")).await;
    query_rows(&client, "ALTER ROLE postgres PASSWORD 'later'").await;
    connect_to(&format_url(&cluster, "postgres:later")).await;
}
