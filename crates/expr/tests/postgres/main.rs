//! Compares result types, values and SQLSTATEs with PostgreSQL 15.
//!
//! `recorded.tsv` holds a sample of PostgreSQL's answers, so the default test needs no server. The
//! ignored test runs every generated case against the server that the `PG*` variables name, and
//! rewrites the sample if `TIDEMARK_RECORD` is set. `docs/functions.md` has the command.

mod case;
mod generate;

use std::collections::HashMap;
use std::io::Write;
use std::process::{Command, Stdio};

use case::{Case, ZONE_NAME};

const RECORDED_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/postgres/recorded.tsv");
const RECORDED_CASES_PER_NAME: usize = 8;

fn list_differences<'a>(answers: impl Iterator<Item = (&'a Case, &'a str)>) -> Vec<String> {
    let compare = |(case, expected): (&Case, &str)| {
        let actual = case.evaluate();
        (!case.is_acceptable(&actual, expected)).then(|| format!("{}\t{actual}\texpected {expected}", case.to_sql()))
    };
    answers.filter_map(compare).collect()
}

#[test]
fn recorded_answers_match() {
    let lines = include_str!("recorded.tsv").lines().map(|line| line.split_once('\t').unwrap());
    let answers: Vec<(Case, &str)> = lines.map(|(expected, case)| (Case::parse(case), expected)).collect();
    assert!(answers.len() > 1000);
    let differences = list_differences(answers.iter().map(|(case, expected)| (case, *expected)));
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[test]
fn no_generated_case_raises_an_internal_error() {
    for case in generate::list_cases() {
        assert_ne!(case.evaluate(), "error XX000", "{}", case.to_sql());
    }
}

fn query_postgres(cases: &[Case]) -> Vec<String> {
    let mut script = format!(
        "SET TimeZone = '{ZONE_NAME}';
         CREATE FUNCTION pg_temp.run_case(query text) RETURNS text LANGUAGE plpgsql AS $$
         DECLARE answer text;
         BEGIN
           EXECUTE 'SELECT format(''%s %s'', pg_typeof(v), CASE num_nulls(v) WHEN 1 THEN ''NULL'' ELSE concat(v) END)
             FROM (' || query || ') AS t (v)' INTO answer;
           RETURN replace(answer, chr(10), '\\n');
         EXCEPTION WHEN OTHERS THEN RETURN 'error ' || SQLSTATE;
         END $$;"
    );
    script.extend(cases.iter().map(|case| format!("SELECT pg_temp.run_case($case${}$case$);\n", case.to_sql())));
    let mut command = Command::new("psql");
    command.args(["-XAtq", "-v", "ON_ERROR_STOP=1"]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.spawn().expect("psql is not installed");
    let mut input = child.stdin.take().unwrap();
    let writer = std::thread::spawn(move || input.write_all(script.as_bytes()));
    let output = child.wait_with_output().unwrap();
    writer.join().unwrap().unwrap();
    String::from_utf8(output.stdout).unwrap().lines().map(str::to_owned).collect()
}

/// Writes evenly spaced cases of each function and operator.
fn record_sample(cases: &[Case], answers: &[String]) {
    let mut groups = HashMap::<_, Vec<String>>::new();
    for (case, answer) in cases.iter().zip(answers).filter(|(_, answer)| !answer.starts_with("error 42")) {
        groups.entry((case.kind, &case.name)).or_default().push(format!("{answer}\t{}\n", case.to_line()));
    }
    let mut groups: Vec<_> = groups.into_iter().collect();
    groups.sort();
    let select_lines = |lines: Vec<String>| {
        let step = lines.len().div_ceil(RECORDED_CASES_PER_NAME);
        lines.into_iter().skip(step / 2).step_by(step)
    };
    let text: String = groups.into_iter().flat_map(|(_, lines)| select_lines(lines)).collect();
    std::fs::write(RECORDED_PATH, text).unwrap();
}

#[test]
#[ignore = "needs a PostgreSQL 15 server with the C.UTF-8 locale"]
fn generated_cases_match_postgres() {
    let cases = generate::list_cases();
    let answers = query_postgres(&cases);
    assert_eq!(answers.len(), cases.len());
    if std::env::var_os("TIDEMARK_RECORD").is_some() {
        record_sample(&cases, &answers);
    }
    let differences = list_differences(cases.iter().zip(answers.iter().map(String::as_str)));
    let identical_count = cases.iter().zip(&answers).filter(|(case, answer)| case.evaluate() == **answer).count();
    let refused_count = cases
        .iter()
        .zip(&answers)
        .filter(|(case, answer)| case.evaluate() == "error 0A000" && *answer != "error 0A000")
        .count();
    println!(
        "{} cases, {identical_count} identical, {refused_count} unsupported, {} unexplained",
        cases.len(),
        differences.len()
    );
    assert!(differences.is_empty(), "\n{}", differences.join("\n"));
}
