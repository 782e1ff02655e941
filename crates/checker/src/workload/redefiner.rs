//! The session that replaces views under their dependents, and reads their rows and changes at all earlier timestamps.
//!
//! It has a table, a materialized view of it, a plain view of that, and two materialized dependents. Only this session writes
//! them, so its model has every state. Most replacements happen while the table is idle.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::rngs::StdRng;

use super::connection::{Connection, Failure};
use super::session::Session;
use crate::history::Promise;
use crate::model::Timestamp;

const ROW_COUNT: usize = 6;
/// After this many states the session starts again in a new schema.
const MAX_STATE_COUNT: usize = 40;
const MAX_PAUSE_MS: u64 = 600;
const RETENTION: &str = "RETAIN HISTORY FOR '24h'";
const RELATIONS: [&str; 4] = ["scaled", "shifted", "scaled_total", "shifted_total"];

/// The rows of the table and the parameters of the views' definitions.
#[derive(Clone, Default)]
struct State {
    values: [i64; ROW_COUNT],
    factor: i64,
    /// `scaled` omits the row with this identifier.
    omitted_id: i64,
    has_key: bool,
    added_column_count: usize,
    offset: i64,
}

impl State {
    fn format_scaled(&self, partition_count: u32) -> String {
        let Self { factor, omitted_id, .. } = self;
        let added = String::from_iter((0..self.added_column_count).map(|index| format!(", id AS added_{index}")));
        let id = if self.has_key { "id" } else { "abs(id)" };
        format!(
            "CREATE OR REPLACE MATERIALIZED VIEW scaled WITH ({RETENTION}, PARTITIONS = {partition_count}) AS \
             SELECT {id} AS id, max(value) * {factor} AS value{added} FROM base WHERE id <> {omitted_id} GROUP BY base.id"
        )
    }

    fn format_shifted(&self) -> String {
        format!("CREATE OR REPLACE VIEW shifted AS SELECT id, value + {} AS value FROM scaled", self.offset)
    }

    /// Returns the `id` and the `value` of each row of `relation`.
    fn list_rows(&self, relation: &str) -> Vec<[i64; 2]> {
        let offset = if relation.starts_with("shifted") { self.offset } else { 0 };
        let rows = (0..).zip(self.values).filter(|(id, _)| *id != self.omitted_id);
        let mut totals = BTreeMap::new();
        for (id, value) in rows {
            *totals.entry(if relation.ends_with("total") { id % 2 } else { id }).or_default() +=
                value * self.factor + offset;
        }
        totals.into_iter().map(Into::into).collect()
    }

    /// Applies one random statement, and returns it.
    fn generate_statement(&mut self, random: &mut StdRng) -> String {
        match random.random_range(0..5) {
            0 | 1 => {
                let id = random.random_range(0..ROW_COUNT);
                self.values[id] += 1;
                format!("UPDATE base SET value = value + 1 WHERE id = {id}")
            }
            2 => {
                self.offset += 1;
                self.format_shifted()
            }
            _ => {
                self.factor += 1;
                self.omitted_id = random.random_range(0..=ROW_COUNT as i64);
                self.has_key ^= random.random_ratio(1, 4);
                self.added_column_count += usize::from(random.random_ratio(1, 4));
                self.format_scaled(random.random_range(1..=2))
            }
        }
    }
}

/// The acknowledged states of one schema, each with its timestamp.
pub struct RedefinitionSeries {
    schema: String,
    states: Vec<(Timestamp, State)>,
    /// Set while the outcome of a transaction is unknown. If it stays so, the series ends.
    has_unknown_state: bool,
}

impl RedefinitionSeries {
    async fn commit_change(&mut self, connection: &Connection, random: &mut StdRng) -> Result<(), Failure> {
        let first_state = State { values: [1; ROW_COUNT], factor: 1, has_key: true, ..State::default() };
        let mut state = self.states.last().map_or(first_state, |(_, state)| state.clone());
        let mut statements = vec![format!("SET LOCAL search_path = {}", self.schema)];
        if self.states.is_empty() {
            statements.extend([
                format!("CREATE SCHEMA {}; CREATE TABLE base (id bigint PRIMARY KEY, value bigint)", self.schema),
                format!("INSERT INTO base SELECT generate_series(0, {}), 1", ROW_COUNT - 1),
                state.format_scaled(1),
                state.format_shifted(),
                "CREATE INDEX ON scaled (value)".to_owned(),
            ]);
            statements.extend(["scaled", "shifted"].map(|input| {
                format!(
                    "CREATE MATERIALIZED VIEW {input}_total WITH ({RETENTION}) AS \
                     SELECT id % 2 AS id, sum(value) AS value FROM {input} GROUP BY 1"
                )
            }));
        } else {
            statements.extend((0..random.random_range(1..=2)).map(|_| state.generate_statement(random)));
        }
        self.has_unknown_state = true;
        connection.execute_sql(&statements.join("; ")).await?;
        self.states.push((connection.query_integer("SHOW last_commit_timestamp").await?, state));
        self.has_unknown_state = false;
        Ok(())
    }

    /// Returns queries with their expected rows: the present, one earlier state, and the changes after that.
    fn generate_checks(&self, random: &mut StdRng) -> [(String, Vec<Vec<i64>>); 3] {
        let relation = RELATIONS[random.random_range(0..RELATIONS.len())];
        let states = &self.states[random.random_range(0..self.states.len())..];
        let as_of =
            states.get(1).filter(|_| random.random()).map_or(states[0].0, |(next_timestamp, _)| next_timestamp - 1);
        let mut changes = BTreeMap::new();
        for ((_, previous), (timestamp, state)) in states.iter().zip(&states[1..]) {
            for (state, diff) in [(previous, -1), (state, 1)] {
                state
                    .list_rows(relation)
                    .into_iter()
                    .for_each(|row| *changes.entry((*timestamp, row)).or_default() += diff);
            }
        }
        let changes = changes.into_iter().filter(|(_, diff)| *diff != 0);
        let (query, (last_timestamp, last)) =
            (format!("SELECT id, value FROM {}.{relation}", self.schema), &states[states.len() - 1]);
        let list_rows = |state: &State| state.list_rows(relation).into_iter().map(Vec::from).collect();
        [
            (query.clone(), list_rows(last)),
            (format!("{query} AS OF {as_of}"), list_rows(&states[0].1)),
            (
                format!(
                    "SUBSCRIBE ({query}) WITH (SNAPSHOT = false) AS OF {} UP TO {}",
                    states[0].0,
                    last_timestamp + 1
                ),
                changes.map(|((timestamp, [id, value]), diff)| vec![timestamp, diff, id, value]).collect(),
            ),
        ]
    }
}

impl Session {
    /// Commits one change, and checks the rows and the changes of one relation.
    pub async fn redefine_and_read_history(&mut self, connection: &Connection) -> Result<(), Failure> {
        if let Some(series) = &self.redefinition_series
            && (series.has_unknown_state || series.states.len() == MAX_STATE_COUNT)
        {
            connection.execute_sql(&format!("DROP SCHEMA IF EXISTS {} CASCADE", series.schema)).await?;
            self.redefinition_series = None;
        }
        let schema = format!("{}_redefinitions_{}", self.recorder.schema, self.allocate_id());
        let series = self.redefinition_series.get_or_insert(RedefinitionSeries {
            schema,
            states: Vec::new(),
            has_unknown_state: false,
        });
        series.commit_change(connection, &mut self.random).await?;
        for (sql, expected) in series.generate_checks(&mut self.random) {
            let mut expected =
                Vec::from_iter(expected.iter().map(|row| Vec::from_iter(row.iter().map(i64::to_string))));
            let mut rows = connection.query_text(&sql).await?;
            expected.sort();
            rows.sort();
            if rows != expected {
                self.report_violation(
                    Promise::Recomputation,
                    format!("{sql} returned {rows:?}, expected {expected:?}"),
                );
            }
        }
        self.record_success();
        self.switch_frontend_randomly();
        self.pause_randomly(MAX_PAUSE_MS).await;
        Ok(())
    }
}
