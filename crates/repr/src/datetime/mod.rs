//! Dates, times, intervals and time zones.
/// An `interval`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Interval {
    /// Months.
    pub months: i32,
    /// Days.
    pub days: i32,
    /// Microseconds.
    pub microseconds: i64,
}
impl Interval {
    /// Returns the length, with 30 days per month and 24 hours per day.
    pub fn to_total_microseconds(self) -> i128 {
        (i128::from(self.months) * 30 + i128::from(self.days)) * 86_400_000_000
            + i128::from(self.microseconds)
    }
    /// Parses PostgreSQL's interval syntax, such as `60s` or `1 day 02:00`.
    pub fn parse(_text: &str) -> crate::SqlResult<Self> {
        todo!()
    }
}
/// A time zone.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct TimeZone(i32);
impl TimeZone {
    /// UTC.
    pub const UTC: Self = Self(0);
    /// Parses the value of the `TimeZone` setting.
    pub fn parse(_name: &str) -> crate::SqlResult<Self> {
        Ok(Self::UTC)
    }
}
impl std::fmt::Display for TimeZone {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("UTC")
    }
}
