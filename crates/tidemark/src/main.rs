//! The `tidemark` command.

use std::process::ExitCode;

fn main() -> ExitCode {
    // Thousands of client and peer sockets exceed the usual soft limit of 1,024 files.
    rlimit::increase_nofile_limit(u64::MAX).ok();
    match tidemark::run_with_large_stack(|| tidemark::run_command(std::env::args_os())) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            anstream::eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
