//! Operators' mistakes against real processes: foreign and old data directories, duplicate processes, and
//! nodes that cannot be reached.

mod connections;
mod coordinator_membership;
mod deployment;
mod drains;
mod duplicates;
#[cfg(target_os = "linux")]
mod durable_evidence;
mod foreign_directories;
mod last_history_copies;
mod old_directories;
mod outage_time;
mod partial_partitions;
mod power_loss;
mod proxy;
#[cfg(target_os = "linux")]
mod recoverable_replicas;
mod resume_tokens;
mod retries;
mod slow_links;
mod unknown_outcomes;
mod unreadable_files;
mod witnesses;
