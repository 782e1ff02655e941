//! A set of tasks that are paused, slowed and killed together.

use std::any::Any;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::OnceLock;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_repr::memory::{MemoryKind, NodeMemory};
use tokio::sync::{Semaphore, SetOnce};
use tokio::time::Instant;

use super::{CORE_COUNT, Task, block_on, get_config, network};

/// A random delay.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stalls {
    /// The share of the events that are delayed.
    pub probability: f64,
    /// The longest delay. The others are uniformly distributed below it.
    pub max_duration: Duration,
}

impl Stalls {
    pub(super) fn draw_delay(self) -> Option<Duration> {
        rand::random_bool(self.probability).then(|| self.max_duration.mul_f64(rand::random()))
    }
}

type MetricsRecorder = Box<dyn metrics::Recorder + Send + Sync>;

#[derive(Default)]
struct State {
    /// While the process is paused, the tasks that have become ready.
    paused_tasks: Option<Vec<Waker>>,
    /// Replaces [`Config::task_delay`](super::Config::task_delay).
    task_delay: Option<Stalls>,
    /// Since when `task_delay` is set, and for how long it was before.
    slowed_since: Option<Instant>,
    slowed_duration: Duration,
    /// The estimated time of the computations on its CPU pool.
    cpu_time: Duration,
    is_disk_full: bool,
    /// The value of each [`ProcessLocal`](crate::ProcessLocal), by its address.
    locals: BTreeMap<usize, &'static (dyn Any + Send + Sync)>,
}

/// A simulated process. Its memory is never freed, because a killed process runs no destructor.
pub struct Process {
    /// The name for logs.
    pub name: String,
    /// The address of its machine, which selects its links.
    pub ip: IpAddr,
    pub(super) memory: &'static NodeMemory,
    /// The computations of all priorities take turns on these.
    pub(super) cores: Semaphore,
    state: Mutex<State>,
    /// The exit status, or `None` for a signal.
    exit_code: SetOnce<Option<i32>>,
    metrics_recorder: OnceLock<MetricsRecorder>,
}

thread_local! {
    static CURRENT: Cell<Option<&'static Process>> = const { Cell::new(None) };
}

impl std::fmt::Debug for Process {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(&self.name)
    }
}

impl Process {
    fn create(name: String, ip: IpAddr) -> &'static Self {
        let (state, exit_code, metrics_recorder) = Default::default();
        Box::leak(Box::new(Self {
            name,
            ip,
            memory: NodeMemory::create(),
            cores: Semaphore::new(CORE_COUNT),
            state,
            exit_code,
            metrics_recorder,
        }))
    }

    pub(super) fn start_client() {
        CURRENT.set(Some(Self::create("client".into(), Ipv4Addr::LOCALHOST.into())));
    }

    /// Starts a process on the machine `ip`. It exits with the output of `main`.
    pub fn start(name: String, ip: IpAddr, main: impl FnOnce() -> i32 + Send + 'static) -> &'static Self {
        let process = Self::create(name, ip);
        tokio::spawn(process.run_as_current(|| Task::new(Box::pin(async move { process.exit(Some(main())) }))));
        process
    }

    /// Starts the process that replaces this one as `exec` does: the faults of its machine remain. This one must exit next.
    pub fn start_successor(&self, main: impl FnOnce() -> i32 + Send + 'static) -> &'static Self {
        let successor = Self::start(self.name.clone(), self.ip, main);
        successor.set_disk_full(self.is_disk_full());
        successor.set_task_delay(self.state.lock().task_delay);
        successor
    }

    pub(super) fn has_current() -> bool {
        CURRENT.get().is_some()
    }

    /// Returns the process of the caller.
    pub fn get_current() -> &'static Self {
        CURRENT.get().expect("a simulation is running")
    }

    pub(super) fn run_as_current<T>(&'static self, work: impl FnOnce() -> T) -> T {
        let previous = CURRENT.replace(Some(self));
        let _memory_scope = self.memory.enter();
        let result = match self.metrics_recorder.get() {
            Some(recorder) => metrics::with_local_recorder(recorder.as_ref(), work),
            None => work(),
        };
        CURRENT.set(previous);
        result
    }

    /// Is ready while the process may run.
    pub(super) fn poll_running(&self, context: &Context) -> Poll<()> {
        match &mut self.state.lock().paused_tasks {
            _ if self.has_exited() => Poll::Pending,
            Some(tasks) => {
                tasks.push(context.waker().clone());
                Poll::Pending
            }
            None => Poll::Ready(()),
        }
    }

    /// Stops all tasks, as SIGSTOP does.
    pub fn pause(&self) {
        self.state.lock().paused_tasks.get_or_insert_default();
    }

    /// Continues all tasks, as SIGCONT does.
    pub fn resume(&self) {
        let tasks = self.state.lock().paused_tasks.take();
        tasks.into_iter().flatten().for_each(Waker::wake);
    }

    /// Ends the process with the status `code`, or as SIGKILL does. Its sockets close and its file locks end.
    pub fn exit(&'static self, code: Option<i32>) {
        if self.exit_code.set(code).is_ok() {
            network::close_sockets(self);
        }
    }

    pub(super) fn has_exited(&self) -> bool {
        self.exit_code.initialized()
    }

    /// Waits for the exit status, which is `None` after a kill.
    pub async fn wait_for_exit(&self) -> Option<i32> {
        *self.exit_code.wait().await
    }

    /// Makes the machine slow, or with `None` as fast as the others.
    pub fn set_task_delay(&self, task_delay: Option<Stalls>) {
        let slowed_duration = self.get_slowed_duration();
        let mut state = self.state.lock();
        (state.task_delay, state.slowed_duration) = (task_delay, slowed_duration);
        state.slowed_since = task_delay.map(|_| Instant::now());
    }

    /// Returns the total time for which [`Self::set_task_delay`] has made the machine slow.
    fn get_slowed_duration(&self) -> Duration {
        let state = self.state.lock();
        state.slowed_duration + state.slowed_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub(super) fn record_cpu_time(&self, duration: Duration) {
        self.state.lock().cpu_time += duration;
    }

    /// Returns the time of its computations, plus that of all its cores while it was slowed.
    pub(crate) fn get_cpu_time(&self) -> Duration {
        self.get_slowed_duration() * CORE_COUNT as u32 + self.state.lock().cpu_time
    }

    /// Returns a constant for code and buffers, plus the size of rows, history and view state. The account of buffers is
    /// useless here: it has the simulated disk, and depends on `RUST_LOG`.
    pub(crate) fn measure_resident_bytes(&self) -> u64 {
        use MemoryKind::{Collection, History, Hold, ViewState};
        const IDLE_BYTES: u64 = 100 << 20;
        const PAGE_BYTES: u64 = 64 << 10;
        let usages = self.memory.list_usage();
        let counted = usages.iter().filter(|usage| matches!(usage.kind, Collection | History | Hold | ViewState));
        IDLE_BYTES + counted.map(|usage| usage.byte_count).sum::<u64>().next_multiple_of(PAGE_BYTES)
    }

    pub(super) fn draw_task_delay(&self) -> Option<Duration> {
        self.state.lock().task_delay.unwrap_or(get_config().task_delay).draw_delay()
    }

    /// Makes the writes fail that need more disk space, or ends that.
    pub fn set_disk_full(&self, is_full: bool) {
        self.state.lock().is_disk_full = is_full;
    }

    pub(super) fn is_disk_full(&self) -> bool {
        self.state.lock().is_disk_full
    }

    pub(crate) fn install_metrics_recorder(&self, recorder: MetricsRecorder) -> anyhow::Result<()> {
        anyhow::ensure!(self.metrics_recorder.set(recorder).is_ok(), "{} already has a metrics recorder", self.name);
        // The recorder applies from the next poll on.
        block_on(tokio::task::yield_now());
        Ok(())
    }

    pub(crate) fn get_local<T: Any + Send + Sync>(&self, key: usize, create_value: fn() -> T) -> &'static T {
        let existing = self.state.lock().locals.get(&key).copied();
        let value = existing.unwrap_or_else(|| {
            let value = Box::leak(Box::new(create_value()));
            *self.state.lock().locals.entry(key).or_insert(value)
        });
        value.downcast_ref().expect("an address belongs to one static")
    }
}
