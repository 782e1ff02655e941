//! Splits an optimized plan into stages at its changes of key.
//!
//! Every partition of a stage runs the same operators, and selects its rows with a filter on the hash of a key at each
//! of its inputs. The worker that holds the input applies that filter, so an exchange is an ordinary update stream, and
//! a table or a view can be read by any key without a stage of its own.
//!
//! **Invariant:** the partitions of the output together have exactly the rows of the original plan, also while it has
//! errors, and each of them has exactly its errors. A stream can therefore change between any two plans of a view. It
//! holds because a stage ends only where the original dataflow materializes its rows, a filter on a hash raises no
//! error, and a stream delivers the errors of its source to every consumer.

mod grouping;
mod join;
mod source;

use std::collections::{BTreeMap, BTreeSet};

use tidemark_catalog::{Catalog, HotKeys, Item, PhysicalPlan, StagePlan};
use tidemark_expr::{LocalId, RelationExpr, RouteId, ScalarExpr};
use tidemark_repr::{CollectionId, planted};

use super::growth::{CopyBudget, measure_plan_height};
use super::{can_operator_fail, optimize_dataflow};
use crate::limits::MAX_PLAN_DEPTH;

/// Each exchange costs every cut a hop, and a message for each pair of partitions. A plan with more is not split.
const MAX_EXCHANGE_COUNT: usize = 64;
/// The most nodes, about 32 MB, that planning one view copies or visits for keys. That is several times the largest
/// stages that the coordinator stores. A plan that needs more is not split.
const MAX_PLANNED_NODE_COUNT: usize = 500_000;

/// For each part of a key, the columns that have its value.
type KeyColumns = Vec<BTreeSet<usize>>;

/// Where the rows of a [`Fragment`] are.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Distribution {
    /// The plan handles each row of its inputs by itself, so a consumer can select the rows by any key.
    Source,
    /// Each row is in one partition.
    Split,
    /// All rows are in one partition.
    Single,
}

/// The part of a stage that has been planned so far.
#[derive(Clone)]
struct Fragment {
    plan: RelationExpr,
    distribution: Distribution,
    /// The key whose hash determines the partition of a row. That of a source is the cheapest one to select by.
    key: Option<KeyColumns>,
    /// Whether `plan` can raise an error, which only the partition of the failing row then has.
    can_fail: bool,
    /// Whether every partition can afford to have all rows.
    is_small: bool,
}

impl Fragment {
    /// Returns the position in `expressions` of each part of the key, if they contain the key.
    fn find_key_positions(&self, expressions: &[ScalarExpr]) -> Option<Vec<usize>> {
        let find_position = |columns: &BTreeSet<usize>| {
            expressions.iter().position(|part| part.as_column().is_some_and(|column| columns.contains(&column)))
        };
        self.key.as_ref().filter(|key| !key.is_empty())?.iter().map(find_position).collect()
    }

    fn find_key_columns(&self) -> Option<Vec<usize>> {
        self.key.as_ref()?.iter().map(|columns| columns.first().copied()).collect()
    }
}

fn build_key(columns: impl IntoIterator<Item = usize>) -> Option<KeyColumns> {
    Some(columns.into_iter().map(|column| BTreeSet::from([column])).collect())
}

fn to_expressions(columns: impl IntoIterator<Item = usize>) -> Vec<ScalarExpr> {
    columns.into_iter().map(ScalarExpr::Column).collect()
}

/// Returns the root operator of `plan` over `inputs`.
fn replace_inputs(plan: &RelationExpr, inputs: impl IntoIterator<Item = RelationExpr>) -> RelationExpr {
    let mut operator = plan.clone();
    operator.list_inputs_mut().into_iter().zip(inputs).for_each(|(slot, input)| *slot = input);
    operator
}

struct Planner<'a> {
    catalog: &'a Catalog,
    hot_keys: &'a HotKeys,
    /// Whether the plan reads a partitioned table. Its unpartitioned tables then count as small.
    has_partitioned_table: bool,
    exchanges: Vec<StagePlan>,
    /// The columns by which exchanges are split.
    exchange_keys: BTreeMap<CollectionId, Vec<usize>>,
    bindings: BTreeMap<LocalId, Fragment>,
    route_count: u32,
    budget: CopyBudget,
}

/// Returns the stages of the materialized view `item`, or `None` if it must stay on one worker.
pub fn plan_stages(catalog: &Catalog, item: &Item, hot_keys: &HotKeys) -> Option<PhysicalPlan> {
    let plan = optimize_dataflow(item.as_materialized_view()?.plan.clone(), catalog);
    let is_partitioned = |id| catalog.get_item(id).is_some_and(|input| input.get_partition_count() > 1);
    let mut planner = Planner {
        catalog,
        hot_keys,
        has_partitioned_table: plan.list_collections().into_iter().any(is_partitioned),
        exchanges: Vec::new(),
        exchange_keys: BTreeMap::new(),
        bindings: BTreeMap::new(),
        route_count: 0,
        budget: CopyBudget::new(MAX_PLANNED_NODE_COUNT),
    };
    planner.budget.charge_plan(&plan)?;
    let result = planner.plan_fragment(&plan)?;
    let output = planner.plan_output(result, item)?;
    let columns = output.find_key_columns();
    let output = StagePlan { relation: output.plan, is_split: output.distribution == Distribution::Split };
    let has_split_stage = planner.exchanges.iter().chain([&output]).any(|stage| stage.is_split);
    has_split_stage.then(|| PhysicalPlan { exchanges: planner.exchanges, output, columns, hot_keys: hot_keys.clone() })
}

impl Planner<'_> {
    /// Returns the last stage, given the `result` of the last operator.
    fn plan_output(&mut self, result: Fragment, item: &Item) -> Option<Fragment> {
        // Retained history is archived for the whole view.
        if item.get_retain_history_ms() > 0 || result.distribution == Distribution::Single {
            return self.gather_rows(result);
        }
        if !result.can_fail || planted::is_active("partition-local-errors") {
            return self.split_rows(result);
        }
        let source = self.add_exchange(result)?;
        match item.get_key_columns() {
            [] => self.split_rows(source),
            columns => Some(Fragment {
                plan: self.select_range(source.plan, &to_expressions(columns.iter().copied()), None)?,
                distribution: Distribution::Split,
                key: build_key(columns.iter().copied()),
                ..source
            }),
        }
    }

    fn plan_fragment(&mut self, plan: &RelationExpr) -> Option<Fragment> {
        use RelationExpr::*;
        let mut fragment = match plan {
            Values { .. } | Get { .. } => self.plan_leaf(plan),
            Let { id, value, body } => {
                self.plan_binding(*id, value)?;
                self.plan_fragment(body)?
            }
            LocalGet { id, .. } => {
                let value = self.bindings.get(id)?;
                self.budget.charge_plan(&value.plan)?;
                value.clone()
            }
            Map { input, .. }
            | Filter { input, .. }
            | Project { input, .. }
            | FlatMap { input, .. }
            | Barrier { input, .. } => {
                let input = self.plan_fragment(input)?;
                self.plan_row_operator(plan, input)?
            }
            Union { .. } | Negate { .. } => self.plan_union(plan)?,
            BinaryJoin { left, right, .. } => {
                let sides = [self.plan_fragment(left)?, self.plan_fragment(right)?];
                self.plan_join(plan, sides)?
            }
            Reduce { input, .. }
            | Distinct { input }
            | Threshold { input }
            | TopK { input, .. }
            | Window { input, .. } => {
                let input = self.plan_fragment(input)?;
                return self.plan_grouping(plan, input);
            }
            System { .. } | Recursive { .. } | Join { .. } => return None,
        };
        fragment.can_fail |= can_operator_fail(plan, self.catalog);
        Some(fragment)
    }

    fn plan_leaf(&self, leaf: &RelationExpr) -> Fragment {
        let is_small = match leaf {
            RelationExpr::Get { collection, .. } => {
                let table = self.catalog.get_item(*collection).and_then(|item| item.as_table());
                self.has_partitioned_table && table.is_some_and(|table| table.partition_count.is_none())
            }
            _ => true,
        };
        let key = build_key(self.list_leaf_key(leaf));
        Fragment { plan: leaf.clone(), distribution: Distribution::Source, key, can_fail: false, is_small }
    }

    /// Returns the columns by which `leaf` is stored, or else all its columns.
    fn list_leaf_key(&self, leaf: &RelationExpr) -> Vec<usize> {
        let stored_key = match leaf {
            RelationExpr::Get { collection, .. } => match self.catalog.get_item(*collection) {
                Some(item) => {
                    let table = item.as_table().filter(|table| table.partition_count.is_some());
                    table.map_or(item.get_key_columns(), |table| &table.partition_columns)
                }
                None => self.exchange_keys.get(collection).map_or(&[][..], Vec::as_slice),
            },
            _ => &[],
        };
        let is_read = !stored_key.is_empty() && stored_key.iter().all(|column| *column < leaf.get_arity());
        if is_read { stored_key.to_vec() } else { (0..leaf.get_arity()).collect() }
    }

    /// A binding is copied to its readers if that neither hides an error nor multiplies the size or the height of the plan.
    fn plan_binding(&mut self, id: LocalId, value: &RelationExpr) -> Option<()> {
        let mut value = self.plan_fragment(value)?;
        let has_union = source::contains_operator(&value.plan, |plan| matches!(plan, RelationExpr::Union { .. }));
        let is_too_high = measure_plan_height(&value.plan) > MAX_PLAN_DEPTH;
        if value.distribution != Distribution::Source || value.can_fail || has_union || is_too_high {
            value = self.add_exchange(value)?;
        }
        self.bindings.insert(id, value);
        Some(())
    }

    fn plan_row_operator(&mut self, operator: &RelationExpr, mut input: Fragment) -> Option<Fragment> {
        match operator {
            RelationExpr::FlatMap { .. } => input = Fragment { is_small: false, ..self.split_rows(input)? },
            RelationExpr::Project { columns, .. } => {
                for part in input.key.iter_mut().flatten() {
                    *part = (0..columns.len()).filter(|output| part.contains(&columns[*output])).collect();
                }
            }
            _ => {}
        }
        Some(Fragment { plan: replace_inputs(operator, [input.plan]), ..input })
    }

    /// Returns a source, so that no exchange has to store negative multiplicities.
    fn plan_union(&mut self, operator: &RelationExpr) -> Option<Fragment> {
        let mut inputs = Vec::new();
        for input in operator.list_inputs() {
            let input = self.plan_fragment(input)?;
            inputs.push(self.convert_to_source(input)?);
        }
        Some(Fragment {
            distribution: Distribution::Source,
            key: None,
            can_fail: inputs.iter().any(|input| input.can_fail),
            is_small: inputs.iter().all(|input| input.is_small),
            plan: replace_inputs(operator, inputs.into_iter().map(|input| input.plan)),
        })
    }

    /// Ends the stage of `fragment`, and returns the source that reads it.
    fn add_exchange(&mut self, fragment: Fragment) -> Option<Fragment> {
        if self.exchanges.len() == MAX_EXCHANGE_COUNT {
            return None;
        }
        let (fragment, id) = (self.split_rows(fragment)?, PhysicalPlan::get_exchange_id(self.exchanges.len() as u16));
        self.exchange_keys.extend(fragment.find_key_columns().map(|columns| (id, columns)));
        let leaf = self.plan_leaf(&RelationExpr::new_get(id, fragment.plan.get_arity()));
        self.exchanges
            .push(StagePlan { relation: fragment.plan, is_split: fragment.distribution == Distribution::Split });
        Some(Fragment { is_small: fragment.is_small, ..leaf })
    }

    fn convert_to_source(&mut self, fragment: Fragment) -> Option<Fragment> {
        if fragment.distribution == Distribution::Source { Some(fragment) } else { self.add_exchange(fragment) }
    }

    /// Splits a source by its cheapest key.
    fn split_rows(&self, fragment: Fragment) -> Option<Fragment> {
        if fragment.distribution != Distribution::Source {
            return Some(fragment);
        }
        Some(Fragment { plan: self.select_share(fragment.plan)?, distribution: Distribution::Split, ..fragment })
    }

    /// Brings all rows of `fragment` into one partition.
    fn gather_rows(&mut self, mut fragment: Fragment) -> Option<Fragment> {
        if fragment.distribution == Distribution::Split {
            fragment = self.add_exchange(fragment)?;
        }
        Some(Fragment { distribution: Distribution::Single, key: None, ..fragment })
    }

    /// Returns the next route with its hot keys. Every keyed input takes one, so the numbers do not depend on those keys.
    fn allocate_route(&mut self) -> (RouteId, BTreeSet<u16>) {
        self.route_count += 1;
        let route = RouteId(self.route_count);
        (route, self.hot_keys.get(&route).cloned().unwrap_or_default())
    }
}
