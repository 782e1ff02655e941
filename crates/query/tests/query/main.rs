//! Tests of planning and execution against in-memory partitions.

mod database;
mod hidden_rows;
mod indexes;
mod limits;
mod maintenance_work;
mod plans;
mod transactions;
