//! Starts further processes of the running build.

use std::os::unix::process::CommandExt;
use std::process::Command;

/// Returns a command that runs this executable. On Linux it does so even if an installation has replaced the file, so
/// the restart of one node is no upgrade.
pub fn build_own_command() -> std::io::Result<Command> {
    let path = std::env::current_exe()?;
    if path.exists() || !cfg!(target_os = "linux") {
        return Ok(Command::new(path));
    }
    let mut command = Command::new("/proc/self/exe");
    command.arg0(std::env::args_os().next().unwrap_or_default());
    Ok(command)
}
