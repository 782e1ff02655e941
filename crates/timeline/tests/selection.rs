//! Runs the cases of `selection.txt`.

use tidemark_repr::CollectionId;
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
        read_timestamp: find_number("read").unwrap(),
        session_floor: find_number("floor").unwrap_or(0),
        staleness_floor: find_number("staleness_floor").unwrap_or(0),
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
