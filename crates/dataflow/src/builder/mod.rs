//! Translation of a plan into an operator graph.
//!
//! Consecutive maps, filters and projections become one [`Mfp`]. One that sits directly on a
//! collection becomes part of the [`Source`], so that it runs before the network.
//!
//! Joins and unions emit updates that cancel or repeat each other. Those are consolidated before
//! they reach another join or several readers. Otherwise each level of a plan would multiply them.

mod demand;
mod fusion;
mod join;

use std::ops::Range;

use tidemark_expr::{ContextValue, LocalId, Mfp, RelationExpr, ScalarExpr};
use tidemark_repr::{CollectionId, SqlError, SqlResult};

use crate::Source;
use crate::graph::{Consumers, Edge, Node, Operator};
use crate::operator::{
    Consolidate, FlatMap, Keyed, KeyedOperator, Reduce, Scale, Sharded, Sharding, TemporalFilter, Threshold, TopK,
    Transform, Values, Window, report_misplaced_mz_now, uses_mz_now,
};
use crate::result::Repetition;

#[derive(Clone, Copy)]
enum Producer {
    /// A collection that is not a source yet, because its `Mfp` may still grow.
    Collection(CollectionId),
    Input(usize),
    Node(usize),
}

/// The rows of `producer`, transformed by an `mfp` that has no node yet.
#[derive(Clone)]
struct Stream {
    producer: Producer,
    mfp: Mfp,
    /// Set if updates of `producer` that agree in this many leading columns are a retraction and the insertion after it.
    key_arity: Option<usize>,
}

impl Stream {
    fn new(producer: Producer, arity: usize) -> Self {
        let mfp = Mfp::new(arity);
        Self { producer, mfp, key_arity: None }
    }

    fn get_arity(&self) -> usize {
        self.mfp.get_output_arity()
    }

    /// Returns a stream, and the projection of its columns that gives this one. Reading through that needs no node.
    fn split_projection(self) -> (Self, Mfp) {
        let Mfp { predicates, projection, input_arity, .. } = &self.mfp;
        let is_projection = predicates.is_empty() && projection.iter().all(|column| column < input_arity);
        if is_projection && !matches!(self.producer, Producer::Collection(_)) {
            return (
                Self::new(self.producer, *input_arity),
                Mfp::new(*input_arity).project(projection.iter().copied()),
            );
        }
        let arity = self.get_arity();
        (self, Mfp::new(arity))
    }

    fn transform_rows(self, extend_mfp: impl FnOnce(Mfp) -> Mfp) -> Self {
        let mfp = extend_mfp(self.mfp);
        Self { mfp, ..self }
    }
}

/// A graph under construction.
#[derive(Default)]
pub(crate) struct GraphBuilder {
    pub sources: Vec<Source>,
    pub inputs: Vec<Consumers>,
    pub nodes: Vec<Node>,
    pub result_repetition: Repetition,
    pub fused_result_columns: Vec<Range<usize>>,
    /// For each node, whether it can emit many more updates than net changes.
    is_redundant: Vec<bool>,
    /// The enclosing `Let` bindings, innermost last.
    bindings: Vec<(LocalId, Stream)>,
    /// Whether the graph runs once, on insertions only.
    is_monotonic: bool,
    sharding: Option<Sharding>,
}

impl GraphBuilder {
    /// Builds the graph of a whole plan.
    pub fn build_plan(plan: &RelationExpr, sharding: Option<Sharding>) -> SqlResult<Self> {
        let mut builder = Self { sharding, ..Self::default() };
        let stream = builder.add_plan(plan)?;
        builder.connect_result(stream);
        Ok(builder)
    }

    /// Builds the graph of the root operator of `plan`, with one input per direct input.
    pub fn build_root_operator(plan: &RelationExpr, input_count: usize, is_monotonic: bool) -> SqlResult<Self> {
        let children = plan.list_inputs();
        if children.len() != input_count {
            return Err(SqlError::internal(format!(
                "the operator has {} inputs, but input_count is {input_count}",
                children.len()
            )));
        }
        let mut builder = Self {
            inputs: children.iter().map(|child| Consumers::new(child.get_arity())).collect(),
            is_monotonic,
            ..Self::default()
        };
        let inputs =
            (children.iter().enumerate()).map(|(index, child)| Stream::new(Producer::Input(index), child.get_arity()));
        let stream = builder.add_operator(plan, inputs.collect())?;
        builder.connect_result(stream);
        Ok(builder)
    }

    fn add_plan(&mut self, plan: &RelationExpr) -> SqlResult<Stream> {
        check_determinism(plan)?;
        match plan {
            RelationExpr::Get { collection, arity, padding } => {
                Ok(Stream::new(Producer::Collection(*collection), *arity)
                    .transform_rows(|mfp| mfp.with_padding(padding.clone())))
            }
            RelationExpr::Let { id, value, body } => {
                let value = self.add_plan(value)?;
                let value = self.consolidate_if_redundant(value);
                let arity = value.get_arity();
                let shared = Stream::new(self.materialize_stream(value), arity);
                self.bindings.push((*id, shared));
                let body = self.add_plan(body);
                self.bindings.pop();
                body
            }
            RelationExpr::LocalGet { id, .. } => (self.bindings.iter())
                .rfind(|(bound_id, _)| bound_id == id)
                .map(|(_, stream)| stream.clone())
                .ok_or_else(|| SqlError::internal(format!("{id:?} is not bound"))),
            RelationExpr::System { name, .. } => Err(SqlError::unsupported(format_args!(
                "the system relation {name} in a materialized view or subscription"
            ))),
            RelationExpr::Recursive { .. } => {
                Err(SqlError::unsupported("WITH RECURSIVE in a materialized view or subscription"))
            }
            RelationExpr::Filter { input, predicates } => match &**input {
                RelationExpr::Join { inputs, equivalences } => {
                    check_determinism(input)?;
                    let inputs = self.add_plans(inputs)?;
                    self.add_inner_join(inputs, equivalences, predicates)
                }
                _ => {
                    let input = self.add_plan(input)?;
                    self.add_filter(input, predicates)
                }
            },
            _ => {
                let inputs = self.add_plans(plan.list_inputs())?;
                self.add_operator(plan, inputs)
            }
        }
    }

    fn add_plans<'a>(&mut self, plans: impl IntoIterator<Item = &'a RelationExpr>) -> SqlResult<Vec<Stream>> {
        plans.into_iter().map(|plan| self.add_plan(plan)).collect()
    }

    /// Adds the root operator of `plan` over `inputs`, which has one stream per direct input.
    fn add_operator(&mut self, plan: &RelationExpr, mut inputs: Vec<Stream>) -> SqlResult<Stream> {
        let (arity, is_monotonic) = (plan.get_arity(), self.is_monotonic);
        Ok(match plan {
            RelationExpr::Values { rows, .. } => self.add_node(Values::new(rows), inputs, arity),
            RelationExpr::Map { expressions, .. } => {
                (inputs.remove(0)).transform_rows(|mfp| mfp.map(expressions.iter().cloned()))
            }
            RelationExpr::Project { columns, .. } => {
                (inputs.remove(0)).transform_rows(|mfp| mfp.project(columns.iter().copied()))
            }
            RelationExpr::Filter { predicates, .. } => self.add_filter(inputs.remove(0), predicates)?,
            RelationExpr::FlatMap { function, arguments, with_ordinality, .. } => {
                let operator = FlatMap::new(inputs[0].get_arity(), function, arguments, *with_ordinality);
                self.add_node(operator, inputs, arity)
            }
            RelationExpr::Join { equivalences, .. } => self.add_inner_join(inputs, equivalences, &[])?,
            RelationExpr::BinaryJoin { kind, keys, residual, .. } => {
                let sides = [inputs.remove(0), inputs.remove(0)];
                self.add_binary_join(*kind, sides, keys, residual)?
            }
            RelationExpr::Reduce { group_key, aggregates, .. } => {
                let stream =
                    self.add_keyed_node(|| Ok(Reduce::new(group_key, aggregates, is_monotonic)), inputs, arity)?;
                Stream { key_arity: Some(group_key.len()), ..stream }
            }
            RelationExpr::Distinct { .. } | RelationExpr::Threshold { .. } => {
                let max_multiplicity = if matches!(plan, RelationExpr::Distinct { .. }) { 1 } else { i64::MAX };
                let stream = self.add_keyed_node(|| Ok(Threshold::new(arity, max_multiplicity)), inputs, arity)?;
                Stream { key_arity: Some(arity), ..stream }
            }
            RelationExpr::TopK { group_key, order, limit, offset, .. } => {
                let create_operator = || TopK::new(arity, group_key, order, limit, offset, is_monotonic);
                Stream { key_arity: Some(arity), ..self.add_keyed_node(create_operator, inputs, arity)? }
            }
            RelationExpr::Window { partition_key, order, peer_order, functions, .. } => {
                let input_arity = inputs[0].get_arity();
                let functions =
                    functions.iter().map(tidemark_expr::WindowExpr::resolve_frame).collect::<SqlResult<Vec<_>>>()?;
                self.add_keyed_node(
                    || Ok(Window::new(input_arity, partition_key, order, peer_order, &functions)),
                    inputs,
                    arity,
                )?
            }
            RelationExpr::Union { .. } => self.add_node(Scale { factor: 1 }, inputs, arity),
            RelationExpr::Barrier { .. } => inputs.remove(0),
            RelationExpr::Negate { .. } => self.add_node(Scale { factor: -1 }, inputs, arity),
            RelationExpr::Get { .. }
            | RelationExpr::System { .. }
            | RelationExpr::Let { .. }
            | RelationExpr::LocalGet { .. }
            | RelationExpr::Recursive { .. } => {
                return Err(SqlError::internal("a leaf or a binding is not an operator"));
            }
        })
    }

    fn add_filter(&mut self, input: Stream, predicates: &[ScalarExpr]) -> SqlResult<Stream> {
        let mut conjuncts = Vec::new();
        for predicate in predicates {
            predicate.clone().split_conjuncts(&mut conjuncts);
        }
        let (temporal, ordinary): (Vec<_>, Vec<_>) = conjuncts.into_iter().partition(uses_mz_now);
        if temporal.is_empty() {
            return Ok(input.transform_rows(|mfp| mfp.filter(ordinary)));
        }
        // A row fails only while the temporal predicates accept it, so the temporal filter raises its error.
        let (fallible, infallible): (Vec<_>, Vec<_>) = ordinary.into_iter().partition(ScalarExpr::can_fail);
        let deferred = fallible.iter().map(|predicate| ScalarExpr::TrueOnError(Box::new(predicate.clone())));
        let filtered = input.transform_rows(|mfp| mfp.filter(infallible).filter(deferred));
        let arity = filtered.get_arity();
        Ok(self.add_node(TemporalFilter::new(&temporal, fallible)?, [filtered], arity))
    }

    fn add_node(
        &mut self,
        operator: impl Operator + 'static,
        inputs: impl IntoIterator<Item = Stream>,
        arity: usize,
    ) -> Stream {
        // The nodes of the inputs come first, which keeps the order topological.
        let producers: Vec<Producer> = (inputs.into_iter()).map(|input| self.materialize_stream(input)).collect();
        let has_redundant_input = producers.iter().any(|producer| self.is_producer_redundant(*producer));
        self.is_redundant.push(operator.has_redundant_output(has_redundant_input));
        let node_index = self.nodes.len();
        for (port, producer) in producers.into_iter().enumerate() {
            self.add_edge(producer, Edge::Node { node_index, port });
        }
        self.nodes.push(Node { operator: Box::new(operator), consumers: Consumers::new(arity) });
        Stream::new(Producer::Node(node_index), arity)
    }

    fn add_keyed_node<O: KeyedOperator>(
        &mut self,
        create_operator: impl Fn() -> SqlResult<O>,
        inputs: impl IntoIterator<Item = Stream>,
        arity: usize,
    ) -> SqlResult<Stream> {
        let (inputs, projections): (Vec<_>, Vec<_>) = inputs.into_iter().map(Stream::split_projection).unzip();
        let keyed = Keyed::new(create_operator()?, projections);
        // Without a key, one shard would get all rows, and every instance of an aggregate would create the only group.
        let Some(Sharding { shard_count, executor }) = self.sharding.filter(|_| keyed.get_key_arity() > 0) else {
            return Ok(self.add_node(keyed, inputs, arity));
        };
        let shard_operators = (0..shard_count).map(|_| create_operator()).collect::<SqlResult<_>>()?;
        Ok(self.add_node(Sharded::new(keyed, shard_operators, executor), inputs, arity))
    }

    fn is_producer_redundant(&self, producer: Producer) -> bool {
        matches!(producer, Producer::Node(index) if self.is_redundant[index])
    }

    fn consolidate_if_redundant(&mut self, stream: Stream) -> Stream {
        if !self.is_producer_redundant(stream.producer) {
            return stream;
        }
        let arity = stream.get_arity();
        self.add_node(Consolidate::default(), [stream], arity)
    }

    /// Returns the source or node whose rows are exactly those of `stream`.
    fn materialize_stream(&mut self, stream: Stream) -> Producer {
        let (arity, Stream { producer, mfp, .. }) = (stream.get_arity(), stream);
        match producer {
            Producer::Collection(collection) => {
                let source = Source { collection, mfp };
                let index = self.sources.iter().position(|known| *known == source);
                Producer::Input(index.unwrap_or_else(|| {
                    self.sources.push(source);
                    self.inputs.push(Consumers::new(arity));
                    self.inputs.len() - 1
                }))
            }
            _ if mfp.is_identity() => producer,
            _ => {
                let input = Stream::new(producer, mfp.input_arity);
                self.add_node(Transform::new(mfp), [input], arity).producer
            }
        }
    }

    fn connect_result(&mut self, stream: Stream) {
        if stream.key_arity.is_some_and(|arity| (0..arity).all(|column| stream.mfp.projection.contains(&column))) {
            self.result_repetition = Repetition::Adjacent;
        }
        let producer = self.materialize_stream(stream);
        self.add_edge(producer, Edge::Result);
        if let Producer::Node(root_index) = producer {
            self.fuse_copied_columns(root_index);
        }
        self.propagate_demand();
    }

    fn add_edge(&mut self, producer: Producer, edge: Edge) {
        match producer {
            Producer::Input(index) => self.inputs[index].edges.push(edge),
            Producer::Node(index) => self.nodes[index].consumers.edges.push(edge),
            Producer::Collection(_) => {
                unreachable!("materialize_stream returns an input or a node")
            }
        }
    }
}

/// Refuses an operator whose result is not a function of its inputs and the timestamp.
fn check_determinism(plan: &RelationExpr) -> SqlResult<()> {
    let allows_mz_now =
        matches!(plan, RelationExpr::Filter { .. } | RelationExpr::Join { .. } | RelationExpr::BinaryJoin { .. });
    let mut result = Ok(());
    for scalar in plan.list_scalars() {
        scalar.visit(&mut |expression| {
            let construct = match expression {
                ScalarExpr::Context(ContextValue::MzNow) if allows_mz_now => return,
                ScalarExpr::Context(ContextValue::MzNow) => {
                    return result = Err(report_misplaced_mz_now());
                }
                ScalarExpr::Context(ContextValue::Now | ContextValue::StatementTimestamp) => {
                    let construct = "now() in a materialized view or subscription";
                    let hint = "Compare mz_now() with a column in the WHERE clause instead.";
                    return result = Err(SqlError::unsupported(construct).with_hint(hint));
                }
                ScalarExpr::Context(_) => "a session value".to_owned(),
                ScalarExpr::Parameter(_) => "a parameter".to_owned(),
                ScalarExpr::Call { function, .. } if function.is_volatile() => {
                    format!("the volatile function {function}")
                }
                _ => return,
            };
            result = Err(SqlError::unsupported(format_args!("{construct} in a materialized view or subscription")));
        });
    }
    result
}
