//! Tests of planning and execution against in-memory partitions.

mod database;
mod hidden_rows;
mod indexes;
mod limits;
mod null_keys;
mod plans;
mod transactions;
