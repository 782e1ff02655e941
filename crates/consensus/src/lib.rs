//! Raft groups with a write-ahead log and safe rejoin.
