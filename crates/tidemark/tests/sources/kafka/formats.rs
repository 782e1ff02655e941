//! JSON records, envelopes and compression.

use rdkafka::ClientConfig;
use rdkafka::mocking::MockCluster;
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};
use serde_json::{Value, json};

use super::*;

const LIST_ERRORS: &str = "SELECT error FROM tidemark.source_errors ORDER BY \"offset\"";

#[tokio::test]
async fn values_keep_their_digits_and_undecodable_records_are_listed() {
    let fixture = Fixture::start(1).await;
    let record = r#"{"ID": 9007199254740993, "weight": 0.12345678901234567890, "at": "2026-03-01T12:00:00+02:00",
        "note": "a\"\u00e9", "tags": [1, null], "extra": {"b": [1]}, "ignored": 1}"#;
    [record, r#"{"id": "2", "note": 5, "extra": "x"}"#]
        .into_iter()
        .for_each(|value| fixture.broker.append_record(0, "", value));
    let failures: [(&[u8], _); 9] = [
        (b"{\"id\": 1", "EOF"),
        (b"{\"id\": 1} x", "trailing"),
        (b"[1]", "expected a JSON object"),
        (b"\xff", "UTF8"),
        (b"null", "has no value"),
        (br#"{"id": 1.5}"#, "column \"id\": invalid input"),
        (br#"{"note": "a"}"#, "column \"id\": the value is missing"),
        (br#"{"id": 1, "note": "\u0000"}"#, "0x00"),
        (br#"{"id": 1, "at": 20260301}"#, "a unit"),
    ];
    failures
        .iter()
        .for_each(|(value, _)| fixture.broker.topic.lock().append_entry(0, EntryKind::Plain, Some(b"k"), Some(value)));
    fixture
        .create_source("id bigint NOT NULL, weight numeric, at timestamptz, note text, tags int[], extra jsonb", "NONE")
        .await;
    let expected = [
        "2|NULL|NULL|5|NULL|\"x\"",
        "9007199254740993|0.12345678901234567890|2026-03-01 10:00:00+00|a\"é|{1,NULL}|{\"b\": [1]}",
    ];
    assert_eq!(query_rows(&fixture.client, LIST_SCANS).await, expected);
    let errors = query_rows(&fixture.client, LIST_ERRORS).await;
    assert!(
        errors.len() == failures.len() && errors.iter().zip(failures).all(|(error, (_, cause))| error.contains(cause)),
        "{errors:?}"
    );
    let sql = "SELECT source, partition, key, value FROM tidemark.source_errors WHERE \"offset\" = 5";
    query_rows(&fixture.client, "CREATE USER clerk; GRANT SELECT ON scans TO clerk").await;
    query_rows(&fixture.client, "SET ROLE clerk").await;
    assert!(query_rows(&fixture.client, sql).await.is_empty());
    query_rows(&fixture.client, "RESET ROLE; GRANT SELECT ON scans_errors TO clerk").await;
    query_rows(&fixture.client, "SET ROLE clerk").await;
    assert_eq!(query_rows(&fixture.client, sql).await, ["scans|0|\\x6b|\\xff"]);
}

#[tokio::test]
async fn the_key_of_a_record_identifies_its_row() {
    let fixture = Fixture::start(1).await;
    for (key, value) in [
        ("a", r#"{"dock": 1}"#),
        ("\"a\"", r#"{"id": "a", "dock": 2}"#),
        (r#"{"id": "b"}"#, r#"{"dock": 3}"#),
        (r#"{"schema": {"type": "string"}, "payload": "b"}"#, ""),
        ("", r#"{"id": "c", "dock": 4}"#),
        ("absent", ""),
        ("c", r#"{"id": "a", "dock": 5}"#),
        ("c", r#"{"dock": "x"}"#),
        ("", ""),
    ] {
        fixture.broker.append_record(0, key, value);
    }
    fixture.create_source("id text PRIMARY KEY, dock int", "UPSERT").await;
    assert_eq!(query_rows(&fixture.client, LIST_SCANS).await, ["a|2", "c|4"]);
    assert_eq!(query_rows(&fixture.client, "SELECT \"offset\" FROM scans_errors ORDER BY 1").await, ["6", "7", "8"]);
}

#[tokio::test]
async fn debezium_values_follow_their_schema() {
    let fixture = Fixture::start(1).await;
    let build_time_schema = |name| json!({"type": "int64", "name": format!("io.debezium.time.{name}")});
    let decimal =
        json!({"type": "bytes", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "2"}});
    let variable_decimal = json!({"type": "struct", "name": "io.debezium.data.VariableScaleDecimal"});
    let cases = [
        ("int PRIMARY KEY", json!({"type": "int32"}), json!(1), "1"),
        ("numeric(10, 2)", decimal.clone(), json!("+y4="), "-12.34"),
        ("numeric", variable_decimal, json!({"scale": 5, "value": "+y4="}), "-0.01234"),
        ("numeric[]", json!({"type": "array", "items": decimal}), json!(["AQ=="]), "{0.01}"),
        ("timestamp(3)", build_time_schema("Timestamp"), json!(1500), "1970-01-01 00:00:01.5"),
        ("timestamp", build_time_schema("MicroTimestamp"), json!(1500), "1970-01-01 00:00:00.0015"),
        ("timestamp", build_time_schema("MicroTimestamp"), json!(9_223_372_036_825_200_000_i64), "infinity"),
        ("timestamptz", build_time_schema("ZonedTimestamp"), json!("2026-03-01T10:00:00Z"), "2026-03-01 10:00:00+00"),
        ("date", build_time_schema("Date"), json!(-1), "1969-12-31"),
        ("time", build_time_schema("MicroTime"), json!(61_000_000), "00:01:01"),
        ("interval", build_time_schema("MicroDuration"), json!(61_000_000), "00:01:01"),
        ("bytea", json!({"type": "bytes"}), json!("AP8="), "\\x00ff"),
        ("jsonb", json!({"type": "string", "name": "io.debezium.data.Json"}), json!("{\"a\":1}"), "{\"a\": 1}"),
    ];
    let (mut columns, mut fields, mut row, mut expected) = (Vec::new(), Vec::new(), json!({}), Vec::new());
    for (index, (type_name, mut schema, value, text)) in cases.into_iter().enumerate() {
        let name = format!("c{index}");
        columns.push(format!("{name} {type_name}"));
        (schema["field"], row[&name]) = (json!(name), value);
        fields.push(schema);
        expected.push(text);
    }
    let key = json!({"schema": {"type": "struct", "fields": [fields[0]]}, "payload": {"c0": 1}});
    let schema = json!({"type": "struct", "fields": [{"type": "struct", "field": "after", "fields": fields}]});
    fixture.broker.append_record(
        0,
        &key.to_string(),
        &json!({"schema": schema, "payload": {"op": "r", "after": row}}).to_string(),
    );
    // Without a schema, the scale and the unit are unknown.
    for row in [json!({"c0": 2, "c1": "+y4="}), json!({"c0": 3, "c5": 1500})] {
        fixture.broker.append_record(0, "", &json!({"op": "c", "after": row}).to_string());
    }
    fixture.create_source(&columns.join(", "), "DEBEZIUM").await;
    let errors = query_rows(&fixture.client, LIST_ERRORS).await;
    assert_eq!(errors.len(), 2, "{errors:?}");
    assert_eq!(query_rows(&fixture.client, LIST_SCANS).await, [expected.join("|")]);
}

#[tokio::test]
async fn debezium_events_never_store_the_placeholder_of_an_omitted_value() {
    const PLACEHOLDER: &str = "__debezium_unavailable_value";
    let fixture = Fixture::start(1).await;
    fixture.create_source("id int PRIMARY KEY, dock int, note text NOT NULL, tags int[]", "DEBEZIUM").await;
    let check_event = async |id: i32, operation: &str, row: Value, expected: &[&str]| {
        let key = if operation == "t" { String::new() } else { json!({"id": id}).to_string() };
        fixture.broker.append_record(0, &key, &json!({"op": operation, "before": null, "after": row}).to_string());
        assert_eq!(query_rows(&fixture.client, LIST_SCANS).await, expected);
    };
    let build_partial_row = |id| json!({"id": id, "dock": 2, "note": PLACEHOLDER, "tags": PLACEHOLDER.as_bytes()});
    check_event(1, "c", json!({"id": 1, "dock": 1, "note": "long", "tags": [7]}), &["1|1|long|{7}"]).await;
    check_event(1, "u", build_partial_row(1), &["1|2|long|{7}"]).await;
    // An update of the key.
    check_event(1, "d", Value::Null, &[]).await;
    fixture.broker.append_record(0, r#"{"id": 1}"#, "");
    check_event(2, "c", build_partial_row(2), &["2|2|NULL|NULL"]).await;
    let errors = query_rows(&fixture.client, LIST_ERRORS).await;
    assert!(matches!(&errors[..], [error] if error.contains("REPLICA IDENTITY FULL")), "{errors:?}");
    check_event(0, "t", Value::Null, &[]).await;
}

#[tokio::test]
async fn all_compression_codecs_are_read() {
    let (cluster, kafka) = (TestCluster::start_small(), MockCluster::new(2).unwrap());
    let (client, codecs) = (cluster.connect(0).await, ["gzip", "lz4", "snappy", "zstd"]);
    kafka.create_topic("scans", 4, 1).unwrap();
    for (partition, codec) in (0..).zip(codecs) {
        let mut config = ClientConfig::new();
        let producer: BaseProducer =
            config.set("bootstrap.servers", kafka.bootstrap_servers()).set("compression.type", codec).create().unwrap();
        let value = json!({"codec": codec, "padding": "x".repeat(1000)}).to_string();
        producer.send(BaseRecord::<(), _>::to("scans").partition(partition).payload(&value)).unwrap();
        producer.flush(None).unwrap();
    }
    query_rows(&client, &format_create_connection(&kafka.bootstrap_servers())).await;
    query_rows(&client, &format_create_source("scans", "codec text", "NONE")).await;
    assert_eq!(query_rows(&client, LIST_SCANS).await, codecs);
}
