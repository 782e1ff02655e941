//! Multi-version indexes and their compaction.
