//! The queries as plans of this crate.

use tidemark_dataflow::Dataflow;
use tidemark_expr::ScalarExpr::{self, Column};
use tidemark_expr::{AggregateExpr, AggregateKind, ColumnOrder, RelationExpr};
use tidemark_repr::{CollectionId, RowBatch, ScalarType, UpdateBatch};

use crate::{Engine, Query};

fn build_reduce(input: RelationExpr, key_column: usize, kinds: [AggregateKind; 2]) -> RelationExpr {
    let build_aggregate = |kind: AggregateKind| AggregateExpr {
        function: kind.into(),
        arguments: if kind == AggregateKind::Count { vec![] } else { vec![Column(1)] },
        is_distinct: false,
        filter: None,
    };
    let aggregates = kinds.map(build_aggregate).to_vec();
    RelationExpr::Reduce { input: Box::new(input), group_key: vec![Column(key_column)], aggregates }
}

fn build_plan(query: Query) -> RelationExpr {
    let [facts, dimension] = [0, 1].map(|id| RelationExpr::new_get(CollectionId(id), 2));
    let sum_and_count = [AggregateKind::Sum(ScalarType::Int8), AggregateKind::Count];
    match query {
        Query::SumCount => build_reduce(facts, 0, sum_and_count),
        Query::MinMax => build_reduce(facts, 0, [AggregateKind::Min, AggregateKind::Max]),
        Query::JoinSum => {
            let join =
                RelationExpr::Join { inputs: vec![facts, dimension], equivalences: vec![vec![Column(0), Column(2)]] };
            build_reduce(join, 3, sum_and_count)
        }
        Query::TopK(limit) => RelationExpr::TopK {
            input: Box::new(facts),
            group_key: vec![0],
            order: vec![ColumnOrder { column: 1, descending: true, nulls_first: false }],
            limit: Some(ScalarExpr::new_literal(limit)),
            offset: None,
        },
    }
}

pub fn create_engine(query: Query, dimension: &RowBatch) -> Engine {
    let mut dataflow = Dataflow::new(&build_plan(query)).expect("the plan is valid");
    if query == Query::JoinSum {
        dataflow.push(1, &UpdateBatch::new(0, dimension.clone())).expect("there is no limit");
    }
    Box::new(move |timestamp, rows| {
        dataflow.push(0, &UpdateBatch::new(timestamp, rows.clone())).expect("there is no limit");
        dataflow.step(timestamp).expect("there is no limit").rows
    })
}
