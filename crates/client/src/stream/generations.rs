//! Resolves the inputs of a stream to partitions. An input that names a whole view follows its generations.
//!
//! Two generations have the same changes at every time that both cover. So a stream that has reached the interval of the
//! next one continues there, after the last time that it has received from all its sources.

use tidemark_catalog::metadata::Metadata;
use tidemark_protocol::stream::StreamSource;
use tidemark_repr::Timestamp;

pub(super) struct InputResolver {
    inputs: Vec<StreamSource>,
    /// The metadata version in which the last result holds for all later times.
    settled_version: Option<u64>,
}

impl InputResolver {
    pub fn new(inputs: Vec<StreamSource>) -> Self {
        Self { inputs, settled_version: None }
    }

    /// Returns whether [`Self::resolve_inputs`] would repeat its last result.
    pub fn is_settled(&self, metadata: &Metadata) -> bool {
        self.settled_version == Some(metadata.version)
    }

    /// Returns the sources of the updates from `frontier` on, each with the index of its input.
    pub fn resolve_inputs(&mut self, metadata: &Metadata, frontier: Timestamp) -> Vec<(StreamSource, usize)> {
        let mut layouts = self.inputs.iter().filter_map(|input| metadata.layouts.get(&input.partition.collection));
        let is_current = layouts.all(|layout| layout.find_generation(frontier).id == layout.get_current().id);
        self.settled_version = is_current.then_some(metadata.version);
        let mut sources = Vec::new();
        for (index, input) in self.inputs.iter().enumerate() {
            let partitions = metadata.resolve_partition(input.partition, frontier);
            sources.extend(partitions.map(|partition| (StreamSource { partition, ..input.clone() }, index)));
        }
        sources
    }
}
