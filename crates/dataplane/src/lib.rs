//! Peeks and update streams: both ends of each protocol.
