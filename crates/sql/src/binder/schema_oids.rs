//! Recovers the object identifiers that the `regnamespace` literals of a materialized view had at its creation.
//!
//! Such a literal is no dependency, so its schema can be dropped or renamed, and its name reused. Only the stored plan
//! has the OID.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use tidemark_expr::RelationExpr;
use tidemark_repr::SqlResult;

use crate::definition::{PlanFeatures, list_nearest, select_unambiguous};

/// The OID of each schema name. A binder adds the names that it resolves.
pub(super) type SchemaOids = RefCell<BTreeMap<String, u32>>;

/// The OID of no schema. If it fits a stored plan as well as another OID does, that plan does not determine the OID.
pub(super) const UNUSED_OID: u32 = 9_973;

/// Bounds the combinations of OIDs that are bound, apart from one for each further name.
const MAX_CANDIDATE_COUNT: usize = 1024;

/// Returns the OIDs with which `bind_plan` reproduces the constants of `stored`, for the names in `current_oids`.
/// Fails with 0A000 if the OIDs that fit best give different plans.
pub(super) fn recover_schema_oids(
    stored: &RelationExpr,
    current_oids: SchemaOids,
    bind_plan: impl Fn(&SchemaOids) -> SqlResult<RelationExpr>,
) -> SqlResult<SchemaOids> {
    let features = PlanFeatures::new(stored);
    let integers = features.list_literals().filter_map(|literal| u32::try_from(literal.get_datum(0).as_int()?).ok());
    let stored_oids = BTreeSet::from_iter(integers);
    let replace_oid = |base: &SchemaOids, name: &String, oid| {
        let mut candidate = base.clone();
        candidate.get_mut().insert(name.clone(), oid);
        candidate
    };
    let mut candidates = vec![current_oids.clone()];
    let oids = Vec::from_iter(stored_oids.into_iter().chain([UNUSED_OID]));
    for name in current_oids.borrow().keys() {
        if candidates.len() * oids.len() > MAX_CANDIDATE_COUNT {
            candidates.push(replace_oid(&current_oids, name, UNUSED_OID + 1));
            continue;
        }
        for base in candidates.clone() {
            candidates.extend(oids.iter().map(|oid| replace_oid(&base, name, *oid)));
        }
    }
    let mut nearest = list_nearest(stored, candidates, &bind_plan);
    // No plan may depend on the value of the placeholder.
    nearest.extend(nearest.first().cloned().map(|mut oids| {
        oids.get_mut().values_mut().filter(|oid| **oid == UNUSED_OID).for_each(|oid| *oid += 1);
        oids
    }));
    Ok(select_unambiguous(nearest, &bind_plan, "schema identifiers")?.unwrap_or(current_oids))
}
