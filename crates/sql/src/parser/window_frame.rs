//! The frame clause of a window.

use std::cmp::Ordering;

use tidemark_expr::{FrameBound, WindowFrame};
use tidemark_repr::{SqlError, SqlResult, SqlState};

use super::Parser;
use crate::ast::Expr;

impl Parser<'_> {
    /// Parses a frame, and stores in `offsets` those that its bounds cannot hold.
    pub(super) fn parse_frame(&mut self, offsets: &mut [Option<Box<Expr>>; 2]) -> SqlResult<WindowFrame> {
        let (mode, has_end) = (self.advance(), self.accept("between"));
        let (start, start_side) = self.parse_frame_bound(mode, &mut offsets[0])?;
        let (end, end_side) = match has_end {
            true => self.expect("and").and_then(|()| self.parse_frame_bound(mode, &mut offsets[1]))?,
            false => (get_current_row(mode), Ordering::Equal),
        };
        if start_side > end_side
            || (start, start_side) == (FrameBound::Unbounded, Ordering::Greater)
            || (end, end_side) == (FrameBound::Unbounded, Ordering::Less)
        {
            return Err(SqlError::new(SqlState::WINDOWING_ERROR, "the window frame ends before it starts"));
        }
        self.accept_all(&["exclude", "no", "others"]);
        Ok(WindowFrame { start, end })
    }

    /// Returns a bound, and the side of the current row that its keyword names.
    fn parse_frame_bound(&mut self, mode: &str, offset: &mut Option<Box<Expr>>) -> SqlResult<(FrameBound, Ordering)> {
        if self.accept_all(&["current", "row"]) {
            return Ok((get_current_row(mode), Ordering::Equal));
        }
        let expression = (!self.accept("unbounded")).then(|| self.parse_expression()).transpose()?;
        let sign = if self.accept("preceding") { -1 } else { self.expect("following").map(|()| 1)? };
        let Some(expression) = expression else { return Ok((FrameBound::Unbounded, i64::cmp(&sign, &0))) };
        let literal = if let Expr::Number(text) = &expression { text.parse::<i64>().ok() } else { None };
        let distance = literal.filter(|distance| *distance >= 0 && mode != "range").unwrap_or_else(|| {
            *offset = Some(Box::new(expression));
            1
        });
        let bound = match mode {
            "rows" => FrameBound::Rows(sign * distance),
            "groups" => FrameBound::Groups(sign * distance),
            _ => FrameBound::Range { is_preceding: sign < 0 },
        };
        Ok((bound, sign.cmp(&0)))
    }
}

fn get_current_row(mode: &str) -> FrameBound {
    match mode {
        "rows" => FrameBound::Rows(0),
        "groups" => FrameBound::Groups(0),
        _ => FrameBound::Peers,
    }
}
