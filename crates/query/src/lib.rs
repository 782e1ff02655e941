//! Plan optimizer and one-shot executor.
