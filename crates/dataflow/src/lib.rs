//! Incremental evaluation of relational plans.
