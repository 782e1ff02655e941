//! Checks that the position from which a subscriber resumes belongs to this deployment's history.
//!
//! After a backup, the original and a restored deployment use the same timestamps for different contents. So a
//! timestamp alone is a position only in a deployment that was never restored.

use tidemark_catalog::Catalog;
use tidemark_repr::{SqlError, SqlResult, SqlState};
use tidemark_runtime::DeploymentIdentity;
use tidemark_sql::plan::SubscribePlan;

/// Fails with 72000 if `plan` may continue the history of a deployment other than `identity`. `named_deployment`
/// is the value of its `DEPLOYMENT` option.
pub fn check_position(
    plan: &SubscribePlan,
    named_deployment: Option<&str>,
    identity: DeploymentIdentity,
    catalog: &Catalog,
) -> SqlResult<()> {
    let is_resume = !plan.with_snapshot && plan.as_of.is_some();
    let message = match named_deployment {
        Some(name) if name != identity.to_string() => {
            format!("the position of the subscription belongs to deployment \"{name}\", and this is \"{identity}\"")
        }
        None if is_resume && catalog.is_restored() => {
            "this deployment was restored from a backup, so a resume must name the deployment of its timestamp".into()
        }
        _ => return Ok(()),
    };
    Err(SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message).with_hint(
        "Subscribe with a snapshot. Store the setting deployment_identity with each progress time, and pass it \
         as the option DEPLOYMENT to resume.",
    ))
}
