//! A pipeline as either end of a [transfer](crate::transfer).

use tidemark_dataflow::{Dataflow, Limits, RangeSelection};
use tidemark_protocol::stream::StreamStart;
use tidemark_repr::{Diff, SqlError, SqlResult, Timestamp, planted};

use super::{Input, Pipeline, Purpose};
use crate::hydration::snapshot_start::SnapshotStart;
use crate::transfer::compute_fingerprint;
use crate::view::View;

impl Pipeline {
    pub fn get_dataflow(&mut self) -> &mut Dataflow {
        &mut self.dataflow
    }

    /// Fails unless the pipeline runs the definition of its generation, with the plan of `fingerprint`.
    pub fn start_export(&mut self, fingerprint: u64, selection: Option<&RangeSelection>) -> SqlResult<()> {
        if self.transition.is_some() || self.switch_output.is_some() {
            return Err(SqlError::unsupported("copying a replica that precedes the replacement of its view"));
        } else if fingerprint != compute_fingerprint(&self.plan, &self.dataflow) {
            return Err(SqlError::unsupported("copying a replica that has another plan or runs another build"));
        }
        self.dataflow.start_export(selection)
    }

    pub fn list_error_counts(&self) -> Vec<(SqlError, Diff)> {
        self.errors.list_counts()
    }

    /// Plans the definition of the view's generation. It opens no input before [`Self::finish_import`].
    pub fn open_for_import(view: &View, as_of: Timestamp) -> SqlResult<Self> {
        let mut pipeline = Self::open_definition(view, SnapshotStart::new_fixed(as_of), Purpose::Maintenance, None)?;
        pipeline.dataflow.set_limits(Limits::new(pipeline.get_build_limit_bytes()));
        pipeline.dataflow.start_import().map(|()| pipeline)
    }

    /// Continues from `upper`, below which the imported state has all input.
    pub fn finish_import(
        &mut self,
        view: &View,
        upper: Timestamp,
        error_counts: Vec<(SqlError, Diff)>,
    ) -> SqlResult<()> {
        let streams = self.dataflow.get_sources().iter().map(|source| view.list_streams(source, &view.catalog));
        let streams: Vec<_> =
            streams.collect::<Option<_>>().ok_or_else(|| SqlError::internal("an input is missing"))?;
        self.as_of = upper - 1;
        self.input = Input::Open(view.worker.streams.open(streams.concat(), StreamStart::After { time: self.as_of }));
        self.source_cpu_us = self.input.get_stream().get_source_cost_counter();
        self.gate.set_upper(upper);
        self.dataflow.set_limits(self.limits.clone());
        if !planted::is_active("import-forgets-errors") {
            self.errors.set_counts(error_counts);
        }
        Ok(())
    }
}
