//! The alliance's pages: the dashboard, and the report that `local` writes.

mod answers;
mod dashboard;
mod history;
mod links;
mod listing;
mod local_report;
mod nodes;
mod pages;
mod policy_state;
mod report;
mod runs;
mod savings;
mod sites;
mod snapshot;
mod tasks;

pub use listing::Listing;
pub use policy_state::PolicyState;
pub use report::{Benchmarks, render_report};
pub use snapshot::ClusterSnapshot;
pub use tasks::TaskDashboards;
