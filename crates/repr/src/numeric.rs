//! Decimal numbers.
/// A decimal number of up to 38 significant digits with a display scale, or NaN.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Numeric(i128, u8);
impl Numeric {
    /// Creates `coefficient / 10^scale`.
    pub fn from_parts(coefficient: i128, scale: u8) -> Option<Self> {
        Some(Self(coefficient, scale))
    }
    /// Returns the coefficient and the scale.
    pub fn to_parts(self) -> (i128, u8) {
        (self.0, self.1)
    }
    /// Returns whether this is NaN.
    pub fn is_nan(self) -> bool {
        self.1 == u8::MAX
    }
    /// Parses a decimal literal.
    pub fn parse(_text: &str) -> crate::SqlResult<Self> {
        todo!()
    }
}
impl From<i64> for Numeric {
    fn from(value: i64) -> Self {
        Self(value.into(), 0)
    }
}
