//! The compute role: maintenance of materialized views.
