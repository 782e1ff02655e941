//! Threads with enough stack for the catalog's plans, which every node and tool decodes recursively.

use std::num::NonZeroUsize;

use tidemark_runtime::ThreadPriority;
use tidemark_runtime::task::Runtime;
use tokio::runtime::Builder;

/// The binder's nesting limit is sized for this stack.
const THREAD_STACK_BYTES: usize = 32 << 20;

/// Creates a runtime with `thread_count` workers, by default one per core.
pub fn build_runtime(
    thread_name: &str,
    thread_count: Option<NonZeroUsize>,
    priority: ThreadPriority,
) -> std::io::Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder.on_thread_start(move || priority.apply_to_current_thread());
    if let Some(thread_count) = thread_count {
        builder.worker_threads(thread_count.get());
    }
    Runtime::start(builder.enable_all().thread_name(thread_name).thread_stack_size(THREAD_STACK_BYTES))
}

/// Runs `task` on a new thread and waits for it.
pub fn run_with_large_stack<T: Send>(task: impl FnOnce() -> anyhow::Result<T> + Send) -> anyhow::Result<T> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name("main".into()).stack_size(THREAD_STACK_BYTES);
        thread.spawn_scoped(scope, task)?.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}
