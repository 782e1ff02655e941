//! A temporary PostgreSQL server that listens only on a socket in its own directory.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};

/// PostgreSQL refuses to run as root, so root starts it as `nobody`.
const NOBODY_ID: u32 = 65_534;
const START_TIMEOUT: Duration = Duration::from_secs(60);

/// A running server. Dropping it stops the server and deletes its files.
pub struct ScratchPostgres {
    server: Child,
    directory: tempfile::TempDir,
}

impl ScratchPostgres {
    /// Initializes and starts a server with the C collation. The programs are found in `$POSTGRES_BIN`, or
    /// else in the newest `/usr/lib/postgresql/*/bin`, or else on the `PATH`.
    pub fn start() -> anyhow::Result<Self> {
        let directory = initialize_directory()?;
        let server = build_command("postgres", directory.path())
            .args(["-D", "data", "--listen_addresses=", "--fsync=off", "--jit=off", "--timezone=UTC", "-k"])
            .arg(directory.path())
            .stderr(Stdio::null())
            .spawn()?;
        let mut postgres = Self { server, directory };
        postgres.wait_until_ready()?;
        Ok(postgres)
    }

    fn wait_until_ready(&mut self) -> anyhow::Result<()> {
        let started_at = Instant::now();
        let pid_file = self.directory.path().join("data/postmaster.pid");
        while !std::fs::read_to_string(&pid_file).is_ok_and(|text| text.lines().any(|line| line.trim() == "ready")) {
            ensure!(self.server.try_wait()?.is_none(), "PostgreSQL exited during startup");
            ensure!(started_at.elapsed() < START_TIMEOUT, "PostgreSQL did not start within {START_TIMEOUT:?}");
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    /// Returns the connection string.
    pub fn get_url(&self) -> String {
        format!("host={} user=postgres dbname=postgres", self.directory.path().display())
    }
}

impl Drop for ScratchPostgres {
    fn drop(&mut self) {
        // SAFETY: `kill` has no memory preconditions. SIGQUIT is PostgreSQL's immediate shutdown.
        unsafe { libc::kill(self.server.id() as i32, libc::SIGQUIT) };
        self.server.wait().ok();
    }
}

/// Creates a directory whose subdirectory `data` has a new database with the C collation.
pub fn initialize_directory() -> anyhow::Result<tempfile::TempDir> {
    let directory = tempfile::Builder::new().prefix("tidemark-postgres").tempdir()?;
    if is_root() {
        std::os::unix::fs::chown(directory.path(), Some(NOBODY_ID), Some(NOBODY_ID))?;
    }
    let output = build_command("initdb", directory.path())
        .args(["--pgdata=data", "--username=postgres", "--auth=trust", "--locale=C", "--encoding=UTF8", "--no-sync"])
        .output()
        .context("could not run initdb; install PostgreSQL or set POSTGRES_BIN")?;
    ensure!(output.status.success(), "initdb failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(directory)
}

fn is_root() -> bool {
    // SAFETY: `geteuid` has no preconditions.
    unsafe { libc::geteuid() == 0 }
}

fn find_program_directory() -> Option<PathBuf> {
    std::env::var_os("POSTGRES_BIN").map(PathBuf::from).or_else(|| {
        let versions = std::fs::read_dir("/usr/lib/postgresql").ok()?.flatten();
        versions.map(|version| version.path().join("bin")).filter(|directory| directory.join("initdb").exists()).max()
    })
}

/// Returns a command that runs one of PostgreSQL's programs in `directory`, as the owner of its files.
pub fn build_command(program: &str, directory: &Path) -> Command {
    let mut command = Command::new(find_program_directory().unwrap_or_default().join(program));
    command.current_dir(directory).stdin(Stdio::null()).env_remove("PGPORT");
    if is_root() {
        command.uid(NOBODY_ID).gid(NOBODY_ID);
    }
    command
}
