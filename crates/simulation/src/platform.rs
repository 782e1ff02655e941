//! Runs the fault harness's processes, networks and files in the simulated environment.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::BoxFuture;
use tidemark_checker::harness::network::{
    Condition, DUPLICATE_PORT_OFFSET, HTTP_PORT, LOSS_INTERVAL, Link, NODE_PORT, PROXY_PORT,
};
use tidemark_checker::harness::platform::{Network, Platform, Process, ProcessSpec};
use tidemark_checker::workload::{Dialer, Socket};
use tidemark_runtime::fs;
use tidemark_runtime::simulation::network::{self, LinkFault, Stream};
use tidemark_runtime::simulation::{self, Stalls, disk};

use crate::logs;

/// A request passes through a few dozen polls, so it takes tens of milliseconds, and some exceed an election timeout.
const OVERLOAD: Stalls = Stalls { probability: 0.2, max_duration: Duration::from_millis(40) };

#[derive(Default)]
pub struct SimulatedPlatform {
    process_count: AtomicU32,
    network_count: AtomicU8,
    /// The sectors and changes of names that power losses have discarded.
    pub lost_write_count: Arc<AtomicUsize>,
}

impl Dialer for SimulatedPlatform {
    fn dial_address(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<Box<dyn Socket>>> {
        Box::pin(async move {
            let stream = Stream::connect(address).await?;
            if [HTTP_PORT, HTTP_PORT + DUPLICATE_PORT_OFFSET].contains(&address.port()) {
                stream.exclude_from_trace();
            }
            Ok(Box::new(stream) as _)
        })
    }
}

/// The simulated process behind one process identifier. A restart of the program replaces it.
#[derive(Default)]
struct CurrentImage(Mutex<Option<&'static simulation::Process>>);

impl CurrentImage {
    fn get(&self) -> &'static simulation::Process {
        self.0.lock().unwrap().expect("it is set before the process first runs")
    }

    fn set(&self, process: &'static simulation::Process) {
        *self.0.lock().unwrap() = Some(process);
    }
}

/// The `main` function of a simulated process.
fn run_command(arguments: Vec<String>, log_path: PathBuf, image: Arc<CurrentImage>) -> i32 {
    logs::set_log_path(log_path.clone());
    let command_line = ["tidemark".into()].into_iter().chain(arguments.clone()).map(Into::into);
    let Err(error) = tidemark::run_command(command_line) else { return 0 };
    if error.is::<tidemark::RestartRequired>() {
        tracing::warn!("{error}; restarting");
        let shared = image.clone();
        image.set(image.get().start_successor(move || run_command(arguments, log_path, shared)));
    } else {
        tracing::error!("exiting: {error:#}");
    }
    1
}

impl Platform for SimulatedPlatform {
    fn spawn_process(&self, spec: ProcessSpec) -> anyhow::Result<Arc<dyn Process>> {
        let ProcessSpec { name, ip, arguments, log_path } = spec;
        disk::add_mount_point(log_path.with_extension(""));
        let id = self.process_count.fetch_add(1, Ordering::Relaxed);
        let image = Arc::new(CurrentImage::default());
        let shared = image.clone();
        let main = move || run_command(arguments, log_path, shared);
        image.set(simulation::Process::start(format!("{name}[{id}]"), ip, main));
        Ok(Arc::new(SimulatedProcess { id, image }))
    }

    fn start_network(&self, node_count: usize) -> BoxFuture<'_, anyhow::Result<Box<dyn Network>>> {
        let subnet = Subnet(self.network_count.fetch_add(1, Ordering::Relaxed));
        for node in 0..node_count {
            for offset in [0, DUPLICATE_PORT_OFFSET] {
                let [proxy, target] = [PROXY_PORT, NODE_PORT].map(|port| subnet.get_address(node, port + offset));
                network::set_alias(proxy, target);
            }
        }
        Box::pin(async { Ok(Box::new(subnet) as _) })
    }

    fn create_run_directory(&self, _: u64) -> io::Result<PathBuf> {
        Ok("/simulation".into())
    }

    fn log_event(&self, _: &Path, event: &str) -> io::Result<()> {
        tracing::info!("{event}");
        Ok(())
    }

    fn list_files(&self, directory: &Path) -> io::Result<Vec<PathBuf>> {
        Ok(disk::list_files(directory))
    }

    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        logs::read_log(path).map_or_else(|| fs::read(path), Ok)
    }

    fn write_file(&self, path: &Path, content: &[u8]) -> io::Result<()> {
        disk::write_durably(path, content)
    }

    fn rename_path(&self, source: &Path, target: &Path) -> io::Result<()> {
        fs::rename(source, target)
    }

    fn remove_path(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path).or_else(|_| fs::remove_dir_all(path))
    }

    fn lose_unsynced_writes(&self, directory: &Path) {
        self.lost_write_count.fetch_add(disk::lose_power(directory), Ordering::Relaxed);
    }
}

struct SimulatedProcess {
    id: u32,
    image: Arc<CurrentImage>,
}

impl Drop for SimulatedProcess {
    fn drop(&mut self) {
        self.image.get().exit(None);
    }
}

impl Process for SimulatedProcess {
    fn get_id(&self) -> u32 {
        self.id
    }

    fn wait_for_exit(&self) -> BoxFuture<'_, Option<i32>> {
        Box::pin(async {
            loop {
                let process = self.image.get();
                let status = process.wait_for_exit().await;
                if std::ptr::eq(process, self.image.get()) {
                    return status;
                }
            }
        })
    }

    fn kill(&self) -> BoxFuture<'_, anyhow::Result<()>> {
        self.image.get().exit(None);
        Box::pin(async { Ok(()) })
    }

    fn pause(&self) -> BoxFuture<'_, anyhow::Result<()>> {
        self.image.get().pause();
        Box::pin(async { Ok(()) })
    }

    fn resume(&self) -> anyhow::Result<()> {
        self.image.get().resume();
        Ok(())
    }

    fn set_disk_full(&self, is_full: bool) -> anyhow::Result<()> {
        self.image.get().set_disk_full(is_full);
        Ok(())
    }

    fn set_overloaded(&self, is_overloaded: bool) -> anyhow::Result<()> {
        self.image.get().set_task_delay(is_overloaded.then_some(OVERLOAD));
        Ok(())
    }
}

/// The machines of one deployment. They have loopback addresses, for which nodes require no certificates.
struct Subnet(u8);

impl Network for Subnet {
    fn get_address(&self, node: usize, port: u16) -> SocketAddr {
        (Ipv4Addr::new(127, 1, self.0, node as u8 + 1), port).into()
    }

    fn set_condition(&self, links: &[Link], condition: Option<Condition>) {
        let get_ip = |node| self.get_address(node, 0).ip();
        let links: Vec<_> = links.iter().map(|&(sender, receiver)| (get_ip(sender), get_ip(receiver))).collect();
        let fault = condition.map(|condition| match condition {
            Condition::Blocked => LinkFault::Blocked,
            Condition::Delayed(delay) => LinkFault::Delayed(delay),
            Condition::Lossy => LinkFault::Lossy(1.0 / f64::from(LOSS_INTERVAL)),
            Condition::Reset => LinkFault::Reset,
            Condition::Refused => LinkFault::Refused,
            Condition::Unaccepted => LinkFault::Unaccepted,
        });
        network::set_fault(&links, fault);
    }

    fn redirect_address(&self, node: usize, port_offset: u16) {
        network::set_alias(self.get_address(node, PROXY_PORT), self.get_address(node, NODE_PORT + port_offset));
    }

    fn add_alias(&mut self, address: SocketAddr, node: usize) -> anyhow::Result<()> {
        network::set_alias(address, self.get_address(node, PROXY_PORT));
        Ok(())
    }
}
