//! The layers of the workspace, as docs/internals/architecture.md states them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

const ROLES: [&str; 4] = ["coordinator", "ingest", "compute", "frontend"];

/// The direct dependencies of each crate, without `dev-dependencies` and without the prefix `tidemark-`.
struct Workspace(BTreeMap<String, Vec<String>>);

impl Workspace {
    fn load_manifests() -> Self {
        let mut crates = BTreeMap::new();
        for entry in Path::new(env!("CARGO_MANIFEST_DIR")).join("..").read_dir().unwrap().map(Result::unwrap) {
            let Ok(text) = std::fs::read_to_string(entry.path().join("Cargo.toml")) else { continue };
            let manifest: toml::Table = text.parse().unwrap();
            let names = manifest["dependencies"].as_table().unwrap().keys();
            let names = names.map(|name| name.trim_start_matches("tidemark-").to_owned());
            crates.insert(entry.file_name().into_string().unwrap(), names.collect());
        }
        Self(crates)
    }

    /// Returns the crates that `name` depends on, directly or through crates of the workspace.
    fn collect_dependencies(&self, name: &str) -> BTreeSet<&str> {
        let (mut dependencies, mut pending) = (BTreeSet::new(), Vec::from_iter(&self.0[name]));
        while let Some(dependency) = pending.pop() {
            let is_new = dependencies.insert(dependency.as_str());
            if is_new {
                pending.extend(self.0.get(dependency).into_iter().flatten());
            }
        }
        dependencies
    }

    fn assert_independent(&self, names: &[&str], forbidden: &[&str]) {
        for name in names {
            let dependencies = self.collect_dependencies(name);
            let violations: Vec<_> = forbidden.iter().filter(|other| dependencies.contains(**other)).collect();
            assert!(violations.is_empty(), "{name} must not depend on {violations:?}");
        }
    }
}

#[test]
fn no_crate_has_a_forbidden_dependency() {
    let workspace = Workspace::load_manifests();
    let all_crates: Vec<&str> = workspace.0.keys().map(String::as_str).collect();
    let list_except =
        |allowed: &[&str]| Vec::from_iter(all_crates.iter().copied().filter(|name| !allowed.contains(name)));
    workspace.assert_independent(&["repr", "bench", "checker", "conformance"], &all_crates);
    workspace.assert_independent(&["timeline", "runtime"], &list_except(&["repr"]));
    workspace.assert_independent(&["columnar"], &list_except(&["repr", "expr"]));
    workspace.assert_independent(&["consensus"], &list_except(&["repr", "runtime"]));
    workspace.assert_independent(&["timeline", "expr", "columnar", "catalog", "sql", "store", "dataflow"], &["tokio"]);
    workspace.assert_independent(&["catalog", "protocol", "client", "dataplane", "coordinator", "ingest"], &["sql"]);
    workspace.assert_independent(&["compute"], &["query"]);
    workspace.assert_independent(&["compute", "frontend"], &["consensus"]);
    workspace.assert_independent(&list_except(&["tidemark", "simulation"]), &ROLES);
}
