//! Statements.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidemark_catalog::{CatalogOp, ItemType, Privilege, QualifiedName, RoleOptions, ViewInput};
use tidemark_repr::{CollectionId, ScalarType};

use super::{Expr, ObjectName, Query, SelectItem, TableRef, With};
use crate::Statement;
use crate::plan::SessionCommand;

#[derive(Clone, Debug)]
pub(crate) enum StatementKind {
    Query { query: Box<Query>, as_of: Option<Expr> },
    Write(Box<Write>),
    Copy(Box<CopyStatement>),
    Subscribe(Box<Subscribe>),
    Explain { statement: Box<StatementKind>, is_timestamp: bool },
    ExplainMaterializedView(ObjectName),
    Declare { name: String, statement: Box<StatementKind> },
    Prepare { name: String, parameter_types: Vec<ScalarType>, statement: Arc<Statement> },
    Execute { name: String, arguments: Vec<Expr> },
    Show(Show),
    Session(SessionCommand),
    Ddl(Box<Ddl>),
    Step(Box<Step>),
}

/// A statement that the binder derives from DDL.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Step {
    /// Selects a row of `table` that has the `violation`.
    FindViolation { table: CollectionId, violation: Violation },
    /// Inserts the result of `query`, whose names mean `inputs`.
    InsertQuery { table: QualifiedName, query: Box<Query>, inputs: Vec<ViewInput> },
    /// Applies one operation.
    Apply(CatalogOp),
    /// Inserts the rows of `source` into the table that has superseded it.
    CopyRows { source: CollectionId, target: QualifiedName },
    /// Moves the indexes and the views of `source` to the table that has superseded it.
    MoveDependents { source: CollectionId, target: QualifiedName },
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Violation {
    /// The stored column with this index is NULL.
    Null(usize),
    /// The check with this name is false.
    Check(String),
}

/// `INSERT`, `UPDATE` or `DELETE`.
#[derive(Clone, Debug)]
pub(crate) struct Write {
    pub with: With,
    pub table: ObjectName,
    pub alias: Option<String>,
    pub action: WriteAction,
    pub returning: Vec<SelectItem>,
}

#[derive(Clone, Debug)]
pub(crate) enum WriteAction {
    /// `source` is `None` for `DEFAULT VALUES`.
    Insert {
        columns: Vec<String>,
        source: Option<Box<Query>>,
        on_conflict: Option<ConflictClause>,
    },
    Update {
        assignments: Vec<Assignment>,
        from: Vec<TableRef>,
        filter: Option<Expr>,
    },
    Delete {
        using: Vec<TableRef>,
        filter: Option<Expr>,
        is_truncate: bool,
    },
}

#[derive(Clone, Debug)]
pub(crate) struct Assignment {
    pub column: String,
    pub value: Expr,
}

/// `ON CONFLICT`. `DO NOTHING` has no assignment.
#[derive(Clone, Debug)]
pub(crate) struct ConflictClause {
    pub columns: Vec<String>,
    pub constraint: Option<String>,
    pub assignments: Vec<Assignment>,
    pub filter: Option<Expr>,
}

#[derive(Clone, Debug)]
pub(crate) struct CopyStatement {
    pub direction: CopyDirection,
    pub options: Vec<(String, OptionValue)>,
}

impl StatementKind {
    /// Returns the query inside `COPY TO` or `DECLARE`, or else the statement itself.
    pub fn get_row_source(&self) -> &Self {
        match self {
            Self::Declare { statement, .. } => statement,
            Self::Copy(copy) => match &copy.direction {
                CopyDirection::To(statement) => statement,
                CopyDirection::From { .. } => self,
            },
            _ => self,
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) enum CopyDirection {
    From { table: ObjectName, columns: Vec<String> },
    To(StatementKind),
}

/// The value of an entry in an option list.
#[derive(Clone, Debug)]
pub(crate) enum OptionValue {
    Absent,
    Text(String),
    Columns(Vec<String>),
    AllColumns,
}

#[derive(Clone, Debug)]
pub(crate) struct Subscribe {
    pub query: Query,
    pub upsert_key: Option<Vec<String>>,
    pub with_snapshot: Option<bool>,
    pub with_progress: Option<bool>,
    pub progress_interval_ms: Option<u64>,
    pub with_resume_token: bool,
    pub resume_after: Option<Expr>,
    pub deployment: Option<Expr>,
    pub as_of: Option<Expr>,
    pub up_to: Option<Expr>,
}

#[derive(Clone, Debug)]
pub(crate) enum Show {
    Clusters,
    Schemas,
    Roles,
    Items { item_type: ItemType, schema: Option<String> },
    Columns(ObjectName),
    Create { item_type: ItemType, name: ObjectName },
}

#[derive(Clone, Debug)]
pub(crate) enum Ddl {
    Source(super::SourceDdl),
    CreateTable(CreateTable),
    CreateView(Box<CreateView>),
    CreateTableAs(CreateTableAs),
    Refresh(ObjectName),
    /// `LOCK TABLE ... IN ACCESS SHARE MODE`.
    Lock(Vec<ObjectName>),
    Comment(CommentTarget, Option<String>),
    AlterSchema {
        name: String,
        action: SchemaAction,
    },
    CreateIndex {
        name: Option<String>,
        on: ObjectName,
        columns: Vec<String>,
        if_not_exists: bool,
    },
    AlterDefaultPrivileges(DefaultPrivileges),
    CreateSchema {
        name: String,
        owner: Option<String>,
        if_not_exists: bool,
    },
    CreateCluster {
        name: String,
        replication_factor: u32,
        if_not_exists: bool,
    },
    CreateRole {
        name: String,
        options: RoleOptions,
        member_of: Vec<String>,
    },
    AlterRole {
        name: String,
        options: RoleOptions,
    },
    AlterCluster {
        name: String,
        replication_factor: u32,
    },
    AlterItem {
        item_type: ItemType,
        name: ObjectName,
        if_exists: bool,
        actions: Vec<AlterAction>,
    },
    Drop {
        object_type: ObjectType,
        names: Vec<ObjectName>,
        if_exists: bool,
        cascade: bool,
    },
    /// `privileges` is `None` for `ALL`.
    Grant {
        privileges: Option<BTreeSet<Privilege>>,
        objects: GrantObjects,
        grantees: Vec<String>,
        is_granted: bool,
    },
    /// Without `can_create_schemas`, it grants only what every role has.
    GrantDatabase {
        name: String,
        grantees: Vec<String>,
        can_create_schemas: Option<bool>,
    },
    GrantRole {
        roles: Vec<String>,
        members: Vec<String>,
        is_granted: bool,
    },
}

#[derive(Clone, Debug)]
pub(crate) enum AlterAction {
    AddColumn {
        column: ColumnDefinition,
        if_not_exists: bool,
    },
    SetRetainHistory(u64),
    SetPartitionCount(Option<u32>),
    SetCluster(String),
    Rename(String),
    SetSchema(String),
    /// `None` stands for the current role.
    SetOwner(Option<String>),
    AlterColumn {
        name: String,
        action: ColumnAction,
    },
    AddConstraint(Constraint),
    DropConstraint {
        name: String,
        if_exists: bool,
    },
    RenameConstraint {
        name: String,
        new_name: String,
    },
}

#[derive(Clone, Debug)]
pub(crate) enum ColumnAction {
    Rename(String),
    Drop { if_exists: bool, cascade: bool },
    SetType(ScalarType),
    SetDefault(Option<SourceExpr>),
    SetNullable(bool),
}

#[derive(Clone, Debug)]
pub(crate) enum CommentTarget {
    Item(ItemType, ObjectName),
    Column(ObjectName, String),
    Schema(String),
}

#[derive(Clone, Debug)]
pub(crate) enum SchemaAction {
    Rename(String),
    Swap(String),
    SetOwner(Option<String>),
}

#[derive(Clone, Debug)]
pub(crate) struct CreateTableAs {
    pub name: ObjectName,
    pub if_not_exists: bool,
    pub columns: Vec<String>,
    pub retain_history_ms: u64,
    pub query: Box<Query>,
    pub with_data: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum ObjectType {
    Item(ItemType),
    Schema,
    Cluster,
    Role,
}

#[derive(Clone, Debug)]
pub(crate) enum GrantObjects {
    Relations(Vec<ObjectName>),
    Schemas(Vec<String>),
    AllRelationsInSchemas(Vec<String>),
}

/// `ALTER DEFAULT PRIVILEGES`.
#[derive(Clone, Debug)]
pub(crate) struct DefaultPrivileges {
    /// `None` is the current user, as is an empty list.
    pub owners: Vec<Option<String>>,
    pub schemas: Vec<String>,
    pub is_on_schemas: bool,
    pub privileges: Option<BTreeSet<Privilege>>,
    pub grantees: Vec<String>,
    pub is_granted: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct CreateTable {
    pub name: ObjectName,
    pub if_not_exists: bool,
    pub columns: Vec<ColumnDefinition>,
    /// The table constraints, and the `PRIMARY KEY` and `CHECK` constraints of the columns.
    pub constraints: Vec<Constraint>,
    pub partitioning: Option<(Vec<String>, u32)>,
    pub retain_history_ms: u64,
}

#[derive(Clone, Debug)]
pub(crate) struct ColumnDefinition {
    pub name: String,
    pub scalar_type: ScalarType,
    pub is_not_null: bool,
    pub default: Option<SourceExpr>,
}

/// An expression with its text.
#[derive(Clone, Debug)]
pub(crate) struct SourceExpr {
    pub expression: Expr,
    pub sql: String,
}

#[derive(Clone, Debug)]
pub(crate) enum Constraint {
    PrimaryKey { name: Option<String>, columns: Vec<String> },
    Check { name: Option<String>, predicate: SourceExpr },
}

#[derive(Clone, Debug)]
pub(crate) struct CreateView {
    pub name: ObjectName,
    pub columns: Vec<String>,
    pub is_materialized: bool,
    pub if_not_exists: bool,
    pub or_replace: bool,
    pub cluster: Option<String>,
    pub options: ViewOptions,
    pub query: Query,
    pub query_sql: String,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct ViewOptions {
    pub retain_history_ms: Option<u64>,
    pub partition_count: Option<u32>,
    pub is_security_barrier: Option<bool>,
    pub time_zone: Option<tidemark_repr::TimeZone>,
    pub inputs: Vec<ViewInput>,
}
