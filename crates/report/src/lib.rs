//! The HTML report of a run, and the dashboard of a cluster.
//!
//! Both are rendered from the operator's API into pages without external resources. `maud` escapes every value, so a
//! site's or a reference command's text stays text.

mod chart;
mod dashboard;
mod diagnosis;
mod fetch;
mod format;
mod night;
mod page;
mod sites;

pub use dashboard::create_dashboard_router;
pub use diagnosis::find_site_problem;
pub use fetch::{fetch_rounds, fetch_upload_list};
pub use format::{describe_node_state, format_gigabytes, format_score, format_variant};
pub use night::{Benchmarks, Night, render_report};
