use tidemark_protocol::history::*;
use tidemark_protocol::replica::Refusal;
use tidemark_repr::UpdateBatch;
use tidemark_store::Selection;

use crate::*;

#[test]
fn history_messages_keep_their_bytes() {
    let batch = UpdateBatch { timestamp: 1, rows: build_rows(), errors: vec![(build_error(), 2)] };
    let operations = [
        HistoryOperation::FindSpan(2),
        HistoryOperation::ReadChanges(2),
        HistoryOperation::OpenScan(3, Selection::All),
        HistoryOperation::ContinueScan(2),
        HistoryOperation::WriteFile {
            cursor: Some(2),
            batches: vec![batch.clone()],
            extent: Some(Extent::new_changes(3..4)),
        },
        HistoryOperation::OpenSnapshot(2),
        HistoryOperation::ListIntervals,
        HistoryOperation::FindChanges(2),
        HistoryOperation::GetComparedUpper,
        HistoryOperation::ListIntactIntervals,
        HistoryOperation::ListErrorIntervals(2..3),
    ];
    let replies = [
        HistoryReply::Span(Some(HistorySpan {
            since: 2,
            upper: 3,
            is_live: true,
            has_snapshot: false,
            process_nonce: 4,
        })),
        HistoryReply::Changes(vec![batch.clone()], 3, Some(4)),
        HistoryReply::Rows(batch, Some(3)),
        HistoryReply::Written(Some(2)),
        HistoryReply::Intervals(vec![2..3, 5..7]),
        HistoryReply::Since(Some(2)),
        HistoryReply::ComparedUpper(Some(2)),
        HistoryReply::ErrorIntervals(vec![ErrorInterval { times: 2..3, error: build_error() }]),
    ];
    let mut encodings = Encodings::default();
    let requests =
        operations.map(|operation| HistoryRequest { partition: PARTITION, process_nonce: Some(5), operation });
    encodings.add_messages("HistoryRequest", requests);
    encodings.add_messages("HistoryResponse", replies.map(Ok).into_iter().chain([Err(Refusal::Unavailable)]));
    encodings.assert_pinned("history");
}
