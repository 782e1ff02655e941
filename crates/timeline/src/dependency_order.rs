//! The topological order of collections.

use std::collections::BTreeSet;

use tidemark_repr::CollectionId;

/// Lists `roots` and everything that `list_inputs` reaches from them, each after its inputs. An edge that closes a cycle
/// is ignored. It does not recurse, so a chain may have any length.
pub fn sort_by_dependencies<Inputs: IntoIterator<Item = CollectionId>>(
    roots: impl IntoIterator<Item = CollectionId>,
    list_inputs: impl Fn(CollectionId) -> Inputs,
) -> Vec<CollectionId> {
    let (mut sorted, mut visited, mut path) = (Vec::new(), BTreeSet::new(), Vec::new());
    for root in roots {
        path.extend(visited.insert(root).then(|| (root, list_inputs(root).into_iter())));
        while let Some((_, inputs)) = path.last_mut() {
            match inputs.find(|input| visited.insert(*input)) {
                Some(input) => path.push((input, list_inputs(input).into_iter())),
                None => sorted.extend(path.pop().map(|(id, _)| id)),
            }
        }
    }
    sorted
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_precede_their_readers_whatever_their_identifiers_are() {
        let edges = [(1, 4), (1, 2), (2, 4), (4, 3), (5, 6), (6, 5)];
        let list_inputs =
            |id: CollectionId| edges.iter().filter(move |(reader, _)| *reader == id.0).map(|edge| CollectionId(edge.1));
        let sorted = sort_by_dependencies([1, 2, 5].map(CollectionId), list_inputs);
        assert_eq!(sorted, [3, 4, 2, 1, 6, 5].map(CollectionId));
    }
}
