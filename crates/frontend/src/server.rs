//! The state that all sessions share, and its startup.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tidemark_client::{
    IntrospectionClient, LookupMonitor, NodeContext, PeekClient, ReadCoordinator, StreamClient, StreamOptions,
    WriteAdmission, WriteClient,
};
use tidemark_dataplane::PartitionCache;
use tidemark_query::ClusterSource;
use tidemark_repr::PartitionId;
use tidemark_repr::memory::{MemoryPart, MemoryPool};
use tidemark_runtime::ThreadPriority;
use tidemark_runtime::pool::{self, PoolConfig, Priority};
use tidemark_runtime::task::Handle;

use crate::activity::SessionRegistry;
use crate::descriptors::ConnectionLimits;
use crate::listener::{accept_clients, bind_listener, grow_descriptor_table};
use crate::rewound_catalogs::RewoundCatalogs;
use crate::security::Security;
use crate::statement_cache::StatementCache;
use crate::subscribe::{EncodingCache, PublicationTimer, StreamContext, SubscriberGroups};
use crate::threads::{Destination, OwnedRuntime, SessionThread};
use crate::{Config, Eviction, FrontendHandle};

/// A worker gathers the changes for subscribers for at most this long.
const SUBSCRIPTION_WRITE_DELAY: Duration = Duration::from_millis(4);

/// The state that all sessions of a frontend share.
pub struct Frontend {
    pub config: Config,
    pub node: NodeContext,
    /// The CPU pool at each priority.
    pub foreground: Destination,
    pub background: Destination,
    pub cache: PartitionCache,
    _runtimes: [OwnedRuntime; 2],
    pub security: Security,
    /// Ends stalled handshakes when the SQL listener is at its limit.
    pub eviction: Eviction,
    pub sessions: Arc<SessionRegistry>,
    pub statements: StatementCache,
    pub rewound_catalogs: RewoundCatalogs,
    pub encodings: EncodingCache,
    pub reads: ReadCoordinator,
    /// Serves sessions while they are away from their thread.
    pub source: ClusterSource,
    pub streams: StreamContext,
    pub subscriber_groups: SubscriberGroups,
    pub workers: IntrospectionClient,
    pub writes: WriteClient,
    pub admission: WriteAdmission,
    pub sources: tidemark_source::Sources,
    /// The time from the start of a batch of reads to its last result.
    pub read_seconds: metrics::Histogram,
    /// The time from sending a commit to its publication.
    pub commit_seconds: metrics::Histogram,
}

/// Starts serving SQL on the current runtime, and returns once the listener is bound.
pub async fn start(node: NodeContext, mut config: Config) -> anyhow::Result<FrontendHandle> {
    MemoryPool::get_current().set_statement_limit_bytes(MemoryPart::Statements.bound_bytes(config.max_memory_bytes));
    tidemark_protocol::write::enable_spills(node.data_directory.clone(), config.write_buffer_bytes);
    let security = Security::load(&config, &node.control.get_metadata().catalog, node.deployment_identity)?;
    let worker_count = Handle::current().get_worker_count();
    pool::start(PoolConfig { background_priority: config.subscription_priority, ..PoolConfig::default() });
    let listener =
        bind_listener(config.sql_listen).with_context(|| format!("cannot listen on {}", config.sql_listen))?;
    grow_descriptor_table(&listener, config.max_connections);
    let streams = StreamContext {
        control: node.control.clone(),
        client: StreamClient::with_options(
            &node,
            StreamOptions {
                write_delay: SUBSCRIPTION_WRITE_DELAY,
                accepts_earlier_results: true,
                ..StreamOptions::default()
            },
        ),
        timer: PublicationTimer::start(node.control.watch_published()),
    };
    let read_runtime = OwnedRuntime::start_pool("read", worker_count, ThreadPriority::Interactive)?;
    let lookups = LookupMonitor::start(&node);
    // Applying a cut takes milliseconds, and no reply to a read may queue behind that.
    let cache_runtime = OwnedRuntime::start_pool("cache", worker_count, ThreadPriority::Interactive)?;
    let cache = {
        let _context = cache_runtime.handle.enter();
        PartitionCache::start(&node, &lookups, config.cache)
    };
    let (reads, peeks) = {
        let _context = read_runtime.handle.enter();
        let reads = ReadCoordinator::start(&node.network, &node.control);
        let peeks = PeekClient::with_rounds(&node, Some(reads.get_oracle().clone()));
        (reads, peeks)
    };
    let reported_cache = cache.clone();
    let is_cached = move |collection| reported_cache.get_upper(PartitionId::new(collection, 0)).is_some();
    tidemark_runtime::spawn(lookups.clone().report_demands(node.control.clone(), is_cached));
    let thread_count = config.session_threads.map_or(worker_count, usize::from);
    let threads = (0..thread_count).map(|_| SessionThread::start(&node).map(Arc::new));
    let threads = threads.collect::<Result<_, _>>().context("cannot start a session thread")?;
    let node_count = node.control.get_metadata().nodes.len();
    let limits = ConnectionLimits::for_process(config.max_connections, node_count)?;
    config.max_connections = limits.session_count;
    let writes = WriteClient::new(node.network.clone(), node.control.clone());
    let admission = WriteAdmission::start(node.control.clone());
    let sources = tidemark_source::Sources::start(tidemark_source::Clients {
        control: node.control.clone(),
        reads: reads.clone(),
        peeks: peeks.clone(),
        writes: writes.clone(),
        admission: admission.clone(),
    });
    let frontend = Arc::new(Frontend {
        foreground: Destination::new_pool(Priority::Foreground),
        background: Destination::new_pool(Priority::Background),
        security,
        eviction: Eviction::default(),
        sessions: SessionRegistry::start(&node),
        statements: StatementCache::default(),
        rewound_catalogs: RewoundCatalogs::default(),
        encodings: EncodingCache::default(),
        reads,
        source: ClusterSource::new(peeks, cache.clone(), lookups, node.control.clone()),
        cache,
        _runtimes: [read_runtime, cache_runtime],
        streams,
        subscriber_groups: SubscriberGroups::default(),
        workers: IntrospectionClient::new(&node),
        writes,
        admission,
        sources,
        read_seconds: metrics::histogram!("tidemark_sql_read_seconds"),
        commit_seconds: metrics::histogram!("tidemark_sql_commit_seconds"),
        config,
        node,
    });
    tracing::info!(address = %listener.local_addr()?, "serving SQL");
    let accept_loop = accept_clients(frontend.clone(), threads, listener, limits.socket_count);
    let listener_task = tidemark_runtime::spawn(accept_loop).abort_handle();
    Ok(FrontendHandle { frontend, listener_task })
}
