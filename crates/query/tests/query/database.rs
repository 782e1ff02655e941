//! A database in one process: real partitions and the workers' peek evaluator, without a network.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_catalog::{Catalog, CatalogOp, DEFAULT_ROLE};
use tidemark_dataplane::evaluate_peek;
use tidemark_expr::ContextValue;
use tidemark_protocol::peek::Peek;
use tidemark_protocol::write::{CommitRequest, DELETE};
use tidemark_query::{
    PreparedMutation, PreparedQuery, ReadSource, RebuildPeeks, StatementContext, Transaction, WaitReport,
};
use tidemark_repr::{Datum, Key, PartitionId, Row, RowBatch, SqlResult, Timestamp};
use tidemark_sql::{BindContext, Plan};
use tidemark_store::{Change, Partition};

pub struct Database {
    pub catalog: Catalog,
    pub memory_limit_bytes: usize,
    /// The role for which bound statements are planned.
    pub user: &'static str,
    partitions: HashMap<PartitionId, Arc<Partition>>,
    timestamp: Timestamp,
    wait_report: WaitReport,
    /// For each round trip of the latest statement, the number of peeks and the number of rows returned.
    pub rounds: Mutex<Vec<(usize, usize)>>,
}

impl ReadSource for Database {
    async fn peek_all(
        &self,
        context: &StatementContext<'_>,
        peeks: Vec<Peek>,
        _: RebuildPeeks<'_>,
    ) -> SqlResult<Vec<RowBatch>> {
        let answer = |peek: Peek| match self.partitions.get(&peek.partition) {
            Some(partition) => evaluate_peek(partition, context.timestamp, peek),
            None => Ok(RowBatch::default()),
        };
        let batches = peeks.into_iter().map(answer).collect::<SqlResult<Vec<_>>>()?;
        self.rounds.lock().push((batches.len(), batches.iter().map(RowBatch::len).sum()));
        Ok(batches)
    }
}

impl Database {
    /// Creates a database and runs the statements of `script`, each in its own transaction.
    pub async fn new(script: &str) -> Self {
        let mut catalog = Catalog::default();
        let cluster = CatalogOp::CreateCluster { name: "main".to_owned(), replication_factor: 1, if_not_exists: false };
        catalog.apply(&cluster, 0).unwrap();
        let mut database = Self {
            catalog,
            memory_limit_bytes: 1 << 30,
            user: DEFAULT_ROLE,
            partitions: HashMap::new(),
            timestamp: 1,
            wait_report: WaitReport::default(),
            rounds: Mutex::default(),
        };
        for sql in script.split(';').filter(|sql| !sql.trim().is_empty()) {
            database.run_statement(sql).await;
        }
        database
    }

    fn bind_statement(&self, sql: &str) -> Plan {
        let statements = tidemark_sql::parse(sql).unwrap();
        tidemark_sql::bind(&self.catalog, &BindContext::default(), &statements[0], &[]).unwrap().plan
    }

    fn prepare_query(&self, sql: &str) -> PreparedQuery {
        let Plan::Select(plan) = self.bind_statement(sql) else { panic!("{sql} is no query") };
        PreparedQuery::new(plan.relation, plan.finishing, &self.catalog, self.user).unwrap()
    }

    pub fn explain_query(&self, sql: &str) -> Vec<String> {
        self.prepare_query(sql).explain(&self.catalog)
    }

    /// Runs and commits `sql`, which must succeed.
    pub async fn run_statement(&mut self, sql: &str) -> Vec<String> {
        if let Plan::Ddl(plan) = self.bind_statement(sql) {
            self.catalog.apply_all(&plan.operations, self.timestamp).unwrap();
            return Vec::new();
        }
        let mut transaction = Transaction::new(false);
        let rows =
            self.execute_statement(&mut transaction, sql, &[]).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
        if let Some(request) = transaction.into_commit_request(&self.catalog, &self.catalog) {
            self.apply_commit(request);
        }
        rows
    }

    /// Returns the rows of `sql`, each as its values joined by `|`.
    pub async fn execute_statement(
        &self,
        transaction: &mut Transaction,
        sql: &str,
        parameters: &[Datum<'_>],
    ) -> SqlResult<Vec<String>> {
        let (catalog, context) = (&self.catalog, self.begin_statement(parameters));
        let mutation = match self.bind_statement(sql) {
            Plan::Select(plan) => {
                let query = PreparedQuery::new(plan.relation, plan.finishing, catalog, self.user)?;
                return Ok(format_rows(transaction.execute_query(&query, &context, self).await?));
            }
            Plan::Insert(plan) => PreparedMutation::new_insert(plan, catalog, self.user)?,
            Plan::Update(plan) => PreparedMutation::new_update(plan, catalog, self.user)?,
            Plan::Delete(plan) => PreparedMutation::new_delete(plan, catalog, self.user)?,
            other => panic!("unexpected plan {other:?}"),
        };
        Ok(format_rows(transaction.execute_mutation(&mutation, &context, self).await?.returning))
    }

    /// Runs `queries` as one pipeline. Each has its index as `$1`.
    pub async fn execute_pipeline(&self, queries: &[&str]) -> Vec<SqlResult<Vec<String>>> {
        let prepare = |(index, sql): (i64, &&str)| (self.prepare_query(sql), Row::pack([Datum::Int(index)]));
        let prepared: Vec<(PreparedQuery, Row)> = (0..).zip(queries).map(prepare).collect();
        let queries: Vec<_> = prepared.iter().map(|(query, parameters)| Ok((query, &**parameters))).collect();
        let results = Transaction::new(true).execute_queries(&queries, &self.begin_statement(&[]), self).await;
        results.into_iter().map(|result| result.map(format_rows)).collect()
    }

    fn begin_statement<'a>(&'a self, parameters: &'a [Datum<'a>]) -> StatementContext<'a> {
        self.rounds.lock().clear();
        StatementContext {
            catalog: &self.catalog,
            timestamp: self.timestamp,
            parameters,
            values: &|_: &ContextValue| Ok(Row::pack([Datum::Null])),
            system_rows: &[],
            memory_limit_bytes: self.memory_limit_bytes,
            wait_report: &self.wait_report,
        }
    }

    pub fn apply_commit(&mut self, request: CommitRequest) {
        self.timestamp += 1;
        for writes in request.writes {
            let partition = self
                .partitions
                .entry(writes.partition)
                .or_insert_with(|| Arc::new(Partition::new(writes.key_columns, 0)));
            let keys: Vec<Key> = writes.changes.iter().map(|(row, _)| Key::pack(row)).collect();
            let changes = writes.changes.iter().zip(&keys);
            partition.apply_upserts(
                self.timestamp,
                changes
                    .map(|((row, kind), key)| if kind == DELETE { Change::Delete(key) } else { Change::Upsert(row) }),
            );
        }
        self.partitions.values().for_each(|partition| partition.advance_upper(self.timestamp + 1));
    }
}

fn format_rows(rows: Vec<Row>) -> Vec<String> {
    rows.iter().map(|row| row.iter().map(|datum| datum.to_string()).collect::<Vec<_>>().join("|")).collect()
}
