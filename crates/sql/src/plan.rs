//! The result of binding a statement. Relational plans in it are unoptimized.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::ast::{StatementKind, Step};
use tidemark_catalog::{CatalogOp, CatalogReadSet, DEFAULT_SCHEMA, Item, RoleIdentity};
use tidemark_expr::{Finishing, RelationExpr, ScalarExpr};
use tidemark_repr::{CollectionId, Column, ScalarType, TimeZone};

use crate::Statement;

/// The session state that binding depends on. A cached plan is valid for one context only.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct BindContext {
    /// The role whose privileges the binder checks.
    pub user: RoleIdentity,
    /// The schemas searched for unqualified names. `$user` stands for the schema named like the role.
    pub search_path: Vec<String>,
    /// The cluster of a materialized view without `IN CLUSTER`. `None` selects the oldest cluster.
    pub cluster: Option<String>,
    /// The zone in which `timestamptz` values are converted. A view keeps the zone of its creation.
    pub time_zone: TimeZone,
    /// The zone of the statement's literals, if it was prepared in another one than `time_zone`.
    pub literal_time_zone: Option<TimeZone>,
}

impl BindContext {
    /// Returns the names of the search path, whether or not their schemas exist.
    pub(crate) fn list_schema_names(&self) -> impl Iterator<Item = &str> {
        self.search_path.iter().map(|name| if name == "$user" { &self.user.name } else { name }.as_str())
    }
}

impl Default for BindContext {
    fn default() -> Self {
        Self {
            user: RoleIdentity::new_superuser(),
            search_path: vec![DEFAULT_SCHEMA.to_owned()],
            cluster: None,
            time_zone: TimeZone::UTC,
            literal_time_zone: None,
        }
    }
}

/// A statement with its names and types resolved.
#[derive(Clone, Debug)]
pub struct BoundStatement {
    /// What to execute.
    pub plan: Plan,
    /// The types of `$1`, `$2` and so on. `ScalarExpr::Parameter(0)` is `$1`.
    pub parameter_types: Vec<ScalarType>,
    /// The result columns, or `None` if the statement returns no rows. They are also `None` for `Fetch` and
    /// `Execute`, whose columns are those of the cursor or prepared statement, and for `CopyTo`.
    pub columns: Option<Vec<Column>>,
    /// The items that the statement names directly.
    pub dependencies: BTreeSet<CollectionId>,
    /// What the plan depends on.
    pub read_set: Arc<CatalogReadSet>,
}

/// What a statement does.
#[derive(Clone, Debug)]
pub enum Plan {
    /// A query. `SHOW CLUSTERS`, `SHOW TABLES` and `SHOW CREATE` are queries too.
    Select(SelectPlan),
    /// `INSERT`.
    Insert(InsertPlan),
    /// `UPDATE`.
    Update(UpdatePlan),
    /// `DELETE`.
    Delete(DeletePlan),
    /// `COPY ... FROM STDIN`.
    CopyFrom(CopyFromPlan),
    /// `COPY ... TO STDOUT`.
    CopyTo(CopyToPlan),
    /// `SUBSCRIBE`.
    Subscribe(SubscribePlan),
    /// `EXPLAIN`. The result is one text column with a row per line.
    Explain(ExplainPlan),
    /// A change to the catalog.
    Ddl(DdlPlan),
    /// A statement that concerns only the session and needs no binding.
    Session(SessionCommand),
    /// `DECLARE name CURSOR FOR`.
    Declare {
        /// The name of the cursor.
        name: String,
        /// A `Select` or a `Subscribe`, which takes the parameters of the `DECLARE` statement.
        statement: Arc<BoundStatement>,
    },
    /// `PREPARE name AS`.
    Prepare {
        /// The name of the prepared statement.
        name: String,
        /// The statement, which the binder has validated.
        statement: Arc<Statement>,
        /// The declared types of its first parameters.
        parameter_types: Vec<ScalarType>,
    },
    /// `EXECUTE name (arguments)`.
    Execute {
        /// The name of the prepared statement.
        name: String,
        /// Expressions that read no column, with their types. Each is yet to be converted to the type of its parameter.
        arguments: Vec<(ScalarExpr, ScalarType)>,
    },
}

/// A query.
#[derive(Clone, Debug)]
pub struct SelectPlan {
    /// The rows.
    pub relation: RelationExpr,
    /// Their order, limit and projection.
    pub finishing: Finishing,
    /// The `AS OF` time: a `bigint` that reads no column.
    pub as_of: Option<ScalarExpr>,
    /// The result columns that call a function with an effect on a session. The plan computes the arguments of
    /// the call as a record, which the frontend replaces with the result.
    pub effects: Vec<(usize, Effect)>,
}

/// A function that the frontend executes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// `set_config(name, value, is_local)`.
    SetConfig,
    /// `current_setting(name [, missing_ok])` after a `SetConfig`.
    GetSetting,
    /// `pg_cancel_backend(pid)`.
    CancelBackend,
    /// `pg_terminate_backend(pid)`.
    TerminateBackend,
}

/// An `INSERT`.
#[derive(Clone, Debug)]
pub struct InsertPlan {
    /// The table.
    pub table: Arc<Item>,
    /// The new rows, with all stored columns. Defaults and assignment casts are applied, constraints are not
    /// checked, and a hidden key is NULL. `INSERT ... VALUES` without a subquery is one `Values` operator.
    pub source: RelationExpr,
    /// The order in which the rows are inserted. Its sort columns follow the stored ones in `source`.
    pub finishing: Finishing,
    /// What happens to a row whose key exists.
    pub on_conflict: OnConflict,
    /// The `RETURNING` list over the written row. Empty without the clause.
    pub returning: Vec<ScalarExpr>,
}

/// The `ON CONFLICT` clause.
#[derive(Clone, Debug, PartialEq)]
pub enum OnConflict {
    /// No clause: a unique violation.
    Fail,
    /// `DO NOTHING`.
    DoNothing,
    /// `DO UPDATE` without `WHERE` that sets every non-key column to its `excluded` value: a blind write.
    Replace,
    /// Any other `DO UPDATE`. The expressions read the existing row followed by the `excluded` row.
    DoUpdate {
        /// The new value of every stored column.
        new_row: Vec<ScalarExpr>,
        /// The `WHERE` predicate.
        filter: Option<ScalarExpr>,
    },
}

/// An `UPDATE`.
#[derive(Clone, Debug)]
pub struct UpdatePlan {
    /// The table.
    pub table: Arc<Item>,
    /// The stored columns of each old row followed by those of its new row, whose key may differ.
    /// An old row appears at most once.
    pub selection: RelationExpr,
    /// The `RETURNING` list over the new row. Empty without the clause.
    pub returning: Vec<ScalarExpr>,
}

/// A `DELETE`.
#[derive(Clone, Debug)]
pub struct DeletePlan {
    /// The table.
    pub table: Arc<Item>,
    /// The stored columns of each row to delete. A row appears at most once.
    pub selection: RelationExpr,
    /// The `RETURNING` list over the deleted row. Empty without the clause.
    pub returning: Vec<ScalarExpr>,
    /// Whether the statement is spelled `TRUNCATE`, which differs only in its command tag.
    pub is_truncate: bool,
}

/// A `COPY ... FROM STDIN`.
#[derive(Clone, Debug)]
pub struct CopyFromPlan {
    /// The table. Columns that are not listed take their defaults.
    pub table: Arc<Item>,
    /// The stored column of each input field.
    pub columns: Vec<usize>,
    /// The encoding of the input.
    pub options: CopyOptions,
    /// `WITH (CHANGES)`: each row starts with an extra field, `U` or `D`.
    pub is_changes: bool,
}

/// A `COPY ... TO STDOUT`.
#[derive(Clone, Debug)]
pub struct CopyToPlan {
    /// A `Select` or a `Subscribe`, which takes the parameters of the `COPY` statement.
    pub statement: Arc<BoundStatement>,
    /// The encoding of the output.
    pub options: CopyOptions,
}

/// The `FORMAT` of a `COPY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyFormat {
    /// Delimited text with backslash escapes.
    Text,
    /// Comma-separated values.
    Csv,
    /// PostgreSQL's binary format.
    Binary,
}

/// The options of a `COPY`, with the defaults of its format filled in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyOptions {
    /// The format.
    pub format: CopyFormat,
    /// The field separator.
    pub delimiter: u8,
    /// The text that stands for NULL.
    pub null: String,
    /// Whether the first line holds the column names.
    pub has_header: bool,
    /// `HEADER MATCH`: whether the names in the first line must be those of the columns.
    pub must_match_header: bool,
    /// The CSV quote character.
    pub quote: u8,
    /// The CSV character that precedes a quote inside a quoted field.
    pub escape: u8,
    /// The fields that CSV output always quotes, by index in the list of copied columns.
    pub force_quote: Vec<usize>,
    /// The fields in which CSV input reads a quoted NULL text as NULL.
    pub force_null: Vec<usize>,
    /// The fields in which CSV input reads an unquoted NULL text as text.
    pub force_not_null: Vec<usize>,
    /// The `ENCODING` option as given.
    pub encoding: Option<String>,
    /// The `DATESTYLE` option: whether the day precedes the month in input such as `01/02/2030`.
    pub is_day_first: Option<bool>,
}

/// A `SUBSCRIBE`. The statement's columns are `mz_timestamp`, `mz_progressed` (with `PROGRESS`), `mz_resume_token`
/// (with `RESUME TOKEN`), `mz_diff` or `mz_state`, then those of `relation`.
#[derive(Clone, Debug)]
pub struct SubscribePlan {
    /// The subscribed rows. For a named collection it is a `Get`, with at most a `Project` above it.
    pub relation: RelationExpr,
    /// With `ENVELOPE UPSERT`, the number of key columns. They are the first columns of `relation`.
    pub upsert_key_count: Option<usize>,
    /// The `SNAPSHOT` option.
    pub with_snapshot: bool,
    /// The `PROGRESS` option.
    pub with_progress: bool,
    /// The `PROGRESS INTERVAL` option, which implies `with_progress`.
    pub progress_interval_ms: Option<u64>,
    /// The `RESUME TOKEN` option, which implies `with_progress`.
    pub with_resume_token: bool,
    /// The `RESUME AFTER` option: a `text` that reads no column. It excludes `with_snapshot` and `as_of`.
    pub resume_after: Option<ScalarExpr>,
    /// The `DEPLOYMENT` option: a `text` that reads no column.
    pub deployment: Option<ScalarExpr>,
    /// The `AS OF` time: a `bigint` that reads no column.
    pub as_of: Option<ScalarExpr>,
    /// The exclusive `UP TO` time: a `bigint` that reads no column.
    pub up_to: Option<ScalarExpr>,
}

impl SubscribePlan {
    /// Returns whether the statement states the time at which it starts.
    pub fn has_start_time(&self) -> bool {
        self.as_of.is_some() || self.resume_after.is_some()
    }
}

/// An `EXPLAIN`.
#[derive(Clone, Debug)]
pub enum ExplainPlan {
    /// The plan of a query, or of the rows that a write reads.
    Query(SelectPlan),
    /// The dataflow of a materialized view or of a subscription.
    Dataflow(RelationExpr),
    /// `EXPLAIN TIMESTAMP FOR`.
    Timestamp(SelectPlan),
}

/// A change to the catalog.
#[derive(Clone, Debug)]
pub struct DdlPlan {
    /// The operations, to be applied atomically. Empty if `IF [NOT] EXISTS` left nothing to do.
    pub operations: Vec<CatalogOp>,
    /// The conditions of the read set. If they hold, `operations` are permitted and are what the statement means.
    pub conditions: BTreeSet<tidemark_catalog::CatalogCondition>,
    /// The command tag, such as `CREATE TABLE`.
    pub tag: &'static str,
    /// Notices for the client.
    pub notices: Vec<String>,
    /// What the transaction runs after `operations`, in order.
    pub steps: Vec<DdlStep>,
}

/// The [tag](DdlPlan::tag) of `LOCK TABLE`, which only checks privileges, and so runs in a read-only transaction too.
pub const LOCK_TAG: &str = "LOCK TABLE";

/// A part of DDL that the session runs as a statement of its own.
#[derive(Clone, Debug, PartialEq)]
pub enum DdlStep {
    /// Fails with the error if the query, which selects the rows of the table that violate a new constraint, has a row.
    Validate(tidemark_repr::CollectionId, StepStatement, tidemark_repr::SqlError),
    /// Waits until this materialized view has reached the transaction's timestamp.
    WaitForView(tidemark_repr::CollectionId),
    /// Runs an `INSERT`.
    Insert(StepStatement),
    /// Runs further DDL.
    Ddl(StepStatement),
}

/// The statement of a [`DdlStep`], which is bound in the catalog that has the operations of its DDL. It has no SQL text,
/// because a name in one could mean something else there.
#[derive(Clone, Debug)]
pub struct StepStatement(pub std::sync::Arc<crate::Statement>);

impl PartialEq for StepStatement {
    fn eq(&self, other: &Self) -> bool {
        matches!((&self.0.kind, &other.0.kind), (StatementKind::Step(left), StatementKind::Step(right)) if left == right)
    }
}

impl From<Step> for StepStatement {
    fn from(step: Step) -> Self {
        let kind = StatementKind::Step(Box::new(step));
        Self(std::sync::Arc::new(crate::Statement { kind, text: Box::default(), repeated_parameters: Box::default() }))
    }
}

/// A statement that concerns only the session. Setting names are lower case.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SessionCommand {
    /// `BEGIN` or `START TRANSACTION`.
    Begin(TransactionModes),
    /// `COMMIT` or `END`.
    Commit,
    /// `ROLLBACK` or `ABORT`.
    Rollback,
    /// `SAVEPOINT name`.
    Savepoint(String),
    /// `RELEASE [SAVEPOINT] name`.
    ReleaseSavepoint(String),
    /// `ROLLBACK TO [SAVEPOINT] name`.
    RollbackToSavepoint(String),
    /// `SET TRANSACTION`.
    SetTransaction(TransactionModes),
    /// `SET SESSION CHARACTERISTICS AS TRANSACTION`.
    SetSessionCharacteristics(TransactionModes),
    /// `SET [LOCAL] name = value`, and `RESET name`.
    Set {
        /// The setting.
        name: String,
        /// The value, with list elements joined by `, `. `None` restores the default.
        value: Option<String>,
        /// Whether the value lasts only until the transaction ends.
        is_local: bool,
    },
    /// `RESET ALL`.
    ResetAll,
    /// `SHOW name`: one text column.
    Show(String),
    /// `SHOW ALL`: the text columns `name`, `setting` and `description`.
    ShowAll,
    /// `DISCARD ALL`.
    DiscardAll,
    /// `FETCH` or `MOVE`, forward only.
    Fetch {
        /// The cursor.
        name: String,
        /// The largest number of rows. `None` is `ALL`.
        count: Option<u64>,
        /// The `timeout` option.
        timeout_ms: Option<u64>,
        /// Whether the rows are skipped (`MOVE`) rather than returned.
        is_move: bool,
    },
    /// `CLOSE name`, or `CLOSE ALL` for `None`.
    Close(Option<String>),
    /// `DEALLOCATE name`, or `DEALLOCATE ALL` for `None`.
    Deallocate(Option<String>),
    /// A statement such as `UNLISTEN` whose postcondition always holds, with its command tag.
    NoOp(&'static str),
}

/// The modes of a transaction. A standard isolation level never weakens the session's level, so none is recorded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransactionModes {
    /// `READ ONLY` or `READ WRITE`, if given.
    pub is_read_only: Option<bool>,
    /// Whether `ISOLATION LEVEL STRICT SERIALIZABLE` is given.
    pub is_strict: bool,
}
