//! The CPU time and memory of local processes, and the latency of the disk.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// The unit of CPU times in Linux's `/proc`.
const TICKS_PER_SECOND: f64 = 100.0;

/// A process on this machine whose resources are reported.
#[derive(Clone, Debug, Deserialize)]
pub struct MonitoredProcess {
    /// The node's name.
    pub name: String,
    /// The SQL address of a frontend.
    pub sql_address: Option<String>,
    /// The name under which its usage is added up.
    pub role: String,
    /// The process identifier.
    pub pid: u32,
}

impl MonitoredProcess {
    /// Stops the process with SIGSTOP until the guard is dropped.
    pub(crate) fn pause(&self) -> PauseGuard {
        send_signal(self.pid, libc::SIGSTOP);
        PauseGuard(self.pid)
    }

    /// Waits until a [pause](Self::pause) has reached every thread of the process. It needs Linux.
    pub(crate) async fn wait_until_stopped(&self) -> anyhow::Result<()> {
        let is_running = |thread: std::fs::DirEntry| {
            std::fs::read_to_string(thread.path().join("status")).is_ok_and(|status| !status.contains("State:\tT"))
        };
        while std::fs::read_dir(format!("/proc/{}/task", self.pid))?.flatten().any(is_running) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        Ok(())
    }

    pub(crate) fn read_resident_mib(&self) -> Option<u64> {
        read_process_usage(self.pid).map(|usage| usage.resident_mib)
    }
}

pub(crate) struct PauseGuard(u32);

impl Drop for PauseGuard {
    fn drop(&mut self) {
        send_signal(self.0, libc::SIGCONT);
    }
}

fn send_signal(pid: u32, signal: i32) {
    // SAFETY: `kill` has no memory preconditions.
    unsafe { libc::kill(pid as i32, signal) };
}

/// The resources of all processes of one role.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RoleUsage {
    pub(crate) process_count: u32,
    pub(crate) cpu_seconds: f64,
    pub(crate) resident_mib: u64,
}

impl RoleUsage {
    pub(crate) fn add_usage(&mut self, other: Self) {
        self.process_count += other.process_count;
        self.cpu_seconds += other.cpu_seconds;
        self.resident_mib += other.resident_mib;
    }
}

fn read_process_usage(pid: u32) -> Option<RoleUsage> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let mut fields = stat.rsplit_once(") ")?.1.split(' ').skip(11).map(str::parse::<f64>);
    let cpu_ticks = fields.next()?.ok()? + fields.next()?.ok()?;
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let resident_kib: u64 = status.split_once("VmRSS:")?.1.split_whitespace().next()?.parse().ok()?;
    Some(RoleUsage { process_count: 1, cpu_seconds: cpu_ticks / TICKS_PER_SECOND, resident_mib: resident_kib >> 10 })
}

/// Returns the usage of each role during `period`. Processes without a `/proc` entry are left out.
pub(crate) async fn measure_usage(processes: &[MonitoredProcess], period: impl Future) -> BTreeMap<String, RoleUsage> {
    let initial: Vec<_> = processes.iter().map(|process| read_process_usage(process.pid)).collect();
    period.await;
    let mut usage = BTreeMap::<String, RoleUsage>::new();
    for (process, initial) in processes.iter().zip(initial) {
        if let (Some(initial), Some(last)) = (initial, read_process_usage(process.pid)) {
            let cpu_seconds = last.cpu_seconds - initial.cpu_seconds;
            usage.entry(process.role.clone()).or_default().add_usage(RoleUsage { cpu_seconds, ..last });
        }
    }
    usage
}

/// Returns the median time to append 4 KiB to a file in `directory` and fdatasync it.
pub fn measure_fsync_ms(directory: &Path) -> std::io::Result<f64> {
    let mut file = tempfile::tempfile_in(directory)?;
    let measure_append = |_| {
        let started_at = Instant::now();
        file.write_all(&[1; 4096]).and_then(|()| file.sync_data()).map(|()| started_at.elapsed())
    };
    let mut durations = (0..51).map(measure_append).collect::<Result<Vec<_>, _>>()?;
    durations.sort();
    Ok(durations[durations.len() / 2].as_secs_f64() * 1e3)
}
