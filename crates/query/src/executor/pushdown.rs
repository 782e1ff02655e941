//! Lowering of the operators next to a `Get`: what the worker evaluates and what the frontend does.
//!
//! A lookup by a unique key returns the stored row, which is cheaper than sending a plan. Every other
//! fetch sends its filter and projection, and its limit or aggregation where that is exact.

use std::sync::Arc;

use tidemark_catalog::Item;
use tidemark_expr::{AggregateExpr, AggregateKind, Comparison, Function, Mfp, RelationExpr, ScalarExpr};
use tidemark_protocol::peek::{PeekPlan, Reduction};
use tidemark_repr::{CollectionId, SqlError, SqlResult};
use tidemark_sql::optimizer::scalar::{Constraint, is_unbound, reads_only, remap_columns};

use super::access::{Access, AccessRequest, KeyPart, Rank};
use super::disjunction::{KeyList, list_splits};
use super::fetch::{Fetch, list_plan_scalars};
use super::finishing::RowLimit;
use super::lower::{Hints, Lowering, LoweringMode, Restriction};
use super::program::{Operation, Slot};
use super::stream::Stream;
use super::text_prefix::TextPrefix;

/// Returns `plan` as one transformation of a collection, if it is one and is repeatable.
pub(super) fn extract_mfp(plan: &RelationExpr) -> Option<(CollectionId, Mfp)> {
    let input = match plan {
        RelationExpr::Get { collection, arity, padding } => {
            return Some((*collection, Mfp::new(*arity).with_padding(padding.clone())));
        }
        RelationExpr::Map { input, .. } | RelationExpr::Filter { input, .. } | RelationExpr::Project { input, .. } => {
            input
        }
        _ => return None,
    };
    let (collection, mfp) = extract_mfp(input)?;
    let mfp = match plan {
        _ if plan.list_scalars().into_iter().any(ScalarExpr::is_volatile) => return None,
        RelationExpr::Map { expressions, .. } => mfp.map(expressions.clone()),
        RelationExpr::Filter { predicates, .. } => mfp.filter(predicates.clone()),
        RelationExpr::Project { columns, .. } => mfp.project(columns.clone()),
        _ => mfp,
    };
    Some((collection, mfp))
}

/// Returns the predicates of `mfp` that read stored columns only, as a filter of whole rows.
pub(super) fn extract_filter(mfp: &Mfp) -> Mfp {
    let predicates = mfp.predicates.iter().filter(|predicate| reads_only(predicate, &(0..mfp.input_arity)));
    Mfp::new(mfp.input_arity).with_padding(mfp.padding.clone()).filter(predicates.cloned())
}

pub(super) fn find_constraint(predicate: &ScalarExpr, input_arity: usize) -> Option<(usize, Constraint)> {
    let (subject, constraint) = Constraint::from_predicate(predicate)?;
    Some((subject.as_column().filter(|column| *column < input_arity)?, constraint))
}

/// Returns `limit` without the sort columns that an equality of `mfp` fixes.
///
/// An index is chosen for the remaining ones, and a worker ends an ordered scan by the first sort column that it is given.
fn remove_fixed_columns(mut limit: RowLimit, mfp: &Mfp) -> RowLimit {
    for predicate in &mfp.predicates {
        if let Some((column, Constraint::Compare(Comparison::Eq, _))) = find_constraint(predicate, mfp.input_arity) {
            limit.order.retain(|item| mfp.projection[item.column] != column);
        }
    }
    limit
}

fn find_non_null_column(predicate: &ScalarExpr) -> Option<usize> {
    let ScalarExpr::Call { function: Function::Not, arguments } = predicate else { return None };
    let [ScalarExpr::Call { function: Function::IsNull, arguments }] = &arguments[..] else { return None };
    arguments.first()?.as_column()
}

/// The best way to read some rows of a collection.
pub(super) struct AccessChoice {
    rank: Rank,
    pub(super) access: Access,
    /// The rows that supply the joined parts of the keys, if no join does.
    key_rows: Option<Vec<Vec<ScalarExpr>>>,
    partition_values: Option<Vec<ScalarExpr>>,
}

/// Applies `mfp` on the frontend to the stored rows in `slot`.
fn apply_locally(slot: Slot, mfp: Mfp, is_arity_exact: bool) -> Stream {
    let columns: Vec<usize> = mfp.list_input_columns().into_iter().collect();
    let mut positions = vec![0; mfp.input_arity];
    columns.iter().enumerate().for_each(|(position, column)| positions[*column] = position);
    positions.extend((columns.len()..).take(mfp.expressions.len()));
    let remap = |expressions: Vec<ScalarExpr>| -> Vec<ScalarExpr> {
        expressions.into_iter().map(|expression| remap_columns(expression, |column| positions[column])).collect()
    };
    let (stored, mapped): (Vec<_>, Vec<_>) =
        mfp.predicates.into_iter().partition(|predicate| reads_only(predicate, &(0..mfp.input_arity)));
    // A table row may lack its last columns, so it is never passed on undecoded.
    let source_arity = mfp.input_arity + usize::from(!is_arity_exact);
    Stream::with_columns(slot, source_arity, columns)
        .filter(&remap(stored))
        .map(&remap(mfp.expressions))
        .filter(&remap(mapped))
        .project(mfp.projection.iter().map(|column| positions[*column]))
}

impl Fetch {
    fn set_plan(&mut self, mfp: Mfp, reduction: Reduction) {
        let mut plan = PeekPlan { mfp, reduction };
        self.plan_has_parameters = list_plan_scalars(&mut plan).into_iter().any(|scalar| is_unbound(scalar));
        self.plan = Some(Arc::new(plan));
    }

    pub(super) fn is_unique_lookup(&self) -> bool {
        matches!(&self.access, Access::Keys(lookup) if lookup.is_unique)
    }

    /// Removes the predicates that the looked-up keys imply.
    fn remove_implied_predicates(&self, mfp: &mut Mfp) {
        if let Access::Keys(lookup) = &self.access {
            let input_arity = mfp.input_arity;
            mfp.predicates.retain(|predicate| {
                !find_constraint(predicate, input_arity)
                    .is_some_and(|(column, constraint)| lookup.implies_constraint(column, &constraint))
            });
        }
    }
}

impl<'a> Lowering<'a> {
    /// Lowers `plan` to a fetch if it only maps, filters and projects one collection.
    pub(super) fn lower_fetch(&mut self, plan: &RelationExpr, hints: &Hints<'_>) -> SqlResult<Option<Stream>> {
        let Some((collection, mfp)) = extract_mfp(plan) else { return Ok(None) };
        let mut hints = hints.clone();
        hints.limit.take_if(|_| self.has_own_writes(collection) || self.mode.is_deterministic());
        let Some(parts) = self.find_split(self.get_item(collection)?, &mfp, &hints) else {
            return self.lower_mfp(collection, mfp, &hints).map(Some);
        };
        let mut slots = Vec::new();
        for part in parts {
            let stream = self.lower_mfp(collection, part, &hints)?;
            slots.push(self.materialize_stream(stream));
        }
        Ok(Some(Stream::new(self.concatenate_slots(slots), mfp.get_output_arity())))
    }

    /// Returns the parts of `mfp` for the branches of an `OR`, if each of them has a better access path than the whole.
    fn find_split(&self, item: &Item, mfp: &Mfp, hints: &Hints<'_>) -> Option<Vec<Mfp>> {
        // A part can raise the error of a constant that a later branch suppresses in a dataflow.
        let may_split = !self.mode.is_deterministic() && self.mode != LoweringMode::SingleScans;
        list_splits(mfp).take_while(|_| may_split).find(|parts| {
            let rank = self.choose_access(item, mfp, hints).rank;
            !rank.is_unique && parts.iter().all(|part| self.choose_access(item, part, hints).rank > rank)
        })
    }

    pub(super) fn lower_mfp(&mut self, collection: CollectionId, mut mfp: Mfp, hints: &Hints<'_>) -> SqlResult<Stream> {
        let has_own_writes = self.has_own_writes(collection);
        let mut fetch = self.build_fetch(collection, &mfp, hints)?;
        if has_own_writes {
            // The worker also sees the committed rows that the transaction has replaced, which must raise no error.
            let mut filter = extract_filter(&mfp);
            filter.predicates = filter.predicates.into_iter().map(ScalarExpr::ignore_errors).collect();
            if !filter.is_identity() {
                fetch.set_plan(filter, Reduction::None);
            }
            return Ok(apply_locally(self.add_fetch(fetch), mfp, false));
        }
        let limit = hints.limit.clone().map(|limit| remove_fixed_columns(limit, &mfp));
        fetch.remove_implied_predicates(&mut mfp);
        if fetch.is_unique_lookup() && mfp.padding.iter().all(|datum| datum.is_null()) {
            let is_view = fetch.item.as_table().is_none();
            return Ok(apply_locally(self.add_fetch(fetch), mfp, is_view));
        }
        let arity = mfp.get_output_arity();
        // A view's stored plan has the arity that the table had before any later `ADD COLUMN`.
        let has_extra_columns = mfp.input_arity != fetch.item.get_columns().len();
        if !mfp.is_identity() || has_extra_columns || limit.is_some() {
            fetch.set_plan(mfp, Reduction::None);
            fetch.limit = limit;
        }
        Ok(Stream::new(self.add_fetch(fetch), arity))
    }

    /// Lowers a `Reduce` of `input` to a fetch that aggregates on the workers, if that is possible.
    pub(super) fn lower_aggregate_fetch(
        &mut self,
        input: &RelationExpr,
        group_key: &[ScalarExpr],
        aggregates: &[AggregateExpr],
        hints: &Hints<'_>,
    ) -> SqlResult<Option<Slot>> {
        let Some((collection, mut mfp)) = extract_mfp(input) else { return Ok(None) };
        let combiners =
            aggregates.iter().zip(group_key.len()..).map(|(aggregate, column)| aggregate.build_combiner(column));
        let combiners: Option<Vec<AggregateExpr>> = combiners.collect();
        let is_partitioned = self.catalog.get_item(collection).is_some_and(|item| item.get_partition_count() > 1);
        if self.has_own_writes(collection) || (is_partitioned && combiners.is_none()) {
            return Ok(None);
        }
        if group_key.is_empty()
            && let Some(slot) = self.lower_extrema(collection, &mfp, aggregates)?
        {
            return Ok(Some(slot));
        }
        let reduction = Reduction::Aggregate { group_key: group_key.to_vec(), aggregates: aggregates.to_vec() };
        if let Some(parts) = self.find_split(self.get_item(collection)?, &mfp, hints) {
            let Some(combiners) = combiners else { return Ok(None) };
            let mut slots = Vec::new();
            for part in parts {
                let mut fetch = self.build_fetch(collection, &part, hints)?;
                fetch.set_plan(part, reduction.clone());
                slots.push(self.add_fetch(fetch));
            }
            let slot = self.concatenate_slots(slots);
            return Ok(Some(self.combine_aggregates(slot, group_key.len(), aggregates, combiners)));
        }
        let mut fetch = self.build_fetch(collection, &mfp, hints)?;
        fetch.remove_implied_predicates(&mut mfp);
        // A scan is one peek per partition. A lookup can be any number of peeks, including none.
        let needs_combining = is_partitioned || !matches!(fetch.access, Access::Scan);
        if fetch.is_unique_lookup() || (needs_combining && combiners.is_none()) {
            return Ok(None);
        }
        fetch.set_plan(mfp, reduction);
        let slot = self.add_fetch(fetch);
        Ok(Some(match combiners.filter(|_| needs_combining) {
            Some(combiners) => self.combine_aggregates(slot, group_key.len(), aggregates, combiners),
            None => slot,
        }))
    }

    fn combine_aggregates(
        &mut self,
        input: Slot,
        key_arity: usize,
        aggregates: &[AggregateExpr],
        combiners: Vec<AggregateExpr>,
    ) -> Slot {
        let arity = key_arity + aggregates.len();
        let group_key = (0..key_arity).map(ScalarExpr::Column).collect();
        let mut stream = Stream::new(self.add_aggregation(Stream::new(input, arity), group_key, combiners), arity);
        let mut columns: Vec<usize> = (0..arity).collect();
        for (aggregate, column) in aggregates.iter().zip(&mut columns[key_arity..]) {
            // The sum of no counts is NULL.
            if key_arity == 0 && aggregate.function.kind == AggregateKind::Count {
                let count = ScalarExpr::Coalesce(vec![ScalarExpr::Column(*column), ScalarExpr::new_literal(0_i64)]);
                *column = stream.get_arity();
                stream = stream.map(&[count]);
            }
        }
        self.materialize_stream(stream.project(columns))
    }

    fn has_own_writes(&self, collection: CollectionId) -> bool {
        matches!(self.mode, LoweringMode::OwnWrites | LoweringMode::DeterministicOwnWrites)
            && self.catalog.get_item(collection).is_some_and(|item| item.as_table().is_some())
    }

    pub(super) fn get_item(&self, collection: CollectionId) -> SqlResult<&'a Arc<Item>> {
        let item = self.catalog.get_item(collection);
        item.ok_or_else(|| SqlError::internal(format!("collection {collection} is not in the catalog")))
    }

    /// Chooses the access path for the rows of `item` that `mfp` and `hints` need.
    pub(super) fn choose_access(&self, item: &Item, mfp: &Mfp, hints: &Hints<'_>) -> AccessChoice {
        let find_text_prefix = |predicate| TextPrefix::from_predicate(predicate, item, mfp.input_arity);
        let stored =
            hints.map_columns(true, |column| Some(mfp.projection[column]).filter(|column| *column < mfp.input_arity));
        let request = AccessRequest {
            item,
            constraints: mfp
                .predicates
                .iter()
                .filter_map(|predicate| find_constraint(predicate, mfp.input_arity))
                .collect(),
            text_prefixes: mfp.predicates.iter().filter_map(find_text_prefix).collect(),
            non_null_columns: mfp.predicates.iter().filter_map(find_non_null_column).collect(),
            joined: stored.restriction.as_ref().map_or(&[], |restriction| &restriction.columns),
            is_join_selective: stored.restriction.as_ref().is_some_and(|restriction| restriction.is_selective),
            order: stored.limit.as_ref().map_or(&[], |limit| &limit.order),
            prefers_order: self.mode == LoweringMode::SingleScans,
        };
        let (rank, access) = request.choose_access(self.catalog);
        let partition_columns = item.as_table().map_or(&[][..], |table| &table.partition_columns);
        let partition_values = partition_columns.iter().map(|column| request.find_value(*column).cloned()).collect();
        let allows_key_list = !self.is_in_recursion && self.mode != LoweringMode::SingleScans;
        if let Some(KeyList { columns, rows }) = KeyList::from_filter(mfp).filter(|_| allows_key_list) {
            let (list_rank, access) =
                AccessRequest { joined: &columns, is_join_selective: true, ..request }.choose_access(self.catalog);
            if list_rank > rank {
                return AccessChoice { rank: list_rank, access, key_rows: Some(rows), partition_values };
            }
        }
        AccessChoice { rank, access, key_rows: None, partition_values }
    }

    /// Returns the fetch of the rows that `mfp` and `hints` need. It has no plan yet.
    fn build_fetch(&mut self, collection: CollectionId, mfp: &Mfp, hints: &Hints<'_>) -> SqlResult<Fetch> {
        let item = self.get_item(collection)?;
        let AccessChoice { mut access, key_rows, partition_values, .. } = self.choose_access(item, mfp, hints);
        let key_slot = match (&mut access, key_rows, &hints.restriction) {
            (_, Some(rows), _) => Some(self.add_step(&[], Operation::Values(rows))),
            (Access::Keys(lookup), _, Some(restriction)) => self.resolve_joined_parts(&mut lookup.parts, restriction),
            _ => None,
        };
        let has_constant_keys = key_slot.is_none_or(|slot| self.is_constant_slot(slot))
            && matches!(&access, Access::Keys(lookup) if *lookup.columns == *item.get_key_columns());
        Ok(Fetch {
            item: item.clone(),
            access,
            key_slot,
            partition_values,
            plan: None,
            plan_has_parameters: false,
            limit: None,
            read_filter: if item.as_table().is_some() { extract_filter(mfp).project([]) } else { Mfp::default() },
            read_scope: self.hidden_rows.choose_read_scope(collection, has_constant_keys),
            constant_predicates: mfp
                .predicates
                .iter()
                .filter(|predicate| reads_only(predicate, &(0..0)))
                .cloned()
                .collect(),
            output: 0,
        })
    }

    /// Finds or adds the slot that supplies the joined `parts`, and points them at its columns.
    ///
    /// If the keys are columns of one fetched input, the lookup waits only for that input and not for
    /// the joins between. It may then look up keys that those joins would have discarded, so the input must have
    /// no hidden row.
    fn resolve_joined_parts(&mut self, parts: &mut [KeyPart], restriction: &Restriction<'_>) -> Option<Slot> {
        let mut joined: Vec<&mut usize> = Vec::new();
        let mut needs_padding = false;
        for part in parts {
            if let KeyPart::Joined { column, nulls_equal } = part {
                needs_padding |= *nulls_equal;
                joined.push(column);
            }
        }
        if joined.is_empty() {
            return None;
        }
        let keys: Vec<ScalarExpr> = joined.iter().map(|key_index| restriction.keys[**key_index].left.clone()).collect();
        let columns: Option<Vec<usize>> = keys.iter().map(ScalarExpr::as_column).collect();
        let origin = columns.and_then(|columns| restriction.left.find_origin(&columns, needs_padding));
        let origin = origin.filter(|(slot, _)| !self.may_have_hidden_rows(*slot));
        let (slot, columns) = origin.unwrap_or_else(|| {
            let arity = restriction.left.get_arity();
            let stream = restriction.left.clone().map(&keys).project(arity..arity + keys.len());
            (self.materialize_stream(stream), (0..keys.len()).collect())
        });
        joined.into_iter().zip(columns).for_each(|(part, column)| *part = column);
        Some(slot)
    }
}
