//! Plans that are refused, and evaluations that are ended.

use tidemark_dataflow::{Dataflow, Limits, evaluate_operator_with_limits};
use tidemark_expr::ScalarExpr::{self, Column};
use tidemark_expr::{ContextValue, JoinKind, RelationExpr, TableFunction};
use tidemark_repr::work::{QUOTA, ROW_WORK, measure_work, try_within_quota};
use tidemark_repr::{Datum, Row, RowBatch, SqlState, TimeZone, UpdateBatch};

use crate::harness::{KEY, VALUE};
use crate::plans::*;

fn create_endless_series() -> RelationExpr {
    RelationExpr::FlatMap {
        input: Box::new(RelationExpr::new_unit()),
        function: TableFunction::GenerateSeries(TimeZone::UTC),
        arguments: vec![create_integer(0), create_integer(i64::MAX)],
        with_ordinality: false,
    }
}

#[test]
fn plans_that_cannot_be_maintained_are_refused() {
    let expiry = apply_operator("<", MZ_NOW, Column(VALUE));
    for plan in [
        get_table(0).map(vec![MZ_NOW]),
        get_table(0).map(vec![ScalarExpr::Context(ContextValue::Now)]),
        get_table(0).map(vec![ScalarExpr::Parameter(0)]),
        get_table(0).filter(vec![apply_operator("<", MZ_NOW, apply_operator("+", MZ_NOW, Column(VALUE)))]),
        get_table(0).filter(vec![apply_operator("<", apply_operator("%", MZ_NOW, create_integer(7)), Column(KEY))]),
        get_table(0).filter(vec![ScalarExpr::Or(vec![expiry.clone(), ScalarExpr::new_is_null(MZ_NOW)])]),
        create_join(JoinKind::Left, [get_table(0), get_table(1)], vec![], vec![expiry]),
        RelationExpr::System { name: "tidemark.nodes".to_owned(), arity: 1 },
    ] {
        let error = Dataflow::new(&plan).err().unwrap_or_else(|| panic!("{plan:?} is accepted"));
        assert_eq!(error.state, SqlState::FEATURE_NOT_SUPPORTED);
    }
}

#[test]
fn the_memory_limit_bounds_output_and_state() {
    for plan in [create_endless_series(), create_endless_series().distinct()] {
        let limits = Limits::new(100_000);
        let error = Dataflow::new(&plan).unwrap().with_limits(limits).step(1).unwrap_err();
        assert_eq!(error.state, SqlState::OUT_OF_MEMORY);
    }
}

#[test]
fn the_snapshot_of_a_top_k_needs_little_more_memory_than_its_state() {
    // Each row displaces the selected one of its group.
    let plan = create_top_k(get_table(0), &[0], create_order(1, true, false), None, Some(1));
    let label = "x".repeat(500);
    let build_row = |value| Row::pack([Datum::Int(value % 10), Datum::Int(value), Datum::Null, Datum::Text(&label)]);
    let snapshot = UpdateBatch::new(1, (0..20_000).map(|value| (build_row(value), 1)).collect());
    let compute_snapshot = |memory_limit_bytes| {
        let mut dataflow = Dataflow::new(&plan).unwrap().with_limits(Limits::new(memory_limit_bytes));
        dataflow.push(0, &snapshot).unwrap();
        let expected_rows: RowBatch = (19_990..20_000).map(|value| (build_row(value), 1)).collect();
        assert_eq!(dataflow.step(1).unwrap().rows.consolidate(), expected_rows.consolidate());
        dataflow.get_state_bytes()
    };
    let state_bytes = compute_snapshot(usize::MAX);
    compute_snapshot(state_bytes + state_bytes / 5);
}

#[test]
fn a_quota_ends_a_step_without_output() {
    let mut dataflow = Dataflow::new(&create_reduce(create_endless_series(), &[], vec![])).unwrap();
    assert!(try_within_quota(QUOTA, || dataflow.step(1)).is_none());
}

#[test]
fn a_join_charges_for_the_pairs_that_it_rejects() {
    let input: RowBatch = (0..300).map(|value| (Row::pack([Datum::Int(value); 4]), 1)).collect();
    let is_negative = apply_operator("<", apply_operator("+", Column(0), Column(4)), create_integer(0));
    let plan = create_join(JoinKind::Left, [get_table(0), get_table(1)], vec![], vec![is_negative]);
    let (rows, work) = measure_work(|| evaluate_operator_with_limits(&plan, &[&input, &input], Limits::default()));
    assert_eq!(rows.unwrap().len(), 300);
    assert!(work >= 300 * 300 * ROW_WORK, "{work}");
}

#[test]
fn multiplicity_overflow_is_an_error() {
    let input = RowBatch::from_iter([(Row::pack([Datum::Int(1); 4]), 1 << 40)]);
    let plan = create_join(JoinKind::Inner, [get_table(0), get_table(1)], vec![], vec![]);
    let error = evaluate_operator_with_limits(&plan, &[&input, &input], Limits::default()).unwrap_err();
    assert_eq!(error.state, SqlState::PROGRAM_LIMIT_EXCEEDED);
}
