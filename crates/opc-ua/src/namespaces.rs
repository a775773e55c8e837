//! Pins the URI of each namespace index in the config. A server may renumber its namespaces when it restarts, and the
//! same node ID can then belong to another control loop.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::bail;
use opcua::types::NamespaceMap;
use pessimist_files::{read_versioned, write_versioned};
use serde::{Deserialize, Serialize};

use crate::Node;

const FORMAT_VERSION: u32 = 1;

#[derive(Default, Serialize, Deserialize)]
struct PinnedNamespaces {
    /// Keyed by the prefix of a node ID, such as `ns=2`.
    uris: BTreeMap<String, String>,
}

/// Fails if the namespace of one of the `nodes` is absent or differs from that in `path`, and adds new ones to `path`.
pub fn check_namespaces(path: &Path, nodes: &[&Node], namespaces: &NamespaceMap) -> anyhow::Result<()> {
    let mut pinned: PinnedNamespaces = read_versioned(path, 1..=FORMAT_VERSION)?.unwrap_or_default();
    let pinned_count = pinned.uris.len();
    for node in nodes {
        let index = node.resolve_id(namespaces)?.namespace;
        if node.has_namespace_uri() {
            continue;
        }
        let prefix = format!("ns={index}");
        let actual = namespaces.known_namespaces().iter().find_map(|(uri, &other)| (other == index).then_some(uri));
        match pinned.uris.get(&prefix) {
            Some(expected) if actual != Some(expected) => bail!(
                "the server's namespace {prefix} was {expected} and is now {}; replace {prefix} with nsu={expected} in \
                 site.toml, or delete {} to accept the change",
                actual.map_or("absent", String::as_str),
                path.display()
            ),
            _ => pinned.uris.extend(actual.map(|uri| (prefix, uri.clone()))),
        }
    }
    if pinned.uris.len() == pinned_count { Ok(()) } else { Ok(write_versioned(path, FORMAT_VERSION, &pinned)?) }
}
