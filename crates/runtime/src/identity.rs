//! The identities of deployments and of processes.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A random number that the coordinators draw once. It tells deployments apart even if their
/// configurations are equal, and a deployment that a backup is restored into has its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct DeploymentIdentity(pub u64);

impl fmt::Display for DeploymentIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for DeploymentIdentity {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

impl From<DeploymentIdentity> for String {
    fn from(identity: DeploymentIdentity) -> Self {
        identity.to_string()
    }
}

impl TryFrom<String> for DeploymentIdentity {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

/// The error with which a process stops once another runs as the same node.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "this process was superseded by a later one that runs as the same node; if two processes are meant to run, give \
     each its own --name and address"
)]
pub struct Superseded;
