//! The options of `tidemark node`, from flags and from a TOML file.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, bail};
use tidemark_catalog::metadata::Role;

/// Parses the name of a role.
pub fn parse_role(name: &str) -> Result<Role, String> {
    let roles = [Role::Coordinator, Role::Frontend, Role::Ingest, Role::Compute, Role::Serving];
    let role = roles.into_iter().find(|role| role.to_string() == name);
    role.ok_or_else(|| "expected coordinator, frontend, ingest, compute or serving".into())
}

/// The code and the buffers of an idle node take up to half of this.
pub const MIN_MEMORY_LIMIT_BYTES: usize = 128 << 20;

/// Parses the value of `--memory-limit-bytes`.
pub fn parse_memory_limit(text: &str) -> Result<usize, String> {
    let limit_bytes = text.parse().ok().filter(|limit_bytes| *limit_bytes >= MIN_MEMORY_LIMIT_BYTES);
    limit_bytes.ok_or_else(|| format!("expected a number of bytes of at least {MIN_MEMORY_LIMIT_BYTES}"))
}

/// Zones appear in the metadata and in the labels of metrics.
const MAX_ZONE_BYTES: usize = 255;

fn parse_zone(name: &str) -> Result<String, String> {
    // A trailing newline from a file would silently make a further zone.
    let is_valid =
        (1..=MAX_ZONE_BYTES).contains(&name.len()) && name == name.trim() && !name.contains(char::is_control);
    let error = || format!("expected 1 to {MAX_ZONE_BYTES} bytes without control characters or surrounding spaces");
    is_valid.then(|| name.to_owned()).ok_or_else(error)
}

/// The options of all roles.
#[derive(Clone, Debug, clap::Args)]
pub struct NodeOptions {
    /// coordinator, frontend, ingest, compute or serving.
    #[arg(long, value_parser = parse_role)]
    pub role: Role,
    /// A name that is unique in the deployment and stays the same across restarts.
    #[arg(long)]
    pub name: String,
    /// A directory for this node alone.
    #[arg(long)]
    pub data_dir: PathBuf,
    /// A TOML file whose keys are these flags. Flags take precedence.
    #[arg(long)]
    config: Option<PathBuf>,
    /// The node port. An address off loopback requires --certificates-dir.
    #[arg(long, default_value = "127.0.0.1:0")]
    pub listen: SocketAddr,
    /// The address under which other nodes reach the node port [default: that of --listen].
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// The HTTP port: /readyz, /metrics and a frontend's web page. An address off loopback requires --certificates-dir.
    #[arg(long, default_value = "127.0.0.1:0")]
    pub http_listen: SocketAddr,
    /// The advertised addresses of all coordinators, in the same order on every node. New ones are appended.
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT", required_unless_present = "join")]
    pub coordinators: Vec<String>,
    /// A name for the deployment, which is the same on all its nodes and never changes.
    #[arg(long, default_value = "tidemark")]
    pub deployment_id: String,
    /// The node port of any running node, which replaces --coordinators and --deployment-id.
    #[arg(long, value_name = "HOST:PORT", conflicts_with_all = ["coordinators", "deployment_id"])]
    pub join: Option<String>,
    /// The directory that `tidemark certificates` created. Enables mutual TLS between nodes, HTTPS and TLS for SQL.
    #[arg(long)]
    pub certificates_dir: Option<PathBuf>,
    /// The failure domain above the host, such as an availability zone or a rack. Replicas are spread over zones.
    #[arg(long, value_parser = parse_zone)]
    pub zone: Option<String>,
    /// The cluster of a compute worker. It is created if it does not exist.
    #[arg(long, default_value = "main")]
    pub cluster: String,
    /// The replication factor of a cluster that this worker creates.
    #[arg(long, default_value_t = 2)]
    pub replication_factor: u32,
    /// The number of network threads [default: 1 for a coordinator, else the number of cores].
    #[arg(long)]
    pub threads: Option<std::num::NonZeroUsize>,
    /// The node's whole budget of memory [default: the memory of its cgroup or machine, less a margin of at most a fifth].
    #[arg(long, value_parser = parse_memory_limit)]
    pub memory_limit_bytes: Option<usize>,
    /// Replaces `memory_limit_bytes` in the check of large DDL, if it is larger.
    #[arg(long, hide = true)]
    pub catalog_memory_bytes: Option<usize>,
    /// How long a frontend lets running statements and open transactions finish after SIGTERM.
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    pub shutdown_timeout: std::time::Duration,
    /// Write logs as JSON lines. RUST_LOG selects the levels.
    #[arg(long)]
    pub log_json: bool,
    /// Exit when standard input is closed.
    #[arg(long)]
    pub exit_with_stdin: bool,
}

/// Run one node.
#[derive(clap::Parser)]
#[command(name = "tidemark node", args_override_self = true)]
pub struct NodeCommand<RoleConfig: clap::Args> {
    #[command(flatten)]
    pub options: NodeOptions,
    #[command(flatten, next_help_heading = "Options of the role")]
    pub role_config: RoleConfig,
}

/// Returns the last value of `flag`, spelled `--flag value` or `--flag=value`.
pub fn find_flag_value<'a>(arguments: &'a [String], flag: &str) -> Option<&'a str> {
    arguments.iter().enumerate().rev().find_map(|(index, argument)| match argument.strip_prefix(flag)? {
        "" => arguments.get(index + 1).map(String::as_str),
        rest => rest.strip_prefix('='),
    })
}

/// Puts the flags of the `--config` file before `arguments`, so that the command line overrides them.
pub fn expand_config_file(arguments: Vec<String>) -> anyhow::Result<Vec<String>> {
    let Some(path) = find_flag_value(&arguments, "--config") else { return Ok(arguments) };
    let text = tidemark_runtime::fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?;
    let mut flags = convert_to_flags(&text).with_context(|| format!("invalid configuration file {path}"))?;
    // A repeated list flag would append, not override.
    flags.retain(|flag| find_flag_value(&arguments, flag.split('=').next().unwrap_or(flag)).is_none());
    Ok([flags, arguments].concat())
}

fn convert_to_flags(text: &str) -> anyhow::Result<Vec<String>> {
    let format_scalar = |value: &toml::Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    let mut flags = Vec::new();
    for (key, value) in text.parse::<toml::Table>()? {
        let flag = format!("--{}", key.replace('_', "-"));
        match value {
            toml::Value::Boolean(is_set) => flags.extend(is_set.then_some(flag)),
            toml::Value::Table(_) => bail!("[{key}] is a table; all keys belong at the top level"),
            toml::Value::Array(values) => {
                flags.push(format!("{flag}={}", values.iter().map(format_scalar).collect::<Vec<_>>().join(",")));
            }
            value => flags.push(format!("{flag}={}", format_scalar(&value))),
        }
    }
    Ok(flags)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_zone_has_no_invisible_characters() {
        assert_eq!(parse_zone("rack 7").as_deref(), Ok("rack 7"));
        assert!(["", "a\n", " a", "a\u{1b}b", &"a".repeat(256)].iter().all(|name| parse_zone(name).is_err()));
    }

    #[test]
    fn a_toml_file_becomes_flags() {
        let text = "data_dir = '/d'\ncoordinators = ['a:1', 'b:1']\ninitialize = true\nlog-json = false\nthreads = 2";
        let expected = ["--coordinators=a:1,b:1", "--data-dir=/d", "--initialize", "--threads=2"];
        assert_eq!(convert_to_flags(text).unwrap(), expected);
        assert!(convert_to_flags("[node]\nname = 'a'").unwrap_err().to_string().contains("[node] is a table"));
    }
}
