//! Drops the temporary schemas of sessions that have ended.
//!
//! A schema is leased from before its creation until its session ends. One task per frontend drops those of its own
//! process that have no lease, those of its earlier processes, and those of removed frontends. No rule uses a clock, so a
//! frontend that is only cut off or paused keeps its schemas.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidemark_catalog::TemporarySchema;
use tidemark_catalog::metadata::Metadata;
use tidemark_client::ControlClient;
use tokio::sync::watch;

/// The pause after a failed drop.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The most schemas that one request drops.
const MAX_DROP_COUNT: usize = 64;

/// The leased schemas of this frontend.
pub struct TemporarySchemas {
    control: ControlClient,
    leases: Arc<watch::Sender<BTreeSet<TemporarySchema>>>,
}

/// Keeps a schema until it is dropped.
pub struct SchemaLease {
    pub schema: TemporarySchema,
    leases: Arc<watch::Sender<BTreeSet<TemporarySchema>>>,
}

impl TemporarySchemas {
    pub fn start(control: &ControlClient) -> Self {
        let (sender, receiver) = watch::channel(BTreeSet::new());
        tidemark_runtime::spawn(drop_orphans(control.clone(), receiver));
        Self { control: control.clone(), leases: Arc::new(sender) }
    }

    /// Leases an unused name.
    pub fn acquire_lease(&self) -> SchemaLease {
        let (node, incarnation) = (self.control.get_node_id(), self.control.get_incarnation());
        let schema = TemporarySchema { node, incarnation, nonce: rand::random() };
        self.leases.send_if_modified(|leases| leases.insert(schema));
        SchemaLease { schema, leases: self.leases.clone() }
    }
}

impl Drop for SchemaLease {
    fn drop(&mut self) {
        self.leases.send_if_modified(|leases| leases.remove(&self.schema));
    }
}

async fn drop_orphans(control: ControlClient, mut leases: watch::Receiver<BTreeSet<TemporarySchema>>) {
    let mut metadata = control.watch_metadata();
    loop {
        let current = metadata.borrow_and_update().clone();
        leases.mark_unchanged();
        let orphans = current
            .catalog
            .list_temporary_schemas()
            .filter(|schema| is_orphan(schema, &current, &control, &leases.borrow()));
        let operations = Vec::from_iter(orphans.take(MAX_DROP_COUNT).map(TemporarySchema::build_drop_operation));
        if operations.is_empty() {
            let change = tokio::select! {
                biased;
                change = leases.changed() => change,
                change = metadata.changed() => change,
            };
            if change.is_err() {
                return;
            }
        } else if let Err(error) = control.execute_ddl(operations).await {
            tracing::debug!(error = error.to_string(), "cannot drop temporary schemas");
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

fn is_orphan(
    schema: &TemporarySchema,
    metadata: &Metadata,
    control: &ControlClient,
    leases: &BTreeSet<TemporarySchema>,
) -> bool {
    match schema.node == control.get_node_id() {
        true => schema.incarnation <= control.get_incarnation() && !leases.contains(schema),
        false => metadata.get_node(schema.node).is_none(),
    }
}
