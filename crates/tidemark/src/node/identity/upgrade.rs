//! The first start of a directory that has replicas and no identity.
//!
//! Only the stored addresses of its coordinators say where it comes from. Two deployments can have had the same ones, and
//! the foreign log can then replace those of its peers. So every node also keeps the files that it had.

use std::io;
use std::path::Path;

use tidemark_protocol::node::Deployment;
use tidemark_runtime::fs;

use super::REPLICA_DIRECTORIES;
use crate::deployment::get_deployment_path;

/// Returns the coordinators of the last run on `directory`, or none if they are not stored.
pub fn read_former_addresses(directory: &Path) -> Vec<String> {
    let deployment = crate::files::read_json::<Deployment>(&get_deployment_path(directory));
    deployment.map(|deployment| deployment.coordinator_addresses).unwrap_or_default()
}

/// Returns whether `former_addresses` has none of the current `addresses`, and contradicts the former lists of the peers.
pub fn is_foreign(former_addresses: &[String], addresses: &[String], peer_lists: &[Vec<String>]) -> bool {
    let peer_addresses = peer_lists.concat();
    let is_known = |address| addresses.contains(address) || peer_addresses.contains(address);
    !former_addresses.is_empty() && !peer_addresses.is_empty() && !former_addresses.iter().any(is_known)
}

/// Links the replicas' files into `before-upgrade`. No record of format 1 is ever overwritten in place.
pub fn keep_replica_files(directory: &Path) {
    for name in REPLICA_DIRECTORIES.into_iter().filter(|name| fs::exists(directory.join(name))) {
        // A full disk, or a file system without hard links, must not prevent the upgrade.
        if let Err(error) = link_files(&directory.join(name), &directory.join("before-upgrade").join(name)) {
            tracing::warn!(%error, "cannot keep the files of {name} from before the upgrade");
        }
    }
}

fn link_files(source: &Path, target: &Path) -> io::Result<()> {
    let paths = match fs::list_directory(source) {
        Err(error) if error.kind() == io::ErrorKind::NotADirectory => {
            return if fs::exists(target) { Ok(()) } else { fs::hard_link(source, target) };
        }
        paths => paths?,
    };
    fs::create_private_directory(target)?;
    for name in paths.iter().filter_map(|path| path.file_name()) {
        link_files(&source.join(name), &target.join(name))?;
    }
    fs::sync_directory(target)
}
