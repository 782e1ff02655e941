//! A seeded differential test of random queries and random changes.
//!
//! One seed is one round: it creates tables, views and indexes, and then alternates changes with
//! queries and view reads. A seed fully determines the statements, so `--first-seed N --seed-count 1`
//! repeats a failure.
//!
//! Generated queries have one right answer: a `LIMIT` sorts by all columns, and floats are small binary
//! fractions, whose sums are exact in any order. Trailing zeros are ignored, because SQL leaves open
//! whether `1.0` or `1.00` represents a group.

mod aggregates;
mod changes;
mod expression;
mod guards;
mod query;
mod schema;
mod sequences;

use futures::{StreamExt, TryStreamExt};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use self::query::Query;
use self::schema::{Column, Relation, TABLES, Type};
use crate::pair::{Answer, Pair, classify_error, execute_statement, fetch_answer, sort_answer};
use crate::{Endpoints, Report};

const VIEWS_PER_SEED: usize = 12;
const STEPS_PER_SEED: usize = 10;
const CHANGES_PER_STEP: usize = 5;
const QUERIES_PER_STEP: usize = 20;
const MAX_DRAW_COUNT: usize = 4;

/// The parameters of the suite.
#[derive(Clone, Debug, clap::Args)]
pub struct Config {
    /// The seed of the first round.
    #[arg(long, default_value_t = 0)]
    pub first_seed: u64,
    /// The number of rounds. Each has about 200 queries, 12 views and 50 changes.
    #[arg(long, default_value_t = 10)]
    pub seed_count: u64,
    /// The number of rounds that run at once.
    #[arg(long, default_value_t = 4)]
    pub concurrency: usize,
    /// Partitions every view, changes the counts during the round, and also compares each view with an unpartitioned twin.
    #[arg(long)]
    pub partition_views: bool,
}

/// The source of all random choices of one round.
struct Generator {
    random: Xoshiro256PlusPlus,
    /// The tables and views that queries may read.
    relations: Vec<Relation>,
    alias_count: usize,
    /// The values of `$1`, `$2` and so on, if the current query may have parameters.
    parameters: Option<Vec<String>>,
}

impl Generator {
    fn draw_chance(&mut self, percent: u32) -> bool {
        self.draw_below(100) < percent
    }

    fn draw_below(&mut self, bound: u32) -> u32 {
        self.random.random_range(0..bound)
    }

    fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.random).expect("the list of choices is not empty").clone()
    }

    fn allocate_alias(&mut self) -> String {
        self.alias_count += 1;
        format!("r{}", self.alias_count)
    }
}

/// Runs the suite. Each round uses the schema `random_<seed>`.
pub async fn run_suite(endpoints: &Endpoints, config: &Config) -> anyhow::Result<Report> {
    let seeds = futures::stream::iter(config.first_seed..config.first_seed + config.seed_count);
    let rounds = seeds
        .map(|seed| run_round(endpoints, seed, config.partition_views))
        .buffer_unordered(config.concurrency.max(1));
    rounds
        .try_fold(Report::default(), async |mut total, report| {
            total.merge(report);
            Ok(total)
        })
        .await
}

struct Round {
    pair: Pair,
    generator: Generator,
    report: Report,
    views: Vec<(Relation, String)>,
    /// Whether a change had different outcomes, so that the tables may differ.
    has_diverged: bool,
    drawn_query_count: u64,
    /// The source of partition counts. It is separate, so that a seed gives the same queries with and without it.
    partitioning: Option<Xoshiro256PlusPlus>,
}

/// A query that PostgreSQL has answered.
struct Candidate {
    query: Query,
    /// The query itself, or its `PREPARE` and `EXECUTE` if it has parameters.
    statement: String,
    expected: Answer,
    has_rows: bool,
}

async fn run_round(endpoints: &Endpoints, seed: u64, partitions_views: bool) -> anyhow::Result<Report> {
    let generator = Generator {
        random: Xoshiro256PlusPlus::seed_from_u64(seed),
        relations: TABLES.iter().map(|table| table.to_relation()).collect(),
        alias_count: 0,
        parameters: None,
    };
    let pair = Pair::connect(endpoints, format!("random_{seed}")).await?;
    let mut round = Round {
        pair,
        generator,
        report: Report::default(),
        views: Vec::new(),
        has_diverged: false,
        drawn_query_count: 0,
        partitioning: partitions_views.then(|| Xoshiro256PlusPlus::seed_from_u64(seed)),
    };
    round.create_tables().await?;
    for index in 0..VIEWS_PER_SEED {
        round.create_view(index).await?;
    }
    for step in 0..STEPS_PER_SEED {
        if step == STEPS_PER_SEED / 2 {
            round.add_column().await?;
        }
        round.run_step().await?;
        if round.has_diverged {
            break;
        }
    }
    round.pair.drop_schema().await?;
    round.report.differences.iter_mut().for_each(|difference| difference.insert_str(0, &format!("seed {seed}: ")));
    Ok(round.report)
}

/// Removes trailing zeros and the sign of zero from the numbers in `answer`.
fn normalize_numbers(mut answer: Answer) -> Answer {
    let normalize_value = |value: &str| {
        let is_decimal = value.contains('.') && value.parse::<f64>().is_ok();
        let value = if is_decimal { value.trim_end_matches('0').trim_end_matches('.') } else { value };
        if value == "-0" { "0" } else { value }.to_owned()
    };
    for row in answer.iter_mut().flatten() {
        *row = row.split('|').map(normalize_value).collect::<Vec<_>>().join("|");
    }
    answer
}

/// Runs `sql` and returns its answer in a form that two right answers share.
async fn fetch_canonical(client: &tokio_postgres::Client, sql: &str, is_ordered: bool) -> anyhow::Result<Answer> {
    let answer = normalize_numbers(fetch_answer(client, sql).await?);
    Ok(if is_ordered { answer } else { sort_answer(answer) })
}

async fn fetch_column_types(client: &tokio_postgres::Client, sql: &str) -> anyhow::Result<Answer> {
    let statement = classify_error(client.prepare(sql).await, sql)?;
    Ok(statement.map(|statement| statement.columns().iter().map(|column| column.type_().name().to_owned()).collect()))
}

impl Round {
    async fn create_tables(&mut self) -> anyhow::Result<()> {
        execute_statement(&self.pair.postgres, "SET statement_timeout = '2s'; SET max_parallel_workers_per_gather = 0")
            .await?;
        execute_statement(&self.pair.tidemark, "SET statement_timeout = '60s'").await?;
        for table in &TABLES {
            let definition = table.format_definition();
            let partitioning = self.generator.generate_partitioning(table);
            execute_statement(&self.pair.postgres, &definition).await?;
            execute_statement(&self.pair.tidemark, &format!("{definition} {partitioning}")).await?;
            let load = self.generator.generate_load(table);
            self.pair.execute_on_both(&load).await?;
            self.create_indexes(&table.to_relation()).await?;
        }
        Ok(())
    }

    async fn create_indexes(&mut self, relation: &Relation) -> anyhow::Result<()> {
        for definition in self.generator.generate_indexes(relation) {
            execute_statement(&self.pair.tidemark, &definition).await?;
        }
        Ok(())
    }

    /// Adds a column to a table that has rows and views, so that its stored rows differ in length.
    async fn add_column(&mut self) -> anyhow::Result<()> {
        let (index, default) =
            (self.generator.draw_below(TABLES.len() as u32), self.generator.choose_item(&["NULL", "2"]));
        let relation = &mut self.generator.relations[index as usize];
        relation.columns.insert(0, Column { sql: "added".to_owned(), column_type: Type::Integer });
        for statement in ["ALTER TABLE ? ADD COLUMN added int DEFAULT $", "CREATE INDEX ON ? (added)"] {
            self.pair.execute_on_both(&statement.replace('?', &relation.name).replace('$', default)).await?;
        }
        Ok(())
    }

    /// Creates a materialized view in Tidemark and a plain view of the same query in PostgreSQL.
    async fn create_view(&mut self, index: usize) -> anyhow::Result<()> {
        let Some(Candidate { query: Query { sql, types, row_count, .. }, .. }) = self.draw_query(false).await? else {
            return Ok(());
        };
        let name = format!("v{index}");
        let expected = fetch_answer(&self.pair.postgres, &format!("CREATE VIEW {name} AS {sql}")).await?;
        let options =
            self.partitioning.as_mut().map(|random| format!(" WITH (PARTITIONS = {})", random.random_range(2..=4)));
        let definition = format!("CREATE MATERIALIZED VIEW {name}{} AS {sql}", options.unwrap_or_default());
        let actual = fetch_answer(&self.pair.tidemark, &definition).await?;
        if self.report.compare_answers(&definition, &expected, &actual) {
            if self.partitioning.is_some() {
                let twin = format!("CREATE MATERIALIZED VIEW {name}_twin WITH (PARTITIONS = 1) AS {sql}");
                execute_statement(&self.pair.tidemark, &twin).await?;
            }
            let relation = Relation::new_derived(name, &types, row_count);
            self.create_indexes(&relation).await?;
            self.report.view_count += 1;
            // PostgreSQL evaluates a view for each reference, so later queries use only the short ones.
            if sql.len() < 400 {
                self.generator.relations.push(relation.clone());
            }
            self.views.push((relation, sql));
        }
        Ok(())
    }

    async fn run_step(&mut self) -> anyhow::Result<()> {
        if self.generator.draw_chance(50) {
            self.run_transaction().await?;
        } else {
            for _ in 0..CHANGES_PER_STEP {
                self.compare_change().await?;
            }
        }
        for table in &TABLES {
            self.compare_statement(&format!("SELECT * FROM {}", table.name)).await?;
        }
        if !self.has_diverged {
            self.compare_views().await?;
            for _ in 0..QUERIES_PER_STEP {
                self.compare_query().await?;
            }
        }
        Ok(())
    }

    /// Runs changes between savepoints, with queries that must see them.
    async fn run_transaction(&mut self) -> anyhow::Result<()> {
        // Materialized views do not reflect uncommitted writes.
        let views = self.generator.relations.split_off(TABLES.len());
        self.pair.execute_on_both("BEGIN").await?;
        for _ in 0..CHANGES_PER_STEP {
            self.pair.execute_on_both("SAVEPOINT before_change").await?;
            if !self.compare_change().await? || self.generator.draw_chance(15) {
                self.pair.execute_on_both("ROLLBACK TO before_change").await?;
            }
            if !self.has_diverged {
                self.pair.execute_on_both("SAVEPOINT before_query").await?;
                self.compare_query().await?;
                self.pair.execute_on_both("ROLLBACK TO before_query").await?;
            }
        }
        self.generator.relations.extend(views);
        self.pair.execute_on_both(if self.generator.draw_chance(90) { "COMMIT" } else { "ROLLBACK" }).await
    }

    /// Applies a random change to both servers, and returns whether it succeeded on both.
    async fn compare_change(&mut self) -> anyhow::Result<bool> {
        let sql = self.generator.generate_change();
        self.report.change_count += 1;
        self.compare_statement(&sql).await
    }

    async fn compare_statement(&mut self, sql: &str) -> anyhow::Result<bool> {
        if self.has_diverged {
            return Ok(false);
        }
        let Pair { postgres, tidemark, .. } = &self.pair;
        let (expected, actual) =
            tokio::try_join!(fetch_canonical(postgres, sql, false), fetch_canonical(tidemark, sql, false))?;
        self.has_diverged = !self.report.compare_answers(sql, &expected, &actual);
        Ok(expected.is_ok() && actual.is_ok())
    }

    async fn compare_views(&mut self) -> anyhow::Result<()> {
        for (relation, definition) in &self.views {
            let sql = format!("SELECT * FROM {}", relation.name);
            let expected = fetch_canonical(&self.pair.postgres, &sql, false).await?;
            if expected.is_ok() {
                let actual = fetch_canonical(&self.pair.tidemark, &sql, false).await?;
                self.report.compare_answers(&format!("view {} AS {definition}", relation.name), &expected, &actual);
                self.report.view_read_count += 1;
            }
            let Some(random) = &mut self.partitioning else { continue };
            // Errors and the spelling of equal numbers must agree too.
            let expected = sort_answer(fetch_answer(&self.pair.tidemark, &format!("{sql}_twin")).await?);
            let actual = sort_answer(fetch_answer(&self.pair.tidemark, &sql).await?);
            self.report.compare_answers(&format!("the twin of {} AS {definition}", relation.name), &expected, &actual);
            if random.random_bool(0.1) {
                let (name, count) = (&relation.name, random.random_range(1..=4));
                execute_statement(
                    &self.pair.tidemark,
                    &format!("ALTER MATERIALIZED VIEW {name} SET (PARTITIONS = {count})"),
                )
                .await?;
            }
        }
        Ok(())
    }

    /// Generates a query and runs it on PostgreSQL. An empty result tests little, so it is drawn again a few times.
    async fn draw_query(&mut self, has_parameters: bool) -> anyhow::Result<Option<Candidate>> {
        for draw_count in 1..=MAX_DRAW_COUNT {
            self.drawn_query_count += 1;
            let query = self.generator.generate_statement(has_parameters);
            let parameters = self.generator.parameters.take().unwrap_or_default();
            let (name, types) = (format!("query_{}", self.drawn_query_count), vec!["int"; parameters.len()].join(", "));
            let statement = match parameters.len() {
                0 => query.sql.clone(),
                _ => format!("PREPARE {name} ({types}) AS {}; EXECUTE {name} ({})", query.sql, parameters.join(", ")),
            };
            let expected = fetch_canonical(&self.pair.postgres, &statement, query.is_ordered).await?;
            let Ok(rows) = &expected else { break };
            let has_rows = rows.iter().any(|row| !row.ends_with(" rows)"));
            if has_rows || draw_count == MAX_DRAW_COUNT {
                return Ok(Some(Candidate { query, statement, expected, has_rows }));
            }
        }
        self.report.skipped_count += 1;
        Ok(None)
    }

    async fn compare_query(&mut self) -> anyhow::Result<()> {
        let has_parameters = self.generator.draw_chance(40);
        let Some(Candidate { query, statement, expected, has_rows }) = self.draw_query(has_parameters).await? else {
            return Ok(());
        };
        self.report.query_count += 1;
        self.report.nonempty_count += u64::from(has_rows);
        let Pair { postgres, tidemark, .. } = &self.pair;
        let actual = fetch_canonical(tidemark, &statement, query.is_ordered).await?;
        if self.report.compare_answers(&statement, &expected, &actual) && statement == query.sql {
            let (expected, actual) =
                tokio::try_join!(fetch_column_types(postgres, &statement), fetch_column_types(tidemark, &statement))?;
            self.report.compare_answers(&format!("the column types of {statement}"), &expected, &actual);
        }
        Ok(())
    }
}
