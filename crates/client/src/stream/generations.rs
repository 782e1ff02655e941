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
    /// For each input, the time before which no generation's interval is used.
    min_frontiers: Vec<Timestamp>,
}

impl InputResolver {
    pub fn new(inputs: Vec<StreamSource>) -> Self {
        Self { min_frontiers: vec![0; inputs.len()], inputs, settled_version: None }
    }

    /// Returns whether [`Self::resolve_inputs`] would repeat its last result.
    pub fn is_settled(&self, metadata: &Metadata) -> bool {
        self.settled_version == Some(metadata.version)
    }

    /// Returns whether the last result of [`Self::resolve_inputs`] holds until the metadata changes.
    pub fn is_final(&self) -> bool {
        self.settled_version.is_some()
    }

    /// Makes [`Self::is_settled`] false, for a caller that has not used the last result.
    pub fn forget_result(&mut self) {
        self.settled_version = None;
    }

    /// Resolves the input at `input_index` to the generation that starts at `valid_from` also for earlier times. Returns
    /// false if the input names one generation.
    pub fn skip_generations(&mut self, input_index: usize, valid_from: Timestamp) -> bool {
        self.min_frontiers[input_index] = valid_from.max(self.min_frontiers[input_index]);
        self.settled_version = None;
        let partition = self.inputs[input_index].partition;
        partition == partition.get_logical_id()
    }

    /// Returns the sources of the updates from `frontier` on, each with the index of its input.
    pub fn resolve_inputs(&mut self, metadata: &Metadata, frontier: Timestamp) -> Vec<(StreamSource, usize)> {
        let mut layouts = self.inputs.iter().filter_map(|input| metadata.layouts.get(&input.partition.collection));
        let is_current = layouts.all(|layout| layout.find_generation(frontier).id == layout.get_current().id);
        self.settled_version = is_current.then_some(metadata.version);
        let mut sources = Vec::new();
        for (index, input) in self.inputs.iter().enumerate() {
            let partitions = metadata.resolve_partition(input.partition, frontier.max(self.min_frontiers[index]));
            sources.extend(partitions.map(|partition| (StreamSource { partition, ..input.clone() }, index)));
        }
        sources
    }
}
