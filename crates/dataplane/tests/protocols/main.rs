//! Hosts and clients over real sockets, with the coordinator's feed replaced by channels.

mod admissions;
mod archives;
mod fixture;
mod idle_streams;
mod lanes;
mod large_timestamps;
mod peeks;
mod refusals;
mod resends;
mod retention;
mod streams;
