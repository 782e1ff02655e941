//! The precompiled form of a dashboard's lookups.
//!
//! A frontend alternates between hundreds of plans, so it finds each outside the processor's cache. A [`Fetch`] spreads over
//! several allocations. Its summary fits in half a cache line, and a lookup by one parameter needs nothing else.

use tidemark_expr::ScalarExpr;
use tidemark_protocol::peek::Peek;
use tidemark_repr::{Datum, Key, PartitionId};
use tidemark_store::Selection;

use super::access::{Access, KeyPart};
use super::fetch::Fetch;
use super::program::Slot;
use super::scratch::use_scratch;

/// What every execution needs of a [`Fetch`].
#[derive(Debug)]
pub(super) struct FetchSummary {
    pub(super) output: Slot,
    lookup: Option<ParameterLookup>,
}

/// A read of the stored rows of one partition whose `column` equals a parameter.
#[derive(Debug)]
struct ParameterLookup {
    partition: PartitionId,
    column: u32,
    parameter_index: u32,
}

/// The key of the previous lookup of one execution, with the index of its parameter.
pub(super) type PreviousKey = Option<(u32, Key)>;

impl FetchSummary {
    pub(super) fn new(fetch: &Fetch) -> Self {
        let mut summary = Self { output: fetch.output, lookup: None };
        if let (Access::Keys(lookup), None) = (&fetch.access, &fetch.plan)
            && let [KeyPart::Value(ScalarExpr::Parameter(index))] = *lookup.parts
            && fetch.item.get_partition_count() == 1
        {
            let partition = PartitionId::new(fetch.item.id, 0);
            summary.lookup =
                Some(ParameterLookup { partition, column: lookup.columns[0] as u32, parameter_index: index as u32 });
        }
        summary
    }

    /// Returns whether [`Self::build_peek`] suffices for a parameter that is not NULL.
    pub(super) fn is_lookup(&self) -> bool {
        self.lookup.is_some()
    }

    /// Returns the only peek of [`Fetch::build_peeks`], if it can.
    #[inline]
    pub(super) fn build_peek(
        &self,
        parameters: &[Datum<'_>],
        previous: &mut PreviousKey,
        max_bytes: usize,
    ) -> Option<Peek> {
        let ParameterLookup { partition, column, parameter_index } = *self.lookup.as_ref()?;
        if previous.as_ref().is_none_or(|(index, _)| *index != parameter_index) {
            let datum = parameters.get(parameter_index as usize).filter(|datum| !datum.is_null())?;
            *previous = Some((parameter_index, use_scratch(|scratch| scratch.packers.pack_key(&[*datum]))));
        }
        let selection = Selection::for_key(&[column as usize], previous.as_ref()?.1.clone());
        Some(Peek { partition, unchanged_since: None, selection, plan: None, max_bytes, max_state_bytes: None })
    }
}
