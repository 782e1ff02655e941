//! The ways in which a consumer with default settings loses or misorders records without an error.

use super::*;
use crate::common::restore_backup;

#[tokio::test]
async fn only_committed_records_are_read_and_offsets_pass_the_others() {
    let fixture = Fixture::start(1).await;
    fixture.create_source("id int", "NONE").await;
    let append_entry = |kind, id: i32| {
        fixture.broker.topic.lock().append_entry(0, kind, None, Some(format!(r#"{{"id": {id}}}"#).as_bytes()))
    };
    for (id, marker) in [
        (1, EntryKind::CommitMarker),
        (2, EntryKind::AbortMarker),
        (3, EntryKind::CommitMarker),
        (4, EntryKind::AbortMarker),
    ] {
        append_entry(EntryKind::Transactional, id);
        append_entry(marker, 0);
    }
    assert_eq!(query_rows(&fixture.client, LIST_SCANS).await, ["1", "3"]);
    assert_eq!(query_rows(&fixture.client, GET_OFFSETS).await, ["{8}"]);
    // A read must also wait for a plain record behind an open transaction.
    append_entry(EntryKind::Transactional, 5);
    append_entry(EntryKind::Plain, 6);
    let abort_later = async {
        fixture.wait_for_rounds().await;
        assert_eq!(fixture.query_current_rows(LIST_SCANS).await, ["1", "3"]);
        append_entry(EntryKind::AbortMarker, 0);
    };
    assert_eq!(tokio::join!(query_rows(&fixture.client, LIST_SCANS), abort_later).0, ["1", "3", "6"]);
    append_entry(EntryKind::Compacted, 0);
    assert_eq!(query_rows(&fixture.client, LIST_SCANS).await, ["1", "3", "6"]);
    assert_eq!(query_rows(&fixture.client, GET_OFFSETS).await, ["{12}"]);
}

#[tokio::test]
async fn retention_truncation_and_a_new_topic_stop_the_source() {
    let fixture = Fixture::start(1).await;
    fixture.append_scan(0, 1, 10);
    fixture.create_source(COLUMNS, "UPSERT").await;
    fixture.broker.topic.lock().partitions[0].is_delayed = true;
    (2..=4).for_each(|id| fixture.append_scan(0, id, 20));
    fixture.broker.topic.lock().partitions[0].start_offset = 2;
    fixture.broker.topic.lock().partitions[0].is_delayed = false;
    fixture.check_stop_and_refresh("lost records to retention", &["1|10"], &["3|20", "4|20"]).await;

    fixture.broker.topic.lock().partitions[0].entries.truncate(3);
    fixture.check_stop_and_refresh("truncated from offset 4 to 3", &["3|20", "4|20"], &["3|20"]).await;

    // The new topic has a record at the stored offset.
    {
        let mut topic = fixture.broker.topic.lock();
        (topic.id, topic.partitions[0].start_offset) = (2, 0);
        topic.append_entry(0, EntryKind::Plain, Some(b"5"), Some(b"{}"));
    }
    fixture.check_stop_and_refresh("created again", &["3|20"], &["1|10", "2|20", "3|20", "5|NULL"]).await;
}

#[tokio::test]
async fn a_gap_stops_a_source_that_lags_longer_than_tombstones_are_kept() {
    let fixture = Fixture::start(1).await;
    let set_retention = |value_ms| {
        fixture.broker.topic.lock().settings = vec![("cleanup.policy", "compact"), ("delete.retention.ms", value_ms)]
    };
    set_retention("3600000");
    fixture.broker.topic.lock().append_entry(0, EntryKind::Compacted, None, None);
    fixture.append_scan(0, 1, 10);
    fixture.create_source(COLUMNS, "UPSERT").await;
    set_retention("0");
    query_rows(&fixture.client, "ALTER SOURCE scans RESUME").await;
    fixture.append_scan(0, 2, 20);
    assert_eq!(query_rows(&fixture.client, LIST_SCANS).await, ["1|10", "2|20"]);
    // Compaction removes the record of key 1 and its tombstone.
    fixture.broker.topic.lock().partitions[0].entries[1].kind = EntryKind::Compacted;
    fixture.broker.topic.lock().append_entry(0, EntryKind::Compacted, None, None);
    wait_for_source_error(&fixture.client, "stopped", &["delete.retention.ms is 0"]).await;
    set_retention("3600000");
    fixture.check_stop_and_refresh("unread tombstones", &["1|10", "2|20"], &["2|20"]).await;
}

#[tokio::test]
async fn a_key_that_moves_to_a_new_partition_keeps_its_order() {
    let fixture = Fixture::start(1).await;
    fixture.create_source(COLUMNS, "UPSERT").await;
    fixture.broker.topic.lock().partitions[0].is_delayed = true;
    (1..=3).for_each(|id| fixture.append_scan(0, id, 10));
    fixture.broker.topic.lock().partitions.push(Default::default());
    fixture.append_scan(1, 1, 11);
    fixture.broker.append_record(1, "2", "");
    wait_until_rows(&fixture.client, GET_OFFSETS, &["{0,0}"]).await;
    fixture.wait_for_rounds().await;
    fixture.broker.topic.lock().partitions[0].is_delayed = false;
    assert_eq!(query_rows(&fixture.client, LIST_SCANS).await, ["1|11", "3|10"]);
    assert_eq!(query_rows(&fixture.client, GET_OFFSETS).await, ["{3,2}"]);
}

#[tokio::test]
async fn a_corrupt_batch_is_not_skipped() {
    let fixture = Fixture::start(1).await;
    fixture.create_source("id int", "NONE").await;
    fixture.broker.topic.lock().append_entry(0, EntryKind::Corrupt, None, Some(br#"{"id": 1}"#));
    fixture.append_scan(0, 2, 0);
    wait_for_source_error(&fixture.client, "stalled", &["CRC"]).await;
    fixture.broker.topic.lock().partitions[0].entries[0].kind = EntryKind::Plain;
    assert_eq!(query_rows(&fixture.client, LIST_SCANS).await, ["1", "2"]);
}

#[tokio::test]
async fn reads_wait_for_the_whole_snapshot_and_a_restored_source_resumes_at_its_offsets() {
    let fixture = Fixture::start(2).await;
    (0..2).for_each(|partition| fixture.append_scan(partition, 1, 0));
    fixture.broker.topic.lock().partitions[1].is_delayed = true;
    query_rows(&fixture.client, &format_create_source("scans", "id int", "NONE")).await;
    let finish_snapshot = async {
        wait_until_rows(&fixture.client, "SELECT status, \"offset\" FROM tidemark.sources", &["snapshotting|{1,0}"])
            .await;
        fixture.broker.topic.lock().partitions[1].is_delayed = false;
    };
    assert_eq!(tokio::join!(fixture.query_current_rows(LIST_SCANS), finish_snapshot).0, ["1", "1"]);
    let restored = TestCluster::start_small();
    restore_backup(&fixture.cluster, &restored);
    let client = connect_with_recency(&restored).await;
    wait_for_source_error(&client, "stopped", &["restored", "RESUME"]).await;
    fixture.append_scan(0, 2, 0);
    fixture.broker.topic.lock().partitions[0].start_offset = 1;
    query_rows(&client, "ALTER SOURCE scans RESUME").await;
    assert_eq!(query_rows(&client, LIST_SCANS).await, ["1", "1", "2"]);
}
