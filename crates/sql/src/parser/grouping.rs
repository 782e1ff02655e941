//! `GROUP BY`, with `ROLLUP`, `CUBE` and `GROUPING SETS` expanded to a list of sets.

use tidemark_catalog::check_column_count;
use tidemark_repr::{SqlResult, SqlState};

use super::Parser;
use crate::ast::{Expr, GroupBy};
use crate::limits::{MAX_GROUPING_SET_COUNT, build_limit_error};

/// Grouping sets, as indexes of expressions.
type Sets = Vec<Vec<usize>>;

fn check_set_count(set_count: usize) -> SqlResult<()> {
    if set_count > MAX_GROUPING_SET_COUNT {
        return Err(build_limit_error(SqlState::STATEMENT_TOO_COMPLEX, MAX_GROUPING_SET_COUNT, "grouping sets"));
    }
    Ok(())
}

/// Returns the union of each set of `left` with each set of `right`.
fn multiply_sets(left: Sets, right: Sets) -> SqlResult<Sets> {
    check_set_count(left.len() * right.len())?;
    Ok(left.iter().flat_map(|first| right.iter().map(move |second| [&first[..], second].concat())).collect())
}

impl Parser<'_> {
    pub(super) fn parse_group_by(&mut self) -> SqlResult<GroupBy> {
        self.refuse_keywords("GROUP BY", &["distinct"])?;
        self.accept("all");
        let (mut expressions, mut sets) = (Vec::new(), vec![Vec::new()]);
        self.parse_list(|parser| {
            sets = multiply_sets(std::mem::take(&mut sets), parser.parse_grouping_element(&mut expressions)?)?;
            Ok(())
        })?;
        Ok(GroupBy { expressions, sets })
    }

    fn parse_grouping_element(&mut self, expressions: &mut Vec<Expr>) -> SqlResult<Sets> {
        if self.accept_all(&["grouping", "sets"]) {
            let mut sets = Sets::new();
            self.parse_parenthesized_list(|parser| {
                sets.extend(parser.parse_nested(|parser| parser.parse_grouping_element(expressions))?);
                check_set_count(sets.len())
            })?;
            return Ok(sets);
        }
        if !matches!((self.peek(), self.peek_at(1)), ("rollup" | "cube", "(")) {
            return Ok(vec![self.parse_grouping_unit(expressions)?]);
        }
        let is_rollup = self.advance() == "rollup";
        let units = self.parse_parenthesized_list(|parser| parser.parse_grouping_unit(expressions))?;
        if is_rollup {
            check_set_count(units.len() + 1)?;
            return Ok((0..=units.len()).map(|length| units[..length].concat()).collect());
        }
        units.into_iter().try_fold(vec![Vec::new()], |sets, unit| multiply_sets(sets, vec![unit, Vec::new()]))
    }

    /// Returns whether the next tokens are `ROW(...)`, alone in any number of parentheses.
    fn is_at_explicit_row(&self) -> bool {
        let depth = (0..).take_while(|distance| self.peek_at(*distance) == "(").count();
        self.peek_at(depth) == "row" && self.peek_at(depth + 1) == "(" && {
            let end = (self.get_token(depth + 1).value as usize).saturating_sub(self.index);
            (end..=end + depth).all(|distance| self.peek_at(distance) == ")")
        }
    }

    /// Parses an expression or a parenthesized list, appends it to `expressions` and returns its indexes.
    fn parse_grouping_unit(&mut self, expressions: &mut Vec<Expr>) -> SqlResult<Vec<usize>> {
        let first = expressions.len();
        if !self.accept_all(&["(", ")"]) {
            let is_explicit_row = !self.has_legacy_keys && self.is_at_explicit_row();
            match self.parse_expression()? {
                Expr::Row(fields) if !is_explicit_row => expressions.extend(fields),
                expression => expressions.push(expression),
            }
        }
        check_column_count(expressions.len()).map(|()| (first..expressions.len()).collect())
    }
}
