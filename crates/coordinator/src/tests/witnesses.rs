//! Which cuts wait for which ingest workers.

use tidemark_catalog::metadata::Role;
use tidemark_protocol::control::WitnessReport;
use tidemark_timeline::{Cut, OracleValue};

use super::Harness;
use crate::witnesses::Witnesses;

const TIMEOUT_MS: u64 = 2_000;

/// Returns the first cut of a term, at time 0, in a deployment with the workers `a`, `b` and `c`.
fn start_term() -> (Harness, Witnesses, std::sync::Arc<Cut>) {
    let mut harness = Harness::new();
    for name in ["a", "b", "c"] {
        harness.register_node(name, Role::Ingest);
    }
    harness.execute_ddl("CREATE TABLE t (id int)");
    let (mut witnesses, cut) = (Witnesses::new(TIMEOUT_MS), harness.commit_cut());
    witnesses.record_cut(&cut, &harness.state.metadata, 0);
    assert_eq!(witnesses.release_cuts(Some(cut.get_oracle_value()), 0), OracleValue::default());
    (harness, witnesses, cut)
}

fn send_report(witnesses: &mut Witnesses, name: &str, stored_cut: u64, now_ms: u64) -> OracleValue {
    witnesses.record_report(&WitnessReport { name: name.into(), epoch: 0, stored_cut }, now_ms);
    witnesses.release_cuts(None, now_ms)
}

#[test]
fn a_cut_waits_until_a_majority_has_stored_it() {
    let (_, mut witnesses, cut) = start_term();
    assert_eq!(send_report(&mut witnesses, "a", cut.timestamp, 1), OracleValue::default());
    assert_eq!(send_report(&mut witnesses, "unknown", cut.timestamp, 1), OracleValue::default());
    assert_eq!(send_report(&mut witnesses, "b", cut.timestamp - 1, 1), OracleValue::default());
    assert_eq!(send_report(&mut witnesses, "b", cut.timestamp, 1), cut.get_oracle_value());
}

#[test]
fn overdue_witnesses_delay_one_cut_and_a_responsive_one_is_still_awaited() {
    let (mut harness, mut witnesses, first) = start_term();
    assert_eq!(send_report(&mut witnesses, "a", first.timestamp, TIMEOUT_MS - 1), OracleValue::default());
    assert_eq!(witnesses.release_cuts(None, TIMEOUT_MS), first.get_oracle_value());
    harness.execute_ddl("DROP TABLE t");
    let second = harness.commit_cut();
    witnesses.record_cut(&second, &harness.state.metadata, TIMEOUT_MS);
    assert_eq!(witnesses.release_cuts(Some(second.get_oracle_value()), TIMEOUT_MS), first.get_oracle_value());
    assert_eq!(send_report(&mut witnesses, "a", second.timestamp, TIMEOUT_MS), second.get_oracle_value());
}

#[test]
fn no_timeout_ends_the_wait_of_an_unconfirmed_leader() {
    let (_, mut witnesses, cut) = start_term();
    send_report(&mut witnesses, "a", cut.timestamp, 100 * TIMEOUT_MS);
    assert!(!witnesses.is_confirmed());
    assert_eq!(witnesses.list_awaited_names(), ["b", "c"]);
    // A worker with a full disk can check the lineage too.
    send_report(&mut witnesses, "c", 0, 100 * TIMEOUT_MS);
    assert!(witnesses.is_confirmed());
}
