//! Incremental evaluation of relational plans.
//!
//! A [`Dataflow`] turns the changes of a plan's inputs at one timestamp into the changes of its
//! result. It is synchronous and owns no clock or socket. Only the first step of a
//! [sharded](Dataflow::new_sharded) dataflow uses other threads.
//!
//! **Invariant:** after each step, the sum of all outputs equals the plan evaluated on the sum of
//! all inputs. It does not depend on the order of the updates, nor on the timestamp at which the
//! dataflow started. Replicas and rebuilt views therefore emit the same updates, which is what lets
//! a consumer switch between them. Evaluation errors are updates too, and are retracted with the
//! rows that caused them.
//!
//! Operators exchange [batches of typed columns](tidemark_columnar), and probe their state a batch at a time.
//!
//! Timestamps are totally ordered and only the latest one is read, so operators keep their current
//! state in hash tables and no history. `journal/decisions/dataflow-operators.md` compares this with
//! differential dataflow.
//!
//! ```
//! use tidemark_dataflow::Dataflow;
//! use tidemark_expr::RelationExpr;
//! use tidemark_repr::{CollectionId, Datum, Row, RowBatch, UpdateBatch};
//!
//! let mut dataflow = Dataflow::new(&RelationExpr::new_get(CollectionId(1), 1).distinct())?;
//! let create_batch = |diff| RowBatch::from_iter([(Row::pack([Datum::Int(7)]), diff)]);
//!
//! dataflow.push(0, &UpdateBatch::new(10, create_batch(2)))?;
//! assert_eq!(dataflow.step(10)?.rows, create_batch(1));
//!
//! dataflow.push(0, &UpdateBatch::new(11, create_batch(-1)))?;
//! assert!(dataflow.step(11)?.is_empty());
//! # Ok::<(), tidemark_repr::SqlError>(())
//! ```

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod builder;
mod consolidation;
mod dataflow;
mod graph;
mod operator;
mod result;
mod state;

pub use dataflow::{Dataflow, Source, SourceBatch, evaluate_operator, evaluate_operator_with_limits};
pub use graph::Limits;
pub use operator::ShardExecutor;
