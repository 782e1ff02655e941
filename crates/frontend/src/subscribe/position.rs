//! Checks that the position from which a subscriber resumes belongs to this deployment's history.
//!
//! After a backup, the original and a restored deployment use the same timestamps for different contents. So a
//! timestamp alone is a position only in a deployment that was never restored. An upgrade and a rollback of all data
//! directories also change the contents of past times, and the lineage of the cuts reveals the upgrade. It reveals the
//! rollback only by the wall clock, as times that the timeline has skipped or may have repeated. A
//! [token](super::ResumeToken) has neither limit.

use std::time::Duration;

use tidemark_catalog::Catalog;
use tidemark_expr::{ContextValue, RelationExpr, ScalarExpr};
use tidemark_repr::{CollectionId, SqlError, SqlResult, SqlState, Timestamp};
use tidemark_runtime::DeploymentIdentity;
use tidemark_sql::plan::SubscribePlan;
use tidemark_timeline::{Lineage, Pace};
use tokio::sync::watch;

/// Waits until a cut of `lineage` has closed `timestamp`, and returns the last closed time. The oracle can be ahead of
/// the feed, and only the lineage tells whether a time lies between two epochs. Cancel safe.
pub async fn wait_until_in_lineage(lineage: &watch::Receiver<Lineage>, timestamp: Timestamp) -> Timestamp {
    loop {
        let last_closed = lineage.borrow().get_last_cut() + 1;
        if timestamp <= last_closed {
            return last_closed;
        }
        // A cut without a change notifies no receiver.
        tokio::time::sleep(Duration::from_millis(Pace::MIN_INTERVAL_MS)).await;
    }
}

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
    Err(SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message)
        .with_hint("Subscribe with a snapshot and RESUME TOKEN, and resume with RESUME AFTER."))
}

/// Fails with 72000 if a subscriber of `plan` can hold other rows for the time `as_of` than this history has.
pub fn check_resume_time(
    plan: &SubscribePlan,
    is_table_projection: bool,
    as_of: Timestamp,
    lineage: &Lineage,
    catalog: &Catalog,
) -> SqlResult<()> {
    if catalog.is_replaced_by_restore(as_of) {
        let message = format!("timestamp {as_of} precedes a restore that can have replaced the rows of that time");
        return Err(SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message).with_hint("Subscribe with a snapshot."));
    }
    let is_other_build = lineage.is_before_first_epoch(as_of) || lineage.find_upgrade_after(as_of).is_some();
    if is_other_build && !is_table_projection {
        let message = format!("timestamp {as_of} precedes an upgrade that can have changed the result of the query");
        return Err(SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message).with_hint("Subscribe with a snapshot."));
    }
    if plan.resume_after.is_none() && lineage.is_ambiguous(as_of) {
        let message = format!(
            "timestamp {as_of} is ambiguous: all coordinators restarted before it while the timeline was ahead of their clock"
        );
        return Err(SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message)
            .with_hint("Subscribe with a snapshot and RESUME TOKEN, and resume with RESUME AFTER."));
    }
    // The sequencer sends no progress row whose resume time is in a gap, except at `UP TO`. The epoch of a token covers that.
    if let Some(last_cut) = lineage.find_cut_before_gap(as_of).filter(|_| plan.resume_after.is_none()) {
        let message = format!("timestamp {as_of} is in an interval in which this deployment published nothing");
        let hint = match is_temporal(&plan.relation, catalog) {
            true => "Subscribe with a snapshot.".to_owned(),
            false => format!(
                "If it comes from a progress row, the data directories were rolled back: subscribe with a snapshot. \
                 If it comes from AS OF or UP TO, resume AS OF {last_cut}, which has the same rows."
            ),
        };
        return Err(SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message).with_hint(hint));
    }
    Ok(())
}

/// Returns the time of the first upgrade after `timestamp`, also in the history that a restore has brought.
pub fn find_upgrade_after(timestamp: Timestamp, lineage: &Lineage, catalog: &Catalog) -> Option<Timestamp> {
    lineage.find_upgrade_after(timestamp).into_iter().chain(catalog.find_restored_upgrade_after(timestamp)).min()
}

/// Returns whether `id` is a materialized view that retains history, in `catalog` or at present. An archive can have
/// times before the `ALTER` that has created it.
pub(super) fn is_archived_view(id: CollectionId, catalog: &Catalog) -> bool {
    let mut items = [catalog, catalog.get_current()].into_iter().filter_map(|catalog| catalog.get_item(id));
    items.any(|item| item.as_table().is_none() && item.get_retain_history_ms() > 0)
}

/// Fails with 72000 if a subscription to `relation` from `as_of` would continue the rows that an earlier build has
/// archived with the changes of the build that started at `upgraded_at`.
pub fn check_archived_views(
    relation: &RelationExpr,
    as_of: Timestamp,
    up_to: Option<Timestamp>,
    upgraded_at: Timestamp,
    catalog: &Catalog,
) -> SqlResult<()> {
    let reads_archived_view = relation.list_collections().into_iter().any(|id| is_archived_view(id, catalog));
    if !reads_archived_view || up_to.is_some_and(|up_to| up_to <= upgraded_at) {
        return Ok(());
    }
    let message =
        format!("timestamp {as_of} precedes an upgrade that can have changed the rows of a materialized view");
    let hint = format!("Subscribe UP TO {upgraded_at}, and then with a snapshot AS OF {upgraded_at}.");
    Err(SqlError::new(SqlState::SNAPSHOT_TOO_OLD, message).with_hint(hint))
}

/// Returns whether `relation` has only stored values, which are the same in every build.
pub fn is_table_projection(relation: &RelationExpr, catalog: &Catalog) -> bool {
    match relation {
        RelationExpr::Get { collection, .. } => {
            catalog.get_item(*collection).is_some_and(|item| item.as_table().is_some())
        }
        RelationExpr::Project { input, .. } => is_table_projection(input, catalog),
        _ => false,
    }
}

fn is_temporal(relation: &RelationExpr, catalog: &Catalog) -> bool {
    let mut reads_clock = false;
    relation.visit(&mut |operator| {
        for scalar in operator.list_scalars() {
            scalar.visit(&mut |operand| reads_clock |= matches!(operand, ScalarExpr::Context(ContextValue::MzNow)));
        }
    });
    reads_clock || relation.list_collections().into_iter().any(|id| catalog.is_temporal(id))
}
