//! Groups whose key has several encodings.

use tidemark_dataflow::Dataflow;
use tidemark_repr::{Datum, Row, RowBatch, UpdateBatch};

use crate::plans::{create_reduce, get_table};

#[test]
fn a_group_shows_the_padding_of_a_row_that_it_still_has() {
    let [plain, padded] = [Datum::Text("a"), Datum::PaddedText("a  ")].map(|key| Row::pack([key]));
    let mut dataflow = Dataflow::new(&create_reduce(get_table(0).project(vec![0]), &[0], Vec::new())).unwrap();
    let mut outputs = Vec::new();
    for (timestamp, update) in (0..).zip([(&*plain, 1), (&*padded, 1), (&*plain, -1)]) {
        dataflow.push(0, &UpdateBatch::new(timestamp, RowBatch::from_iter([update]))).unwrap();
        outputs.push(dataflow.step(timestamp).unwrap().rows);
    }
    assert_eq!(RowBatch::from_iter(outputs.iter().flatten()).consolidate(), RowBatch::from_iter([(padded, 1)]));
}
