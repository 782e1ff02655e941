//! The session that changes a table's key, type, constraints and owner under a materialized view, while it writes the table
//! through another frontend.
//!
//! Each change also writes a row that only the new definition admits, if there is one. After a commit with an unknown
//! outcome, the rows and the types must be those of one of the possible states.

use rand::RngExt;
use rand::rngs::StdRng;

use super::connection::{Connection, Failure};
use super::plan_reuser::INSUFFICIENT_PRIVILEGE;
use super::session::Session;
use crate::history::Promise;

const ROW_COUNT: usize = 4;
/// After this many changes the session starts again in a new schema, because a key and a wider type cannot be undone.
const MAX_CHANGE_COUNT: usize = 10;
const MAX_PAUSE_MS: u64 = 1000;
/// Each type of the column `value`, with an increment that the previous one cannot hold.
const TYPES: [(&str, i64); 3] = [("smallint", 0), ("integer", 1 << 20), ("bigint", 1 << 40)];
const STATE_SQL: &str = "SELECT concat_ws(' ', 'row', id, value, pg_typeof(value)) FROM altered \
    UNION ALL SELECT concat_ws(' ', 'view', total, maximum, pg_typeof(maximum), row_count, value_count) FROM altered_summary \
    UNION ALL SELECT concat_ws(' ', 'copy', total) FROM altered_copy";

/// The rows and the definition of the table `altered`.
#[derive(Clone, Debug, Default)]
struct State {
    /// The increments of each row's `value`, which starts at 1.
    increments: [i64; ROW_COUNT],
    type_index: usize,
    has_key: bool,
    /// Whether `value` admits NULL. A further row then has it.
    is_nullable: bool,
    has_check: bool,
    owner_index: usize,
    /// The sum of the increments when `altered_copy` was created.
    copied_sum: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Change {
    Increment { id: usize },
    AddKey,
    WidenType,
    ToggleNullability,
    ToggleCheck,
    TransferOwnership,
    CopyView,
    RefreshView,
}

impl State {
    fn choose_change(&self, random: &mut StdRng) -> Change {
        match random.random_range(0..8) {
            0 | 1 if !self.has_key => Change::AddKey,
            0..=2 if self.type_index + 1 < TYPES.len() => Change::WidenType,
            0..=3 => Change::ToggleNullability,
            4 => Change::ToggleCheck,
            5 => Change::TransferOwnership,
            6 => Change::CopyView,
            _ => Change::RefreshView,
        }
    }

    /// Applies `change`, and returns its transaction. The roles are named after `schema`.
    fn apply_change(&mut self, change: Change, schema: &str) -> String {
        let toggle_flag = |flag: &mut bool| !std::mem::replace(flag, !*flag);
        match change {
            Change::Increment { id } => {
                self.increments[id] += 1;
                format!("UPDATE altered SET value = value + 1 WHERE id = {id}")
            }
            Change::AddKey => {
                self.has_key = true;
                "ALTER TABLE altered ADD PRIMARY KEY (id)".into()
            }
            Change::WidenType => {
                self.type_index += 1;
                let (name, increment) = TYPES[self.type_index];
                self.increments[0] += increment;
                format!(
                    "ALTER TABLE altered ALTER value TYPE {name}; UPDATE altered SET value = value + {increment} WHERE id = 0"
                )
            }
            Change::ToggleNullability if toggle_flag(&mut self.is_nullable) => {
                "ALTER TABLE altered ALTER value DROP NOT NULL; INSERT INTO altered VALUES (-1, NULL)".into()
            }
            Change::ToggleNullability => {
                "DELETE FROM altered WHERE id = -1; ALTER TABLE altered ALTER value SET NOT NULL".into()
            }
            Change::ToggleCheck if toggle_flag(&mut self.has_check) => {
                "ALTER TABLE altered ADD CONSTRAINT positive CHECK (value > 0)".into()
            }
            Change::ToggleCheck => "ALTER TABLE altered DROP CONSTRAINT positive".into(),
            Change::TransferOwnership => {
                self.owner_index = 1 - self.owner_index;
                let action = format!("OWNER TO {schema}_{}", self.owner_index);
                format!("ALTER TABLE altered {action}; ALTER MATERIALIZED VIEW altered_summary {action}")
            }
            Change::CopyView => {
                self.copied_sum = self.increments.iter().sum();
                "DROP TABLE altered_copy; CREATE TABLE altered_copy AS SELECT total FROM altered_summary".into()
            }
            Change::RefreshView => "REFRESH MATERIALIZED VIEW altered_summary".into(),
        }
    }

    /// Returns the sorted result of [`STATE_SQL`].
    fn list_rows(&self) -> Vec<String> {
        let (values, name) = (self.increments.map(|increment| 1 + increment), TYPES[self.type_index].0);
        let (total, maximum) = (values.iter().sum::<i64>(), values.into_iter().fold(0, i64::max));
        let mut rows = Vec::from_iter(values.iter().enumerate().map(|(id, value)| format!("row {id} {value} {name}")));
        rows.extend(self.is_nullable.then(|| format!("row -1 {name}")));
        rows.push(format!("view {total} {maximum} {name} {} {ROW_COUNT}", rows.len()));
        rows.push(format!("copy {}", ROW_COUNT as i64 + self.copied_sum));
        rows.sort();
        rows
    }

    /// Returns an insertion under a role, and the code with which it must fail, if any.
    fn generate_probe(&self, schema: &str, random: &mut StdRng) -> (String, Option<&'static str>) {
        let (role_index, row, code) = match random.random_range(0..4) {
            0 => (1 - self.owner_index, "-2, 1", Some(INSUFFICIENT_PRIVILEGE)),
            1 => (self.owner_index, "0, 1", self.has_key.then_some("23505")),
            2 => (self.owner_index, "-2, NULL", (!self.is_nullable).then_some("23502")),
            _ => (self.owner_index, "-2, 0", self.has_check.then_some("23514")),
        };
        (format!("SET LOCAL ROLE {schema}_{role_index}; INSERT INTO altered VALUES ({row})"), code)
    }
}

/// The changes of one schema.
pub struct AlterationSeries {
    schema: String,
    /// The states that the responses so far permit. There is none until the schema is complete, and there are several
    /// after an unknown outcome. In both cases the series gets no further change.
    states: Vec<State>,
    change_count: usize,
    is_checked: bool,
}

impl AlterationSeries {
    fn format_transaction(&self, sql: &str) -> String {
        format!("SET LOCAL search_path = {}; {sql}", self.schema)
    }

    async fn create_schema(&mut self, connection: &Connection) -> Result<(), Failure> {
        let schema = &self.schema;
        let sql = format!(
            "CREATE ROLE {schema}_0; CREATE ROLE {schema}_1; CREATE SCHEMA {schema}; \
             GRANT ALL ON SCHEMA {schema} TO {schema}_0, {schema}_1; \
             CREATE TABLE altered AS SELECT generate_series(0, {}) AS id, 1::smallint AS value; \
             ALTER TABLE altered ALTER value SET NOT NULL; ALTER TABLE altered OWNER TO {schema}_0; \
             CREATE INDEX ON altered (value); \
             CREATE MATERIALIZED VIEW altered_summary AS SELECT sum(value) AS total, max(value) AS maximum, \
             count(*) AS row_count, count(*) FILTER (WHERE value IS NOT NULL) AS value_count FROM altered; \
             CREATE TABLE altered_copy AS SELECT sum(value) AS total FROM altered",
            ROW_COUNT - 1
        );
        connection.execute_sql(&self.format_transaction(&sql)).await?;
        self.states = vec![State::default()];
        Ok(())
    }

    /// Commits a random change on the first of `connections`, and at the same time a write on the second.
    async fn commit_change(&mut self, connections: [&Connection; 2], random: &mut StdRng) -> Result<(), Failure> {
        let change = self.states[0].choose_change(random);
        // The result of a copy would depend on the order of the two commits.
        let write = (change != Change::CopyView).then(|| Change::Increment { id: random.random_range(0..ROW_COUNT) });
        let commits = std::iter::once(change).chain(write).zip(connections).map(|(change, connection)| {
            let sql = self.format_transaction(&self.states[0].clone().apply_change(change, &self.schema));
            async move { (change, connection.execute_sql(&sql).await) }
        });
        let outcomes = futures::future::join_all(Vec::from_iter(commits)).await;
        (self.change_count, self.is_checked) = (self.change_count + 1, false);
        for (change, result) in &outcomes {
            let mut changed = self.states.clone();
            changed.iter_mut().for_each(|state| drop(state.apply_change(*change, &self.schema)));
            match result {
                Ok(()) => self.states = changed,
                Err(failure) if failure.is_outcome_unknown() => self.states.extend(changed),
                Err(_) => {}
            }
        }
        outcomes.into_iter().try_for_each(|(_, result)| result)
    }

    /// Returns a description of any difference from the possible states.
    async fn check_state(&self, connection: &Connection, random: &mut StdRng) -> Result<Option<String>, Failure> {
        let mut rows = connection.query_text(&self.format_transaction(STATE_SQL)).await?.concat();
        rows.sort();
        if !self.states.iter().any(|state| state.list_rows() == rows) {
            return Ok(Some(format!("{} has {rows:?}, expected one of {:?}", self.schema, self.states)));
        }
        let [state] = &self.states[..] else { return Ok(None) };
        let (sql, expected_code) = state.generate_probe(&self.schema, random);
        let result = connection.execute_sql(&format!("BEGIN; {}", self.format_transaction(&sql))).await;
        let code = match &result {
            Err(failure) if !["23", "42"].iter().any(|class| failure.code.starts_with(class)) => {
                return result.map(|()| None);
            }
            result => result.as_ref().err().map(|failure| failure.code.as_str()),
        };
        connection.execute_sql("ROLLBACK").await?;
        Ok((code != expected_code).then(|| format!("{sql} returned {result:?} in {state:?}")))
    }
}

impl Session {
    /// Commits one change, and checks it through another frontend. After a failure, the next call repeats only the check.
    pub async fn alter_table(&mut self, connection: &Connection) -> Result<(), Failure> {
        if let Some(series @ AlterationSeries { schema, is_checked: true, .. }) = &self.alteration_series
            && (series.states.len() != 1 || series.change_count == MAX_CHANGE_COUNT)
        {
            let sql = format!("DROP SCHEMA IF EXISTS {schema} CASCADE; DROP ROLE IF EXISTS {schema}_0, {schema}_1");
            connection.execute_sql(&sql).await?;
            self.alteration_series = None;
        }
        let other = self.connect_frontend(self.frontend_index + 1).await?;
        let schema = format!("{}_alterations_{}", self.recorder.schema, self.allocate_id());
        let new_series = AlterationSeries { schema, states: Vec::new(), change_count: 0, is_checked: true };
        let series = self.alteration_series.get_or_insert(new_series);
        if series.states.is_empty() {
            series.create_schema(connection).await?;
        }
        if series.is_checked {
            series.commit_change([connection, &other], &mut self.random).await?;
        }
        let difference = series.check_state(&other, &mut self.random).await?;
        series.is_checked = true;
        if let Some(description) = difference {
            series.states.clear();
            self.report_violation(Promise::Recomputation, description);
        }
        self.record_success();
        self.switch_frontend_randomly();
        self.pause_randomly(MAX_PAUSE_MS).await;
        Ok(())
    }
}
