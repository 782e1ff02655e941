//! The aggregates of two variables. Their sums are exact, so a retraction restores the previous result.

use serde::{Deserialize, Serialize};
use tidemark_repr::{Datum, SqlResult};

use super::sum::JointMoments;

/// What an [`AggregateKind::Regression`](super::AggregateKind::Regression) of the arguments `(y, x)` computes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "`from_name` has the SQL name of each")]
pub enum RegressionStatistic {
    Count,
    AverageX,
    AverageY,
    SquaresX,
    SquaresY,
    Products,
    PopulationCovariance,
    SampleCovariance,
    Correlation,
    Determination,
    Slope,
    Intercept,
}

impl RegressionStatistic {
    pub(super) fn from_name(name: &str) -> Option<Self> {
        Some(match name {
            "regr_count" => Self::Count,
            "regr_avgx" => Self::AverageX,
            "regr_avgy" => Self::AverageY,
            "regr_sxx" => Self::SquaresX,
            "regr_syy" => Self::SquaresY,
            "regr_sxy" => Self::Products,
            "covar_pop" => Self::PopulationCovariance,
            "covar_samp" => Self::SampleCovariance,
            "corr" => Self::Correlation,
            "regr_r2" => Self::Determination,
            "regr_slope" => Self::Slope,
            "regr_intercept" => Self::Intercept,
            _ => return None,
        })
    }

    pub(super) fn compute_result(self, moments: &JointMoments) -> SqlResult<Datum<'static>> {
        let count = match (self, moments.count_inputs()) {
            (Self::Count, count) => return Ok(Datum::Int(count)),
            (_, ..=0) | (Self::SampleCovariance, 1) => return Ok(Datum::Null),
            (_, count) => count as f64,
        };
        let ([sum_y, sum_x], [squares_y, squares_x, products]) =
            (moments.compute_sums()?, moments.compute_deviations()?);
        Ok(Datum::Float(match self {
            Self::Count => count,
            Self::AverageX => sum_x / count,
            Self::AverageY => sum_y / count,
            Self::SquaresX => squares_x,
            Self::SquaresY => squares_y,
            Self::Products => products,
            Self::PopulationCovariance => products / count,
            Self::SampleCovariance => products / (count - 1.0),
            _ if squares_x == 0.0 => return Ok(Datum::Null),
            Self::Correlation if squares_y == 0.0 => return Ok(Datum::Null),
            Self::Correlation => products / (squares_x * squares_y).sqrt(),
            Self::Determination if squares_y == 0.0 => 1.0,
            Self::Determination => products * products / (squares_x * squares_y),
            Self::Slope => products / squares_x,
            Self::Intercept => (sum_y - sum_x * products / squares_x) / count,
        }))
    }
}
