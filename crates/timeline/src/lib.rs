//! Timestamp selection, the oracle, pacing, holds and frontier merging as pure state machines.
