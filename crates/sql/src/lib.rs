//! SQL parser, catalog and binder.
