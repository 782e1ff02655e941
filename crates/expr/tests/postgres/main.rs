//! Compares result types, values and SQLSTATEs with PostgreSQL 15.
//!
//! `recorded.tsv` holds a sample of PostgreSQL's answers, so the default tests need no server. The
//! ignored test starts a temporary server and runs every generated case. It fails on each difference
//! that neither [`number_differences`] nor [`text_differences`] explains. See `docs/internals/conformance.md`.

mod case;
mod generate;
mod grammar;
mod number_differences;
mod number_values;
mod reference;
mod text_differences;
mod text_values;

use std::collections::BTreeMap;

use case::Case;

const RECORDED_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/postgres/recorded.tsv");
const RECORDED_CASES_PER_NAME: usize = 8;
/// Keeps `recorded.tsv` small, and each line of a report readable.
const MAX_LINE_LENGTH: usize = 200;

fn read_variable<T: std::str::FromStr>(name: &str, default: T) -> T {
    std::env::var(name).map_or(default, |text| text.parse().unwrap_or_else(|_| panic!("invalid {name}: {text}")))
}

/// Panics with the shortest examples of each signature that has an unexplained difference.
fn assert_answers_match(cases: &[Case], expected_answers: &[String]) {
    assert_eq!(cases.len(), expected_answers.len());
    let mut counts_by_reason = BTreeMap::<&str, usize>::new();
    let mut unexplained = BTreeMap::<String, Vec<String>>::new();
    for (case, expected) in cases.iter().zip(expected_answers) {
        let actual = case.evaluate();
        let reason = if actual.text == *expected {
            Some("identical")
        } else {
            number_differences::explain_number_difference(case, &actual, expected)
                .or_else(|| text_differences::explain_text_difference(case, &actual, expected))
        };
        *counts_by_reason.entry(reason.unwrap_or("unexplained")).or_default() += 1;
        if reason.is_none() {
            unexplained.entry(format!("{:?} {}", case.kind, case.name)).or_default().push(format!(
                "  {} -- in {}\n    actual   {:.MAX_LINE_LENGTH$} {:.MAX_LINE_LENGTH$}\n    expected {expected:.MAX_LINE_LENGTH$}",
                case.to_sql(),
                case.zone_name,
                actual.text,
                actual.error_message
            ));
        }
    }
    for (name, examples) in &mut unexplained {
        examples.sort_by(|left, right| (left.len(), left).cmp(&(right.len(), right)));
        examples.dedup();
        println!("{name}: {} differences", examples.len());
        examples.iter().take(read_variable("TIDEMARK_EXAMPLE_COUNT", 5)).for_each(|example| println!("{example}"));
    }
    println!("{} cases: {counts_by_reason:#?}", cases.len());
    assert!(unexplained.is_empty(), "unexplained differences in {:?}", unexplained.keys());
}

#[test]
fn recorded_answers_match() {
    let lines = include_str!("recorded.tsv").lines().map(|line| line.split_once('\t').unwrap());
    let (cases, answers): (Vec<_>, Vec<_>) = lines.map(|(answer, case)| (Case::parse(case), answer.to_owned())).unzip();
    assert!(cases.len() > 1000);
    assert_answers_match(&cases, &answers);
}

#[test]
fn no_generated_case_raises_an_internal_error() {
    for case in generate::list_cases(&generate::Options { seed: 0, random_case_count: 20, names: String::new() }) {
        let answer = case.evaluate();
        assert_ne!(answer.text, "error XX000", "{}: {}", case.to_sql(), answer.error_message);
    }
}

/// Writes evenly spaced cases of each function and operator.
fn record_sample(cases: &[Case], answers: &[String]) {
    let mut groups = BTreeMap::<_, Vec<String>>::new();
    for (case, answer) in cases.iter().zip(answers) {
        let line = format!("{answer}\t{}\n", case.to_line());
        let has_control_character = case.arguments.iter().any(|(_, text)| text.contains(char::is_control));
        if !answer.starts_with("error 42") && !has_control_character && line.len() <= MAX_LINE_LENGTH {
            groups.entry((case.kind, &case.name)).or_default().push(line);
        }
    }
    let select_lines = |lines: Vec<String>| {
        let step = lines.len().div_ceil(RECORDED_CASES_PER_NAME);
        lines.into_iter().skip(step / 2).step_by(step)
    };
    std::fs::write(RECORDED_PATH, groups.into_values().flat_map(select_lines).collect::<String>()).unwrap();
}

#[test]
#[ignore = "needs the server programs of PostgreSQL 15"]
fn generated_cases_match_postgres() {
    let options = generate::Options {
        seed: read_variable("TIDEMARK_FUZZ_SEED", 0),
        random_case_count: read_variable("TIDEMARK_FUZZ_COUNT", 200),
        names: read_variable("TIDEMARK_FUNCTIONS", String::new()),
    };
    let cases = generate::list_cases(&options);
    assert!(!cases.is_empty(), "TIDEMARK_FUNCTIONS={} selects no case", options.names);
    let answers = reference::query_postgres(&cases);
    if std::env::var_os("TIDEMARK_RECORD").is_some() {
        record_sample(&cases, &answers);
    }
    assert_answers_match(&cases, &answers);
}
