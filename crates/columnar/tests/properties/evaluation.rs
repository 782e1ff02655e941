//! Evaluation of an `Mfp` on batches and on rows.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use tidemark_columnar::{BatchEvaluator, ColumnBatch, Selection};
use tidemark_expr::{
    CastContext, Comparison, Function, Mfp, MfpEvaluator, ScalarExpr, resolve_function, resolve_operator,
};
use tidemark_repr::limits::MAX_ROW_BYTES;
use tidemark_repr::work::try_within_quota;
use tidemark_repr::{Datum, Row, RowBatch, RowBatchBuilder, ScalarType, SqlError, SqlState, TimeZone};

use crate::batches::assert_rows_equal;
use crate::generators::{generate_kinds, generate_typed_rows, generate_value};

const INPUT_ARITY: usize = 3;

fn generate_predicate(kinds: &[usize], column_count: usize) -> impl Strategy<Value = ScalarExpr> + use<> {
    use Comparison::*;
    let column = prop_oneof![0..INPUT_ARITY, 0..column_count].prop_map(ScalarExpr::Column);
    let operand = prop_oneof![2 => column, 1 => generate_value(kinds).prop_map(ScalarExpr::Literal)];
    let comparison = select(&[Eq, NotEq, Lt, LtEq, Gt, GtEq][..]).prop_map(Function::Compare);
    let list = (comparison.clone(), any::<bool>(), operand.clone(), vec(operand.clone(), 0..3));
    let leaf = prop_oneof![
        8 => (comparison, vec(operand.clone(), 2)).prop_map(|(function, operands)| ScalarExpr::new_call(function, operands)),
        1 => operand.prop_map(ScalarExpr::new_is_null),
        1 => (0..9).prop_map(|index| ScalarExpr::Error(SqlError::internal(format!("error {index}")))),
        2 => list.prop_map(|(operator, is_any, value, elements)| {
            let quantifier = if is_any { Function::Any } else { Function::All };
            let array = ScalarExpr::new_call(Function::MakeArray, elements);
            ScalarExpr::new_call(quantifier(Box::new(operator)), vec![value, array])
        }),
    ];
    leaf.prop_recursive(2, 6, 3, |inner| {
        let function = select(vec![Function::Not, Function::IsTrue, Function::IsFalse, Function::IsNull]);
        prop_oneof![
            vec(inner.clone(), 0..3).prop_map(ScalarExpr::And),
            vec(inner.clone(), 0..3).prop_map(ScalarExpr::Or),
            (function, inner).prop_map(|(function, operand)| ScalarExpr::new_call(function, vec![operand])),
        ]
    })
}

fn generate_mfp(kinds: &[usize]) -> impl Strategy<Value = Mfp> + use<> {
    // The first mapped column fails for the rows that its guard rejects.
    let guarded = generate_predicate(kinds, INPUT_ARITY).prop_map(|guard| {
        ScalarExpr::new_if(guard, ScalarExpr::Column(2), ScalarExpr::Error(SqlError::internal("unguarded")))
    });
    let expressions = (guarded, generate_predicate(kinds, INPUT_ARITY + 1));
    let predicates = vec(generate_predicate(kinds, INPUT_ARITY + 2), 0..4);
    (vec(generate_value(kinds), 0..3), expressions, predicates, vec(0..INPUT_ARITY + 2, 0..4)).prop_map(
        |(defaults, (first, second), predicates, projection)| Mfp {
            input_arity: INPUT_ARITY,
            padding: defaults.iter().map(|value| value.get_datum(0)).collect(),
            expressions: vec![first, second],
            predicates,
            projection,
        },
    )
}

fn build_operation(symbol: &str, types: [ScalarType; 2], left: ScalarExpr, right: ScalarExpr) -> ScalarExpr {
    match symbol {
        "coalesce" => ScalarExpr::Coalesce(vec![right, left]),
        "least" => {
            ScalarExpr::new_if(ScalarExpr::new_comparison(Comparison::Lt, left.clone(), right.clone()), left, right)
        }
        "cast" => {
            let other_type = if types[0].is_integer() { ScalarType::NUMERIC } else { ScalarType::Int8 };
            let cast_value =
                |value: ScalarExpr, from, to| value.cast(from, to, CastContext::Explicit, TimeZone::UTC).unwrap();
            cast_value(cast_value(left, types[0], other_type), other_type, types[0])
        }
        _ => ScalarExpr::new_call(resolve_operator(symbol, &types, TimeZone::UTC).unwrap().function, vec![left, right]),
    }
}

/// Generates arithmetic on rows of integers or of numerics. It can overflow and divide by zero.
fn generate_arithmetic() -> impl Strategy<Value = (Mfp, RowBatch)> {
    let integer_types = select(&[ScalarType::Int2, ScalarType::Int4, ScalarType::Int8][..]);
    (select(&[0, 0, 1, 4, 5, 6][..]), integer_types).prop_flat_map(|(kind, integer_type)| {
        let types = [if kind <= 1 { integer_type } else { ScalarType::NUMERIC }; 2];
        let generate_call = |column_count: usize| {
            let literal = generate_value(&[kind]).prop_map(ScalarExpr::Literal);
            let operand = prop_oneof![3 => (0..column_count).prop_map(ScalarExpr::Column), 1 => literal];
            let symbol = select(&["+", "-", "*", "/", "%", "coalesce", "least", "cast"][..]);
            (operand.clone(), vec((symbol, operand), 1..4)).prop_map(move |(first, operations)| {
                operations.into_iter().fold(first, |left, (symbol, right)| build_operation(symbol, types, left, right))
            })
        };
        let expressions = Vec::from_iter((INPUT_ARITY..INPUT_ARITY + 3).map(generate_call));
        let parts = (expressions, vec(generate_predicate(&[kind], INPUT_ARITY), 0..2), vec(0..INPUT_ARITY + 3, 0..4));
        let mfp = parts.prop_map(|(expressions, predicates, projection)| Mfp {
            expressions,
            predicates,
            projection,
            ..Mfp::new(INPUT_ARITY)
        });
        (mfp, generate_typed_rows(&[kind; INPUT_ARITY]))
    })
}

/// Checks the results, the errors and their row indexes against the row evaluator. Returns the number of steps.
fn compare_evaluators(mfp: &Mfp, rows: &RowBatch, mut selection: Selection<'_>) -> usize {
    let (mut row_evaluator, entries) = (MfpEvaluator::new(mfp.clone()), Vec::from_iter(rows));
    let (mut expected_rows, mut expected_indexes, mut expected_failures) = (RowBatchBuilder::new(), vec![], vec![]);
    for index in selection.iter() {
        match row_evaluator.evaluate_datums(&entries[index].0.unpack()) {
            Ok(Some(row)) => {
                expected_rows.push(row, entries[index].1);
                expected_indexes.push(index as u32);
            }
            Ok(None) => {}
            Err(error) => expected_failures.push((index as u32, error)),
        }
    }
    let (input, mut evaluator) = (ColumnBatch::from_rows(rows), BatchEvaluator::new(mfp.clone()));
    let (mut output, mut indexes, mut failures, mut step_count) = (ColumnBatch::default(), vec![], vec![], 0);
    while !selection.is_empty() {
        selection = evaluator.evaluate_step(&input, selection, &mut output);
        indexes.extend_from_slice(evaluator.get_accepted_rows());
        failures.extend_from_slice(evaluator.get_failed_rows());
        step_count += 1;
    }
    assert_rows_equal(&output, &expected_rows.finish());
    assert_eq!((&indexes, &failures), (&expected_indexes, &expected_failures));
    let expected_errors = failures.into_iter().map(|(index, error)| (error, entries[index as usize].1));
    assert_eq!(output.get_errors(), Vec::from_iter(expected_errors));
    step_count
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4 * ProptestConfig::default().cases))]

    #[test]
    fn results_and_errors_equal_those_of_rows(
        (mfp, rows) in generate_kinds(INPUT_ARITY).prop_flat_map(|kinds| (generate_mfp(&kinds), generate_typed_rows(&kinds))),
        mask: u64,
    ) {
        let indexes = Vec::from_iter((0..rows.len() as u32).filter(|index| mask >> (index % 64) & 1 == 1));
        compare_evaluators(&mfp, &rows, (0..rows.len()).into());
        compare_evaluators(&mfp, &rows, Selection::Indexes(&indexes));
    }

    #[test]
    fn arithmetic_equals_that_on_rows((mfp, rows) in generate_arithmetic()) {
        compare_evaluators(&mfp, &rows, (rows.len() / 4..rows.len()).into());
        // In a longer batch, some row nearly always needs the row evaluator.
        let is_ordered = ScalarExpr::new_comparison(Comparison::LtEq, ScalarExpr::Column(0), ScalarExpr::Column(INPUT_ARITY));
        let filtered = Mfp { predicates: vec![is_ordered], ..mfp };
        for end in (2..rows.len()).take(8) {
            compare_evaluators(&filtered, &rows, (end - 2..end).into());
        }
    }
}

#[test]
fn a_later_predicate_guards_a_division() {
    let divide = resolve_operator("/", &[ScalarType::Int8; 2], TimeZone::UTC).unwrap().function;
    let quotient = ScalarExpr::new_call(divide, vec![ScalarExpr::new_literal(6), ScalarExpr::Column(0)]);
    let mfp =
        Mfp::new(2).filter([ScalarExpr::new_equality(quotient, ScalarExpr::new_literal(3)), ScalarExpr::Column(1)]);
    let values = [(0, Some(false)), (0, None), (0, Some(true)), (2, Some(true))];
    let rows = RowBatch::from_iter(values.map(|(divisor, guard)| (Row::pack([divisor.into(), guard.into()]), -1)));
    let (input, mut evaluator) = (ColumnBatch::from_rows(&rows), BatchEvaluator::new(mfp));
    assert!(evaluator.evaluate_step(&input, input.select_all(), &mut ColumnBatch::default()).is_empty());
    assert_eq!(evaluator.get_accepted_rows(), [3]);
    assert_eq!(evaluator.get_failed_rows(), [(2, tidemark_repr::report_division_by_zero())]);
}

#[test]
fn a_value_that_is_compared_with_an_empty_list_can_fail() {
    let operands = vec![ScalarExpr::Error(SqlError::internal("a")), ScalarExpr::new_call(Function::MakeArray, vec![])];
    let predicate = ScalarExpr::new_call(Function::All(Box::new(Function::Compare(Comparison::Eq))), operands);
    compare_evaluators(&Mfp::new(0).filter([predicate]), &RowBatch::from_iter([(Row::EMPTY, 1)]), (0..1).into());
}

#[test]
fn steps_are_bounded_by_rows_and_by_copied_computed_and_default_bytes() {
    let repeat_row = |datum, row_count| RowBatch::from_iter(vec![(Row::pack([datum]), 1); row_count]);
    assert_eq!(compare_evaluators(&Mfp::new(1), &repeat_row(Datum::Int(1), 5000), (0..5000).into()), 3);

    let text = "a".repeat(600_000);
    let repeat = resolve_function("repeat", &[ScalarType::Text, ScalarType::Int4], TimeZone::UTC).unwrap().function;
    let computed = ScalarExpr::new_call(repeat, vec![ScalarExpr::new_literal("a"), ScalarExpr::Column(0)]);
    for (mfp, datum) in [
        (Mfp::new(1), Datum::Text(&text)),
        (Mfp::new(1).map([computed]), Datum::Int(600_000)),
        (Mfp::new(2).with_padding(Row::pack([Datum::Text(&text)])), Datum::Int(1)),
    ] {
        assert_eq!(compare_evaluators(&mfp, &repeat_row(datum, 7), Selection::Indexes(&[0, 2, 3, 5, 6])), 3);
    }
}

#[test]
fn copied_columns_count_toward_the_limit_on_a_row() {
    let rows = RowBatch::from_iter([(Row::pack([Datum::Bytes(&vec![0; MAX_ROW_BYTES / 512])]), 1)]);
    let (input, mut output) = (ColumnBatch::from_rows(&rows), ColumnBatch::default());
    let mut evaluator = BatchEvaluator::new(Mfp::new(1).project([0; 512]));
    assert!(evaluator.evaluate_step(&input, input.select_all(), &mut output).is_empty());
    assert_eq!((output.get_row_count(), output.get_errors()[0].0.state), (0, SqlState::PROGRAM_LIMIT_EXCEEDED));
}

#[test]
fn kernels_charge_work() {
    let input = ColumnBatch::from_rows(&(0..1000).map(|id| (Row::pack([Datum::Int(id)]), 1)).collect());
    let is_within_quota = |operand_count| {
        let operands = vec![ScalarExpr::new_is_null(ScalarExpr::Column(0)); operand_count];
        let mut evaluator = BatchEvaluator::new(Mfp::new(1).filter([ScalarExpr::Or(operands)]));
        try_within_quota(100_000, || evaluator.evaluate_step(&input, input.select_all(), &mut ColumnBatch::default()))
            .is_some()
    };
    assert!(is_within_quota(2) && !is_within_quota(1000));
}
