//! The `tidemark` command.

use std::os::unix::process::CommandExt;
use std::process::ExitCode;

/// Replaces this process with the same command line, which keeps its identifier. It returns only an error.
fn restart_program() -> std::io::Result<std::convert::Infallible> {
    Err(tidemark::build_own_command()?.args(std::env::args_os().skip(1)).exec())
}

fn main() -> ExitCode {
    // Thousands of client and peer sockets exceed the usual soft limit of 1,024 files.
    rlimit::increase_nofile_limit(u64::MAX).ok();
    tidemark_runtime::ignore_file_size_signal();
    match tidemark::run_with_large_stack(|| tidemark::run_command(std::env::args_os())) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            if error.is::<tidemark::RestartRequired>() {
                tracing::warn!("{error}; restarting");
                let Err(cause) = restart_program();
                tracing::error!(%cause, "cannot restart the program");
            }
            tidemark::print_message("error", format_args!("{error:#}"));
            ExitCode::FAILURE
        }
    }
}
