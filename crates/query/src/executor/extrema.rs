//! `min` and `max` from the ends of indexes.

use tidemark_catalog::Item;
use tidemark_expr::{AggregateExpr, AggregateKind, ColumnOrder, Mfp, ScalarExpr};
use tidemark_repr::{CollectionId, ScalarType, SqlResult};

use super::finishing::RowLimit;
use super::lower::{Hints, Lowering};
use super::program::Slot;
use super::stream::Stream;

/// Returns whether equal values of `scalar_type` are identical. An index returns any of `1.0` and `1.00` first.
fn has_one_representation(scalar_type: ScalarType) -> bool {
    use ScalarType::*;
    scalar_type.is_integer()
        || matches!(
            scalar_type,
            Numeric(Some(_))
                | Text
                | Varchar(_)
                | Date
                | Time
                | Timestamp
                | TimestampTz
                | ScalarType::RoundedTimestamp(_)
                | ScalarType::RoundedTimestampTz(_)
        )
}

impl Lowering<'_> {
    /// Lowers `aggregates` over all rows of `mfp` to a read of one row each, if an index is sorted by every argument.
    pub(super) fn lower_extrema(
        &mut self,
        collection: CollectionId,
        mfp: &Mfp,
        aggregates: &[AggregateExpr],
    ) -> SqlResult<Option<Slot>> {
        if self.mode.is_deterministic() || aggregates.is_empty() {
            return Ok(None);
        }
        let item = self.get_item(collection)?;
        let reads: Option<Vec<_>> =
            aggregates.iter().map(|aggregate| self.plan_extremum(item, mfp, aggregate)).collect();
        let Some(reads) = reads else { return Ok(None) };
        let mut slots = Vec::new();
        for (mfp, hints) in reads {
            let stream = self.lower_mfp(collection, mfp, &hints)?;
            slots.push(self.materialize_stream(stream));
        }
        // These are rows of the input, and include every extreme one.
        let rows = Stream::new(self.concatenate_slots(slots), mfp.get_output_arity());
        Ok(Some(self.add_aggregation(rows, Vec::new(), aggregates.to_vec())))
    }

    fn plan_extremum(&self, item: &Item, mfp: &Mfp, aggregate: &AggregateExpr) -> Option<(Mfp, Hints<'static>)> {
        let (AggregateKind::Min | AggregateKind::Max, &[ScalarExpr::Column(column)], None) =
            (&aggregate.function.kind, &aggregate.arguments[..], &aggregate.filter)
        else {
            return None;
        };
        let column_type = item.get_columns()[..mfp.input_arity].get(mfp.projection[column])?.scalar_type;
        let descending = aggregate.function.kind == AggregateKind::Max;
        let order = vec![ColumnOrder { column, descending, nulls_first: descending }];
        let limit = RowLimit { order, limit: Some(ScalarExpr::new_literal(1_i64)), offset: None };
        let hints = Hints { restriction: None, limit: Some(limit) };
        let mfp = mfp.clone().filter([ScalarExpr::new_not(ScalarExpr::new_is_null(ScalarExpr::Column(column)))]);
        (has_one_representation(column_type) && self.choose_access(item, &mfp, &hints).access.is_sorted())
            .then_some((mfp, hints))
    }
}
