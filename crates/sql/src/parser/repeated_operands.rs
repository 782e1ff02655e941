//! Splits `BETWEEN` and `IN` in a stored text into their comparisons, each of which then has its own copy of the operand.

use std::collections::BTreeMap;
use std::ops::Range;

use tidemark_repr::SqlResult;

use super::{Parser, parse_stored};
use crate::ast::{Expr, TextOffset};
use crate::limits::MAX_STATEMENT_BYTES;

/// For the end of the text of an `IN` list, the indexes of the items that have one common type.
pub(crate) type CommonItems = BTreeMap<usize, Vec<usize>>;

/// A `BETWEEN` or an `IN` list whose operand is a string or a row. The ranges are byte ranges of the text.
pub(super) struct RepeatedOperand {
    range: Range<usize>,
    operand: Range<usize>,
    /// The bounds or the items.
    items: Vec<Range<usize>>,
    kind: TestKind,
    is_negated: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum TestKind {
    Between,
    SymmetricBetween,
    InList,
}

impl Parser<'_> {
    /// Returns the byte range of the consumed tokens from `first_index` on.
    pub(super) fn get_consumed_range(&self, first_index: usize) -> Range<usize> {
        self.tokens[first_index].start as usize..self.tokens[self.index - 1].end as usize
    }

    /// Returns the end of the last consumed token.
    pub(super) fn get_consumed_offset(&self) -> TextOffset {
        TextOffset(self.tokens[self.index - 1].end as usize)
    }

    /// Parses a bound or an item with `rule`, and appends its range to `ranges` if repeated operands are collected.
    pub(super) fn parse_compared_item<T>(
        &mut self,
        ranges: &mut Vec<Range<usize>>,
        rule: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<T> {
        let (first_index, item) = (self.index, rule(self)?);
        ranges.extend(self.repeated_operands.is_some().then(|| self.get_consumed_range(first_index)));
        Ok(item)
    }

    /// Records `test`, which has just been parsed, if repeated operands are collected and it has one.
    pub(super) fn record_repeated_operand(
        &mut self,
        test: &Expr,
        operand: Range<usize>,
        items: Vec<Range<usize>>,
        is_negated: bool,
    ) {
        let (kind, syntax) = match test {
            Expr::Between { operand, is_symmetric: false, .. } => (TestKind::Between, operand),
            Expr::Between { operand, is_symmetric: true, .. } => (TestKind::SymmetricBetween, operand),
            Expr::InList { operand, .. } => (TestKind::InList, operand),
            _ => return,
        };
        let range = operand.start..self.get_consumed_offset().0;
        if let (Some(tests), Expr::String(_) | Expr::Row(_)) = (&mut self.repeated_operands, &**syntax) {
            tests.push(RepeatedOperand { range, operand, items, kind, is_negated });
        }
    }
}

/// Returns the stored query or expression `text` with separate comparisons instead of each `BETWEEN` and `IN` list whose
/// operand has a string at one of `literal_offsets`. Returns `None` if the result would exceed [`MAX_STATEMENT_BYTES`].
pub(crate) fn split_comparisons(
    text: &str,
    is_query: bool,
    literal_offsets: &[usize],
    common_items: &CommonItems,
) -> Option<String> {
    let tests = parse_stored(text, |parser| {
        parser.repeated_operands = Some(Vec::new());
        if is_query { parser.parse_query().map(drop) } else { parser.parse_expression().map(drop) }?;
        Ok(parser.repeated_operands.take().unwrap_or_default())
    });
    let mut tests = tests.ok()?;
    tests.retain(|test| literal_offsets.iter().any(|offset| test.operand.contains(offset)));
    tests.sort_by_key(|test| test.range.start);
    Splitter { text, tests, common_items }.format_range(&(0..text.len()))
}

struct Splitter<'a> {
    text: &'a str,
    /// In the order of their starts. One can be inside the operand or an item of another.
    tests: Vec<RepeatedOperand>,
    common_items: &'a CommonItems,
}

impl Splitter<'_> {
    fn format_range(&self, range: &Range<usize>) -> Option<String> {
        let (mut result, mut offset) = (String::new(), range.start);
        for test in &self.tests {
            if offset <= test.range.start && test.range.end <= range.end {
                append_text(&mut result, &self.text[offset..test.range.start])?;
                append_text(&mut result, &self.format_test(test)?)?;
                offset = test.range.end;
            }
        }
        append_text(&mut result, &self.text[offset..range.end])?;
        Some(result)
    }

    fn format_test(&self, test: &RepeatedOperand) -> Option<String> {
        let operand = self.format_range(&test.operand)?;
        let items = test.items.iter().map(|item| self.format_range(item)).collect::<Option<Vec<_>>>()?;
        let format_bounds =
            |low: usize, high: usize| format!("{operand} >= ({}) AND {operand} <= ({})", items[low], items[high]);
        let mut alternatives = String::new();
        let mut add_alternative = |alternative: String| {
            alternatives.push_str(if alternatives.is_empty() { "" } else { " OR " });
            append_text(&mut alternatives, &alternative)
        };
        match test.kind {
            TestKind::Between => add_alternative(format_bounds(0, 1))?,
            TestKind::SymmetricBetween => add_alternative(format_bounds(0, 1) + " OR " + &format_bounds(1, 0))?,
            TestKind::InList => {
                // These stay in one list, because a comparison of its own would give each another type.
                let common_indexes = self.common_items.get(&test.range.end).map_or(&[][..], Vec::as_slice);
                if !common_indexes.is_empty() {
                    let list = Vec::from_iter(common_indexes.iter().map(|index| items[*index].as_str()));
                    add_alternative(format!("{operand} IN ({})", list.join(", ")))?;
                }
                for index in (0..items.len()).filter(|index| common_indexes.binary_search(index).is_err()) {
                    add_alternative(format!("{operand} = ({})", items[index]))?;
                }
            }
        }
        Some(if test.is_negated { format!("(NOT ({alternatives}))") } else { format!("({alternatives})") })
    }
}

/// Appends `suffix` to `text`, unless the result would exceed [`MAX_STATEMENT_BYTES`].
fn append_text(text: &mut String, suffix: &str) -> Option<()> {
    (text.len() + suffix.len() <= MAX_STATEMENT_BYTES).then(|| text.push_str(suffix))
}
