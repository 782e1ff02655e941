//! What the rest of the process may ask of a running frontend.

use std::sync::Arc;
use std::time::Duration;

use tidemark_catalog::RoleIdentity;
use tidemark_protocol::sessions::Signal;
use tidemark_repr::{Row, SqlResult};
use tidemark_runtime::timing::CLOSE_TIMEOUT;
use tokio::task::AbortHandle;

use crate::introspection::build_runtime_rows;
use crate::server::Frontend;

/// A running frontend. Its lookups use the latest catalog that this node knows, so they need no oracle.
#[derive(Clone)]
pub struct FrontendHandle {
    pub(crate) frontend: Arc<Frontend>,
    pub(crate) listener_task: AbortHandle,
}

impl FrontendHandle {
    /// Returns whether a SQL client that names `user` must prove a password.
    pub fn requires_password(&self, user: &str) -> bool {
        let metadata = self.frontend.node.control.get_metadata();
        self.frontend.security.find_verifier(&metadata.catalog, user).is_some()
    }

    /// Returns the role `user` if it may log in and has `password`.
    pub async fn verify_password(&self, user: &str, password: &str) -> Option<RoleIdentity> {
        let (security, control) = (&self.frontend.security, &self.frontend.node.control);
        let verifier = security.find_verifier(&control.get_metadata().catalog, user)?;
        let is_match = security.check_password(verifier.clone(), password.to_owned()).await;
        // The role can change while the request waits for its turn.
        let catalog = &control.get_metadata().catalog;
        let is_accepted =
            is_match && security.find_verifier(catalog, user)? == verifier && catalog.get_role(user)?.can_login;
        catalog.identify_role(user).filter(|_| is_accepted)
    }

    /// Returns the rows that `user` sees in `tidemark.*` or `pg_catalog.pg_stat_activity`, by qualified `name`.
    pub async fn read_system_relation(&self, name: &str, user: &RoleIdentity) -> SqlResult<Vec<Row>> {
        let metadata = self.frontend.node.control.get_metadata();
        build_runtime_rows(&self.frontend, name, &metadata.catalog, user, &[]).await
    }

    /// Waits for what the start of every session needs: the oracle's read timestamp and the catalog of that time.
    pub async fn wait_for_read_snapshot(&self) {
        self.frontend.reads.acquire_read_snapshot().await;
    }

    /// Closes the listener and ends every session with 57P01: at once if it subscribes, otherwise when
    /// it is idle outside a transaction, and at the latest after `timeout`.
    pub async fn stop(&self, timeout: Duration) {
        self.listener_task.abort();
        let sessions = &self.frontend.sessions;
        for (signal, timeout) in [(Signal::Drain, timeout), (Signal::Terminate, CLOSE_TIMEOUT)] {
            sessions.close_sessions(signal);
            let _ = tokio::time::timeout(timeout, sessions.wait_until_empty()).await;
        }
    }
}
