//! Runs the cases of `selection.txt`, and tests the estimates of its inputs.

use tidemark_repr::{CollectionId, NodeId, PartitionId};
use tidemark_timeline::*;

fn parse_input(text: &str) -> InputFrontier {
    let (collection, range) = text.split_once(':').unwrap();
    let (since, upper) = range.split_once("..").unwrap();
    let collection = CollectionId(collection.parse().unwrap());
    InputFrontier { collection, since: since.parse().unwrap(), upper: upper.parse().unwrap() }
}

fn run_case(line: &str) -> String {
    let find_value = |name: &str| line.split(' ').find_map(|word| word.strip_prefix(name)?.strip_prefix('='));
    let find_number = |name: &str| find_value(name).map(|value| value.parse::<u64>().unwrap());
    let inputs: Vec<_> = find_value("inputs").into_iter().flat_map(|list| list.split(',')).map(parse_input).collect();
    let isolation = match find_number("bounded") {
        Some(max_staleness_ms) => Isolation::BoundedStaleness { max_staleness_ms },
        None if line.starts_with("serializable") => Isolation::Serializable,
        None => Isolation::StrictSerializable,
    };
    let request = SelectionRequest {
        isolation,
        read_timestamp: PublishedTimestamp::from_oracle_answer(find_number("read").unwrap()),
        session_floor: find_number("floor").unwrap_or(0),
        staleness_floor: find_number("staleness_floor"),
        as_of: find_number("as_of"),
        inputs: &inputs,
    };
    let describe = |Selection { timestamp, bound }| match bound {
        Bound::Since(collection) => format!("{timestamp} Since({collection})"),
        Bound::Upper(collection) => format!("{timestamp} Upper({collection})"),
        other => format!("{timestamp} {other:?}"),
    };
    match select_timestamp(&request) {
        Ok(selection) => describe(selection),
        Err(SelectionError::AheadOfOracle(selection)) => format!("wait for {}", describe(selection)),
        Err(SelectionError::Compacted(input)) => format!("compacted {}", input.collection),
        Err(SelectionError::TooStale(input)) => format!("too stale {}", input.collection),
    }
}

#[test]
fn selection_matches_every_case() {
    let lines = include_str!("selection.txt").lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
    let lines: Vec<&str> = lines.collect();
    assert!(!lines.is_empty());
    for case in lines.chunks(3) {
        let [request, "----", expected] = case else { panic!("malformed case {case:?}") };
        assert_eq!(run_case(request), *expected, "{request}");
    }
}

#[test]
fn an_input_is_as_complete_as_the_best_replica_of_its_worst_partition() {
    let collection = CollectionId(1);
    let compaction = Compaction::new(vec![Hold::new_global(HoldKind::Standing, 30)], 0);
    let summary = FrontierSummary { lagging_nodes: [(NodeId(1), 50), (NodeId(2), 70)].into(), ..Default::default() };
    let estimate_input = |placements: &[&[NodeId]]| {
        let mut input = InputFrontier::new(collection, 10, 100);
        let partitions = (0..).map(|index| PartitionId::new(collection, index));
        input.apply_broadcast(&compaction, &summary, partitions.zip(placements.iter().copied()));
        input.since..input.upper
    };
    assert_eq!(estimate_input(&[&[NodeId(1), NodeId(3)]]), 30..101);
    assert_eq!(estimate_input(&[&[NodeId(3)], &[NodeId(1), NodeId(2)]]), 30..70);
    assert_eq!(estimate_input(&[&[]]).end, 10);
}

#[test]
fn only_a_recent_cached_partition_lowers_the_upper() {
    let mut input = InputFrontier::new(CollectionId(1), 10, 1000);
    input.apply_cached_uppers([500, 990, 1002], 1000);
    assert_eq!(input.upper, 990);
}

#[test]
fn only_a_read_behind_a_lagging_input_needs_range_holds() {
    let upper = Bound::Upper(CollectionId(1));
    let selections = [(500, upper), (990, upper), (500, Bound::AsOf)];
    let results = selections.map(|(timestamp, bound)| Selection { timestamp, bound }.needs_range_holds(1000));
    assert_eq!(results, [true, false, false]);
}
