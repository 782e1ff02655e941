//! Every operator against naive recomputation, under random insertions and deletions on skewed keys.

mod batches;
mod group_keys;
mod harness;
mod limits;
mod oracle;
mod plans;
mod snapshots;

use harness::{ARITY, Coverage, KEY, NUMERIC, TEXT, VALUE, check_plan, run_plan};
use plans::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tidemark_expr::ScalarExpr::{self, Column};
use tidemark_expr::{
    AggregateExpr, AggregateKind, CastContext, Comparison, FrameBound, JoinKey, JoinKind, LocalId, RelationExpr,
    TableFunction, WindowExpr, WindowFrame,
};
use tidemark_repr::{ScalarType, TimeZone};

#[test]
fn stateless_operators_match_recomputation() {
    let constants = RelationExpr::Values { rows: vec![vec![create_integer(1), create_integer(3)]; 2], arity: 2 };
    let filtered = get_table(0).filter(vec![compare_columns(Comparison::Lt, KEY, VALUE)]).project(vec![KEY, VALUE]);
    let union = RelationExpr::Union { inputs: vec![filtered, get_table(1).project(vec![VALUE, KEY]), constants] };
    let mapped = union.map(vec![apply_operator("+", Column(0), Column(1))]).project(vec![2, 0]);
    check_plan(&mapped, 30);
    for with_ordinality in [false, true] {
        let (input, function) = (Box::new(get_table(0)), TableFunction::GenerateSeries(TimeZone::UTC));
        let arguments = vec![create_integer(2), Column(KEY)];
        check_plan(&RelationExpr::FlatMap { input, function, arguments, with_ordinality }, 20);
    }
}

#[test]
fn joins_on_keys_match_recomputation() {
    let computed_key =
        JoinKey { left: apply_operator("/", Column(VALUE), create_integer(10)), ..create_key(KEY, false) };
    for kind in JOIN_KINDS {
        for keys in [
            vec![create_key(KEY, false)],
            vec![create_key(KEY, true), create_key(NUMERIC, false)],
            vec![computed_key.clone()],
            vec![],
        ] {
            check_plan(&create_join(kind, [get_table(0), get_table(1)], keys, vec![]), 36);
        }
    }
}

#[test]
fn joins_with_residuals_match_recomputation() {
    for kind in JOIN_KINDS {
        for (keys, right_table) in [(vec![create_key(KEY, false)], 1), (vec![create_key(KEY, true)], 0), (vec![], 1)] {
            let residual = vec![compare_columns(Comparison::Lt, VALUE, ARITY + VALUE)];
            check_plan(&create_join(kind, [get_table(0), get_table(right_table)], keys, residual), 30);
        }
    }
}

#[test]
fn multiway_joins_match_recomputation() {
    let [a, b, c] = [0, ARITY, 2 * ARITY];
    for equivalences in [
        vec![vec![Column(a + KEY), Column(b + KEY), Column(c + KEY)]],
        vec![vec![Column(c + KEY), Column(a + KEY)], vec![Column(b + TEXT), Column(c + TEXT)]],
        vec![vec![apply_operator("+", Column(a + KEY), Column(b + KEY)), Column(c + KEY)], vec![Column(b + VALUE)]],
        vec![vec![apply_operator("-", Column(c + KEY), Column(b + KEY)), Column(a + KEY)]],
        vec![vec![Column(b + KEY), create_integer(1), Column(c + KEY)]],
    ] {
        let join = RelationExpr::Join { inputs: vec![get_table(0), get_table(1), get_table(2)], equivalences };
        check_plan(&join.filter(vec![compare_columns(Comparison::LtEq, a + VALUE, b + VALUE)]), 10);
    }
}

/// Without consolidation between the levels, the number of transient updates squares at each one.
#[test]
fn deep_chains_of_self_joins_stay_small() {
    let previous = RelationExpr::LocalGet { id: LocalId(0), arity: ARITY };
    for kind in [JoinKind::Inner, JoinKind::Left, JoinKind::Full] {
        let mut plan = create_top_k(get_table(0), &[KEY], create_order(VALUE, true, false), None, Some(1));
        for _ in 0..30 {
            let join = create_join(kind, [previous.clone(), previous.clone()], vec![create_key(KEY, true)], vec![]);
            let body = join.project(vec![KEY, ARITY + VALUE, NUMERIC, TEXT]);
            plan = RelationExpr::Let { id: LocalId(0), value: Box::new(plan), body: Box::new(body) };
        }
        run_plan(&plan, 6, 0, &mut Coverage::default());
    }
}

fn list_aggregates() -> Vec<AggregateExpr> {
    let aggregate_value = |kind| create_aggregate(kind, Some(Column(VALUE)));
    let filter = Some(compare_columns(Comparison::Lt, VALUE, KEY));
    vec![
        create_aggregate(AggregateKind::Count, None),
        aggregate_value(SUM),
        aggregate_value(AggregateKind::Min),
        aggregate_value(AggregateKind::Max),
        AggregateExpr { is_distinct: true, ..aggregate_value(AggregateKind::Count) },
        AggregateExpr { filter, ..aggregate_value(SUM) },
    ]
}

#[test]
fn aggregates_match_recomputation() {
    for key_columns in [&[KEY][..], &[], &[NUMERIC], &[TEXT, KEY]] {
        check_plan(&create_reduce(get_table(0), key_columns, list_aggregates()), 100);
        check_plan(&create_reduce(get_table(0), key_columns, vec![]), 20);
    }
}

#[test]
fn set_operations_match_recomputation() {
    for columns in [vec![KEY], vec![NUMERIC, TEXT], vec![]] {
        let [left, right] = [0, 1].map(|index| get_table(index).project(columns.clone()));
        let except = create_except_all(left.clone(), right);
        check_plan(&left.clone().distinct(), 40);
        check_plan(&except, 40);
        check_plan(&create_difference(left, except), 40);
    }
}

#[test]
fn top_k_matches_recomputation() {
    for (offset, limit) in [(None, Some(1)), (None, Some(30)), (Some(2), Some(3)), (Some(27), None), (None, None)] {
        check_plan(&create_top_k(get_table(0), &[KEY], create_order(VALUE, true, false), offset, limit), 120);
        check_plan(&create_top_k(get_table(0), &[], create_order(NUMERIC, false, true), offset, limit), 120);
    }
    for offset in [None, Some(2)] {
        let mut coverage = Coverage::default();
        run_plan(&create_top_k(get_table(0), &[], create_order(KEY, true, true), offset, Some(0)), 9, 0, &mut coverage);
        assert_eq!(coverage.non_empty_count, 0);
    }
}

fn create_shift(is_lead: bool, offset: ScalarExpr) -> WindowExpr {
    WindowExpr::Shift { is_lead, value: Column(VALUE), offset, default: Column(KEY) }
}

#[test]
fn window_functions_match_recomputation() {
    use FrameBound::{Peers, Rows, Unbounded};
    let mut function_lists = vec![
        vec![WindowExpr::RowNumber, WindowExpr::Rank, WindowExpr::DenseRank],
        vec![create_shift(false, create_integer(1))],
        vec![create_shift(true, create_integer(2)), create_shift(true, create_integer(-1))],
        vec![create_shift(true, Column(KEY))],
    ];
    for (start, end) in
        [(Unbounded, Peers), (Peers, Unbounded), (Rows(-1), Rows(1)), (Rows(1), Rows(2)), (Rows(-1), Rows(-2))]
    {
        let frame = WindowFrame { start, end };
        let aggregates = list_aggregates().into_iter().skip(1).step_by(2);
        let mut functions: Vec<_> = aggregates.map(|aggregate| WindowExpr::Aggregate(aggregate, frame)).collect();
        functions.extend([WindowExpr::FirstValue(Column(TEXT), frame), WindowExpr::LastValue(Column(VALUE), frame)]);
        function_lists.push(functions);
    }
    for functions in function_lists {
        check_plan(&create_window(get_table(0), &[KEY], create_order(VALUE, false, false), functions.clone()), 40);
        check_plan(&create_window(get_table(0), &[], create_order(KEY, true, true), functions), 30);
    }
}

#[test]
fn temporal_filters_match_recomputation() {
    let convert_to_numeric = |operand: ScalarExpr| {
        operand.cast(ScalarType::Int8, ScalarType::Numeric(None), CastContext::Implicit, TimeZone::UTC).unwrap()
    };
    for comparison in ["<", "<=", "=", "<>", ">=", ">"].map(|symbol| Comparison::from_symbol(symbol).unwrap()) {
        let compare = |left, right| ScalarExpr::new_comparison(comparison, left, right);
        let expiry = apply_operator("<", MZ_NOW, apply_operator("+", Column(VALUE), Column(KEY)));
        for predicates in [
            vec![compare(MZ_NOW, Column(VALUE))],
            vec![compare(Column(VALUE), MZ_NOW), expiry.clone()],
            vec![ScalarExpr::Or(vec![ScalarExpr::new_is_null(Column(VALUE)), compare(MZ_NOW, Column(VALUE))])],
            vec![ScalarExpr::new_if(compare(MZ_NOW, Column(KEY)), expiry.clone(), ScalarExpr::new_not(expiry))],
            vec![compare(apply_operator("-", MZ_NOW, create_integer(5)), Column(VALUE))],
            vec![compare(convert_to_numeric(MZ_NOW), convert_to_numeric(Column(VALUE)))],
        ] {
            let filtered = get_table(0).filter(predicates);
            check_plan(&create_reduce(filtered.clone(), &[KEY], list_aggregates()), 30);
            check_plan(&filtered, 30);
        }
    }
    let equivalences = vec![vec![Column(KEY), Column(ARITY + KEY)], vec![Column(ARITY + VALUE), MZ_NOW]];
    check_plan(&RelationExpr::Join { inputs: vec![get_table(0), get_table(1)], equivalences }, 20);
}

#[test]
fn errors_are_retracted_with_their_rows() {
    let divide_by =
        |column| apply_operator("/", create_integer(100), apply_operator("-", Column(column), create_integer(2)));
    let frame = WindowFrame { start: FrameBound::Rows(-1), end: FrameBound::Rows(0) };
    let failing_sum = create_aggregate(SUM, Some(divide_by(KEY)));
    let failing_key = JoinKey { left: divide_by(KEY), ..create_key(KEY, false) };
    let failing_residual = apply_operator("<", divide_by(ARITY + KEY), Column(VALUE));
    let counts = create_reduce(get_table(0), &[KEY], vec![create_aggregate(AggregateKind::Count, None)]);
    for plan in [
        get_table(0).map(vec![divide_by(KEY)]),
        counts.map(vec![divide_by(1)]),
        create_reduce(get_table(0), &[TEXT], vec![create_aggregate(AggregateKind::Count, None), failing_sum.clone()]),
        create_join(JoinKind::Left, [get_table(0), get_table(1)], vec![failing_key], vec![]),
        create_join(
            JoinKind::Anti,
            [get_table(0), get_table(1)],
            vec![create_key(TEXT, false)],
            vec![failing_residual],
        ),
        create_window(
            get_table(0),
            &[],
            create_order(VALUE, false, false),
            vec![WindowExpr::Aggregate(failing_sum, frame)],
        ),
        get_table(0).filter(vec![apply_operator("<", MZ_NOW, divide_by(KEY))]),
        get_table(0).filter(vec![ScalarExpr::Or(vec![
            apply_operator("<", MZ_NOW, Column(VALUE)),
            apply_operator("<", divide_by(KEY), Column(VALUE)),
        ])]),
    ] {
        assert!(check_plan(&plan, 12).error_count > 0, "{plan:?} never fails");
    }
}

/// Generates a plan with the columns of a table. `LocalId(0)` is bound if `has_binding`.
fn generate_plan(depth: u32, has_binding: bool, random: &mut SmallRng) -> RelationExpr {
    if depth == 0 {
        return match has_binding && random.random_bool(0.7) {
            true => RelationExpr::LocalGet { id: LocalId(0), arity: ARITY },
            false => get_table(random.random_range(0..3)),
        };
    }
    let input = generate_plan(depth - 1, has_binding, random);
    let choice = random.random_range(0..10);
    let other = generate_plan(random.random_range(0..depth), has_binding || choice == 0, random);
    let order = create_order(VALUE, random.random(), random.random());
    match choice {
        0 => RelationExpr::Let { id: LocalId(0), value: Box::new(input), body: Box::new(other) },
        1 => input.distinct(),
        2 => RelationExpr::Union { inputs: vec![input, other] },
        3 => create_except_all(input, other),
        4 => create_top_k(input, &[KEY], order, Some(random.random_range(0..2)), Some(2)),
        5 => {
            let aggregate = list_aggregates().swap_remove(random.random_range(0..5));
            create_reduce(input, &[KEY, NUMERIC, TEXT], vec![aggregate]).project(vec![0, 3, 1, 2])
        }
        6 => create_window(input, &[TEXT], order, vec![create_shift(false, create_integer(1))])
            .project(vec![KEY, ARITY, NUMERIC, TEXT]),
        7 => input.filter(vec![apply_operator(if random.random() { "<" } else { ">=" }, MZ_NOW, Column(VALUE))]),
        _ => {
            let kind = JOIN_KINDS[random.random_range(0..5)];
            let residual = random.random_bool(0.5).then(|| compare_columns(Comparison::Gt, VALUE, ARITY + VALUE));
            let keys = vec![create_key(KEY, random.random()), create_key(TEXT, false)];
            let value_column = VALUE + if kind.has_right_columns() { ARITY } else { 0 };
            create_join(kind, [input, other], keys, residual.into_iter().collect()).project(vec![
                KEY,
                value_column,
                NUMERIC,
                TEXT,
            ])
        }
    }
}

/// `TIDEMARK_RANDOM_PLAN_COUNT` selects a longer run.
#[test]
fn random_plans_match_recomputation() {
    let plan_count = std::env::var("TIDEMARK_RANDOM_PLAN_COUNT").map_or(150, |count| count.parse().unwrap());
    let mut coverage = Coverage::default();
    for seed in 0..plan_count {
        let plan = generate_plan(3, false, &mut SmallRng::seed_from_u64(seed));
        run_plan(&plan, 10, seed, &mut coverage);
    }
    assert!(coverage.non_empty_count as u64 > 20 * plan_count);
}
