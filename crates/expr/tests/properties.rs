//! Accumulators, constant folding and `Mfp` execution against simple references.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use tidemark_expr::{
    Accumulator, AggregateFunction, Comparison, ContextValue, Mfp, MfpEvaluator, ScalarExpr, SortDirection,
    resolve_aggregate, resolve_operator,
};
use tidemark_repr::{Arena, Datum, Row, RowRef, ScalarType, SqlResult, TimeZone, parse_text};

const ARITY: usize = 4;

/// Aggregate names, their argument type and sample inputs.
#[rustfmt::skip]
const AGGREGATES: &[(&str, &str, &str)] = &[
    ("sum avg min max count variance array_agg", "numeric", "1 1.0 1.00 -2.5 0 NaN 9e37 -9e37 1e-30"),
    ("sum avg min max stddev", "float8", "0.1 0.2 1e100 -1e100 5e-324 0 -0 Infinity -Infinity"),
    ("sum avg bit_or jsonb_agg", "int8", "1 -7 9223372036854775807 -9223372036854775808"),
    ("sum avg max", "interval", "1mon 30days 1s -2h"),
    ("bool_and bool_or", "bool", "t f"),
];

fn generate_aggregate() -> impl Strategy<Value = (AggregateFunction, Vec<Row>)> {
    let mut choices = Vec::new();
    for (names, type_name, texts) in AGGREGATES {
        let scalar_type = ScalarType::from_name(type_name).unwrap();
        let parse = |text| Row::pack([parse_text(text, scalar_type, TimeZone::UTC, &Arena::new()).unwrap()]);
        let values: Vec<Row> = texts.split(' ').map(parse).chain([Row::pack([Datum::Null])]).collect();
        let resolve = |name| resolve_aggregate(name, &[scalar_type], TimeZone::UTC).unwrap().function;
        choices.extend(names.split(' ').map(|name| (resolve(name), values.clone())));
    }
    select(choices)
}

fn finish_to_row(accumulator: &Accumulator, function: &AggregateFunction) -> SqlResult<Row> {
    Ok(Row::pack([accumulator.finish(function, &Arena::new())?]))
}

fn create_operation(symbol: &str, left: ScalarExpr, right: ScalarExpr) -> ScalarExpr {
    let function = resolve_operator(symbol, &[ScalarType::Int4; 2], TimeZone::UTC).unwrap().function;
    ScalarExpr::new_call(function, vec![left, right])
}

fn generate_value() -> impl Strategy<Value = Option<i64>> {
    proptest::option::weighted(0.85, select(&[0, 1, 2, -300, 70_000][..]))
}

fn generate_number(column_count: usize) -> impl Strategy<Value = ScalarExpr> {
    let leaf = prop_oneof![3 => (0..column_count).prop_map(ScalarExpr::Column), 1 => generate_value().prop_map(ScalarExpr::new_literal)];
    leaf.prop_recursive(2, 6, 2, |inner| {
        prop_oneof![
            (select(&["+", "/"][..]), inner.clone(), inner.clone())
                .prop_map(|(symbol, left, right)| create_operation(symbol, left, right)),
            vec(inner.clone(), 1..3).prop_map(ScalarExpr::Coalesce),
            [inner.clone(), inner.clone(), inner].prop_map(|[tested, then, otherwise]| ScalarExpr::new_if(
                ScalarExpr::new_is_null(tested),
                then,
                otherwise
            )),
        ]
    })
}

fn generate_comparison(column_count: usize) -> impl Strategy<Value = ScalarExpr> {
    (select(&[Comparison::NotEq, Comparison::LtEq][..]), generate_number(column_count), generate_number(column_count))
        .prop_map(|(comparison, left, right)| ScalarExpr::new_comparison(comparison, left, right))
}

fn generate_mfp() -> impl Strategy<Value = Mfp> {
    let expressions = (generate_number(ARITY), generate_number(ARITY + 1));
    (expressions, vec(generate_comparison(ARITY + 2), 0..3), vec(0..ARITY + 2, 0..6)).prop_map(
        |((first, second), predicates, columns)| {
            Mfp::new(ARITY)
                .with_padding(Row::pack([7.into(), Datum::Null]))
                .map([first, second])
                .filter(predicates)
                .project(columns)
        },
    )
}

/// Substitutes the map expressions and evaluates every predicate. Errors are not distinguished.
fn evaluate_reference(mfp: &Mfp, input: &[Datum<'_>]) -> Result<Option<Row>, ()> {
    let padded = [input, &[Datum::Null, Datum::Null, 7.into(), Datum::Null][input.len().min(ARITY)..]].concat();
    let mut columns: Vec<SqlResult<Row>> = padded[..ARITY].iter().map(|datum| Ok(Row::pack([*datum]))).collect();
    let evaluate = |expression: &ScalarExpr, columns: &[SqlResult<Row>]| {
        let mut expression = expression.clone();
        expression.list_columns().into_iter().try_for_each(|column| columns[column].clone().map(drop))?;
        expression.replace_columns(|column| ScalarExpr::Literal(columns[column].clone().unwrap()));
        Ok(Row::pack([expression.evaluate(&[], &Arena::new())?]))
    };
    for expression in &mfp.expressions {
        columns.push(evaluate(expression, &columns));
    }
    let outcomes: Vec<SqlResult<Row>> = mfp.predicates.iter().map(|predicate| evaluate(predicate, &columns)).collect();
    if outcomes.iter().flatten().any(|outcome| !outcome.get_datum(0).is_true()) {
        return Ok(None);
    }
    outcomes.into_iter().try_for_each(|outcome| outcome.map(drop)).map_err(drop)?;
    let outputs = mfp.projection.iter().map(|column| columns[*column].as_ref().map(|row| row.get_datum(0)));
    outputs.collect::<Result<Row, _>>().map(Some).map_err(drop)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases.max(2000), ..ProptestConfig::default() })]

    /// Retractions can even precede their insertions, and the updates are split over two states.
    #[test]
    fn accumulators_depend_only_on_the_net_input(
        (function, values) in generate_aggregate(),
        is_distinct in any::<bool>(),
        kept in vec((0..100usize, 1..4i64), 0..6),
        retracted in vec((0..100usize, select(&[1, -1, 3, 1 << 20][..])), 0..6),
    ) {
        let get_arguments = |index: usize| values[index % values.len()].unpack();
        let mut expected = Accumulator::new_monotonic(&function, is_distinct);
        let mut halves = [0, 1].map(|_| Accumulator::new(&function, is_distinct));
        retracted.iter().for_each(|(index, diff)| halves[index % 2].update(&get_arguments(*index), *diff));
        kept.iter().for_each(|(index, diff)| expected.update(&get_arguments(*index), *diff));
        kept.iter().rev().for_each(|(index, diff)| halves[index / 50].update(&get_arguments(*index), *diff));
        retracted.iter().for_each(|(index, diff)| halves[index / 50].update(&get_arguments(*index), -diff));
        let [mut actual, other] = halves;
        actual.merge(&postcard::from_bytes(&postcard::to_stdvec(&other)?)?);
        prop_assert_eq!(finish_to_row(&actual, &function), finish_to_row(&expected, &function));
    }

    #[test]
    fn mfp_evaluator_matches_the_reference(mfp in generate_mfp(), rows in vec(vec(generate_value(), 2..6), 1..4)) {
        let stored: Mfp = rmp_serde::from_slice(&rmp_serde::to_vec_named(&mfp)?)?;
        let mut evaluator = MfpEvaluator::new(stored);
        for values in rows {
            let row: Row = values.into_iter().map(Datum::from).collect();
            let expected = evaluate_reference(&mfp, &row.unpack());
            let copy_result = |result: SqlResult<Option<&RowRef>>| result.map(|output| output.map(RowRef::to_row)).map_err(drop);
            prop_assert_eq!(&copy_result(evaluator.evaluate(&row)), &expected);
            prop_assert_eq!(&copy_result(evaluator.evaluate_datums(&row.unpack())), &expected);
        }
    }

    #[test]
    fn binding_and_folding_preserve_results(
        groups in vec(vec(generate_comparison(ARITY), 0..3), 0..3),
        values in vec(generate_value(), ARITY),
    ) {
        let datums: Vec<Datum<'_>> = values.into_iter().map(Datum::from).collect();
        let original = ScalarExpr::Or(groups.into_iter().map(ScalarExpr::And).collect());
        let mut folded = original.clone();
        folded.replace_columns(|column| if column < 2 { ScalarExpr::Parameter(column) } else { ScalarExpr::Column(column) });
        folded.bind(&datums, &|_: &ContextValue| Ok(Row::EMPTY));
        let arena = Arena::new();
        // Folding can remove an error, as in `1 / 0 + NULL`, but never adds one.
        if let Ok(expected) = original.evaluate(&datums, &arena) {
            prop_assert_eq!(folded.evaluate(&datums, &arena), Ok(expected));
        }
    }
}

#[test]
fn minimum_follows_retractions_in_a_large_group() {
    let function = resolve_aggregate("min", &[ScalarType::Int4], TimeZone::UTC).unwrap().function;
    let mut accumulator = Accumulator::new(&function, false);
    (0..500).for_each(|index| accumulator.update(&[Datum::Int(index * 7 % 500)], 1));
    for minimum in 0..500 {
        assert_eq!(finish_to_row(&accumulator, &function), Ok(Row::pack([Datum::Int(minimum)])));
        accumulator.update(&[Datum::Int(minimum)], -1);
    }
    assert_eq!(finish_to_row(&accumulator, &function), Ok(Row::pack([Datum::Null])));
}

#[test]
fn string_agg_sorts_by_its_trailing_arguments() {
    let mut function = resolve_aggregate("string_agg", &[ScalarType::Text; 2], TimeZone::UTC).unwrap().function;
    function.order.push(SortDirection { descending: true, nulls_first: false });
    let mut accumulator = Accumulator::new(&function, false);
    for (text, sort_key, diff) in
        [(Some("a"), None, 1), (Some("b"), Some(1), 2), (None, Some(9), 1), (Some("c"), Some(2), 1)]
    {
        accumulator.update(&[text.into(), ",".into(), sort_key.into()], diff);
    }
    assert_eq!(finish_to_row(&accumulator, &function), Ok(Row::pack(["c,b,b,a".into()])));
}
