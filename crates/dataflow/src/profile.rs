//! The memory and the CPU time of each operator.
//!
//! Operators call their consumers directly, so the cost of a call excludes that of the calls inside it. Memory is always
//! counted, from the allocator's counter of the thread. The clock is read only while somebody waits for a profile.

use std::sync::Weak;
use std::time::Duration;

use tidemark_repr::memory::get_thread_net_bytes;
use tidemark_repr::profile::{OperatorProfile, OperatorSubject};

use crate::Source;
use crate::graph::{Consumers, Edge, Node};

/// Returns the CPU time of the calling thread.
pub type CpuClock = fn() -> Duration;

#[derive(Clone, Copy, Default)]
pub(crate) struct Cost {
    /// The allocated minus the freed bytes.
    pub byte_count: isize,
    pub cpu_ns: u64,
}

impl Cost {
    #[inline]
    pub fn add_cost(&mut self, other: Self) {
        *self = Self {
            byte_count: self.byte_count.wrapping_add(other.byte_count),
            cpu_ns: self.cpu_ns.wrapping_add(other.cpu_ns),
        };
    }
}

/// Measures nested calls on one thread.
#[derive(Default)]
pub(crate) struct CallMeter {
    /// The sum of the costs of all finished calls.
    attributed: Cost,
    clock: Option<CpuClock>,
    /// The clock is used until this has no owner.
    requester: Weak<CpuClock>,
}

impl CallMeter {
    /// Returns the cost on this thread that belongs to no finished call. Only differences have a meaning.
    #[inline]
    pub fn start_call(&self) -> Cost {
        let cpu_ns = self.clock.map_or(0, |read_clock| read_clock().as_nanos() as u64);
        Cost {
            byte_count: get_thread_net_bytes().wrapping_sub(self.attributed.byte_count),
            cpu_ns: cpu_ns.wrapping_sub(self.attributed.cpu_ns),
        }
    }

    /// Returns the cost since `start`, without that of the calls inside.
    #[inline]
    pub fn finish_call(&mut self, start: Cost) -> Cost {
        let end = self.start_call();
        let cost = Cost {
            byte_count: end.byte_count.wrapping_sub(start.byte_count),
            cpu_ns: end.cpu_ns.wrapping_sub(start.cpu_ns),
        };
        self.attributed.add_cost(cost);
        cost
    }

    /// Adds what another thread has allocated to the running call.
    pub fn adopt_bytes(&mut self, byte_count: isize) {
        self.attributed.byte_count = self.attributed.byte_count.wrapping_sub(byte_count);
    }

    pub fn set_requester(&mut self, requester: Weak<CpuClock>) {
        self.requester = requester;
        self.update_clock();
    }

    /// No call may be running.
    #[inline]
    pub fn update_clock(&mut self) {
        self.clock = self.requester.upgrade().map(|clock| *clock);
    }
}

/// Returns the innermost type of a name such as `Sharded<Join>`.
pub(crate) fn get_operator_name<O>() -> &'static str {
    std::any::type_name::<O>().trim_end_matches('>').rsplit(':').next().unwrap_or_default()
}

/// Describes the sources, and then the nodes.
pub(crate) fn describe_graph(sources: &[Source], inputs: &[Consumers], nodes: &[Node]) -> Vec<OperatorProfile> {
    let sources = sources
        .iter()
        .zip(inputs)
        .map(|(source, input)| (OperatorSubject::Source(source.collection), input, Cost::default()));
    let nodes = nodes.iter().map(|node| (OperatorSubject::Operator(node.name.to_owned()), &node.consumers, node.cost));
    let find_consumer = |edge: &Edge| match edge {
        Edge::Node { node_index, .. } => Some(inputs.len() + node_index),
        Edge::Result => None,
    };
    Vec::from_iter(sources.chain(nodes).map(|(subject, consumers, cost)| OperatorProfile {
        subject,
        consumers: consumers.edges.iter().filter_map(find_consumer).collect(),
        row_count: consumers.row_count.get_total(),
        byte_count: cost.byte_count.max(0) as u64,
        cpu_ns: cost.cpu_ns,
    }))
}
