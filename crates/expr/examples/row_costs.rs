//! Prints the time per row of decoding, filtering and summing a feed of nine columns.
//!
//! Run it with `cargo run --release -p tidemark-expr --example row_costs`.

use std::hint::black_box;
use std::time::Instant;

use tidemark_expr::{Accumulator, Comparison, Mfp, MfpEvaluator, ScalarExpr, resolve_aggregate, resolve_operator};
use tidemark_repr::{Datum, KeyPacker, Numeric, Row, RowBatch, RowRef, ScalarType, SqlResult, TimeZone};

const ROW_COUNT: usize = 200_000;

fn generate_row() -> Row {
    let generate_integer = |limit| Datum::Int(rand::random_range(0..limit));
    Row::pack([
        generate_integer(1 << 32),
        generate_integer(100_000),
        generate_integer(100),
        ["booked", "in_transit", "delivered"][rand::random_range(0..3)].into(),
        Numeric::from_parts(rand::random_range(0..1_000_000), 2).into(),
        Datum::TimestampTz(rand::random_range(0..1 << 52)),
        rand::random_bool(0.5).then_some("left at the north gate of the depot").into(),
        "REF-2027-000123".into(),
        generate_integer(1_000),
    ])
}

/// Prints the best and the worst of nine passes over `rows`.
fn measure(label: &str, rows: &RowBatch, mut operation: impl FnMut(&RowRef)) {
    let mut costs_ns = [(); 9].map(|()| {
        let start = Instant::now();
        rows.iter().for_each(|(row, _)| operation(row));
        start.elapsed().as_nanos() as f64 / ROW_COUNT as f64
    });
    costs_ns.sort_by(f64::total_cmp);
    println!("{label:<40} {:6.1} to {:6.1} ns/row", costs_ns[0], costs_ns[8]);
}

fn main() -> SqlResult<()> {
    let rows: RowBatch = (0..ROW_COUNT).map(|_| (generate_row(), 1)).collect();
    println!("{} bytes/row", rows.get_byte_size() / ROW_COUNT);
    measure("iterate", &rows, |row| _ = black_box(row));
    measure("skip all columns", &rows, |row| _ = black_box(row.count_columns()));
    measure("decode all columns", &rows, |row| row.iter().for_each(|datum| _ = black_box(datum)));
    let mut packer = KeyPacker::new();
    measure("pack an integer key", &rows, |row| _ = black_box(packer.pack_columns(row, &[1])));

    let selective = ScalarExpr::new_comparison(Comparison::Lt, ScalarExpr::Column(2), ScalarExpr::new_literal(5));
    let by_status = ScalarExpr::new_equality(ScalarExpr::Column(3), ScalarExpr::new_literal("delivered"));
    let multiply = resolve_operator("*", &[ScalarType::NUMERIC; 2], TimeZone::UTC)?.function;
    let product = ScalarExpr::new_call(
        multiply,
        vec![ScalarExpr::Column(4), ScalarExpr::new_literal(Numeric::from_parts(12, 1))],
    );
    for (label, mfp) in [
        ("integer filter (5 %), 3 columns", Mfp::new(9).filter([selective]).project([0, 1, 4])),
        ("text filter (33 %), 3 columns", Mfp::new(9).filter([by_status]).project([0, 1, 4])),
        ("numeric product, 2 columns", Mfp::new(9).map([product]).project([1, 9])),
    ] {
        let mut evaluator = MfpEvaluator::new(mfp);
        measure(label, &rows, |row| _ = black_box(evaluator.evaluate(row)));
    }
    let mut sum = Accumulator::new(&resolve_aggregate("sum", &[ScalarType::NUMERIC], TimeZone::UTC)?.function, false);
    measure("decode and sum a numeric column", &rows, |row| black_box(&mut sum).update(&[row.get_datum(4)], 1));
    Ok(())
}
