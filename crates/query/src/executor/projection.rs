//! The precompiled form of a query that only selects columns of one fetch.
//!
//! Most statements of a pipelined dashboard are such queries. Their result is a copy of columns, which needs no
//! register, no intermediate batch, and none of the plan's allocations.

use smallvec::SmallVec;
use tidemark_expr::{Finishing, ScalarExpr};
use tidemark_repr::{Datum, Row, RowBatch, RowRef};

use super::pipeline::{Pipeline, Stage};
use super::program::{Operation, Round, Slot, Step};
use super::scratch::use_scratch;

/// Larger inputs take the general path, which accounts for their memory and work.
const MAX_INPUT_BYTES: usize = 512;
const MAX_COLUMN_COUNT: usize = 32;

/// The origin of one result column.
#[derive(Clone, Copy, Debug)]
enum ColumnSource {
    Fetched(u8),
    Parameter(u8),
}

/// All local steps and the finishing of a program.
#[derive(Debug)]
pub(super) struct Projection {
    pub(super) input: Slot,
    columns: SmallVec<[ColumnSource; 16]>,
}

/// Lists the source of each register of `pipeline`, if it only copies columns and parameters.
fn list_register_sources(pipeline: &Pipeline) -> Option<Vec<ColumnSource>> {
    let fetched = pipeline.source.columns.iter().map(|column| u8::try_from(*column).ok().map(ColumnSource::Fetched));
    let mut sources: Vec<_> = fetched.collect::<Option<_>>()?;
    for stage in &pipeline.stages {
        let Stage::Map { first_register, expressions } = stage else { return None };
        assert_eq!(*first_register, sources.len(), "the registers of a pipeline are consecutive");
        for expression in expressions {
            let ScalarExpr::Parameter(index) = expression else { return None };
            sources.push(ColumnSource::Parameter(u8::try_from(*index).ok()?));
        }
    }
    Some(sources)
}

impl Projection {
    /// Returns the equivalent of `rounds`, whose result is in `output`, followed by `finishing`, if there is one.
    pub(super) fn new(rounds: &[Round], output: Slot, finishing: &Finishing) -> Option<Self> {
        let [first_round, last_round] = rounds else { return None };
        let [Step { output: step_output, operation: Operation::Pipeline(pipeline) }] = &*last_round.steps else {
            return None;
        };
        let has_finishing = !finishing.order.is_empty() || finishing.limit.is_some() || finishing.offset.is_some();
        if has_finishing || !first_round.steps.is_empty() || *step_output != output {
            return None;
        }
        let sources = list_register_sources(pipeline).filter(|_| pipeline.output.len() <= MAX_COLUMN_COUNT)?;
        let columns = pipeline.output.iter().map(|register| sources[*register]).collect();
        Some(Self { input: pipeline.source.slot, columns })
    }

    /// Returns the result for the fetched `rows`, unless they are several or large.
    #[inline]
    pub(super) fn project_rows(&self, rows: &RowBatch, parameters: &RowRef) -> Option<Vec<Row>> {
        let Some((row, count)) = rows.iter().next() else { return Some(Vec::new()) };
        if (rows.len(), count) != (1, 1) || rows.get_byte_size() + parameters.as_bytes().len() > MAX_INPUT_BYTES {
            return None;
        }
        let get_datum = |source: &ColumnSource| -> Datum<'_> {
            match *source {
                ColumnSource::Fetched(column) => row.get_datum(column.into()),
                ColumnSource::Parameter(index) => parameters.get_datum(index.into()),
            }
        };
        use_scratch(|scratch| Some(vec![scratch.packers.pack_row(self.columns.iter().map(get_datum)).ok()?.to_row()]))
    }
}
