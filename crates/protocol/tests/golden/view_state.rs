use tidemark_protocol::view_state::{StateHeader, StatePart, StateRequest, StateResponse};
use tidemark_repr::UpdateBatch;

use crate::{Encodings, PARTITION, build_error, build_rows};

#[test]
fn view_state_messages_keep_their_bytes() {
    let (selection, batch) = (Some(vec![2].into()), UpdateBatch::new(8, build_rows()));
    let request =
        StateRequest { partition: PARTITION, fingerprint: 1, selection, min_as_of: 3, history_since: Some(4) };
    let parts = [
        StatePart::Start(StateHeader { as_of: 5, row_count: 6, recomputation_ms: 7 }),
        StatePart::History(7, 9, vec![batch.clone()]),
        StatePart::Rows(batch.clone()),
        StatePart::Operators(vec![10].into()),
        StatePart::Changes(vec![batch]),
        StatePart::End { upper: 11, error_counts: vec![(build_error(), 12)] },
    ];
    let mut encodings = Encodings::default();
    encodings.add_messages("StateRequest", [request]);
    encodings.add_messages::<StateResponse>("StateResponse", parts.into_iter().map(Ok).chain([Err(build_error())]));
    encodings.assert_pinned("view_state");
}
