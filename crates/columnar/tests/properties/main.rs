//! Compares each operation on columns with the code for rows.

mod batches;
mod evaluation;
mod generators;
mod keys;
mod streams;
