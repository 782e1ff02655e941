//! The limits on the stored stages of a view, which are checked on their MessagePack encoding and without recursion.
//!
//! The leader proposes only stages within them. Earlier builds committed any, so decoding removes the others, and
//! their generation runs as one partition. That changes no row: all generations of a view have equal contents.

use std::borrow::Cow;

use tidemark_expr::MAX_DECODED_DEPTH;

use crate::PhysicalPlan;
use crate::decode::LOAD_ERROR_PREFIX;

/// Twice the largest definition. Every node receives the stages, and no cut commits while the coordinators decode them.
const MAX_STAGE_BYTES: usize = 8 << 20;
/// The field of a `Generation` or a `LayoutChange::Add` that has a [`PhysicalPlan`], and the first field of that plan.
const PLAN_FIELD: &[u8] = b"\xa4plan";
const FIRST_PLAN_FIELD: &[u8] = b"\xa9exchanges";
const NIL: u8 = 0xc0;

impl PhysicalPlan {
    /// Returns whether decoding keeps this plan.
    pub fn is_storable(&self) -> bool {
        rmp_serde::to_vec_named(self).is_ok_and(|bytes| matches!(scan_plan(&bytes), Some((_, true))))
    }
}

/// Returns `bytes` with nil in place of each plan that is too large or too deep, or has a part that did not load.
/// It stops at malformed input, which the decoder then reports.
pub(crate) fn remove_unusable_stages(bytes: &[u8]) -> Cow<'_, [u8]> {
    let (mut output, mut copied_length, mut offset) = (Vec::new(), 0, 0);
    while let Some((token, _)) = read_token(&bytes[offset..]) {
        offset += token.len();
        let is_plan = token == PLAN_FIELD
            && matches!(&bytes[offset..], [0x80..=0x8f, fields @ ..] if fields.starts_with(FIRST_PLAN_FIELD));
        if is_plan && let Some((length, is_usable)) = scan_plan(&bytes[offset..]) {
            if !is_usable {
                output.extend_from_slice(&bytes[copied_length..offset]);
                output.push(NIL);
                copied_length = offset + length;
            }
            offset += length;
        }
    }
    if output.is_empty() {
        return Cow::Borrowed(bytes);
    }
    output.extend_from_slice(&bytes[copied_length..]);
    Cow::Owned(output)
}

/// Returns the length of the value at the start of `bytes`, and whether it is usable as stages.
fn scan_plan(bytes: &[u8]) -> Option<(usize, bool)> {
    // The number of values that each open array or map still has, below one entry for the plan itself.
    let (mut remaining_counts, mut length, mut is_usable) = (vec![1], 0, true);
    while let Some(remaining_count) = remaining_counts.last_mut() {
        if *remaining_count == 0 {
            remaining_counts.pop();
            continue;
        }
        *remaining_count -= 1;
        let (token, child_count) = read_token(&bytes[length..])?;
        length += token.len();
        remaining_counts.push(child_count);
        let is_load_error = matches!(token, [0xd9, _, text @ ..] | [0xda, _, _, text @ ..] if text.starts_with(LOAD_ERROR_PREFIX.as_bytes()));
        // Each level of a plan takes at least one level of MessagePack.
        is_usable &= !is_load_error && remaining_counts.len() <= MAX_DECODED_DEPTH;
    }
    Some((length, is_usable && length <= MAX_STAGE_BYTES))
}

/// Returns the scalar or the header of an array or map at the start of `bytes`, and the number of values inside it.
fn read_token(bytes: &[u8]) -> Option<(&[u8], usize)> {
    let read_count =
        |width: usize| Some(bytes.get(1..=width)?.iter().fold(0, |count, byte| count << 8 | usize::from(*byte)));
    let marker = usize::from(*bytes.first()?);
    let (body_length, child_count) = match marker {
        // A short map, array or string.
        0x80..=0x8f => (0, 2 * (marker - 0x80)),
        0x90..=0x9f => (0, marker - 0x90),
        0xa0..=0xbf => (marker - 0xa0, 0),
        // A binary or a string with a length of 1, 2 or 4 bytes.
        0xc4 | 0xd9 => (1 + read_count(1)?, 0),
        0xc5 | 0xda => (2 + read_count(2)?, 0),
        0xc6 | 0xdb => (4 + read_count(4)?, 0),
        // A number.
        0xcc | 0xd0 => (1, 0),
        0xcd | 0xd1 => (2, 0),
        0xca | 0xce | 0xd2 => (4, 0),
        0xcb | 0xcf | 0xd3 => (8, 0),
        // A long array or map.
        0xdc => (2, read_count(2)?),
        0xdd => (4, read_count(4)?),
        0xde => (2, 2 * read_count(2)?),
        0xdf => (4, 2 * read_count(4)?),
        // No stored type has an extension.
        0xc1 | 0xc7..=0xc9 | 0xd4..=0xd8 => return None,
        _ => (0, 0),
    };
    Some((bytes.get(..=body_length)?, child_count))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidemark_expr::{RelationExpr, ScalarExpr};
    use tidemark_repr::{Datum, SqlError, SqlState};

    use super::*;
    use crate::metadata::Generation;
    use crate::{HotKeys, StagePlan, decode_with_definitions};

    fn build_generation(predicate: ScalarExpr) -> Generation {
        let output = StagePlan { relation: RelationExpr::new_unit().filter(vec![predicate]), is_split: true };
        let plan = PhysicalPlan { exchanges: Vec::new(), output, columns: None, hot_keys: HotKeys::new() };
        Generation {
            staging_token: None,
            id: 70_000,
            created_at: u64::MAX,
            valid_from: Some(300),
            plan: Some(Arc::new(plan)),
            replicas: vec![Vec::new(); 20],
        }
    }

    #[test]
    fn decoding_removes_exactly_the_stages_that_are_not_storable() {
        let check_generations = || {
            let nest = |depth| (0..depth).fold(ScalarExpr::Column(0), |operand, _| ScalarExpr::new_not(operand));
            let build_text = |length| ScalarExpr::new_literal(Datum::Text(&"y".repeat(length)));
            let load_error =
                ScalarExpr::Error(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, format!("{LOAD_ERROR_PREFIX}f")));
            let predicates =
                [nest(400), nest(5000), build_text(1 << 20), build_text(MAX_STAGE_BYTES), load_error, nest(1)];
            let generations = predicates.map(build_generation).to_vec();
            let is_storable = |generation: &Generation| generation.plan.as_ref().unwrap().is_storable();
            assert_eq!(Vec::from_iter(generations.iter().map(is_storable)), [true, false, true, false, false, true]);
            let bytes = rmp_serde::to_vec_named(&generations).unwrap();
            let (decoded, _) = decode_with_definitions::<Vec<Generation>>(&bytes).unwrap();
            let expected = generations.iter().map(|generation| Generation {
                plan: generation.plan.clone().filter(|plan| plan.is_storable()),
                ..generation.clone()
            });
            assert!(decoded.into_iter().eq(expected));
        };
        std::thread::Builder::new().stack_size(32 << 20).spawn(check_generations).unwrap().join().unwrap();
    }
}
