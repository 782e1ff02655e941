//! Exports of one hash range, and the bounds of an export. The harness copies the whole state of every other plan.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use tidemark_dataflow::Dataflow;
use tidemark_expr::ScalarExpr::{self, Column};
use tidemark_expr::{Function, JoinKind, MfpEvaluator, RelationExpr};
use tidemark_repr::{Datum, HashRange, Row, RowBatch, SqlState, Timestamp, UpdateBatch};

use crate::harness::{ARITY, KEY, NUMERIC, TEXT, VALUE, change_table};
use crate::oracle::Rows;
use crate::plans::*;

/// Returns the first two tables, with only the rows whose `column` is in `range`.
fn select_tables(column: usize, range: HashRange) -> [RelationExpr; 2] {
    let test = ScalarExpr::new_call(Function::IsInRange(range, None), vec![Column(column)]);
    [0, 1].map(|index| get_table(index).filter(vec![test.clone()]))
}

fn apply_changes(dataflow: &mut Dataflow, timestamp: Timestamp, changes: &[Rows]) -> RowBatch {
    for (index, source) in dataflow.get_sources().to_vec().into_iter().enumerate() {
        let batch = UpdateBatch::new(timestamp, changes[source.collection.0 as usize].iter().cloned().collect());
        dataflow.push(index, &MfpEvaluator::new(source.mfp).evaluate_batch(&batch)).unwrap();
    }
    dataflow.step(timestamp).unwrap().rows.consolidate()
}

fn sum_values(input: RelationExpr, key_columns: &[usize]) -> RelationExpr {
    create_reduce(input, key_columns, vec![create_aggregate(SUM, Some(Column(VALUE)))])
}

/// Splits a running dataflow, and compares each part with one that has always had only its range.
fn check_split(column: usize, build_plan: impl Fn([RelationExpr; 2]) -> RelationExpr) {
    for range in (0..3).map(|index| HashRange::split_evenly(index, 3)) {
        let mut exporter = Dataflow::new(&build_plan([0, 1].map(get_table))).unwrap();
        let [mut importer, mut expected] =
            [(); 2].map(|()| Dataflow::new(&build_plan(select_tables(column, range))).unwrap());
        let (mut selection, mut is_complete) = (importer.select_range(range).unwrap(), false);
        let (mut tables, mut random) = ([Vec::new(), Vec::new()], SmallRng::seed_from_u64(range.start.into()));
        importer.start_import().unwrap();
        for timestamp in 1..45 {
            let changes = tables.each_mut().map(|table| change_table(table, 30, timestamp == 1, &mut random));
            let expected_rows = apply_changes(&mut expected, timestamp, &changes);
            if is_complete {
                assert_eq!(apply_changes(&mut importer, timestamp, &changes), expected_rows);
                assert_eq!(importer.count_entries(), expected.count_entries());
                continue;
            }
            let all_rows = apply_changes(&mut exporter, timestamp, &changes);
            let rows = all_rows.iter().filter(|(row, _)| selection.output_filter.accepts_row(row));
            assert_eq!(RowBatch::from_iter(rows), expected_rows);
            if timestamp == 1 {
                exporter.start_export(Some(&selection)).unwrap();
            }
            let chunk = exporter.export_chunk(if timestamp < 10 { 30 } else { 1 << 20 }).unwrap();
            importer.import_chunk(&chunk.bytes).unwrap();
            is_complete = chunk.is_last;
        }
        assert!(is_complete);
    }
}

#[test]
fn a_range_that_is_split_off_continues_like_one_that_was_computed() {
    for column in [KEY, NUMERIC, TEXT] {
        let join = |kind, tables| create_join(kind, tables, vec![create_key(column, false)], Vec::new());
        check_split(column, |tables| sum_values(join(JoinKind::Inner, tables), &[VALUE, ARITY + column]));
        for kind in [JoinKind::Left, JoinKind::Semi, JoinKind::Anti] {
            check_split(column, |tables| join(kind, tables).project(vec![VALUE, column]).distinct());
        }
        check_split(column, |[left, right]| create_except_all(left, right));
        check_split(column, |[table, _]| {
            let unexpired = table.filter(vec![apply_operator("<", MZ_NOW, Column(VALUE))]);
            create_top_k(unexpired, &[column], create_order(VALUE, false, false), None, Some(2))
        });
    }
}

#[test]
fn state_or_output_that_combines_ranges_has_no_selection() {
    let range = HashRange::split_evenly(0, 2);
    let join = |kind, tables, column| create_join(kind, tables, vec![create_key(column, false)], Vec::new());
    let tables @ [first, _] = &select_tables(KEY, range);
    for plan in [
        sum_values(first.clone(), &[TEXT]),
        first.clone().distinct().project(vec![VALUE]),
        join(JoinKind::Inner, [first.clone(), get_table(1)], KEY),
        join(JoinKind::Inner, tables.clone(), VALUE),
        join(JoinKind::Full, tables.clone(), KEY),
        join(JoinKind::Left, tables.clone(), KEY).project(vec![ARITY + KEY]),
    ] {
        assert!(Dataflow::new(&plan).unwrap().select_range(range).is_none(), "{plan:?}");
    }
}

#[test]
fn excessive_pending_input_and_an_oversized_key_fail_only_the_export() {
    let plan = create_top_k(get_table(0), &[], create_order(KEY, false, false), None, Some(1));
    let (mut dataflow, text) = (Dataflow::new(&plan).unwrap(), "x".repeat(1 << 20));
    let pack_row = |key| Row::pack([Datum::Int(key), Datum::Null, Datum::Null, Datum::Text(&text)]);
    apply_changes(&mut dataflow, 1, &[Vec::new()]);
    dataflow.start_export(None).unwrap();
    assert!(dataflow.export_chunk(1000).unwrap().is_last);
    apply_changes(&mut dataflow, 2, &[(0..33).map(|key| (pack_row(key), 1)).collect()]);
    for _ in 0..2 {
        assert_eq!(dataflow.export_chunk(1000).unwrap_err().state, SqlState::PROGRAM_LIMIT_EXCEEDED);
        dataflow.start_export(None).unwrap();
    }
    let expected = RowBatch::from_iter([(pack_row(0), -1), (pack_row(1), 1)]).consolidate();
    assert!(apply_changes(&mut dataflow, 3, &[vec![(pack_row(0), -1)]]) == expected);
}
