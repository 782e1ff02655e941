//! The coordinator role: catalog, placement, cuts and the oracle.
