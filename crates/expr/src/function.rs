//! Scalar functions. Those that planners inspect or create are variants; the rest are [`Builtin`]s.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Serialize};
use tidemark_repr::limits::ValueTotal;
use tidemark_repr::work::{COMPARISON_WORK, charge_work};
use tidemark_repr::{Arena, Datum, HashRange, Key, SqlError, SqlResult, compute_partition, hash_key};

use crate::builtin::build_array;
use crate::cost::charge_call;
use crate::{Builtin, Cast};

/// A comparison operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Comparison {
    /// `=`.
    Eq,
    /// `<>`.
    NotEq,
    /// `<`.
    Lt,
    /// `<=`.
    LtEq,
    /// `>`.
    Gt,
    /// `>=`.
    GtEq,
}

impl Comparison {
    const ALL: [Self; 6] = [Self::Eq, Self::NotEq, Self::Lt, Self::LtEq, Self::Gt, Self::GtEq];

    /// Returns the comparison with the SQL `symbol`.
    pub fn from_symbol(symbol: &str) -> Option<Self> {
        let symbol = if symbol == "!=" { "<>" } else { symbol };
        Self::ALL.into_iter().find(|comparison| comparison.get_symbol() == symbol)
    }

    /// Returns the SQL symbol.
    pub fn get_symbol(self) -> &'static str {
        ["=", "<>", "<", "<=", ">", ">="][self as usize]
    }

    /// Returns the comparison that gives the same result for swapped operands.
    pub fn commute(self) -> Self {
        [Self::Eq, Self::NotEq, Self::Gt, Self::GtEq, Self::Lt, Self::LtEq][self as usize]
    }

    /// Returns the comparison that gives the opposite result.
    pub fn negate(self) -> Self {
        [Self::NotEq, Self::Eq, Self::GtEq, Self::Gt, Self::LtEq, Self::Lt][self as usize]
    }

    /// Returns whether operands with the given `ordering` satisfy the comparison.
    #[inline]
    pub fn accepts(self, ordering: Ordering) -> bool {
        // Bits 0, 1 and 2 are the results for less, equal and greater.
        [0b010, 0b101, 0b001, 0b011, 0b100, 0b110u8][self as usize] >> (ordering as i8 + 1) & 1 == 1
    }

    /// Compares two datums. The result is NULL if either is NULL.
    #[inline]
    pub fn apply(self, left: &Datum<'_>, right: &Datum<'_>) -> Datum<'static> {
        if left.is_null() || right.is_null() {
            return Datum::Null;
        }
        Datum::Bool(self.accepts(left.cmp(right)))
    }
}

/// A function of datums.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Function {
    /// Compares two operands of one datum variant.
    Compare(Comparison),
    /// `NOT`.
    Not,
    /// `IS NULL`.
    IsNull,
    /// `IS TRUE`.
    IsTrue,
    /// `IS FALSE`.
    IsFalse,
    /// `IS NOT DISTINCT FROM`.
    IsNotDistinct,
    /// `NULLIF` of two operands of one type.
    NullIf,
    /// `GREATEST` of operands of one type.
    Greatest,
    /// `LEAST` of operands of one type.
    Least,
    /// `value operator ANY (array)`. `value IN (list)` is `Any` of `=` and a `MakeArray`.
    Any(Box<Function>),
    /// `value operator ALL (array)`.
    All(Box<Function>),
    /// `ARRAY[...]` or `ROW(...)`.
    MakeArray,
    /// A conversion that [`resolve_cast`](crate::resolve_cast) selected.
    Cast(Cast),
    /// An overload that [`resolve_function`](crate::resolve_function) or
    /// [`resolve_operator`](crate::resolve_operator) selected.
    Builtin(Builtin),
    /// Whether the key of the arguments is in this range of hashes. The route does not affect the result.
    IsInRange(HashRange, Option<RouteId>),
    /// A short `bytea` that stands for its arguments as a sort key: the start of their key, then their hash.
    AbbreviatedKey,
    /// Whether the key of the arguments has one of these hashes.
    HasHash(Box<[u16]>),
}

/// One input of one keyed operator of a view. It is the same in all physical plans that one build derives for the view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RouteId(pub u32);

fn hash_arguments(arguments: &[Datum<'_>]) -> SqlResult<u16> {
    ValueTotal::default().add_values(arguments)?;
    Ok(hash_key(&Key::pack(arguments.iter().copied())))
}

/// Enough for the leading identifiers of a row to decide its order.
const ABBREVIATED_KEY_BYTES: usize = 24;

fn abbreviate_key<'a>(arguments: &[Datum<'_>], arena: &'a Arena) -> Datum<'a> {
    let key = Key::pack(arguments.iter().copied());
    let hash = compute_partition(arguments.iter().copied(), u32::MAX);
    Datum::Bytes(arena.store_bytes(&[&key[..key.len().min(ABBREVIATED_KEY_BYTES)], &hash.to_be_bytes()].concat()))
}

impl Function {
    /// Returns whether the result is NULL whenever an argument is NULL.
    pub fn is_strict(&self) -> bool {
        match self {
            Self::Compare(_) | Self::Not | Self::Cast(_) => true,
            Self::Builtin(builtin) => builtin.is_strict(),
            _ => false,
        }
    }

    /// Returns whether two calls with the same arguments can differ.
    pub fn is_volatile(&self) -> bool {
        matches!(self, Self::Builtin(builtin) if builtin.is_volatile())
    }

    /// Returns whether some arguments can raise an error.
    pub fn can_fail(&self) -> bool {
        match self {
            Self::Any(operator) | Self::All(operator) => operator.can_fail(),
            Self::Cast(cast) => cast.can_fail(),
            other => matches!(other, Self::Builtin(_) | Self::MakeArray),
        }
    }

    /// Applies the function to evaluated `arguments`.
    pub fn apply<'a>(&self, arguments: &[Datum<'a>], arena: &'a Arena) -> SqlResult<Datum<'a>> {
        let non_null = || arguments.iter().copied().filter(|datum| !datum.is_null());
        Ok(match (self, arguments) {
            (Self::Builtin(builtin), _) => return builtin.apply(arguments, arena),
            (Self::Cast(cast), [value]) => return cast.apply(*value, arena),
            (Self::Compare(comparison), [left, right]) => comparison.apply(left, right),
            (Self::Not, [value]) => value.as_bool().map(|value| !value).into(),
            (Self::IsNull, [value]) => Datum::Bool(value.is_null()),
            (Self::IsTrue, [value]) => Datum::Bool(value.is_true()),
            (Self::IsFalse, [value]) => Datum::Bool(value.as_bool() == Some(false)),
            (Self::IsNotDistinct, [left, right]) => Datum::Bool(left == right),
            (Self::NullIf, [left, right]) => (left != right).then_some(*left).into(),
            (Self::Greatest, _) => non_null().reduce(|best, next| next.max(best)).into(),
            (Self::Least, _) => non_null().min().into(),
            (Self::Any(_) | Self::All(_), [_, Datum::Null]) => Datum::Null,
            (Self::Any(_) | Self::All(_), [value, Datum::Array(elements)]) => {
                self.apply_quantified(*value, elements.iter(), arena)?
            }
            (Self::AbbreviatedKey, _) => abbreviate_key(arguments, arena),
            (Self::IsInRange(range, _), _) => Datum::Bool(range.contains(hash_arguments(arguments)?)),
            (Self::HasHash(hashes), _) => Datum::Bool(hashes.contains(&hash_arguments(arguments)?)),
            (Self::MakeArray, _) => {
                charge_call(arguments);
                arena.check_row_bytes()?;
                build_array(arguments.iter().copied(), arena)?
            }
            _ => return Err(report_bad_arguments(self, arguments)),
        })
    }

    /// Applies the operator of this `Any` or `All` to `value` and each of `elements`, until one decides the result.
    pub(crate) fn apply_quantified<'a>(
        &self,
        value: Datum<'a>,
        elements: impl Iterator<Item = Datum<'a>>,
        arena: &'a Arena,
    ) -> SqlResult<Datum<'a>> {
        let (Self::Any(operator) | Self::All(operator)) = self else {
            return Err(report_bad_arguments(self, &[value]));
        };
        let absorbing = matches!(self, Self::Any(_));
        let mut result = Datum::Bool(!absorbing);
        for element in elements {
            charge_work(COMPARISON_WORK);
            let outcome = match &**operator {
                Self::Compare(comparison) => comparison.apply(&value, &element),
                _ => operator.apply(&[value, element], arena)?,
            };
            match outcome.as_bool() {
                Some(outcome) if outcome == absorbing => return Ok(Datum::Bool(absorbing)),
                Some(_) => {}
                None => result = Datum::Null,
            }
        }
        Ok(result)
    }
}

/// Creates the error for `arguments` that resolution should have excluded.
#[cold]
pub(crate) fn report_bad_arguments(function: &dyn fmt::Debug, arguments: &[Datum<'_>]) -> SqlError {
    SqlError::internal(format!("{function:?} cannot be applied to {arguments:?}"))
}

impl fmt::Display for Function {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Compare(comparison) => comparison.get_symbol(),
            Self::Not => "not",
            Self::IsNull => "is_null",
            Self::IsTrue => "is_true",
            Self::IsFalse => "is_false",
            Self::IsNotDistinct => "is_not_distinct",
            Self::NullIf => "nullif",
            Self::Greatest => "greatest",
            Self::Least => "least",
            Self::Any(operator) => return write!(formatter, "{operator} ANY"),
            Self::All(operator) => return write!(formatter, "{operator} ALL"),
            Self::AbbreviatedKey => "abbreviated_key",
            Self::MakeArray => "array",
            Self::IsInRange(..) => "is_in_range",
            Self::HasHash(_) => "has_hash",
            Self::Cast(cast) => return write!(formatter, "cast_to_{}", cast.to.get_name()),
            Self::Builtin(builtin) => builtin.get_name(),
        })
    }
}
