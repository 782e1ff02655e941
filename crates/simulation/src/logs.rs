//! The logs of simulated processes: all of them on standard error, and each one's warnings for the harness.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use parking_lot::Mutex;
use tidemark_runtime::ProcessLocal;
use tidemark_runtime::simulation::{self, Process};
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::prelude::*;
use tracing_subscriber::{EnvFilter, fmt};

static LOG_PATH: ProcessLocal<OnceLock<PathBuf>> = ProcessLocal::new(OnceLock::new);
/// They are outside the simulated disk, so that its faults do not affect them.
static LOGS: Mutex<BTreeMap<PathBuf, Vec<u8>>> = Mutex::new(BTreeMap::new());

/// Appends to the log of the calling process.
struct ProcessLog;

impl io::Write for ProcessLog {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if let Some(path) = LOG_PATH.get() {
            LOGS.lock().entry(path.clone()).or_default().extend(bytes);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_prefix(writer: &mut Writer) -> std::fmt::Result {
    let name = simulation::is_active().then(|| Process::get_current().name.as_str());
    write!(writer, "{:11.7} {:16}", simulation::get_elapsed().as_secs_f64(), name.unwrap_or_default())
}

/// Installs the global subscriber. `RUST_LOG` selects what goes to standard error.
pub fn install_subscriber() {
    let filter = EnvFilter::try_from_default_env();
    let filter = filter.unwrap_or_else(|_| EnvFilter::new("info,openraft=off,tokio_postgres=off"));
    let prefix: fn(&mut Writer) -> std::fmt::Result = write_prefix;
    let console = fmt::layer().with_ansi(false).with_timer(prefix).with_writer(io::stderr).with_filter(filter);
    let warnings = fmt::layer().with_ansi(false).without_time().with_writer(|| ProcessLog);
    tracing_subscriber::registry().with(console).with(warnings.with_filter(EnvFilter::new("tidemark=warn"))).init();
}

/// Makes the warnings of the calling process part of the log `path`.
pub fn set_log_path(path: PathBuf) {
    LOG_PATH.get_or_init(|| path);
}

pub fn read_log(path: &Path) -> Option<Vec<u8>> {
    LOGS.lock().get(path).cloned()
}
