//! Compares the plan of a definition in a candidate environment with the plan that an earlier build stored.
//!
//! The two builds arrange operators differently. The relations that they read and the constants that they fold remain.

use std::collections::HashMap;

use tidemark_expr::{RelationExpr, ScalarExpr};
use tidemark_repr::{CollectionId, Row};

#[derive(PartialEq, Eq, Hash)]
enum Feature {
    Collection(CollectionId),
    System(String),
    Literal(Row),
}

/// The number of occurrences of each relation and each constant in a plan.
pub(crate) struct PlanFeatures(HashMap<Feature, usize>);

impl PlanFeatures {
    pub fn new(plan: &RelationExpr) -> Self {
        let mut counts = HashMap::new();
        let mut count_feature = |feature| *counts.entry(feature).or_default() += 1;
        plan.visit(&mut |operator| {
            match operator {
                RelationExpr::Get { collection, .. } => count_feature(Feature::Collection(*collection)),
                RelationExpr::System { name, .. } => count_feature(Feature::System(name.clone())),
                _ => {}
            }
            for scalar in operator.list_scalars() {
                scalar.visit(&mut |operand| {
                    if let ScalarExpr::Literal(row) = operand {
                        count_feature(Feature::Literal(row.clone()));
                    }
                });
            }
        });
        Self(counts)
    }

    /// Lists the distinct constants, in no particular order.
    pub fn list_literals(&self) -> impl Iterator<Item = &Row> {
        self.0.keys().filter_map(|feature| if let Feature::Literal(row) = feature { Some(row) } else { None })
    }

    /// Returns the number of occurrences that `other` lacks.
    pub fn count_missing_from(&self, other: &Self) -> usize {
        self.0.iter().map(|(feature, count)| count.saturating_sub(other.0.get(feature).copied().unwrap_or(0))).sum()
    }

    /// Returns the number of occurrences that only one of this plan and `plan` has.
    pub fn measure_distance(&self, plan: &RelationExpr) -> usize {
        let other = Self::new(plan);
        self.count_missing_from(&other) + other.count_missing_from(self)
    }
}
