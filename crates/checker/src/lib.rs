//! History checker and fault harness.
