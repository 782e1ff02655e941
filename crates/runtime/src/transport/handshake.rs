//! The first message in each direction of a connection, and the rule by which a peer is admitted. No I/O.
//!
//! Every protocol version must be able to tell every other why it is refused. So the layouts of
//! [`Greeting`] and of the error in [`Answer`] never change. Among the versions that one build speaks,
//! [`Extension`] only grows at its end.

use serde::{Deserialize, Serialize};

use super::{MIN_PROTOCOL_VERSION, Service, VersionRange};
use crate::DeploymentIdentity;

/// A release that changes the result of any query, or what a stored plan can reveal, must raise this. Builds that differ
/// in it refuse each other, because the replicas of a view would diverge, and an upgrade plans all views again.
pub const RESULTS_VERSION: u32 = 5;

/// Returns a text that two builds share only if every query has the same result in both. The coordinators store it.
pub fn format_results_version() -> String {
    format!("{RESULTS_VERSION}/{}", tidemark_repr::datetime::get_zone_database_version())
}

/// The part of a hello that every version has.
#[derive(Serialize, Deserialize)]
struct Greeting {
    max_version: u32,
    deployment_id: String,
    name: String,
    /// The index of a variant of [`Service`], which the receiver may not have.
    service_index: u32,
}

#[derive(Default, Serialize, Deserialize)]
struct Extension {
    min_version: u32,
    identity: Option<DeploymentIdentity>,
    results_version: String,
    epoch: Option<u64>,
}

/// One end of a connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Endpoint {
    pub versions: VersionRange,
    pub name: String,
    pub deployment_id: String,
    /// `None` until the process has learned it.
    pub identity: Option<DeploymentIdentity>,
    /// See [`format_results_version`].
    pub results_version: String,
    /// The last epoch of the coordinators that it has seen.
    pub epoch: Option<u64>,
}

/// The answer to a compatible peer.
#[derive(Serialize, Deserialize)]
pub(super) enum Admission {
    Accepted { version: u32 },
    ServiceUnavailable,
}

/// The error says why the two ends are incompatible, which no retry changes.
pub(super) type Answer = Result<Admission, String>;

impl Endpoint {
    /// Encodes the message with which this end dials `service`.
    pub fn encode_hello(self, service: Service) -> postcard::Result<Vec<u8>> {
        let Self { versions, name, deployment_id, identity, results_version, epoch } = self;
        let greeting = Greeting { max_version: versions.max, deployment_id, name, service_index: service as u32 };
        postcard::to_stdvec(&(greeting, Extension { min_version: versions.min, identity, results_version, epoch }))
    }

    /// Returns the dialing end, and the index of the service that it asks for.
    pub fn decode_hello(bytes: &[u8]) -> postcard::Result<(Self, u32)> {
        let (Greeting { max_version, deployment_id, name, service_index }, rest) = postcard::take_from_bytes(bytes)?;
        let Extension { min_version, identity, results_version, epoch } = if max_version < MIN_PROTOCOL_VERSION {
            // The version alone refuses this peer, whatever follows its greeting.
            Extension { min_version: max_version, ..Extension::default() }
        } else {
            postcard::from_bytes(rest)?
        };
        let versions = VersionRange { min: min_version, max: max_version };
        Ok((Self { versions, name, deployment_id, identity, results_version, epoch }, service_index))
    }

    /// Returns the version in which this end serves the service `service_index` to `peer`, or the reason for a refusal.
    pub fn admit_peer(&self, peer: &Self, service_index: u32) -> Result<u32, String> {
        let Self { versions, name, deployment_id, identity, results_version, .. } = self;
        let Some(version) = versions.find_highest_common(peer.versions) else {
            return Err(format!(
                "{name} speaks protocol {versions}, and {} speaks {}; run the same release on both",
                peer.name, peer.versions
            ));
        };
        if service_index == Service::Discovery as u32 {
            return Ok(version);
        }
        if *deployment_id != peer.deployment_id {
            return Err(format!(
                "{name} belongs to deployment {deployment_id:?}, not {:?}; check --deployment-id and --coordinators",
                peer.deployment_id
            ));
        }
        if *results_version != peer.results_version {
            return Err(format!(
                "{name} has the results version and time zone rules {results_version}, and {} has {}; run the same release on both",
                peer.name, peer.results_version
            ));
        }
        match (*identity, peer.identity) {
            _ if service_index == Service::Identity as u32 => Ok(version),
            (Some(own), Some(other)) if own != other => Err(format!(
                "{name} belongs to deployment {own}, not {other}; check --coordinators and the data directories of both"
            )),
            (Some(own), None) => Err(format!("{name} belongs to deployment {own}, and {} names none", peer.name)),
            _ => Ok(version),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_endpoint(name: &str, min: u32, max: u32) -> Endpoint {
        Endpoint {
            versions: VersionRange { min, max },
            name: name.into(),
            deployment_id: "d".into(),
            identity: None,
            results_version: String::new(),
            epoch: None,
        }
    }

    #[test]
    fn peers_agree_on_their_highest_common_version() {
        let admit = |min, max| build_endpoint("a", 3, 5).admit_peer(&build_endpoint("b", min, max), 0);
        assert_eq!([admit(2, 3), admit(4, 4), admit(5, 9)], [Ok(3), Ok(4), Ok(5)]);
        let expected = "a speaks protocol versions 3 to 5, and b speaks version 2; run the same release on both";
        assert_eq!(admit(2, 2).unwrap_err(), expected);
        assert!(admit(6, 7).is_err());
    }

    #[test]
    fn a_peer_without_an_identity_may_only_ask_for_it() {
        let node = Endpoint { identity: Some(DeploymentIdentity(7)), ..build_endpoint("a", 3, 3) };
        let services = [Service::Discovery, Service::Identity, Service::Control, Service::Admin, Service::Peek];
        let is_admitted = |service| node.admit_peer(&build_endpoint("b", 3, 3), service as u32).is_ok();
        assert_eq!(services.map(is_admitted), [true, true, false, false, false]);
    }

    #[test]
    fn hellos_of_earlier_and_later_versions_are_decoded() {
        assert_eq!(Endpoint::decode_hello(b"\x01\x01d\x01b\x05"), Ok((build_endpoint("b", 1, 1), 5)));
        let with_unknown_service_and_field = b"\x09\x01d\x01b\x7f\x02\x00\x00\x00\xaa";
        assert_eq!(Endpoint::decode_hello(with_unknown_service_and_field), Ok((build_endpoint("b", 2, 9), 127)));
        assert_eq!(
            build_endpoint("b", 2, 3).encode_hello(Service::Peek).unwrap(),
            b"\x03\x01d\x01b\x05\x02\x00\x00\x00"
        );
    }

    #[test]
    fn a_peer_with_a_common_protocol_and_other_results_is_refused() {
        let build = |name, release: &str| Endpoint { results_version: release.into(), ..build_endpoint(name, 9, 9) };
        let admit = |release| {
            let (peer, service_index) =
                Endpoint::decode_hello(&build("b", release).encode_hello(Service::Peek).unwrap()).unwrap();
            build("a", "4/2026f").admit_peer(&peer, service_index)
        };
        assert_eq!(admit("4/2026f"), Ok(9));
        for other in ["5/2026f", "4/2027a"] {
            assert!(admit(other).unwrap_err().contains(&format!("rules 4/2026f, and b has {other}")));
        }
    }

    #[test]
    fn another_identity_may_only_ask_for_the_identity() {
        let build = |identity: Option<u64>| Endpoint {
            identity: identity.map(DeploymentIdentity),
            ..build_endpoint("a", 2, 2)
        };
        let admit = |identity, service: Service| build(Some(1)).admit_peer(&build(identity), service as u32);
        assert!(admit(Some(2), Service::Raft).unwrap_err().contains("0000000000000001, not 0000000000000002"));
        assert_eq!(admit(Some(2), Service::Identity), Ok(2));
        assert_eq!([admit(Some(1), Service::Raft), admit(None, Service::Identity)], [Ok(2), Ok(2)]);
        assert!(admit(None, Service::Control).is_err());
    }
}
