//! Random rows with the values on which representations differ.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use tidemark_repr::{Arena, Datum, Interval, Numeric, Row, RowBatch, RowPacker};

const KIND_COUNT: usize = 16;

pub fn pack_numeric(text: &str) -> Row {
    Row::pack([Numeric::parse(text, &Arena::new()).unwrap().into()])
}

fn list_values(kind: usize) -> Vec<Row> {
    let pack_each = |datums: &[Datum<'_>]| datums.iter().map(|datum| Row::pack([*datum])).collect();
    let pack_numerics = |texts: &[&str]| texts.iter().copied().map(pack_numeric).collect();
    let (zeros, extremes) = ("0".repeat(45), [i64::MIN, -1, 0, 1, i64::MAX]);
    let build_interval = |(months, days, microseconds)| Datum::Interval(Interval { months, days, microseconds });
    match kind {
        0 => pack_each(&[0, 1, 2, -1].map(Datum::Int)),
        1 => {
            (0..64).step_by(7).map(|shift| 1 << shift).chain(extremes).map(|value| Row::pack([value.into()])).collect()
        }
        2 => pack_each(&[false, true].map(Datum::Bool)),
        3 => pack_each(&[0.0, -0.0, 1.5, -1.5, -2.0, f64::NAN, -f64::NAN, f64::INFINITY].map(Datum::Float)),
        4 => pack_numerics(&["0.00", "1.00", "-1.50", "10.00", "92233720368547758.07"]),
        5 => pack_numerics(&["1.00", "92233720368547758.08", "-100000000000000000.00", "100000000000000000000.00"]),
        6 => {
            let wide = [format!("1.{zeros}"), format!("0.{zeros}"), format!("1{zeros}"), format!("1{zeros}.0")];
            let narrow = ["1", "1.0", "1.005", "0", "10", "NaN", "-1e17", "1e20", "1.0000000000000000000000"];
            wide.iter().map(String::as_str).chain(narrow).map(pack_numeric).collect()
        }
        7 => pack_each(&["".into(), "a".into(), Datum::PaddedText("a "), "é".into(), Datum::Text(&zeros.repeat(4))]),
        8 => pack_each(&[i32::MIN, 0, 1, i32::MAX].map(Datum::Date)),
        9 => pack_each(&[0, 1, 86_400_000_000].map(Datum::Time)),
        10 => pack_each(&extremes.map(Datum::Timestamp)),
        11 => pack_each(&extremes.map(Datum::TimestampTz)),
        12 => pack_each(&[(1, 0, 0), (0, 30, 0), (0, -1, 0), (0, 0, -86_400_000_000), (-1, 1, -1)].map(build_interval)),
        13 => pack_each(&[0, 1, 1 << 64, u128::MAX].map(|bits| Datum::Uuid(bits.to_be_bytes()))),
        14 => pack_each(&[Datum::Jsonb("[1.0]"), Datum::Jsonb("[1]"), Datum::Json(" [1]"), Datum::Jsonb("null")]),
        15 => {
            let elements = [pack_numeric("1.0"), pack_numeric("1.00")];
            pack_each(&[Datum::Array(&elements[0]), Datum::Array(&elements[1]), Datum::Bytes(&[0, 1, 255])])
        }
        KIND_COUNT => pack_each(&[Datum::Null]),
        _ => (0..=KIND_COUNT).flat_map(list_values).collect(),
    }
}

/// Generates indexes for `list_values`. Kinds often repeat, so that columns are comparable.
pub fn generate_kinds(arity: usize) -> impl Strategy<Value = Vec<usize>> {
    let repeated = (0..KIND_COUNT).prop_map(move |kind| vec![kind; arity]);
    prop_oneof![vec(0..KIND_COUNT + 2, arity), vec(0..3usize, arity), vec(4..7usize, arity), repeated]
}

pub fn generate_value(kinds: &[usize]) -> impl Strategy<Value = Row> + Clone + use<> {
    select(Vec::from_iter(kinds.iter().chain([&KIND_COUNT]).flat_map(|kind| list_values(*kind))))
}

/// Generates rows with columns of `kinds`. Some batches have NULLs, and some have rows that lack the last columns.
pub fn generate_typed_rows(kinds: &[usize]) -> impl Strategy<Value = RowBatch> + use<> {
    let values = Vec::from_iter(kinds.iter().map(|kind| (select(list_values(*kind)), 0..4)));
    let row = (values, 0..3 * kinds.len() + 1, select(&[1, 1, -1, 0, 300, i64::MIN, i64::MAX][..]));
    let rows = prop_oneof![vec(row.clone(), 0..4), vec(row, 0..140)];
    (rows, any::<bool>(), proptest::bool::weighted(0.3)).prop_map(|(rows, has_nulls, has_short_rows)| {
        let mut packer = RowPacker::new();
        RowBatch::from_iter(rows.into_iter().map(|(values, arity, diff)| {
            for (value, null_choice) in values.iter().take(if has_short_rows { arity } else { usize::MAX }) {
                if has_nulls && *null_choice == 0 { packer.push(Datum::Null) } else { packer.push_row(value) }
            }
            (packer.finish(), diff)
        }))
    })
}

pub fn generate_rows() -> impl Strategy<Value = RowBatch> {
    (0..5usize).prop_flat_map(generate_kinds).prop_flat_map(|kinds| generate_typed_rows(&kinds))
}

/// Returns row indexes for `choices`, and the rows at those indexes.
pub fn select_rows(rows: &RowBatch, choices: &[Index]) -> (Vec<u32>, RowBatch) {
    let entries = Vec::from_iter(rows);
    let choices = choices.iter().filter(|_| !entries.is_empty());
    let indexes = Vec::from_iter(choices.map(|choice| choice.index(entries.len()) as u32));
    let selected = indexes.iter().map(|index| entries[*index as usize]).collect();
    (indexes, selected)
}
