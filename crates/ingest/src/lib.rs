//! The ingest role: replicated logs and tables.
