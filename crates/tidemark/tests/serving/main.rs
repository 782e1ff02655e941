//! The read path: prefetches, serving copies and keyed subscriptions.

#[path = "../common/mod.rs"]
mod common;
mod copies;
mod keyed_subscriptions;
mod unprepared_reads;
