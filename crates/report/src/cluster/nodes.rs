//! The table of nodes, and which of them need attention.

use maud::{Markup, html};
use pessimist_protocol::wire::NodeProblemKind;

use crate::format::format_gigabytes;
use crate::nodes::NodeReport;
use crate::page::{Severity, render_cells, render_optional, render_section, render_table, render_time};

/// While a node is unreachable, the others report that they cannot reach it. That is no fault of theirs.
pub fn needs_attention(node: &NodeReport, nodes: &[NodeReport]) -> bool {
    let has_unreachable_node = nodes.iter().any(|peer| peer.health.is_none());
    let problems = node.health.iter().filter(|health| health.is_ready).flat_map(|health| &health.problems);
    let explained =
        problems.filter(|problem| has_unreachable_node && problem.kind == NodeProblemKind::UnreachablePeers);
    node.list_problems(nodes).len() > explained.count()
}

pub fn render_nodes(nodes: &[NodeReport]) -> Markup {
    let rows = nodes.iter().map(|node| {
        let health = node.health.as_ref();
        let severity = match health.is_some_and(|health| health.is_ready) {
            true if !needs_attention(node, nodes) => Severity::Success,
            true => Severity::Warning,
            false => Severity::Error,
        };
        render_cells![
            node.get_name().unwrap_or(&node.address),
            html! { .message { (severity.render_text(node.describe_state(nodes))) } },
            node.address,
            render_optional(health.map(|health| format_gigabytes(health.free_disk_bytes))),
            render_optional(health.map(|health| render_time(health.certificate_expires_at_ms))),
            render_optional(health.map(|health| &health.software_version)),
        ]
    });
    let headings = ["Node", "State", "Address", "Free disk", "Certificate expires", "Software"];
    render_section("nodes", "Nodes", render_table(headings, rows))
}
