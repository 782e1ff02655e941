//! The offsets of window frames.

use tidemark_expr::{CastContext, FrameBound, RangeLimits, ScalarExpr, WindowExpr};
use tidemark_repr::{ScalarType, SqlError, SqlResult, SqlState};

use super::{Binder, Typed};
use crate::ast::{Expr, WindowSpec};
use crate::logical::Window;

impl Binder<'_> {
    /// Returns `function` with the offsets of the frame of `spec`, whose keys are bound in `window`. The last sort key has `key_type`.
    pub(super) fn bind_frame_offsets(
        &mut self,
        function: WindowExpr,
        spec: &WindowSpec,
        window: &Window,
        key_type: Option<ScalarType>,
    ) -> SqlResult<WindowExpr> {
        let Some(bounds) = spec.frame.map(|frame| [frame.start, frame.end]) else { return Ok(function) };
        if bounds.iter().any(|bound| matches!(bound, FrameBound::Range { .. })) {
            let limits = Box::new(self.bind_range_limits(bounds, spec, window, key_type)?);
            let has_frame = function.get_frame().is_some();
            return Ok(if has_frame {
                WindowExpr::RangeFrame { function: Box::new(function), limits }
            } else {
                function
            });
        }
        if window.order.is_empty() && bounds.iter().any(|bound| matches!(bound, FrameBound::Groups(_))) {
            return Err(SqlError::new(SqlState::WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause"));
        }
        let mut factors = [1i64, 1].map(ScalarExpr::new_literal);
        for (factor, offset) in factors.iter_mut().zip(&spec.frame_offsets) {
            if let Some(offset) = offset {
                let convert = |binder: &mut Self, value| binder.coerce_argument(value, ScalarType::Int8, "ROWS");
                *factor = self.bind_constant(offset, "ROWS", convert)?;
            }
        }
        let is_constant = factors.iter().all(|factor| factor.as_literal().is_some());
        let function = WindowExpr::VariableFrame { function: Box::new(function), factors };
        if is_constant { function.resolve_frame() } else { Ok(function) }
    }

    fn bind_range_limits(
        &mut self,
        bounds: [FrameBound; 2],
        spec: &WindowSpec,
        window: &Window,
        key_type: Option<ScalarType>,
    ) -> SqlResult<RangeLimits> {
        use ScalarType::*;
        let ([(key, direction)], Some(key_type)) = (&window.order[..], key_type) else {
            let message = "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column";
            return Err(SqlError::new(SqlState::WINDOWING_ERROR, message));
        };
        // No limit of an integer overflows as a `numeric`.
        let limit_type = match key_type.without_modifier() {
            _ if key.is_volatile() => {
                return Err(SqlError::unsupported("a RANGE frame with an offset over a volatile key"));
            }
            Int2 | Int4 | Int8 | Numeric(_) => ScalarType::NUMERIC,
            Float4 | Float8 => Float8,
            Date | Timestamp => Timestamp,
            known @ (TimestampTz | Interval) => known,
            _ => {
                return Err(SqlError::unsupported(format_args!(
                    "a RANGE frame with an offset over a key of type {key_type}"
                )));
            }
        };
        let key = Typed::new(
            self.coerce_value(Typed::new(key.clone(), key_type), limit_type, CastContext::Explicit)?,
            limit_type,
        );
        let mut limits = [ScalarExpr::new_null(), ScalarExpr::new_null()];
        // An infinite offset from the opposite infinity bounds nothing.
        let extremes = if direction.descending { ["inf", "-inf"] } else { ["-inf", "inf"] };
        for (((limit, bound), offset), extreme) in limits.iter_mut().zip(bounds).zip(&spec.frame_offsets).zip(extremes)
        {
            let (FrameBound::Range { is_preceding }, Some(offset)) = (bound, offset) else { continue };
            let (offset, sign) = (
                self.bind_range_offset(offset, key_type)?,
                if is_preceding == direction.descending { '+' } else { '-' },
            );
            let body = match limit_type {
                Float8 => {
                    format!("CASE WHEN $1 {sign} $2 = 'nan' AND $1 <> 'nan' THEN '{extreme}' ELSE $1 {sign} $2 END")
                }
                _ => format!("$1 {sign} $2"),
            };
            *limit = self.expand_macro(&body, vec![key.clone(), offset])?.expression;
        }
        Ok(RangeLimits { key: key.expression, is_descending: direction.descending, limits })
    }

    fn bind_range_offset(&mut self, offset: &Expr, key_type: ScalarType) -> SqlResult<Typed> {
        use ScalarType::*;
        let offset_type = match key_type {
            Int2 | Int4 | Int8 => Int8,
            Numeric(_) => ScalarType::NUMERIC,
            Float4 | Float8 => Float8,
            _ => Interval,
        };
        let offset = self.bind_constant(offset, "RANGE", |binder, value| {
            let construct =
                format!("a RANGE frame with a key of type {key_type} and an offset of type {}", value.scalar_type);
            let is_typed = value.scalar_type != Unknown;
            let value = binder.coerce_value(value, offset_type, CastContext::Implicit);
            let value = value.map_err(|error| if is_typed { SqlError::unsupported(construct) } else { error })?;
            let errors = [
                (b"22004", "frame offset must not be null"),
                (b"22013", "invalid preceding or following size in window function"),
            ];
            let errors = errors.map(|(state, message)| ScalarExpr::Error(SqlError::new(SqlState(*state), message)));
            let arguments = [value].into_iter().chain(errors).map(|value| Typed::new(value, offset_type)).collect();
            let body = "CASE WHEN $1 IS NULL THEN $2 WHEN $1 < '0' OR $1::text = 'NaN' THEN $3 ELSE $1 END";
            Ok(binder.expand_macro(body, arguments)?.expression)
        })?;
        match offset {
            ScalarExpr::Error(error) => Err(error),
            _ if offset.is_volatile() => Err(SqlError::unsupported("a volatile offset of a RANGE frame")),
            _ => Ok(Typed::new(offset, offset_type)),
        }
    }
}
