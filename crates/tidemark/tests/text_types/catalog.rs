//! What the catalog says about types and collations.

use futures::TryStreamExt;

use crate::common::{TestCluster, query_error, query_rows};
use crate::text_types::Servers;

#[tokio::test]
async fn every_row_of_pg_type_equals_that_of_postgres() {
    let servers = Servers::start().await;
    let oids = query_rows(&servers.tidemark, "SELECT oid FROM pg_type").await;
    assert!(oids.len() > 50);
    let names =
        query_rows(&servers.tidemark, "SELECT attname FROM pg_attribute WHERE attrelid = 'pg_type'::regclass").await;
    let columns = names.join(", ");
    for oid in oids {
        let query = format!(
            "SELECT {columns}, typinput::oid, typoutput::oid, typreceive::oid, typsend::oid FROM pg_type WHERE oid = {oid}"
        );
        assert_eq!(query_rows(&servers.tidemark, &query).await, query_rows(&servers.postgres, &query).await);
    }
}

#[tokio::test]
async fn a_collation_is_refused_where_it_would_change_the_result() {
    let cluster = TestCluster::start_small();
    let client = cluster.connect(0).await;
    for expression in [r#"upper('é' COLLATE "C")"#, r#"'é' COLLATE "C" ILIKE 'É'"#, r#"'é' ~ '\w' COLLATE "POSIX""#]
    {
        assert_eq!(query_error(&client, &format!("SELECT {expression}")).await.0, "0A000");
    }
    let query = r#"SELECT (upper('é') COLLATE "C"), 'a' COLLATE "C" < upper('b'), 'é' ~ '\w' COLLATE "default""#;
    assert_eq!(query_rows(&client, query).await, ["É|f|t"]);
}

#[tokio::test]
async fn an_object_is_a_name_in_the_text_format_and_an_oid_in_the_binary_format() {
    let servers = Servers::start().await;
    for format in ["text", "binary"] {
        let query = "SELECT 'int4in'::regproc, NULL::regclass, ARRAY['pg_catalog'::regnamespace, NULL]";
        assert_same_copy_output(&servers, query, format).await;
    }
}

#[tokio::test]
async fn a_binary_record_has_the_types_of_its_fields() {
    let servers = Servers::start().await;
    let query = "SELECT ROW(1::int2, 2, 3::int8, ARRAY[4], 'a'::varchar, 'b'::name, 'c'::text, ROW(5))";
    assert_same_copy_output(&servers, query, "binary").await;
}

async fn assert_same_copy_output(servers: &Servers, query: &str, format: &str) {
    let mut outputs = Vec::new();
    for client in [&servers.tidemark, &servers.postgres] {
        let stream = client.copy_out(&format!("COPY ({query}) TO STDOUT (FORMAT {format})")).await.unwrap();
        outputs.push(stream.try_collect::<Vec<_>>().await.unwrap().concat().escape_ascii().to_string());
    }
    assert_eq!(outputs[0], outputs[1]);
}

#[tokio::test]
async fn a_regclass_parameter_accepts_an_oid() {
    let servers = Servers::start().await;
    for value in ["'0'", "'pg_type'", "'4000000000'", "'-'", "NULL"] {
        let sql = format!("PREPARE p AS SELECT $1::regclass::text, $1::regclass; EXECUTE p ({value}); DEALLOCATE p");
        assert_eq!(query_rows(&servers.tidemark, &sql).await, query_rows(&servers.postgres, &sql).await, "{value}");
    }
    let oid = query_rows(&servers.tidemark, "SELECT 'pg_type'::regclass::oid").await.remove(0);
    let row = servers.tidemark.query_one("SELECT $1::regclass::text", &[&oid]).await.unwrap();
    assert_eq!(row.get::<_, &str>(0), "pg_type");
}
