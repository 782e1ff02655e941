//! Translation of aggregates, which absorb the stateless operators around them.
//!
//! A projection before an aggregate becomes a renumbering of its columns. The maps, filters and projections after it
//! run inside it, once per changed group, where a node of their own would run for the old and for the new row.

use tidemark_expr::{AggregateExpr, Mfp, ScalarExpr};

use super::{GraphBuilder, Producer, Stream};
use crate::operator::{Keyed, Reduce};

/// An aggregate that has no node yet, because the `Mfp` of its output may still grow.
pub(super) struct PendingReduce {
    input: Stream,
    group_key: Vec<ScalarExpr>,
    aggregates: Vec<AggregateExpr>,
}

impl GraphBuilder {
    pub(super) fn add_reduce(
        &mut self,
        mut input: Stream,
        group_key: &[ScalarExpr],
        aggregates: &[AggregateExpr],
    ) -> Stream {
        let (mut group_key, mut aggregates) = (group_key.to_vec(), aggregates.to_vec());
        let Mfp { predicates, projection, input_arity, .. } = &input.mfp;
        let is_projection = predicates.is_empty() && projection.iter().all(|column| column < input_arity);
        // Any other producer applies the projection without a node.
        if is_projection && matches!(input.producer, Producer::Node(_) | Producer::Input(_)) {
            let operands =
                aggregates.iter_mut().flat_map(|aggregate| aggregate.arguments.iter_mut().chain(&mut aggregate.filter));
            group_key.iter_mut().chain(operands).for_each(|scalar| scalar.map_columns(|column| projection[column]));
            input = Stream::new(input.producer, *input_arity);
        }
        let arity = group_key.len() + aggregates.len();
        // The sources keep the order of the plan.
        let input_arity = input.get_arity();
        let input = Stream::new(self.materialize_stream(input), input_arity);
        self.pending_reduces.push(Some(PendingReduce { input, group_key, aggregates }));
        Stream::new(Producer::Reduce(self.pending_reduces.len() - 1), arity)
    }

    /// Returns whether `stream` has each row at most once per step, because it keeps the key of an aggregate.
    pub(super) fn is_consolidated(&self, stream: &Stream) -> bool {
        let Producer::Reduce(index) = stream.producer else { return false };
        let keeps_key =
            |reduce: &PendingReduce| (0..reduce.group_key.len()).all(|column| stream.mfp.projection.contains(&column));
        self.pending_reduces[index].as_ref().is_some_and(keeps_key)
    }

    /// Adds the node of the pending aggregate at `index`, which applies `output_mfp` to its rows.
    pub(super) fn materialize_reduce(&mut self, index: usize, output_mfp: &Mfp) -> Producer {
        let pending = self.pending_reduces[index].take().expect("a stream is materialized before it is shared");
        let (PendingReduce { input, group_key, aggregates }, is_monotonic) = (pending, self.is_monotonic);
        let create_operator = || Reduce::new(&group_key, &aggregates, output_mfp, is_monotonic);
        // Every instance would create the only group, so an aggregate without keys has no shards.
        if group_key.is_empty() {
            return self.add_node(Keyed::new(create_operator()), [input], 0).producer;
        }
        self.add_keyed_node(|| Ok(create_operator()), [input], 0).expect("creating an aggregate cannot fail").producer
    }
}
