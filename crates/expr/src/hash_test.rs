//! The predicates with which a partition selects its rows.

use tidemark_repr::HashRange;

use crate::{Function, Mfp, RouteId, ScalarExpr};

/// A condition on the hash of a key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HashTest {
    /// [`Function::IsInRange`].
    InRange(HashRange, Option<RouteId>),
    /// [`Function::HasHash`].
    OneOf(Box<[u16]>),
    /// The negation of [`Function::HasHash`].
    NoneOf(Box<[u16]>),
}

impl HashTest {
    /// Returns the key and the test if `predicate` is one.
    fn parse_predicate(predicate: &ScalarExpr) -> Option<(&[ScalarExpr], Self)> {
        let ScalarExpr::Call { function, arguments } = predicate else { return None };
        match function {
            Function::IsInRange(range, route) => Some((arguments, Self::InRange(*range, *route))),
            Function::HasHash(hashes) => Some((arguments, Self::OneOf(hashes.clone()))),
            Function::Not => match Self::parse_predicate(arguments.first()?)? {
                (key, Self::OneOf(hashes)) => Some((key, Self::NoneOf(hashes))),
                _ => None,
            },
            _ => None,
        }
    }

    /// Returns whether a key with `hash` passes.
    pub fn accepts(&self, hash: u16) -> bool {
        match self {
            Self::InRange(range, _) => range.contains(hash),
            Self::OneOf(hashes) => hashes.contains(&hash),
            Self::NoneOf(hashes) => !hashes.contains(&hash),
        }
    }
}

impl Mfp {
    /// Lists the predicates that test the hash of columns which every input row has, each as its position, those columns
    /// and the test.
    pub fn list_hash_tests(&self) -> impl Iterator<Item = (usize, Vec<usize>, HashTest)> {
        let stored_count = self.input_arity - self.padding.count_columns();
        self.predicates.iter().enumerate().filter_map(move |(position, predicate)| {
            let (key, test) = HashTest::parse_predicate(predicate)?;
            let columns = key.iter().map(|part| part.as_column().filter(|column| *column < stored_count));
            Some((position, columns.collect::<Option<_>>()?, test))
        })
    }
}
