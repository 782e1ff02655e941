//! Evaluates cases in a temporary PostgreSQL server.

use std::io::Write;
use std::process::{Command, Stdio};

use tidemark_conformance::ScratchPostgres;

use crate::case::Case;

const SETUP: &str = r"
CREATE DATABASE reference TEMPLATE template0 LOCALE 'C.UTF-8';
\connect reference
SET client_min_messages = error;
CREATE FUNCTION pg_temp.run_case(zone_name text, query text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE answer text;
BEGIN
  PERFORM set_config('TimeZone', zone_name, false);
  EXECUTE 'SELECT format(''%s %s'', pg_typeof(v), CASE num_nulls(v) WHEN 1 THEN ''NULL'' ELSE concat(v) END)
    FROM (' || query || ' OFFSET 0) AS t (v)' INTO answer;
  RETURN replace(replace(replace(answer, chr(10), '\n'), chr(13), '\r'), chr(9), '\t');
EXCEPTION WHEN OTHERS THEN RETURN 'error ' || SQLSTATE;
END $$;
";

/// Returns `type value` or `error SQLSTATE` for each of `cases`.
pub fn query_postgres(cases: &[Case]) -> Vec<String> {
    let server = ScratchPostgres::start().unwrap();
    let mut script = SETUP.to_owned();
    for case in cases {
        script += &format!("SELECT pg_temp.run_case('{}', $case${}$case$);\n", case.zone_name, case.to_sql());
    }
    let mut child = Command::new("psql")
        .args(["-XAtq", "-v", "ON_ERROR_STOP=1", &server.get_url()])
        .env("PGCLIENTENCODING", "UTF8")
        .env_remove("PGPORT")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .expect("psql is not installed");
    let mut input = child.stdin.take().unwrap();
    let writer = std::thread::spawn(move || input.write_all(script.as_bytes()));
    let output = child.wait_with_output().unwrap();
    let answers: Vec<String> = String::from_utf8_lossy(&output.stdout).lines().map(str::to_owned).collect();
    assert!(output.status.success(), "psql failed at {:?}", cases.get(answers.len()).map(Case::to_sql));
    writer.join().unwrap().unwrap();
    answers
}
