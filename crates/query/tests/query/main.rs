//! Tests of planning and execution against in-memory partitions.

mod database;
mod limits;
mod plans;
mod transactions;
