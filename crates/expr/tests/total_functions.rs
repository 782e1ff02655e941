//! An expression for which `can_fail` is false returns a value for all arguments. Planners evaluate it on hidden rows.

use tidemark_expr::{
    CastContext, Comparison, Function, ScalarExpr, list_signatures, resolve_cast, resolve_function, resolve_operator,
};
use tidemark_repr::{Arena, Datum, Row, ScalarType, SqlState, TimeZone, parse_text};

/// Each type with values in text format, separated by `;`.
const SAMPLES: &[(&str, &str)] = &[
    ("bool", "t;f"),
    ("int2", "0;-32768"),
    ("int4", "0;1;-1;2147483647;-2147483648"),
    ("int8", "0;9223372036854775807;-9223372036854775808"),
    ("numeric", "0;1.50;NaN;9e37;1e-30"),
    ("float8", "0;-0;NaN;Infinity;1e308;5e-324"),
    ("text", ";a;%;_;\\;a\\;ȺⱥıßİΣ;\u{10ffff}; a "),
    ("bpchar", ";a  ;\\;Ⱥ"),
    ("bytea", "\\x;\\x00ff"),
    ("date", "0001-01-01;2024-02-29;infinity"),
    ("timestamptz", "0001-01-01 00:00+14;9999-12-31 23:59:59.999999-14;-infinity"),
    ("interval", "0;178000000 years;-2147483648 days"),
    ("json", r#"{};null;"\u0000";{"a":"\ud800"};["\u0000"];[1e999999];{"a":1,"a":2}"#),
    ("jsonb", r#"{};[];null;"a";1.50;{"a":{"a":["\u00e9\n"]}};[[],{"":null}]"#),
    ("text[]", "{};{NULL};{a,NULL,\"\"}"),
];

fn parse_type(name: &str) -> Option<ScalarType> {
    match if name == "anyarray" { "text[]" } else { name } {
        "text[]" => ScalarType::from_name("_text"),
        name => ScalarType::from_name(name),
    }
}

fn list_values(scalar_type: ScalarType) -> Vec<Row> {
    let (_, texts) =
        SAMPLES.iter().find(|(name, _)| parse_type(name) == Some(scalar_type)).expect("a type without samples");
    let parse_value = |text| Row::pack([parse_text(text, scalar_type, TimeZone::UTC, &Arena::new()).unwrap()]);
    texts.split(';').map(parse_value).chain([Row::pack([Datum::Null])]).collect()
}

/// Applies `function` to every combination of samples for which it is said not to fail, and returns their number.
///
/// The last argument is a literal, as the pattern of `LIKE` must be.
fn check_function(label: &str, function: &Function, types: &[ScalarType]) -> usize {
    let build_call = |last: Datum<'_>| {
        let columns = (0..types.len() - 1).map(ScalarExpr::Column);
        ScalarExpr::Call {
            function: function.clone(),
            arguments: columns.chain([ScalarExpr::new_literal(last)]).collect(),
        }
    };
    if types.is_empty() || build_call(Datum::Text("")).can_fail() {
        return 0;
    }
    let mut combinations: Vec<Vec<Row>> = vec![Vec::new()];
    for values in types.iter().map(|scalar_type| list_values(*scalar_type)) {
        let extend_prefix = |prefix: &Vec<Row>| {
            Vec::from_iter(values.iter().map(|value| [&prefix[..], std::slice::from_ref(value)].concat()))
        };
        combinations = combinations.iter().flat_map(extend_prefix).collect();
    }
    combinations.retain(|values| !build_call(values[values.len() - 1].get_datum(0)).can_fail());
    for values in &combinations {
        let arguments: Vec<_> = values.iter().map(|value| value.get_datum(0)).collect();
        if let Err(error) = function.apply(&arguments, &Arena::new()) {
            panic!("{label} fails for {arguments:?}: {error}");
        }
    }
    combinations.len()
}

#[test]
fn no_overload_fails_that_is_classed_as_total() {
    let mut checked_count = 0;
    for signature in list_signatures() {
        let (name, rest) = signature.split_once('(').unwrap();
        let Some(types) = rest.split_once(')').unwrap().0.split(", ").map(parse_type).collect::<Option<Vec<_>>>()
        else {
            continue;
        };
        let resolve = if name.starts_with(char::is_alphabetic) { resolve_function } else { resolve_operator };
        if let Ok(resolution) = resolve(name, &types, TimeZone::UTC) {
            checked_count += usize::from(check_function(signature, &resolution.function, &types) > 0);
        }
    }
    assert!(checked_count >= 30, "{checked_count}");
}

#[test]
fn no_cast_fails_that_is_classed_as_total() {
    let types = Vec::from_iter(SAMPLES.iter().map(|(name, _)| parse_type(name).unwrap()));
    let mut checked_count = 0;
    for (from, to) in types.iter().flat_map(|from| types.iter().map(|to| (*from, *to))) {
        if let Ok(Some(cast)) = resolve_cast(from, to, CastContext::Explicit, TimeZone::UTC) {
            checked_count += usize::from(check_function(&format!("{from}::{to}"), &cast, &[from]) > 0);
        }
    }
    assert!(checked_count >= 20, "{checked_count}");
}

#[test]
fn a_change_of_case_may_exceed_the_size_of_other_values() {
    // This character has 2 bytes, and its lowercase form 3.
    let text = "Ⱥ".repeat(24 << 20);
    let lower = resolve_function("lower", &[ScalarType::Text], TimeZone::UTC).unwrap().function;
    assert_eq!(lower.apply(&[Datum::Text(&text)], &Arena::new()).unwrap().as_text().unwrap().len(), 72 << 20);
}

#[test]
fn what_can_exceed_the_size_of_a_value_is_classed_as_fallible() {
    let (text, arena) = ("a".repeat(33 << 20), Arena::new());
    let build_cast =
        |from| resolve_cast(from, ScalarType::Text, CastContext::Explicit, TimeZone::UTC).unwrap().unwrap();
    let pair = Row::pack([Datum::Text(&text); 2]);
    for (function, arguments) in [
        (Function::MakeArray, pair.unpack()),
        (build_cast(ScalarType::Bytea), vec![Datum::Bytes(text.as_bytes())]),
        (build_cast(ScalarType::TEXT_ARRAY), vec![Datum::Array(&pair)]),
        (build_cast(ScalarType::Record), vec![Datum::Array(&pair)]),
    ] {
        let call = ScalarExpr::new_call(function, (0..arguments.len()).map(ScalarExpr::Column).collect());
        assert_eq!(call.evaluate(&arguments, &arena).map(drop).unwrap_err().state, SqlState::PROGRAM_LIMIT_EXCEEDED);
        assert!(call.can_fail(), "{call}");
    }
}

#[test]
fn an_in_list_of_any_size_is_total() {
    let text = "a".repeat(33 << 20);
    let list = ScalarExpr::new_call(Function::MakeArray, vec![ScalarExpr::new_literal(text.as_str()); 2]);
    let any = Function::Any(Box::new(Function::Compare(Comparison::Eq)));
    let mut test = ScalarExpr::new_call(any, vec![ScalarExpr::Column(0), list]);
    test.fold();
    assert!(test.is_leakproof());
    for (value, expected) in
        [(Datum::Text(&text), Datum::Bool(true)), ("b".into(), false.into()), (Datum::Null, Datum::Null)]
    {
        assert_eq!(test.evaluate(&[value], &Arena::new()), Ok(expected));
    }
}
