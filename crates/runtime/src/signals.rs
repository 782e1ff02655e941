//! The signals whose default action ends a process.

use tokio::signal::unix::{Signal, SignalKind, signal};

/// Makes a write beyond `RLIMIT_FSIZE` fail with `EFBIG`, like one to a full disk. By default, SIGXFSZ ends the process first.
pub fn ignore_file_size_signal() {
    // SAFETY: ignoring a signal has no preconditions.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
}

/// Receives SIGINT and SIGTERM. From its creation on, neither ends the process by itself.
/// A simulated process receives no signal.
pub struct StopSignals(Option<[Signal; 2]>);

impl StopSignals {
    /// Installs the handlers.
    pub fn install() -> std::io::Result<Self> {
        return_if_simulated!(Ok(Self(None)));
        Ok(Self(Some([signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?])))
    }

    /// Waits for the next signal. Cancel safe.
    pub async fn wait_for_signal(&mut self) {
        let Some([interrupt, terminate]) = &mut self.0 else { return std::future::pending().await };
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }
}
