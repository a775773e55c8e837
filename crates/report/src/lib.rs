//! The HTML report of a run, the dashboard of a cluster, and the page of a plant.
//!
//! `cluster` renders from the administration API, and `plant` from a site's own files. No page has external resources.
//! `maud` escapes every value, so a site's or a reference command's text stays text.

mod chart;
mod cluster;
mod diagnosis;
mod fetch;
mod format;
mod nodes;
mod page;
mod period_report;
mod plant;
mod savings_notes;
mod scores;
mod server;

pub use cluster::{Benchmarks, ClusterSnapshot, render_report};
pub use diagnosis::find_site_problem;
pub use fetch::{convert_not_found, fetch_releases, fetch_rounds, fetch_upload_list};
pub use format::{
    format_gigabytes, format_percent_interval, format_rate, format_score, format_variant_words, get_reward_unit,
};
pub use nodes::{NodeReport, inspect_cluster, inspect_nodes};
pub use period_report::PeriodReport;
pub use plant::{PLANT_PAGE_FILE, render_plant_page};
pub use savings_notes::{describe_cost, list_savings_notes, list_unmeasured_constraints};
pub use scores::{describe_gate, rescale_scores};
pub use server::{create_dashboard_router, create_plant_router};
