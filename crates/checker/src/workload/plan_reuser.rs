//! The session that keeps statements prepared while another frontend changes what they mean.
//!
//! Each version of the relation `target` has its own marker, so a stale plan returns a wrong marker or a wrong error.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::RngExt;
use tokio_postgres::Statement;

use super::connection::{Connection, Failure, ReadScope};
use super::reader::UNDEFINED_TABLE;
use super::session::{STATEMENT_TIMEOUT, Session};
use crate::history::Promise;
use Expected::{Error, Marker};

pub const INSUFFICIENT_PRIVILEGE: &str = "42501";
const STEP_PAUSE_MS: Range<u64> = 5..100;

/// The response to the statement after a step.
#[derive(Clone, Copy, Debug)]
enum Expected {
    Marker(i64),
    /// An error with one of these codes.
    Error(&'static [&'static str]),
}

const DENIED: Expected = Error(&[INSUFFICIENT_PRIVILEGE]);
const UNDEFINED: Expected = Error(&[UNDEFINED_TABLE]);
/// PostgreSQL skips a schema of the search path for which the role lacks `USAGE`.
const DENIED_OR_UNDEFINED: Expected = Error(&[INSUFFICIENT_PRIVILEGE, UNDEFINED_TABLE]);

/// A statement with the parameter `$1`, and the DDL during its life. The role `{role}` runs it with the search path
/// `{front}, {back}`.
struct Scenario {
    sql: &'static str,
    /// The statements of a step are separated by semicolons, and commit one by one.
    steps: &'static [(&'static str, Expected)],
}

const READ_SCENARIO: Scenario = Scenario {
    sql: "SELECT marker FROM target WHERE bucket = $1",
    steps: &[
        ("CREATE {view} 1::bigint {input}; {grant}", Marker(1)),
        ("DROP MATERIALIZED VIEW {back}.target; CREATE {view} 2::bigint {input}; {grant}", Marker(2)),
        ("CREATE OR REPLACE {view} 3::bigint {input}", Marker(3)),
        ("DROP MATERIALIZED VIEW {back}.target; CREATE {view} 3::bigint {input}", DENIED),
        ("{grant}", Marker(3)),
        ("CREATE INDEX by_bucket ON {back}.target (bucket)", Marker(3)),
        ("DROP INDEX {back}.by_bucket", Marker(3)),
        ("CREATE SCHEMA {front}; GRANT USAGE ON SCHEMA {front} TO {role}", Marker(3)),
        // The inputs of a replaced plain view keep the resume history, so only runs that outlast it let them read `counter`.
        ("CREATE TABLE {front}.origin (id bigint PRIMARY KEY); INSERT INTO {front}.origin VALUES (0)", Marker(3)),
        ("CREATE {front_view} 4::bigint {front_input}; GRANT SELECT ON {front}.target TO {role}", Marker(4)),
        ("CREATE OR REPLACE {front_view} 5::bigint {front_input}; GRANT SELECT ON {front}.target TO {role}", Marker(5)),
        ("DROP VIEW {front}.target", Marker(3)),
        ("REVOKE SELECT ON {back}.target FROM {role}", DENIED),
        ("GRANT pg_read_all_data TO {role}", Marker(3)),
        ("REVOKE pg_read_all_data FROM {role}", DENIED),
        ("{grant}", Marker(3)),
        ("REVOKE USAGE ON SCHEMA {back} FROM {role}", DENIED_OR_UNDEFINED),
        ("GRANT USAGE ON SCHEMA {back} TO {role}", Marker(3)),
        ("DROP MATERIALIZED VIEW {back}.target", UNDEFINED),
        ("CREATE {view} 6::bigint {input}; {grant}", Marker(6)),
    ],
};

const WRITE_SCENARIO: Scenario = Scenario {
    sql: "INSERT INTO target (id) VALUES ($1) ON CONFLICT (id) DO UPDATE SET marker = excluded.marker RETURNING marker",
    steps: &[
        ("CREATE TABLE {back}.target ({columns} DEFAULT 1); {grant}", Marker(1)),
        ("DROP TABLE {back}.target; CREATE TABLE {back}.target ({columns} DEFAULT 2); {grant}", Marker(2)),
        ("ALTER TABLE {back}.target ADD COLUMN filler bigint DEFAULT 0", Marker(2)),
        ("CREATE SCHEMA {front}; CREATE TABLE {front}.target ({columns} DEFAULT 3); {front_grant}", Marker(3)),
        ("DROP SCHEMA {front} CASCADE", Marker(2)),
        ("REVOKE UPDATE ON {back}.target FROM {role}", DENIED),
        ("{grant}", Marker(2)),
    ],
};

/// Replaces the placeholders of `template`. The schemas are named after `role`.
fn expand_template(template: &str, role: &str, cluster: &str, front_table: &str) -> String {
    let placeholders = [
        ("{view}", "MATERIALIZED VIEW {back}.target IN CLUSTER {cluster} AS SELECT id, id * 2 AS bucket,"),
        ("{front_view}", "VIEW {front}.target AS SELECT id, id * 2 AS bucket,"),
        ("{input}", "AS marker FROM counter"),
        ("{front_input}", "AS marker FROM {front_table}"),
        ("{front_table}", front_table),
        ("{columns}", "id bigint PRIMARY KEY, marker bigint"),
        ("{grant}", "GRANT ALL ON {back}.target TO {role}"),
        ("{front_grant}", "GRANT USAGE ON SCHEMA {front} TO {role}; GRANT ALL ON {front}.target TO {role}"),
        ("{front}", "{role}_front"),
        ("{back}", "{role}_back"),
        ("{role}", role),
        ("{cluster}", cluster),
    ];
    placeholders.iter().fold(template.into(), |sql: String, (placeholder, text)| sql.replace(placeholder, text))
}

impl Expected {
    /// Returns whether `response` is the expected one. An error that a fault can cause is passed on.
    fn check_response(self, response: &Result<Vec<[i64; 1]>, Failure>) -> Result<bool, Failure> {
        match (self, response) {
            (Marker(marker), Ok(rows)) => Ok(*rows == [[marker]]),
            (Error(_), Ok(_)) => Ok(false),
            (Error(codes), Err(failure)) if codes.contains(&failure.code.as_str()) => Ok(true),
            (_, Err(failure)) if failure.code.starts_with("42") => Ok(false),
            (_, Err(failure)) => Err(failure.clone().with_scope(ReadScope::Autocommit)),
        }
    }
}

impl Session {
    /// Runs one scenario. Its statement must follow each step as a new statement would.
    pub async fn reuse_plans(&mut self, connection: &Connection) -> Result<(), Failure> {
        let scenario = if self.random.random_bool(0.7) { READ_SCENARIO } else { WRITE_SCENARIO };
        // Any failure abandons the names, because a statement with an unknown outcome can take effect late.
        let role = format!("{}_{}", self.recorder.schema, self.allocate_id());
        let cluster = self.recorder.clusters[self.random.random_range(0..2)].clone();
        let reads_counter = self.recorder.has_views_of_counter.load(Ordering::Relaxed);
        let front_table = if reads_counter { "counter" } else { "{front}.origin" };
        let expand = |template| expand_template(template, &role, &cluster, front_table);
        let run_ddl = async |template| {
            for sql in expand(template).split(';') {
                connection.execute_sql(sql).await?;
            }
            Ok::<(), Failure>(())
        };
        let frontends = self.recorder.frontends.create_login_role(connection, &role).await?;
        run_ddl("CREATE SCHEMA {back}; GRANT USAGE ON SCHEMA {back} TO {role}").await?;
        let other = frontends.connect(self.frontend_index + 1, &expand("{front},{back}"), STATEMENT_TIMEOUT).await?;
        let mut statements = Vec::new();
        for &(ddl, expected) in scenario.steps {
            run_ddl(ddl).await?;
            // Once a step has invalidated the first plan, only a newer statement shows what a later step invalidates.
            if matches!(expected, Marker(_)) {
                let name = format!("reused_{}", statements.len());
                other.execute_sql(&format!("PREPARE {name} (bigint) AS {}", scenario.sql)).await?;
                statements.push((name, other.prepare_sql(scenario.sql).await?));
            }
            self.check_statements(&other, scenario.sql, &statements, expected, &expand(ddl)).await?;
            self.record_success();
            let pause = Duration::from_millis(self.random.random_range(STEP_PAUSE_MS));
            tokio::time::sleep(pause).await;
            // A whole scenario would outlast the wait for an idle cluster.
            while self.recorder.is_ddl_suspended.load(Ordering::Relaxed) && !self.recorder.is_stopping() {
                tokio::time::sleep(pause).await;
            }
        }
        drop(other);
        run_ddl("DROP SCHEMA IF EXISTS {front}, {back} CASCADE; DROP ROLE {role}").await
    }

    /// Runs `sql` as text whose plan the frontend may have cached, and as each of `statements`: a name for `EXECUTE`
    /// and a statement of the extended protocol.
    async fn check_statements(
        &self,
        connection: &Connection,
        sql: &str,
        statements: &[(String, Statement)],
        expected: Expected,
        ddl: &str,
    ) -> Result<(), Failure> {
        let check_response = |form: &str, response| {
            if !expected.check_response(&response)? {
                let description = format!("after {ddl}, {form} of {sql} returned {response:?}, expected {expected:?}");
                self.report_violation(Promise::RealTimeOrder, description);
            }
            Ok(())
        };
        for (name, statement) in statements {
            let execute_sql = format!("EXECUTE {name} (0)");
            check_response("a prepared statement", connection.query_prepared(statement, &[0]).await)?;
            check_response(&execute_sql, connection.query_integers(&execute_sql).await)?;
        }
        check_response("the text", connection.query_integers(&sql.replace("$1", "0")).await)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_errors_of_faults_excuse_an_unexpected_response() {
        let check = |expected: Expected, response| expected.check_response(&response).ok();
        let build_error = |code: &str| Err(Failure::new(code, ""));
        assert_eq!(check(Marker(2), Ok(vec![[2]])), Some(true));
        assert_eq!(check(Marker(2), Ok(vec![[1]])), Some(false));
        assert_eq!(check(Marker(2), Ok(vec![])), Some(false));
        assert_eq!(check(Marker(2), build_error(UNDEFINED_TABLE)), Some(false));
        assert_eq!(check(DENIED, Ok(vec![[2]])), Some(false));
        assert_eq!(check(DENIED, build_error(UNDEFINED_TABLE)), Some(false));
        assert_eq!(check(DENIED, build_error(INSUFFICIENT_PRIVILEGE)), Some(true));
        assert_eq!(check(DENIED, build_error("57014")), None);
    }
}
