//! Evaluation of window functions over consecutive rows of one window partition.

use std::ops::Range;

use tidemark_expr::{
    Accumulator, AggregateExpr, AggregateFunction, AggregateKind, ColumnOrder, FloatColumn, FloatSequence,
    FloatStatistic, FrameBound, ScalarExpr, SortDirection, WindowExpr, WindowFrame,
};
use tidemark_repr::work::charge_rows;
use tidemark_repr::{Arena, Datum, Diff, Row, RowPacker, SqlResult};

use crate::graph::{Output, charge_row};
use crate::state::split_sort_entry;

/// Returns the greatest distance from the current row at which `function` reads a row, or `None`
/// if the distance is not bounded by a constant.
pub(super) fn find_reach(function: &WindowExpr) -> Option<usize> {
    let convert_offset = |offset: i64| u16::try_from(offset.unsigned_abs()).ok().map(usize::from);
    match function {
        WindowExpr::RowNumber | WindowExpr::Position | WindowExpr::Rank | WindowExpr::DenseRank => None,
        WindowExpr::VariableFrame { .. } => None,
        WindowExpr::Shift { offset, .. } => convert_offset(offset.as_literal()?.as_int()?),
        WindowExpr::FirstValue(_, frame) | WindowExpr::LastValue(_, frame) | WindowExpr::Aggregate(_, frame) => {
            match (frame.start, frame.end) {
                (FrameBound::Rows(start), FrameBound::Rows(end)) => {
                    Some(convert_offset(start)?.max(convert_offset(end)?))
                }
                _ => None,
            }
        }
    }
}

struct InputRow<'a> {
    columns: Vec<Datum<'a>>,
    /// The indexes of the rows with the same sort key.
    peers: Range<usize>,
    dense_rank: usize,
}

/// The functions of one window.
pub(super) struct WindowFunctions {
    pub functions: Vec<WindowExpr>,
    /// Rows that are equal in these columns are peers.
    pub order: Vec<ColumnOrder>,
}

impl WindowFunctions {
    /// Returns each row of the sorted `entries` followed by the values of the functions, or its error.
    pub fn evaluate_rows(&self, entries: &[&[u8]], output: &Output) -> SqlResult<Vec<SqlResult<Row>>> {
        let rows = decode_rows(entries, &self.order);
        let argument_arena = Arena::new();
        let evaluators = self.functions.iter().map(|function| Evaluator::new(function, &rows, &argument_arena, output));
        let mut evaluators = evaluators.collect::<SqlResult<Vec<_>>>()?;
        let mut packer = RowPacker::new();
        let mut arena = Arena::new();
        let mut results = Vec::with_capacity(entries.len());
        let mut result_bytes = 0;
        for (index, entry) in entries.iter().enumerate() {
            arena.reset();
            packer.clear();
            packer.push_row(split_sort_entry(entry).1);
            let mut status = Ok(());
            for evaluator in &mut evaluators {
                status = status.and_then(|()| packer.try_extend([evaluator.evaluate_row(index, &arena)?]));
                // An aggregate can have copied the whole partition.
                output.check_limits(0)?;
            }
            charge_row(packer.as_row());
            result_bytes += packer.as_row().as_bytes().len();
            output.check_limits(result_bytes)?;
            results.push(status.map(|()| packer.finish()));
        }
        Ok(results)
    }
}

fn decode_rows<'a>(entries: &[&'a [u8]], order: &[ColumnOrder]) -> Vec<InputRow<'a>> {
    let decode_row = |entry: &&'a [u8]| {
        let row = split_sort_entry(entry).1;
        charge_row(row);
        InputRow { columns: row.unpack(), peers: 0..0, dense_rank: 0 }
    };
    let are_peers = |left: &InputRow, right: &InputRow| {
        order.iter().all(|item| left.columns[item.column] == right.columns[item.column])
    };
    let mut rows: Vec<_> = entries.iter().map(decode_row).collect();
    let mut peers = 0..0;
    for (group_index, peer_rows) in rows.chunk_by_mut(are_peers).enumerate() {
        peers = peers.end..peers.end + peer_rows.len();
        for row in peer_rows {
            row.peers = peers.clone();
            row.dense_rank = group_index + 1;
        }
    }
    rows
}

/// Returns the indexes of the `frame` of the row at `index`. Both ends never decrease with `index`.
fn find_frame(frame: &WindowFrame, rows: &[InputRow], index: usize) -> Range<usize> {
    let add_offset = |base: usize, offset: i64| (base.saturating_add_signed(offset as isize)).min(rows.len());
    let start = match frame.start {
        FrameBound::Unbounded => 0,
        FrameBound::Peers => rows[index].peers.start,
        FrameBound::Rows(offset) => add_offset(index, offset),
    };
    let end = match frame.end {
        FrameBound::Unbounded => rows.len(),
        FrameBound::Peers => rows[index].peers.end,
        FrameBound::Rows(offset) => add_offset(index + 1, offset),
    };
    start..end.max(start)
}

/// Returns the state of `statistic` after the `frame` of each row. As in PostgreSQL, it restarts when the frame's start moves.
fn aggregate_floats(
    statistic: FloatStatistic,
    arguments: &[SqlResult<Option<Vec<Datum<'_>>>>],
    frame: &WindowFrame,
    rows: &[InputRow],
    output: &Output,
) -> SqlResult<Vec<FloatSequence>> {
    let (mut values, mut value_offsets) = (Vec::new(), vec![0]);
    for row_arguments in arguments {
        if let Ok(Some(row_arguments)) = row_arguments
            && let Datum::Float(value) = row_arguments[0]
        {
            values.push(value);
        }
        value_offsets.push(values.len());
    }
    let frames = (0..rows.len()).map(|index| find_frame(frame, rows, index));
    let frames = Vec::from_iter(frames.map(|frame| value_offsets[frame.start]..value_offsets[frame.end]));
    let runs = Vec::from_iter(frames.chunk_by(|left, right| left.start == right.start));
    let (column, mut sequences) = (FloatColumn::new(statistic, values), Vec::with_capacity(rows.len()));
    for runs in runs.chunks(FloatColumn::LANE_COUNT) {
        output.check_limits(0)?;
        let first_frames = Vec::from_iter(runs.iter().map(|run| run[0].clone()));
        for (run, mut sequence) in runs.iter().zip(column.aggregate_frames(&first_frames)) {
            sequences.push(sequence);
            for pair in run.windows(2) {
                column.push_range(&mut sequence, pair[0].end..pair[1].end);
                sequences.push(sequence);
            }
        }
    }
    Ok(sequences)
}

/// Returns the positions of the arguments of `aggregate` in `columns`, to which it appends computed ones.
/// Returns `None` if the aggregate's filter rejects the row.
fn append_arguments<'a>(
    aggregate: &'a AggregateExpr,
    columns: &mut Vec<Datum<'a>>,
    arena: &'a Arena,
) -> SqlResult<Option<Range<usize>>> {
    if let Some(filter) = &aggregate.filter
        && !filter.evaluate_predicate(columns, arena)?
    {
        return Ok(None);
    }
    if let [ScalarExpr::Column(column)] = aggregate.arguments[..] {
        return Ok(Some(column..column + 1));
    }
    let start = columns.len();
    for argument in &aggregate.arguments {
        columns.push(argument.evaluate(columns, arena)?);
    }
    Ok(Some(start..columns.len()))
}

/// An aggregate over a frame that moves forward. Each row is added once and retracted once.
struct SlidingAggregate<'a> {
    /// If it collects its inputs, its last sort key is the index of the row.
    function: AggregateFunction,
    /// For each row: its arguments, nothing if the filter rejects it, or its error.
    arguments: Vec<SqlResult<Option<Vec<Datum<'a>>>>>,
    accumulator: Accumulator,
    /// Replaces `accumulator` for a sequential aggregate: the state after the frame of each row.
    sequences: Option<Vec<FloatSequence>>,
    frame: Range<usize>,
    /// The result for `frame`, as a row of one column.
    result: Option<SqlResult<Row>>,
}

impl<'a> SlidingAggregate<'a> {
    fn new(
        aggregate: &'a AggregateExpr,
        frame: &WindowFrame,
        rows: &[InputRow<'a>],
        arena: &'a Arena,
        output: &Output,
    ) -> SqlResult<Self> {
        let (mut function, is_ordered) = (aggregate.function.clone(), aggregate.follows_input_order());
        function.order.extend(is_ordered.then_some(SortDirection { descending: false, nulls_first: false }));
        let evaluate_arguments = |(row, index): (&InputRow<'a>, i64)| {
            charge_rows(1);
            arena.start_row();
            let mut columns = row.columns.clone();
            let range = append_arguments(aggregate, &mut columns, arena)?;
            let sort_key = is_ordered.then_some(Datum::Int(index));
            Ok(range.map(|range| columns.drain(range).chain(sort_key).collect()))
        };
        let arguments = rows.iter().zip(0..).map(|row| output.check_limits(0).map(|()| evaluate_arguments(row)));
        let arguments: Vec<_> = arguments.collect::<SqlResult<_>>()?;
        Ok(Self {
            accumulator: Accumulator::new(&function, aggregate.is_distinct),
            sequences: match function.kind {
                AggregateKind::Sequential(statistic) => {
                    Some(aggregate_floats(statistic, &arguments, frame, rows, output)?)
                }
                _ => None,
            },
            function,
            arguments,
            frame: 0..0,
            result: None,
        })
    }

    fn update_rows(&mut self, indexes: Range<usize>, diff: Diff) {
        for arguments in self.arguments[indexes].iter().flatten().flatten() {
            charge_rows(1);
            self.accumulator.update(arguments, diff);
            self.result = None;
        }
    }

    /// A row whose arguments fail reports that error itself, and is missing from every frame.
    fn evaluate_row(&mut self, index: usize, frame: Range<usize>, arena: &Arena) -> SqlResult<Datum<'_>> {
        self.arguments[index].as_ref().map_err(Clone::clone)?;
        if let Some(sequences) = &self.sequences {
            return sequences[index].compute_result();
        }
        self.update_rows(self.frame.end..frame.end, 1);
        self.update_rows(self.frame.start..frame.start, -1);
        self.frame = frame;
        let result =
            self.result.get_or_insert_with(|| Ok(Row::pack([self.accumulator.finish(&self.function, arena)?])));
        Ok(result.as_ref().map_err(Clone::clone)?.get_datum(0))
    }
}

/// Evaluates one function for rows in increasing order.
struct Evaluator<'a> {
    function: &'a WindowExpr,
    rows: &'a [InputRow<'a>],
    /// Present if `function` is an aggregate.
    sliding_aggregate: Option<SlidingAggregate<'a>>,
}

impl<'a> Evaluator<'a> {
    fn new(
        function: &'a WindowExpr,
        rows: &'a [InputRow<'a>],
        argument_arena: &'a Arena,
        output: &Output,
    ) -> SqlResult<Self> {
        let sliding_aggregate = match function {
            WindowExpr::Aggregate(aggregate, frame) => {
                Some(SlidingAggregate::new(aggregate, frame, rows, argument_arena, output)?)
            }
            _ => None,
        };
        Ok(Self { function, rows, sliding_aggregate })
    }

    fn evaluate_row<'b>(&'b mut self, index: usize, arena: &'b Arena) -> SqlResult<Datum<'b>> {
        let rows = self.rows;
        let evaluate_at = |expression: &'b ScalarExpr, index: Option<usize>| match index {
            Some(index) => expression.evaluate(&rows[index].columns, arena),
            None => Ok(Datum::Null),
        };
        match self.function {
            WindowExpr::RowNumber | WindowExpr::Position => Ok(Datum::Int(index as i64 + 1)),
            WindowExpr::Rank => Ok(Datum::Int(rows[index].peers.start as i64 + 1)),
            WindowExpr::DenseRank => Ok(Datum::Int(rows[index].dense_rank as i64)),
            WindowExpr::Shift { is_lead, value, offset, default } => {
                let Some(offset) = evaluate_at(offset, Some(index))?.as_int() else {
                    return Ok(Datum::Null);
                };
                let distance = if *is_lead { offset } else { offset.saturating_neg() };
                match index.checked_add_signed(distance as isize) {
                    Some(target) if target < rows.len() => evaluate_at(value, Some(target)),
                    _ => evaluate_at(default, Some(index)),
                }
            }
            WindowExpr::FirstValue(value, frame) => evaluate_at(value, find_frame(frame, rows, index).next()),
            WindowExpr::LastValue(value, frame) => evaluate_at(value, find_frame(frame, rows, index).next_back()),
            WindowExpr::Aggregate(_, frame) => self
                .sliding_aggregate
                .as_mut()
                .expect("an aggregate has a state")
                .evaluate_row(index, find_frame(frame, rows, index), arena),
            WindowExpr::VariableFrame { .. } => {
                Err(tidemark_repr::SqlError::internal("a window frame is not resolved"))
            }
        }
    }
}
