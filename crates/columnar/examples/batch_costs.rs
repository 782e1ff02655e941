//! Prints the nanoseconds per row of each operation on columns, of its equivalent on rows, and of copying the rows.
//!
//! `cargo run --release -p tidemark-columnar --example batch_costs`
//!
//! Each figure is the best of 7 passes over 30,000 rows, in up to 500 distinct batches. The copy is the roofline of an
//! operation that reads every byte.

use std::hash::BuildHasher;
use std::hint::black_box;
use std::time::Instant;

use tidemark_columnar::stream::{ChunkEncoder, decode_chunk};
use tidemark_columnar::{BatchEvaluator, ColumnBatch, KeyColumns, KeyHasher};
use tidemark_expr::{Comparison, Mfp, MfpEvaluator, ScalarExpr, resolve_operator};
use tidemark_repr::hash::RandomState;
use tidemark_repr::{
    Datum, KeyPacker, Numeric, RowBatch, RowBatchBuilder, RowPacker, ScalarType, TimeZone, compute_partition, hash_key,
};

const ROWS_PER_PASS: usize = 30_000;
/// Bounds the working set of small batches, because an operator reads a batch soon after it is written.
const MAX_BATCH_COUNT: usize = 500;

/// A name, and a function that appends a key and a payload for a random number.
type Shape = (&'static str, fn(i64, &mut RowPacker));

const SHAPES: [Shape; 5] = [
    ("integer keys", |random, row| row.extend([Datum::Int(random % 1_000_000), build_numeric(random, 2)])),
    ("text keys", |random, row| {
        row.extend([Datum::Text(&format!("customer-{}", random % 1_000_000)), build_numeric(random, 2)]);
    }),
    ("wide rows", |random, row| {
        for value in (0..10).map(|shift| random >> (2 * shift)) {
            row.extend([
                value.into(),
                build_numeric(value, 2),
                Datum::Text(&value.to_string()),
                Datum::Timestamp(value),
            ]);
        }
    }),
    ("JSON", |random, row| {
        let document = format!(r#"{{"id": {random}, "note": "{}"}}"#, "a".repeat(100 + random as usize % 200));
        row.extend([Datum::Int(random % 1_000_000), Datum::Jsonb(&document)]);
    }),
    ("unscaled numeric", |random, row| {
        row.extend([build_numeric(random >> 2, random as u8 % 4), build_numeric(random >> 9, (random % 3) as u8)]);
    }),
];

fn build_numeric(random: i64, scale: u8) -> Datum<'static> {
    Numeric::from_parts((random % 100_000).into(), scale).into()
}

/// One batch in each representation. Column 0 is uniform in `0..100`, column 1 is the key and column 2 the payload.
struct Input {
    rows: RowBatch,
    columns: ColumnBatch,
    chunk: Vec<u8>,
}

fn generate_input(shape: Shape, batch_index: usize, row_count: usize) -> Input {
    let generate_random =
        |index: usize, stream| compute_partition([index as i64 + 1, stream].map(Datum::Int), u32::MAX);
    let mut packer = RowPacker::new();
    let rows = RowBatch::from_iter((batch_index * row_count..(batch_index + 1) * row_count).map(|index| {
        packer.push((generate_random(index, 0) % 100).into());
        shape.1(generate_random(index, 1).into(), &mut packer);
        (packer.finish(), if generate_random(index, 2) % 3 == 0 { -1 } else { 1 })
    }));
    let (mut columns, mut chunk) = (ColumnBatch::from_rows(&rows), Vec::new());
    ChunkEncoder::default().encode_chunk(&columns, columns.select_all(), &[], &mut chunk);
    decode_chunk(&chunk, usize::MAX, &mut columns).unwrap();
    assert_eq!(columns.to_rows(), rows);
    Input { rows, columns, chunk }
}

fn measure_row_ns(inputs: &[Input], mut process_batch: impl FnMut(&Input)) -> f64 {
    let durations = (0..7).map(|_| {
        let start = Instant::now();
        let batches = inputs.iter().cycle().take(ROWS_PER_PASS / inputs[0].rows.len());
        batches.for_each(|input| process_batch(black_box(input)));
        start.elapsed()
    });
    durations.min().unwrap().as_nanos() as f64 / ROWS_PER_PASS as f64
}

fn measure_conversions(inputs: &[Input]) -> String {
    let is_needed = vec![true; inputs[0].columns.get_columns().len()];
    let (mut bytes, mut batch, mut encoder) = (Vec::new(), ColumnBatch::default(), ChunkEncoder::default());
    let (mut packer, mut builder) = (RowPacker::new(), RowBatchBuilder::new());
    let copy_ns = measure_row_ns(inputs, |input| {
        builder.clear();
        black_box(&mut builder).push_batch(&input.rows);
    });
    let [decode_ns, partial_decode_ns] = [&is_needed[..], &is_needed[..2]].map(|is_needed| {
        measure_row_ns(inputs, |input| {
            batch.clear();
            batch.decode_rows(&input.rows, is_needed);
        })
    });
    let datums_ns = measure_row_ns(inputs, |input| {
        input.rows.iter().flat_map(|(row, _)| row).for_each(|datum| _ = black_box(&datum));
    });
    let write_ns = measure_row_ns(inputs, |input| {
        builder.clear();
        input.columns.write_rows(input.columns.select_all(), &mut packer, &mut builder);
    });
    let send_ns = measure_row_ns(inputs, |input| {
        bytes.clear();
        encoder.encode_chunk(&input.columns, input.columns.select_all(), &[], &mut bytes);
    });
    let receive_ns = measure_row_ns(inputs, |input| decode_chunk(&input.chunk, usize::MAX, &mut batch).unwrap());
    let sum_sizes = |get_size: fn(&Input) -> usize| inputs.iter().map(get_size).sum::<usize>() as f64;
    let size_ratio = sum_sizes(|input| input.chunk.len()) / sum_sizes(|input| input.rows.get_byte_size());
    format!(
        "{copy_ns:.1} | {decode_ns:.1} ({datums_ns:.1}) | {partial_decode_ns:.1} | {write_ns:.1} | {send_ns:.1} | \
         {receive_ns:.1} | {size_ratio:.2}"
    )
}

fn measure_hashes(inputs: &[Input]) -> String {
    let (mut hasher, state, mut packer) = (KeyHasher::default(), RandomState::default(), KeyPacker::new());
    let (mut hashes, mut range_hashes) = (Vec::new(), Vec::new());
    let column_ns = measure_row_ns(inputs, |Input { columns, .. }| {
        KeyColumns::new(columns, &[1]).compute_hashes(columns.select_all(), &mut hasher, &mut hashes);
    });
    let row_ns = measure_row_ns(inputs, |input| {
        input.rows.iter().for_each(|(row, _)| _ = black_box(state.hash_one(packer.pack_columns(row, &[1]))));
    });
    let column_range_ns = measure_row_ns(inputs, |Input { columns, .. }| {
        KeyColumns::new(columns, &[1]).compute_range_hashes(columns.select_all(), &mut packer, &mut range_hashes);
    });
    let row_range_ns = measure_row_ns(inputs, |input| {
        input.rows.iter().for_each(|(row, _)| _ = black_box(hash_key(packer.pack_columns(row, &[1]))));
    });
    format!("{column_ns:.1} ({row_ns:.1}) | {column_range_ns:.1} ({row_range_ns:.1})")
}

fn measure_mfp(inputs: &[Input], mfp: Mfp) -> String {
    let (mut evaluator, mut row_evaluator) = (BatchEvaluator::new(mfp.clone()), MfpEvaluator::new(mfp));
    let (mut output, mut expected) = (ColumnBatch::default(), RowBatchBuilder::new());
    let column_ns = measure_row_ns(inputs, |input| {
        output.clear();
        let mut selection = input.columns.select_all();
        while !selection.is_empty() {
            selection = evaluator.evaluate_step(&input.columns, selection, &mut output);
        }
    });
    let row_ns = measure_row_ns(inputs, |input| {
        expected.clear();
        for (row, diff) in &input.rows {
            if let Some(result) = row_evaluator.evaluate(row).unwrap() {
                expected.push(result, diff);
            }
        }
    });
    assert_eq!(output.to_rows(), expected.finish());
    format!("{column_ns:.1} ({row_ns:.1})")
}

/// Returns a filter that accepts a fifth of the rows, a filter for the key of the first row, and a multiplication.
fn build_mfps(input: &Input) -> [Mfp; 3] {
    let is_low = ScalarExpr::new_comparison(Comparison::Lt, ScalarExpr::Column(0), ScalarExpr::new_literal(20));
    let key = ScalarExpr::new_literal(input.columns.get_columns()[1].get_datum(0));
    let multiply = resolve_operator("*", &[ScalarType::Int8; 2], TimeZone::UTC).unwrap().function;
    let product = ScalarExpr::new_call(multiply, vec![ScalarExpr::Column(0), ScalarExpr::new_literal(3)]);
    [
        Mfp::new(3).filter([is_low]).project([1, 2]),
        Mfp::new(3).filter([ScalarExpr::new_equality(ScalarExpr::Column(1), key)]),
        Mfp::new(3).map([product]).project([1, 2, 3]),
    ]
}

fn main() {
    println!("Nanoseconds per row. The figures in parentheses are for the same job on rows.\n");
    println!(
        "| Shape | Rows | Copy | To columns | Two columns | To rows | Encode chunk | Decode chunk | Chunk / row bytes \
         | Key hash | Range hash | Filter | Key filter | Map |\n|---|{}",
        "--:|".repeat(13)
    );
    for shape in SHAPES {
        for row_count in [1, 20, 2000, 30_000] {
            let batch_count = MAX_BATCH_COUNT.min(ROWS_PER_PASS / row_count);
            let inputs = Vec::from_iter((0..batch_count).map(|index| generate_input(shape, index, row_count)));
            let (conversions, hashes) = (measure_conversions(&inputs), measure_hashes(&inputs));
            let mfps = build_mfps(&inputs[0]).map(|mfp| measure_mfp(&inputs, mfp)).join(" | ");
            println!("| {} | {row_count} | {conversions} | {hashes} | {mfps} |", shape.0);
        }
    }
}
