//! The stages of joins.
//!
//! Matching rows meet because both sides are split by the join's key, or because one side is broadcast to all partitions.
//! A hot key is joined in the second way, and the other keys of the same join in the first.

use std::collections::BTreeSet;

use tidemark_expr::{JoinKind, RelationExpr, RouteId, ScalarExpr};

use super::{Distribution, Fragment, KeyColumns, Planner, replace_inputs};

const LEFT: usize = 0;
const RIGHT: usize = 1;

/// Every partition would emit the unmatched rows of a broadcast side.
fn can_broadcast(kind: JoinKind, side: usize) -> bool {
    kind == JoinKind::Inner || (side == RIGHT && kind != JoinKind::Full)
}

/// Returns the key of the result, given that of each side, which are equal where both exist.
fn merge_keys(kind: JoinKind, sides: &[Fragment; 2]) -> Option<KeyColumns> {
    let mut merged = None;
    // The columns of a side that the join pads with NULLs no longer determine the partition.
    for side in [LEFT, RIGHT].into_iter().filter(|side| can_broadcast(kind, 1 - side)) {
        let Some(key) = &sides[side].key else { continue };
        let parts = merged.get_or_insert_with(|| vec![BTreeSet::new(); key.len()]);
        for (part, columns) in parts.iter_mut().zip(key) {
            part.extend(columns.iter().map(|column| column + side * sides[LEFT].plan.get_arity()));
        }
    }
    merged
}

impl Planner<'_> {
    pub(super) fn plan_join(&mut self, join: &RelationExpr, mut sides: [Fragment; 2]) -> Option<Fragment> {
        let RelationExpr::BinaryJoin { kind, keys, .. } = join else { return None };
        let routes = [self.allocate_route(), self.allocate_route()];
        let keys: [Vec<ScalarExpr>; 2] = keys.iter().map(|key| (key.left.clone(), key.right.clone())).unzip().into();
        let is_aligned = |side: usize| {
            sides[side].distribution == Distribution::Split && sides[side].find_key_positions(&keys[side]).is_some()
        };
        let broadcast_side = [RIGHT, LEFT].into_iter().find(|&side| {
            let is_cheapest = keys[side].is_empty() || (sides[side].is_small && !is_aligned(1 - side));
            can_broadcast(*kind, side) && is_cheapest && !sides[1 - side].is_small
        });
        let distribution = if let Some(side) = broadcast_side {
            sides[side] = Fragment { key: None, ..self.convert_to_source(sides[side].clone())? };
            sides[1 - side] = self.split_rows(sides[1 - side].clone())?;
            sides[1 - side].distribution
        } else if keys[LEFT].is_empty() || sides.iter().all(|side| side.distribution == Distribution::Single) {
            let [left, right] = sides;
            sides = [self.gather_rows(left)?, self.gather_rows(right)?];
            Distribution::Single
        } else {
            self.split_by_key(*kind, &mut sides, &keys, routes)?;
            Distribution::Split
        };
        Some(Fragment {
            distribution,
            key: merge_keys(*kind, &sides),
            can_fail: sides.iter().any(|side| side.can_fail),
            is_small: sides.iter().all(|side| side.is_small),
            plan: replace_inputs(join, sides.map(|side| side.plan)),
        })
    }

    /// Splits both `sides` by the same parts of their `keys`: those by which one is split or stored already, or else all.
    fn split_by_key(
        &mut self,
        kind: JoinKind,
        sides: &mut [Fragment; 2],
        keys: &[Vec<ScalarExpr>; 2],
        [(left_route, left_hashes), (right_route, right_hashes)]: [(RouteId, BTreeSet<u16>); 2],
    ) -> Option<()> {
        let own_positions = [LEFT, RIGHT].map(|side| sides[side].find_key_positions(&keys[side]));
        let aligned_sides = [LEFT, RIGHT].into_iter().filter(|side| own_positions[*side].is_some());
        let leading_side = aligned_sides.min_by_key(|side| sides[*side].distribution != Distribution::Split);
        let positions = leading_side.and_then(|side| own_positions[side].clone());
        let positions = positions.unwrap_or_else(|| (0..keys[LEFT].len()).collect());
        let routes = [LEFT, RIGHT].map(|side| can_broadcast(kind, 1 - side).then_some([left_route, right_route][side]));
        let mut hot_hashes = [left_hashes.clone(), &right_hashes - &left_hashes];
        hot_hashes.iter_mut().zip(routes).for_each(|(hashes, route)| hashes.retain(|_| route.is_some()));
        let has_hot_keys = hot_hashes.iter().any(|hashes| !hashes.is_empty());
        for (side, fragment) in sides.iter_mut().enumerate() {
            let is_aligned = own_positions[side].as_ref() == Some(&positions);
            if fragment.distribution == Distribution::Split && is_aligned && !has_hot_keys {
                continue;
            }
            let key: Vec<_> = positions.iter().map(|position| keys[side][*position].clone()).collect();
            let mut source = self.convert_to_source(fragment.clone())?;
            let mut inputs = Vec::new();
            for (hot_side, hashes) in hot_hashes.iter().enumerate().filter(|(_, hashes)| !hashes.is_empty()) {
                let (hot_rows, other_rows) = self.separate_hot_rows(source.plan, &key, hashes)?;
                inputs.push(if hot_side == side { self.select_share(hot_rows)? } else { hot_rows });
                source.plan = other_rows;
            }
            inputs.push(self.select_range(source.plan, &key, routes[side])?);
            *fragment = Fragment {
                plan: if has_hot_keys { RelationExpr::Union { inputs } } else { inputs.pop()? },
                distribution: Distribution::Split,
                key: (!has_hot_keys).then(|| key.iter().map(|part| BTreeSet::from_iter(part.as_column())).collect()),
                ..source
            };
        }
        Some(())
    }
}
