//! The frontend role: the PostgreSQL wire protocol and sessions.
