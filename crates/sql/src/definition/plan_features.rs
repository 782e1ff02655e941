//! Compares the plan of a definition in a candidate environment with the plan that an earlier build stored.
//!
//! The two builds arrange operators differently. The relations that they read and the constants that they fold remain.

use std::collections::HashMap;

use tidemark_catalog::has_load_error;
use tidemark_expr::{RelationExpr, ScalarExpr};
use tidemark_repr::{CollectionId, Row, SqlError, SqlResult, SqlState};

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
    fn count_missing_from(&self, other: &Self) -> usize {
        self.0.iter().map(|(feature, count)| count.saturating_sub(other.0.get(feature).copied().unwrap_or(0))).sum()
    }
}

/// Returns those of `candidates` for which `bind_plan` gives the nearest plan to the `stored` one, in their order.
pub(crate) fn list_nearest<T>(
    stored: &RelationExpr,
    candidates: impl IntoIterator<Item = T>,
    bind_plan: impl Fn(&T) -> SqlResult<RelationExpr>,
) -> Vec<T> {
    let (stored_features, is_whole) = (PlanFeatures::new(stored), !has_load_error(stored));
    let measure_distance = |plan: RelationExpr| {
        let features = PlanFeatures::new(&plan);
        let missing_count = stored_features.count_missing_from(&features);
        // While a part of the stored plan is unexplained or lost, having fewer constants says nothing for a candidate.
        let added_count =
            if missing_count == 0 && is_whole { features.count_missing_from(&stored_features) } else { 0 };
        (missing_count, added_count, plan != *stored)
    };
    let measure_candidate = |candidate| Some((measure_distance(bind_plan(&candidate).ok()?), candidate));
    let measured = Vec::from_iter(candidates.into_iter().filter_map(measure_candidate));
    let min_distance = measured.iter().map(|(distance, _)| *distance).min();
    measured.into_iter().filter(|(distance, _)| Some(*distance) == min_distance).map(|(_, nearest)| nearest).collect()
}

/// Returns the first of `candidates`, which are possible values of `setting`. Fails with 0A000 if their plans differ.
pub(crate) fn select_unambiguous<T>(
    candidates: Vec<T>,
    bind_plan: impl Fn(&T) -> SqlResult<RelationExpr>,
    setting: &str,
) -> SqlResult<Option<T>> {
    let mut plans = candidates.iter().map(bind_plan);
    if plans.next().is_some_and(|first| plans.any(|plan| plan != first)) {
        let message =
            format!("the view depends on the {setting} of its creation, which an earlier release did not store");
        let hint = format!("Create the view again with the intended {setting}. SHOW CREATE has its query.");
        return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message).with_hint(hint));
    }
    Ok(candidates.into_iter().next())
}
