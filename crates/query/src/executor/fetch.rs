//! Fetches: reads of one collection, and the peeks that each execution derives from them.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use smallvec::SmallVec;
use tidemark_catalog::Item;
use tidemark_expr::{Mfp, ScalarExpr};
use tidemark_protocol::peek::{Peek, PeekPlan, Reduction};
use tidemark_repr::memory::MemoryReservation;
use tidemark_repr::work::{charge_work, estimate_row_work};
use tidemark_repr::{
    Arena, Datum, Key, KeyPacker, PartitionId, Row, RowBatch, SqlResult, WorkingSet, compute_partition,
};
use tidemark_sql::optimizer::scalar::Constraint;
use tidemark_store::{KeyRange, ScanOrder, Selection};

use super::access::{Access, KeyLookup, KeyPart, RangeLookup};
use super::budget::MemoryAccount;
use super::execution::bind_parameters;
use super::finishing::RowLimit;
use super::program::Slot;
use super::scratch::use_scratch;
use crate::KeyedPeek;
use crate::hidden_rows::ReadScope;

/// Bounds the size of a peek request. More keys become several peeks, or a scan if no index has them.
pub(crate) const MAX_KEYS_PER_PEEK: usize = 16_384;

/// Keys, each with its partition if the key determines one.
type PartitionKeys = SmallVec<[(Option<u32>, Key); 1]>;

/// A read of one collection that fills one slot.
#[derive(Debug)]
pub(crate) struct Fetch {
    pub(crate) item: Arc<Item>,
    pub(crate) access: Access,
    /// The slot that supplies the joined parts of the keys.
    pub(super) key_slot: Option<Slot>,
    /// The values of the partition columns, if constraints fix them all.
    pub(super) partition_values: Option<Vec<ScalarExpr>>,
    /// What the worker evaluates. Without it, the worker returns stored rows.
    pub(super) plan: Option<Arc<PeekPlan>>,
    pub(super) plan_has_parameters: bool,
    pub(super) limit: Option<RowLimit>,
    /// A filter on stored rows that every row passes that affects the result.
    pub(super) read_filter: Mfp,
    pub(crate) read_scope: ReadScope,
    /// The predicates that read no column.
    pub(super) constant_predicates: Vec<ScalarExpr>,
    pub(super) output: Slot,
}

impl Fetch {
    /// Returns the filter that describes the rows read, or `None` if they can be any.
    pub(crate) fn bind_read_filter(&self, parameters: &[Datum<'_>], slots: &[RowBatch]) -> Option<Mfp> {
        let mut filter = self.read_filter.clone();
        filter.list_scalars_mut().for_each(|expression| bind_parameters(expression, parameters));
        if let (Access::Keys(lookup), Some(slot)) = (&self.access, self.key_slot) {
            for (stored_column, part) in lookup.columns.iter().zip(&lookup.parts) {
                let KeyPart::Joined { column, nulls_equal: false } = part else { continue };
                let values: Row = slots[slot]
                    .iter()
                    .map(|(row, _)| row.get_datum(*column))
                    .filter(|value| !value.is_null())
                    .collect();
                let constraint = Constraint::InArray(ScalarExpr::new_literal(Datum::Array(&values)));
                filter.predicates.push(constraint.to_predicate(ScalarExpr::Column(*stored_column)));
            }
        }
        (!filter.predicates.is_empty()).then_some(filter)
    }

    /// Adds the memory that [`Self::build_peeks`] reads first to `working_set`.
    pub(super) fn list_working_set(&self, working_set: &mut WorkingSet) {
        working_set.add_value(self);
        working_set.add_value(&*self.item);
        if let Access::Keys(lookup) = &self.access {
            working_set.add_value(&*lookup.parts);
        }
        if let Some(plan) = self.plan.as_deref() {
            working_set.add_value(plan);
            working_set.add_value(&*plan.mfp.predicates);
            working_set.add_value(&*plan.mfp.projection);
        }
        self.limit.iter().for_each(|limit| working_set.add_value(&*limit.order));
    }

    /// Describes the work of the worker for `EXPLAIN`.
    pub(crate) fn list_pushed_operators(&self) -> Vec<&'static str> {
        let plan = self.plan.as_deref();
        let operators = [
            ("filter", plan.is_some_and(|plan| !plan.mfp.predicates.is_empty())),
            ("aggregate", plan.is_some_and(|plan| matches!(plan.reduction, Reduction::Aggregate { .. }))),
            ("limit", self.limit.is_some()),
        ];
        operators.into_iter().filter_map(|(name, is_pushed)| is_pushed.then_some(name)).collect()
    }

    /// Appends the peeks of one execution to `peeks`. There are none if no row can match.
    pub(super) fn build_peeks(
        &self,
        parameters: &[Datum<'_>],
        slots: &[RowBatch],
        max_bytes: usize,
        peeks: &mut Vec<Peek>,
    ) -> SqlResult<()> {
        match self.build_general_peeks(parameters, slots, max_bytes, peeks) {
            // As in a scan, `$1 <> 0` suppresses the error of the key in `id = 10 / $1`.
            Err(_) if self.rejects_all_rows(parameters) => Ok(()),
            result => result,
        }
    }

    fn rejects_all_rows(&self, parameters: &[Datum<'_>]) -> bool {
        self.constant_predicates.iter().any(|predicate| {
            predicate.evaluate_with_parameters(&[], parameters, &Arena::new()).is_ok_and(|value| !value.is_true())
        })
    }

    fn build_general_peeks(
        &self,
        parameters: &[Datum<'_>],
        slots: &[RowBatch],
        max_bytes: usize,
        peeks: &mut Vec<Peek>,
    ) -> SqlResult<()> {
        let arena = Arena::new();
        let plan = self.bind_plan(parameters)?;
        let mut add_peek = |index: u32, selection: Selection| {
            let partition = PartitionId::new(self.item.id, index);
            peeks.push(Peek {
                partition,
                unchanged_since: None,
                selection,
                plan: plan.clone(),
                max_bytes,
                max_state_bytes: None,
            });
        };
        let selection = match &self.access {
            Access::Scan => Selection::All,
            Access::Range(lookup) => match build_range(lookup, parameters, &arena)? {
                Some(selection) => selection,
                None => return Ok(()),
            },
            Access::Keys(lookup) => {
                let keys = self.list_partition_keys(lookup, parameters, slots, max_bytes)?;
                if lookup.is_indexed || keys.len() <= MAX_KEYS_PER_PEEK {
                    for chunk in
                        keys.chunk_by(|left, right| left.0 == right.0).flat_map(|keys| keys.chunks(MAX_KEYS_PER_PEEK))
                    {
                        for index in self.list_partitions(chunk[0].0) {
                            let keys = chunk.iter().map(|(_, key)| key.clone()).collect();
                            add_peek(index, Selection::Keys { columns: lookup.columns.clone(), keys });
                        }
                    }
                    return Ok(());
                }
                Selection::All
            }
        };
        let partition = self.compute_constant_partition(parameters, &arena)?;
        self.list_partitions(partition).for_each(|index| add_peek(index, selection.clone()));
        Ok(())
    }

    /// Appends the same peeks as [`Self::build_peeks`], each with the values that it looks up in a view.
    pub(super) fn build_keyed_peeks(
        &self,
        parameters: &[Datum<'_>],
        slots: &[RowBatch],
        max_bytes: usize,
        keyed_peeks: &mut Vec<KeyedPeek>,
    ) -> SqlResult<()> {
        let mut peeks = Vec::new();
        self.build_peeks(parameters, slots, max_bytes, &mut peeks)?;
        let is_view = self.item.as_table().is_none();
        let lookup = match (&self.access, peeks.as_slice()) {
            (Access::Keys(lookup), [Peek { selection: Selection::Keys { .. }, .. }]) if is_view => {
                let mut rows = BTreeMap::new();
                self.visit_keys(lookup, parameters, slots, |datums| {
                    rows.insert(Key::pack(datums.iter().copied()), Row::pack(datums.iter().copied()));
                    Ok(())
                })?;
                Some((lookup.columns.clone(), rows.into_values().collect()))
            }
            // The plan of a range repeats its bounds, so all rows with the prefix give the same answer.
            (Access::Range(lookup), [_]) if is_view && !lookup.prefix.is_empty() => {
                let arena = Arena::new();
                let values = lookup.prefix.iter().map(|value| value.evaluate_with_parameters(&[], parameters, &arena));
                Some((lookup.columns[..lookup.prefix.len()].into(), vec![values.collect::<SqlResult<Row>>()?]))
            }
            _ => None,
        };
        keyed_peeks.extend(peeks.into_iter().map(|peek| KeyedPeek { peek, lookup: lookup.clone() }));
        Ok(())
    }

    fn list_partitions(&self, partition: Option<u32>) -> std::ops::Range<u32> {
        partition.map_or(0..self.item.get_partition_count(), |index| index..index + 1)
    }

    fn compute_constant_partition(&self, parameters: &[Datum<'_>], arena: &Arena) -> SqlResult<Option<u32>> {
        let Some(values) = &self.partition_values else { return Ok(None) };
        let datums = values.iter().map(|value| value.evaluate_with_parameters(&[], parameters, arena));
        let datums = datums.collect::<SqlResult<SmallVec<[Datum<'_>; 2]>>>()?;
        Ok(Some(compute_partition(datums, self.item.get_partition_count())))
    }

    /// Returns the distinct keys, sorted by partition.
    fn list_partition_keys(
        &self,
        lookup: &KeyLookup,
        parameters: &[Datum<'_>],
        slots: &[RowBatch],
        limit_bytes: usize,
    ) -> SqlResult<PartitionKeys> {
        let partition_columns = self.item.as_table().map_or(&[][..], |table| &table.partition_columns);
        let find_position = |column: &usize| lookup.columns.iter().position(|key_column| key_column == column);
        let positions: Option<SmallVec<[usize; 2]>> = partition_columns.iter().map(find_position).collect();
        let partition_count = self.item.get_partition_count();
        let mut keys = SmallVec::new();
        // Each key repeats the constant parts, so the keys can be far larger than the statement and its inputs.
        let mut memory = MemoryAccount { used_bytes: 0, limit_bytes, reservation: &MemoryReservation::default() };
        self.visit_keys(lookup, parameters, slots, |datums| {
            let key = use_scratch(|scratch| scratch.packers.pack_key(datums));
            // One row for the encoding of the key, and one for its share of the sort.
            charge_work(estimate_row_work(2, key.len()));
            memory.charge_bytes(key.get_heap_size())?;
            let partition = positions.as_ref().map(|positions| match partition_count {
                1 => 0,
                _ => compute_partition(positions.iter().map(|position| datums[*position]), partition_count),
            });
            keys.push((partition, key));
            Ok(())
        })?;
        keys.sort_unstable();
        keys.dedup();
        Ok(keys)
    }

    /// Calls `visitor` with the datums of each key that can match. A key may repeat.
    fn visit_keys(
        &self,
        lookup: &KeyLookup,
        parameters: &[Datum<'_>],
        slots: &[RowBatch],
        mut visitor: impl FnMut(&[Datum<'_>]) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let arena = Arena::new();
        let mut datums = SmallVec::<[Datum<'_>; 2]>::new();
        let mut array = None;
        for (position, part) in lookup.parts.iter().enumerate() {
            let (KeyPart::Value(expression) | KeyPart::Array(expression)) = part else {
                datums.push(Datum::Null);
                continue;
            };
            let datum = expression.evaluate_with_parameters(&[], parameters, &arena)?;
            if datum.is_null() {
                return Ok(());
            }
            if matches!(part, KeyPart::Array(_)) {
                array = datum.as_array().map(|elements| (position, elements));
            }
            datums.push(datum);
        }
        if let Some((position, elements)) = array {
            for element in elements.iter().filter(|element| !element.is_null()) {
                datums[position] = element;
                visitor(&datums)?;
            }
        } else if let Some(slot) = self.key_slot {
            for (row, _) in &slots[slot] {
                let mut can_match = true;
                for (datum, part) in datums.iter_mut().zip(&lookup.parts) {
                    if let KeyPart::Joined { column, nulls_equal } = part {
                        *datum = row.get_datum(*column);
                        can_match &= *nulls_equal || !datum.is_null();
                    }
                }
                if can_match {
                    visitor(&datums)?;
                }
            }
        } else {
            visitor(&datums)?;
        }
        Ok(())
    }

    fn bind_plan(&self, parameters: &[Datum<'_>]) -> SqlResult<Option<Arc<PeekPlan>>> {
        let Some(plan) = self.plan.as_deref().filter(|_| self.plan_has_parameters || self.limit.is_some()) else {
            return Ok(self.plan.clone());
        };
        let mut plan = plan.clone();
        list_plan_scalars(&mut plan).into_iter().for_each(|expression| bind_parameters(expression, parameters));
        if let Some(limit) = &self.limit {
            plan.reduction = limit.build_reduction(parameters, self.access.is_sorted())?;
        }
        Ok(Some(Arc::new(plan)))
    }
}

/// Returns the expressions that a worker evaluates.
pub(super) fn list_plan_scalars(plan: &mut PeekPlan) -> Vec<&mut ScalarExpr> {
    let mut scalars: Vec<_> = plan.mfp.list_scalars_mut().collect();
    if let Reduction::Aggregate { group_key, aggregates } = &mut plan.reduction {
        scalars.extend(
            group_key.iter_mut().chain(aggregates.iter_mut().flat_map(|aggregate| aggregate.list_scalars_mut())),
        );
    }
    scalars
}

/// Returns the range of one execution, or `None` if it compares with NULL.
fn build_range(lookup: &RangeLookup, parameters: &[Datum<'_>], arena: &Arena) -> SqlResult<Option<Selection>> {
    let text_bounds = lookup.text_prefix.as_ref().map(|prefix| prefix.compute_bounds(parameters, arena)).transpose()?;
    let (lower, upper) = match &text_bounds {
        Some(Some([lower, upper])) => (lower, upper),
        Some(None) if lookup.prefix.is_empty() && lookup.order == ScanOrder::Any => return Ok(Some(Selection::All)),
        _ => (&lookup.lower, &lookup.upper),
    };
    let mut has_null = false;
    let mut build_key = |bound: Option<&ScalarExpr>| -> SqlResult<KeyPacker> {
        let mut packer = KeyPacker::new();
        for value in lookup.prefix.iter().chain(bound) {
            let datum = value.evaluate_with_parameters(&[], parameters, arena)?;
            has_null |= datum.is_null();
            packer.push(datum);
        }
        Ok(packer)
    };
    let mut build_bound = |bound: &Bound<ScalarExpr>, excludes_null: bool| -> SqlResult<Bound<Key>> {
        Ok(match bound {
            Bound::Included(value) => Bound::Included(build_key(Some(value))?.finish()),
            Bound::Excluded(value) => Bound::Excluded(build_key(Some(value))?.finish()),
            Bound::Unbounded if excludes_null => {
                let mut packer = build_key(None)?;
                packer.push(Datum::Null);
                Bound::Excluded(packer.finish())
            }
            Bound::Unbounded if lookup.prefix.is_empty() => Bound::Unbounded,
            Bound::Unbounded => Bound::Included(build_key(None)?.finish()),
        })
    };
    let lower = build_bound(lower, false)?;
    let upper = build_bound(upper, lookup.excludes_null)?;
    let range = KeyRange { columns: lookup.columns.clone(), lower, upper, order: lookup.order };
    Ok((!has_null).then(|| Selection::Range(Box::new(range))))
}
