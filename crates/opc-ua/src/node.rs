//! Node addresses.

use opcua::types::{NamespaceMap, NodeId};
use serde::Deserialize;

/// A node ID in its standard text form: `ns=2;s=Name`, or `nsu=URI;s=Name`, which survives a renumbering of the
/// server's namespaces.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "NodeEntry")]
pub struct Node {
    namespace_uri: Option<String>,
    id: NodeId,
    /// Replaces the server's limit, for a value such as a price whose timestamps change rarely.
    pub max_age_seconds: Option<f64>,
}

#[derive(Deserialize)]
#[serde(untagged, deny_unknown_fields, expecting = "expected a node ID, or a table with node and max_age_seconds")]
enum NodeEntry {
    Id(String),
    Table { node: String, max_age_seconds: Option<f64> },
}

impl TryFrom<NodeEntry> for Node {
    type Error = String;

    fn try_from(entry: NodeEntry) -> Result<Self, String> {
        let (text, max_age_seconds) = match entry {
            NodeEntry::Id(text) => (text, None),
            NodeEntry::Table { node, max_age_seconds } => (node, max_age_seconds),
        };
        if !max_age_seconds.is_none_or(|seconds| seconds > 0.0) {
            return Err(format!("max_age_seconds of {text:?} must be positive"));
        }
        let parts = text.strip_prefix("nsu=").and_then(|rest| rest.split_once(';'));
        let id = parts.map_or(&text[..], |(_, id)| id).parse();
        let id =
            id.map_err(|_| format!("{text:?} is not a node ID such as \"ns=2;s=Supply\" or \"nsu=urn:plant;i=7\""))?;
        Ok(Self { namespace_uri: parts.map(|(uri, _)| uri.into()), id, max_age_seconds })
    }
}

impl Node {
    /// A value that may stay constant forever, such as a price, may also be entered by hand.
    pub fn must_be_measured(&self) -> bool {
        self.max_age_seconds != Some(f64::INFINITY)
    }

    pub fn has_namespace_uri(&self) -> bool {
        self.namespace_uri.is_some()
    }

    /// Only the server knows which index a namespace URI has, so a URI may equal any index.
    pub fn may_equal(&self, other: &Self) -> bool {
        let is_mixed = self.has_namespace_uri() != other.has_namespace_uri();
        (&self.namespace_uri, &self.id) == (&other.namespace_uri, &other.id)
            || is_mixed && self.id.identifier == other.id.identifier
    }

    pub fn resolve_id(&self, namespaces: &NamespaceMap) -> anyhow::Result<NodeId> {
        let Some(uri) = &self.namespace_uri else { return Ok(self.id.clone()) };
        let namespace =
            namespaces.get_index(uri).ok_or_else(|| anyhow::anyhow!("the server has no namespace {uri}"))?;
        Ok(NodeId { namespace, ..self.id.clone() })
    }
}

impl std::fmt::Display for Node {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.namespace_uri.iter().try_for_each(|uri| write!(formatter, "nsu={uri};"))?;
        self.id.fmt(formatter)
    }
}
