//! Scalar expressions, accumulators and relational plans.
