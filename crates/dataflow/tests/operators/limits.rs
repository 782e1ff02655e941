//! Plans that are refused, and evaluations that are ended.

use std::sync::atomic::Ordering;

use tidemark_dataflow::{Dataflow, Limits, evaluate_operator_with_limits};
use tidemark_expr::ScalarExpr::{self, Column};
use tidemark_expr::{ContextValue, JoinKind, RelationExpr, TableFunction};
use tidemark_repr::{Datum, Row, RowBatch, SqlState, TimeZone};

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
        let limits = Limits { memory_limit_bytes: 100_000, ..Limits::default() };
        let error = Dataflow::new(&plan).unwrap().with_limits(limits).step(1).unwrap_err();
        assert_eq!(error.state, SqlState::OUT_OF_MEMORY);
    }
}

#[test]
fn cancellation_ends_a_step_without_output() {
    let limits = Limits::default();
    let is_cancelled = limits.is_cancelled.clone();
    let plan = create_reduce(create_endless_series(), &[], vec![]);
    let mut dataflow = Dataflow::new(&plan).unwrap().with_limits(limits);
    let step = std::thread::spawn(move || dataflow.step(1));
    is_cancelled.store(true, Ordering::Relaxed);
    assert_eq!(step.join().unwrap().unwrap_err().state, SqlState::QUERY_CANCELED);
}

#[test]
fn multiplicity_overflow_is_an_error() {
    let input = RowBatch::from_iter([(Row::pack([Datum::Int(1); 4]), 1 << 40)]);
    let plan = create_join(JoinKind::Inner, [get_table(0), get_table(1)], vec![], vec![]);
    let error = evaluate_operator_with_limits(&plan, &[&input, &input], Limits::default()).unwrap_err();
    assert_eq!(error.state, SqlState::PROGRAM_LIMIT_EXCEEDED);
}
