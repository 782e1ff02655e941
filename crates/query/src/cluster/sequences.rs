//! Predicts the lookups of an interactive transaction from the earlier transactions of its session.
//!
//! A *sequence* is the lookups of one transaction that have the same key. It starts with a statement that makes a single
//! lookup. When a later transaction starts a sequence in the same collection, the same lookups are expected to follow.

use std::collections::VecDeque;

use tidemark_client::MAX_PREFETCH_PEEK_COUNT;
use tidemark_protocol::peek::Peek;
use tidemark_repr::Key;
use tidemark_store::Selection;

/// The sequences that are remembered of a session, and of one transaction: four dashboards with two keys each.
const MAX_SEQUENCE_COUNT: usize = 8;

fn get_only_key(peek: &Peek) -> Option<&Key> {
    match &peek.selection {
        Selection::Keys { keys, .. } if keys.len() == 1 => keys.first(),
        _ => None,
    }
}

#[derive(Default)]
pub(super) struct LookupSequences {
    current: Vec<Vec<Peek>>,
    /// Those of earlier transactions, newest first.
    earlier: VecDeque<Vec<Peek>>,
}

impl LookupSequences {
    /// Records the `peeks` of one round. If they start a sequence, returns the lookups that are expected to follow.
    pub fn record_and_predict(&mut self, peeks: &[Peek]) -> Vec<Peek> {
        for peek in peeks {
            let Some(key) = get_only_key(peek) else { continue };
            if let Some(sequence) = self.current.iter_mut().find(|sequence| get_only_key(&sequence[0]) == Some(key)) {
                if sequence.len() < MAX_PREFETCH_PEEK_COUNT && !sequence.contains(peek) {
                    sequence.push(peek.clone());
                }
            } else if peeks.len() == 1 && self.current.len() < MAX_SEQUENCE_COUNT {
                self.current.push(vec![peek.clone()]);
                return self.predict_lookups(peek, key);
            }
        }
        Vec::new()
    }

    fn predict_lookups(&self, first: &Peek, key: &Key) -> Vec<Peek> {
        let sequence = self.earlier.iter().find(|sequence| sequence[0].partition == first.partition);
        let replace_key = |peek: &Peek| Peek {
            selection: Selection::for_key(peek.selection.get_columns(), key.clone()),
            ..peek.clone()
        };
        sequence.into_iter().flatten().skip(1).map(replace_key).collect()
    }

    /// Remembers the sequences of the current transaction.
    pub fn finish_transaction(&mut self) {
        for sequence in self.current.drain(..) {
            self.earlier.retain(|known| known[0].partition != sequence[0].partition);
            if sequence.len() > 1 {
                self.earlier.push_front(sequence);
            }
        }
        self.earlier.truncate(MAX_SEQUENCE_COUNT);
    }
}

#[cfg(test)]
mod tests {
    use tidemark_repr::{CollectionId, Datum, PartitionId};

    use super::*;

    fn build_lookup((collection, key): (u32, i64)) -> Peek {
        let selection = Selection::for_key(&[0], Key::pack([Datum::Int(key)]));
        Peek {
            partition: PartitionId::new(CollectionId(collection), 0),
            unchanged_since: None,
            selection,
            plan: None,
            max_bytes: 1,
            max_state_bytes: None,
        }
    }

    #[test]
    fn each_key_of_a_transaction_has_its_own_sequence() {
        let mut sequences = LookupSequences::default();
        for lookup in [(1, 7), (2, 7), (3, 900), (4, 7), (5, 900)] {
            assert_eq!(sequences.record_and_predict(&[build_lookup(lookup)]), []);
        }
        sequences.finish_transaction();
        for (lookup, expected) in
            [((1, 8), &[(2, 8), (4, 8)][..]), ((1, 8), &[]), ((2, 8), &[]), ((3, 901), &[(5, 901)])]
        {
            let expected: Vec<_> = expected.iter().copied().map(build_lookup).collect();
            assert_eq!(sequences.record_and_predict(&[build_lookup(lookup)]), expected, "{lookup:?}");
        }
    }
}
