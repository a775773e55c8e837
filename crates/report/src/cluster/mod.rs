//! The alliance's pages: the dashboard, and the report that `local` writes.

mod answers;
mod dashboard;
mod history;
mod links;
mod night;
mod report;
mod runs;
mod sites;

pub use dashboard::Dashboard;
pub use night::Night;
pub use report::{Benchmarks, render_report};
