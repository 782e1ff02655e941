//! Lets the partition and the reported frontier of an idle view follow an upper that it shares with other idle views.

use std::sync::Arc;

use tidemark_client::IdleReader;
use tidemark_dataplane::HostedPartition;
use tidemark_repr::Timestamp;

use crate::definition_gate::DefinitionGate;
use crate::view::View;

/// One build of a view, as the reader of its inputs.
pub(crate) struct IdleView {
    pub view: Arc<View>,
    pub partition: Arc<HostedPartition>,
    pub gate: Arc<DefinitionGate>,
}

impl IdleReader for IdleView {
    fn may_sleep(&self) -> bool {
        self.view.get_partition_id().is_copy() || self.gate.get_end() == Timestamp::MAX
    }

    fn follow_shared_upper(&self, id: u64, upper: Timestamp) {
        metrics::gauge!("tidemark_compute_idle_views").increment(1);
        self.partition.follow_shared_upper(id, upper);
        self.view.update_frontiers(|frontiers, partition| frontiers.follow_shared_upper(partition, id, upper));
    }

    fn advance_shared_upper(&self, id: u64, upper: Timestamp) {
        self.view.worker.host.advance_shared_upper(id, upper);
        self.view.worker.reporter.update_frontiers(|frontiers| frontiers.advance_shared_upper(id, upper));
    }

    fn leave_shared_upper(&self, id: u64, upper: Timestamp) {
        self.gate.set_upper(upper);
        metrics::gauge!("tidemark_compute_idle_views").decrement(1);
        metrics::counter!("tidemark_view_wakeups_total").increment(1);
        self.partition.leave_shared_upper(id);
        self.view.update_frontiers(|frontiers, partition| frontiers.leave_shared_upper(partition));
    }
}
