//! The write protocol between frontends and logs.
