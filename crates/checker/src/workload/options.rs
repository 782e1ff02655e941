//! The size and the intensity of a workload.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::session::{Activity, list_activities};
use crate::gaps::Probe;
use crate::model::Relation;

/// The parameters of a [`Workload`](super::Workload).
#[derive(Clone, Copy, Debug)]
pub struct WorkloadOptions {
    /// The seed of all random choices.
    pub seed: u64,
    /// The number of input rows of the largest view.
    pub backlog_row_count: i64,
    /// The number of rows that the temporal filters read.
    pub alarm_count: i64,
    /// The constant rows in each bucket of the large table.
    pub filler_rows_per_bucket: i64,
    /// The size of the largest write.
    pub max_bulk_bytes: usize,
    /// Multiplies the pauses between the operations of a session.
    pub pause_factor: u32,
    /// The probability with which each session runs.
    pub session_probability: f64,
    /// Whether the view that fails at times retains its history. If so, its output always has one partition.
    pub retains_errors: bool,
    /// Whether the [stateless](Relation::STATELESS) views retain their history.
    pub retains_stateless_views: bool,
    /// Whether the cluster is never overloaded, so that only a fault can excuse an error other than a conflict.
    pub is_free_of_overload: bool,
    /// Whether the sessions can have more reads in flight than `--max-parked-peeks`, whose error then needs no fault.
    pub exceeds_parked_peeks: bool,
    /// Whether replaced plain views read `counter`. The run then ends only after their holds on it, which take a minute.
    pub checks_resume_holds: bool,
    /// Whether the end of the run waits for the checks of unknown outcomes, which must succeed.
    pub awaits_outcome_checks: bool,
}

impl WorkloadOptions {
    /// Returns the full workload.
    pub fn new(seed: u64, backlog_row_count: i64) -> Self {
        Self {
            seed,
            backlog_row_count,
            // The alarms outlast a clock jump of an hour.
            alarm_count: 8000,
            // Workers share the scans of partitions with 30,000 rows or more.
            filler_rows_per_bucket: 2600,
            max_bulk_bytes: 3 << 20,
            pause_factor: 1,
            session_probability: 1.0,
            retains_errors: true,
            retains_stateless_views: false,
            is_free_of_overload: false,
            exceeds_parked_peeks: false,
            checks_resume_holds: false,
            awaits_outcome_checks: false,
        }
    }

    pub(super) fn list_retained_relations(self) -> Vec<Relation> {
        Relation::RETAINED
            .into_iter()
            .filter(|relation| self.retains_errors || !Relation::FALLIBLE.contains(relation))
            .filter(|relation| self.retains_stateless_views || !Relation::STATELESS.contains(relation))
            .collect()
    }

    pub(super) fn choose_activities(self) -> Vec<(Activity, Option<Probe>)> {
        let mut random = StdRng::seed_from_u64(self.seed);
        // Historical reads need the timestamps of other reads, and the faults of serving workers wait for lookups.
        let is_required = |activity| matches!(activity, Activity::PipelineReader([Relation::Totals, ..]));
        let activities = list_activities().into_iter().map(|item| (item, random.random_bool(self.session_probability)));
        activities.filter(|(item, is_chosen)| *is_chosen || is_required(item.0)).map(|(item, _)| item).collect()
    }
}
