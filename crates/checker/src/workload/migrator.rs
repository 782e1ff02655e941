//! The session that commits random DDL together with rows, and reads the names, columns and rows of earlier timestamps.
//!
//! Each migration also updates every table, so a read that mixes the catalog of one time with the rows of another
//! matches no state of the model.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;

use super::connection::{Connection, Failure};
use super::reader::UNDEFINED_TABLE;
use super::session::Session;
use crate::history::Promise;
use crate::model::Timestamp;

/// Few names make relations hide and replace each other often.
const RELATION_NAMES: [&str; 2] = ["first_relation", "second_relation"];
const SCHEMA_COUNT: usize = 2;
/// After this many migrations the session starts again in new schemas.
const MAX_MIGRATION_COUNT: usize = 30;
const PAUSE_MS: Range<u64> = 20..200;
/// A lighter workload scales the pause only up to this. It would exceed the interval in which a session must succeed.
const MAX_PAUSE_FACTOR: u32 = 3;
const READS_PER_MIGRATION: usize = 3;

/// The index of a schema in the search path, and a name in it.
type Name = (usize, &'static str);

/// A table with one row, or a plain view of one.
#[derive(Clone, Debug)]
struct Relation {
    is_view: bool,
    /// Identifies the table, or the input of the view.
    table_number: usize,
    /// The columns after `migration`, each with its constant value.
    columns: Vec<(String, usize)>,
}

/// The states of the schemas of one search path.
pub struct MigrationSeries {
    schemas: [String; SCHEMA_COUNT],
    /// The timestamp and the relations of each acknowledged migration.
    states: Vec<(Timestamp, BTreeMap<Name, Relation>)>,
    /// The tables whose rows may be gone at all times.
    dropped_tables: BTreeSet<usize>,
    last_number: usize,
    /// Set while the outcome of a migration is unknown. If it stays so, the series gets no further one.
    has_unknown_state: bool,
}

impl MigrationSeries {
    fn format_name(&self, (schema_index, name): Name) -> String {
        format!("{}.{name}", self.schemas[schema_index])
    }

    /// Applies one random statement to `relations`, and returns it.
    fn generate_statement(&mut self, relations: &mut BTreeMap<Name, Relation>, random: &mut StdRng) -> String {
        self.last_number += 1;
        let name = (random.random_range(0..SCHEMA_COUNT), choose_name(random));
        let (number, target) = (self.last_number, self.format_name(name));
        let column = format!("column_{number}");
        let input = relations.iter().filter(|(_, relation)| !relation.is_view).choose(random);
        let input = input.map(|(name, table)| (self.format_name(*name), table.clone()));
        if let Some(statement) = self.generate_alteration(relations, name, &column, random) {
            return statement;
        }
        match (relations.get_mut(&name), input, random.random_range(0..4)) {
            (None | Some(Relation { is_view: true, .. }), Some((input_name, mut view)), 0..3) => {
                view.columns.push((column.clone(), number));
                relations.insert(name, Relation { is_view: true, ..view });
                format!("CREATE OR REPLACE VIEW {target} AS SELECT *, {number} AS {column} FROM {input_name}")
            }
            (None, ..) => {
                let columns = vec![(column.clone(), number)];
                relations.insert(name, Relation { is_view: false, table_number: number, columns });
                format!(
                    "CREATE TABLE {target} (migration int, {column} int) WITH (RETAIN HISTORY FOR '24h'); \
                     INSERT INTO {target} VALUES (0, {number})"
                )
            }
            (Some(Relation { is_view: true, .. }), ..) => {
                relations.remove(&name);
                format!("DROP VIEW {target}")
            }
            (Some(table), _, 0..3) => {
                table.columns.push((column.clone(), number));
                format!("ALTER TABLE {target} ADD {column} int DEFAULT {number}")
            }
            (Some(&mut Relation { table_number, .. }), ..) => {
                self.dropped_tables.insert(table_number);
                relations.retain(|_, relation| relation.table_number != table_number);
                format!("DROP TABLE {target} CASCADE")
            }
        }
    }

    /// Sometimes renames the relation `name`, its schema or its last column, or drops that column.
    fn generate_alteration(
        &self,
        relations: &mut BTreeMap<Name, Relation>,
        name: Name,
        column: &str,
        random: &mut StdRng,
    ) -> Option<String> {
        let (target, relation) = (self.format_name(name), relations.get(&name)?);
        let has_views = relations.values().any(|other| other.is_view && other.table_number == relation.table_number);
        let (new_name, action) = match random.random_range(0..10) {
            0 => ((name.0, *RELATION_NAMES.iter().find(|other| **other != name.1)?), "RENAME TO"),
            1 => ((1 - name.0, name.1), "SET SCHEMA"),
            2 => {
                *relations = std::mem::take(relations)
                    .into_iter()
                    .map(|((index, name), relation)| ((1 - index, name), relation))
                    .collect();
                return Some(format!("ALTER SCHEMA {}", self.schemas.join(" SWAP WITH ")));
            }
            3 => {
                let old_column =
                    std::mem::replace(&mut relations.get_mut(&name)?.columns.last_mut()?.0, column.to_owned());
                return Some(format!("ALTER TABLE {target} RENAME {old_column} TO {column}"));
            }
            4 if !has_views => {
                return Some(format!("ALTER TABLE {target} DROP {}", relations.get_mut(&name)?.columns.pop()?.0));
            }
            _ => return None,
        };
        let relation = if relations.contains_key(&new_name) { None } else { relations.remove(&name) }?;
        relations.insert(new_name, relation);
        Some(format!(
            "ALTER TABLE {target} {action} {}",
            if new_name.0 == name.0 { new_name.1 } else { &self.schemas[new_name.0] }
        ))
    }

    /// Commits one or two random statements, and writes the index of the new state to every table.
    async fn commit_migration(&mut self, connection: &Connection, random: &mut StdRng) -> Result<(), Failure> {
        let mut relations = self.states.last().map(|(_, relations)| relations.clone()).unwrap_or_default();
        let new_schemas = self.schemas.iter().filter(|_| self.states.is_empty());
        let mut statements = Vec::from_iter(new_schemas.map(|schema| format!("CREATE SCHEMA {schema}")));
        for _ in 0..random.random_range(1..=2) {
            statements.push(self.generate_statement(&mut relations, random));
        }
        for (name, _) in relations.iter().filter(|(_, relation)| !relation.is_view) {
            statements.push(format!("UPDATE {} SET migration = {}", self.format_name(*name), self.states.len()));
        }
        self.has_unknown_state = true;
        connection.execute_sql(&statements.join("; ")).await?;
        self.states.push((connection.query_integer("SHOW last_commit_timestamp").await?, relations));
        self.has_unknown_state = false;
        Ok(())
    }

    /// Reads at the first or the last timestamp of a random state. Returns a description of any difference from the model.
    async fn check_random_state(
        &self,
        connection: &Connection,
        random: &mut StdRng,
    ) -> Result<Option<String>, Failure> {
        let Some((index, (first_timestamp, relations))) = self.states.iter().enumerate().choose(random) else {
            return Ok(None);
        };
        let next_state = self.states.get(index + 1).filter(|_| random.random());
        let timestamp = next_state.map_or(*first_timestamp, |(next_timestamp, _)| next_timestamp - 1);

        let name = choose_name(random);
        let relation = (0..SCHEMA_COUNT).find_map(|schema_index| relations.get(&(schema_index, name)));
        let expected = relation.map(|Relation { columns, .. }| {
            let fields = String::from_iter(columns.iter().map(|(name, value)| format!(",\"{name}\":{value}")));
            vec![vec![format!("{{\"migration\":{index}{fields}}}")]]
        });
        let is_readable = relation.is_some_and(|relation| !self.dropped_tables.contains(&relation.table_number));
        let search_path = self.schemas.join(", ");
        let sql = format!("SET LOCAL search_path = {search_path}; SELECT to_json(r) FROM {name} r AS OF {timestamp}");
        match connection.query_text(&sql).await {
            Err(failure) if !is_readable && [UNDEFINED_TABLE, "72000"].contains(&failure.code.as_str()) => {}
            Err(failure) => return Err(failure),
            Ok(rows) if Some(&rows) == expected.as_ref() => {}
            Ok(rows) => return Ok(Some(format!("{sql} returned {rows:?}, expected {expected:?}"))),
        }

        let schema_index = random.random_range(0..SCHEMA_COUNT);
        let listed = relations.iter().filter(|((other_index, _), _)| *other_index == schema_index);
        let expected = listed.flat_map(|((_, name), relation)| {
            relation.columns.iter().map(move |(column, _)| vec![(*name).to_owned(), column.clone()])
        });
        let expected = Vec::from_iter(expected);
        let sql = format!(
            "SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = '{}' \
             AND ordinal_position > 1 ORDER BY table_name, ordinal_position AS OF {timestamp}",
            self.schemas[schema_index]
        );
        let rows = connection.query_text(&sql).await?;
        Ok((rows != expected).then(|| format!("{sql} returned {rows:?}, expected {expected:?}")))
    }
}

fn choose_name(random: &mut StdRng) -> &'static str {
    RELATION_NAMES[random.random_range(0..RELATION_NAMES.len())]
}

impl Session {
    /// Commits one migration, and checks earlier states of its series and of the previous one.
    pub async fn migrate_and_read_history(&mut self, connection: &Connection) -> Result<(), Failure> {
        let is_finished =
            |series: &MigrationSeries| series.has_unknown_state || series.states.len() == MAX_MIGRATION_COUNT;
        if self.migration_series.last().is_none_or(is_finished) {
            self.start_migration_series(connection).await?;
        }
        let last_index = self.migration_series.len() - 1;
        self.migration_series[last_index].commit_migration(connection, &mut self.random).await?;
        for _ in 0..READS_PER_MIGRATION {
            let series = &self.migration_series[self.random.random_range(0..=last_index)];
            if let Some(description) = series.check_random_state(connection, &mut self.random).await? {
                self.report_violation(Promise::Recomputation, description);
            }
        }
        self.record_success();
        self.switch_frontend_randomly();
        let pause = Duration::from_millis(self.random.random_range(PAUSE_MS));
        tokio::time::sleep(pause * self.recorder.options.pause_factor.min(MAX_PAUSE_FACTOR)).await;
        Ok(())
    }

    async fn start_migration_series(&mut self, connection: &Connection) -> Result<(), Failure> {
        if let [oldest, _] = &mut self.migration_series[..] {
            oldest.states.clear();
            connection.execute_sql(&format!("DROP SCHEMA IF EXISTS {} CASCADE", oldest.schemas.join(", "))).await?;
            self.migration_series.remove(0);
        }
        let prefix = format!("{}_migrations_{}", self.recorder.schema, self.allocate_id());
        self.migration_series.push(MigrationSeries {
            schemas: std::array::from_fn(|index| format!("{prefix}_{index}")),
            states: Vec::new(),
            dropped_tables: BTreeSet::new(),
            last_number: 0,
            has_unknown_state: false,
        });
        Ok(())
    }
}
