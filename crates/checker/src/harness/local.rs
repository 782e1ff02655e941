//! The platform of real processes on this machine. It requires Linux and util-linux.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::SystemTime;
use std::{fs, mem};

use anyhow::{Context, ensure};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tokio::process::Command;

use super::network::ProxyNetwork;
use super::platform::{NEXT_BUILD_FLAG, Network, Platform, Process, ProcessSpec};
use crate::workload::{Dialer, Socket};

/// Runs an executable.
pub struct LocalPlatform {
    /// The `tidemark` executable.
    pub binary: PathBuf,
    /// The executable of the next build, which needs the `planted-bugs` feature.
    pub next_binary: Option<PathBuf>,
    /// The bug to activate in a build with the `planted-bugs` feature.
    pub planted_bug: Option<&'static str>,
}

impl Dialer for LocalPlatform {
    fn dial_address(&self, address: SocketAddr) -> BoxFuture<'_, io::Result<Box<dyn Socket>>> {
        Box::pin(async move {
            let stream = tokio::net::TcpStream::connect(address).await?;
            stream.set_nodelay(true)?;
            Ok(Box::new(stream) as _)
        })
    }
}

fn open_log(path: &Path) -> io::Result<fs::File> {
    fs::File::options().create(true).append(true).open(path)
}

impl Platform for LocalPlatform {
    fn spawn_process(&self, spec: ProcessSpec) -> anyhow::Result<Arc<dyn Process>> {
        let is_next_build = spec.arguments.iter().any(|argument| argument == NEXT_BUILD_FLAG);
        let binary = self.next_binary.as_ref().filter(|_| is_next_build).unwrap_or(&self.binary);
        ensure!(binary.is_file(), "the executable {} does not exist", binary.display());
        // In the caller's process group, a paused node would get SIGHUP when the shell exits. Both wrappers keep the
        // process id. A `pre_exec` hook would need `fork`, which stalls all sessions while it maps a large history.
        let mut command = Command::new("setsid");
        command.args(["setpriv", "--pdeathsig=KILL", "--"]).arg(binary).args(spec.arguments);
        command.envs(self.planted_bug.map(|name| ("TIDEMARK_PLANTED_BUG", name)));
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true);
        let mut child = command.spawn().context("cannot start setsid, which is part of util-linux")?;
        // Through a pipe, the log is exempt from the node's file size limit.
        let mut output = child.stderr.take().context("the node has no stderr")?;
        fs::create_dir_all(spec.log_path.parent().context("the log has no directory")?)?;
        let log = open_log(&spec.log_path)?;
        tokio::spawn(async move { tokio::io::copy(&mut output, &mut tokio::fs::File::from_std(log)).await });
        let pid = child.id().context("the process has no id")?.try_into()?;
        let exit = async move { child.wait().await.ok()?.code() };
        Ok(Arc::new(LocalProcess { pid, exit: exit.boxed().shared() }))
    }

    fn start_network(&self, node_count: usize) -> BoxFuture<'_, anyhow::Result<Box<dyn Network>>> {
        Box::pin(async move { Ok(Box::new(ProxyNetwork::start(node_count).await?) as _) })
    }

    fn create_run_directory(&self, seed: u64) -> io::Result<PathBuf> {
        Ok(tempfile::Builder::new().prefix(&format!("tidemark-faults-{seed}-")).tempdir()?.keep())
    }

    fn log_event(&self, directory: &Path, event: &str) -> io::Result<()> {
        let now = humantime::format_rfc3339_millis(SystemTime::now());
        writeln!(open_log(&directory.join("faults.log"))?, "{now} {event}")
    }

    fn list_files(&self, directory: &Path) -> io::Result<Vec<PathBuf>> {
        let mut files = Vec::new();
        if !directory.exists() {
            return Ok(files);
        }
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            if path.is_dir() { files.extend(self.list_files(&path)?) } else { files.push(path) }
        }
        files.sort();
        Ok(files)
    }

    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        fs::read(path)
    }

    fn write_file(&self, path: &Path, content: &[u8]) -> io::Result<()> {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        fs::write(path, content)
    }

    fn rename_path(&self, source: &Path, target: &Path) -> io::Result<()> {
        fs::rename(source, target)
    }

    fn remove_path(&self, path: &Path) -> io::Result<()> {
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }
    }

    /// The page cache outlives a process, so nothing is lost.
    fn lose_unsynced_writes(&self, _: &Path) {}
}

struct LocalProcess {
    pid: libc::pid_t,
    /// Owns the child. Its id stays valid until this has completed.
    exit: Shared<BoxFuture<'static, Option<i32>>>,
}

impl LocalProcess {
    fn send_signal(&self, signal: libc::c_int) -> anyhow::Result<()> {
        ensure!(self.exit.peek().is_none(), "the process {} has exited", self.pid);
        // SAFETY: `kill` has no memory preconditions.
        ensure!(unsafe { libc::kill(self.pid, signal) } == 0, io::Error::last_os_error());
        Ok(())
    }
}

impl Process for LocalProcess {
    fn get_id(&self) -> u32 {
        self.pid.unsigned_abs()
    }

    fn wait_for_exit(&self) -> BoxFuture<'_, Option<i32>> {
        self.exit.clone().boxed()
    }

    fn kill(&self) -> BoxFuture<'_, anyhow::Result<()>> {
        Box::pin(async {
            self.send_signal(libc::SIGKILL)?;
            self.wait_for_exit().await;
            Ok(())
        })
    }

    fn pause(&self) -> BoxFuture<'_, anyhow::Result<()>> {
        let pid = self.get_id();
        // SAFETY: the `siginfo_t` outlives the call, and all-zero bytes are a valid one.
        let wait_for_stop = move || unsafe {
            libc::waitid(libc::P_PID, pid, &mut mem::zeroed(), libc::WSTOPPED | libc::WEXITED | libc::WNOWAIT)
        };
        Box::pin(async move {
            self.send_signal(libc::SIGSTOP)?;
            tokio::task::spawn_blocking(wait_for_stop).await?;
            Ok(())
        })
    }

    fn resume(&self) -> anyhow::Result<()> {
        self.send_signal(libc::SIGCONT)
    }

    fn set_disk_full(&self, is_full: bool) -> anyhow::Result<()> {
        let limit =
            libc::rlimit { rlim_cur: if is_full { 0 } else { libc::RLIM_INFINITY }, rlim_max: libc::RLIM_INFINITY };
        // SAFETY: `limit` outlives the call, and the old limit is not requested.
        let result = unsafe { libc::prlimit(self.pid, libc::RLIMIT_FSIZE, &limit, std::ptr::null_mut()) };
        ensure!(result == 0, io::Error::last_os_error());
        Ok(())
    }

    fn set_overloaded(&self, _: bool) -> anyhow::Result<()> {
        anyhow::bail!("only the simulator can delay single tasks")
    }
}
