//! The monthly savings of one site.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What a site has saved of the cost, or of one of the task's metrics.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QuantityTotals {
    pub name: String,
    pub unit: String,
    pub months: Vec<MonthlyTotal>,
}

/// Amounts are in the quantity's unit, and a positive one is a saving.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MonthlyTotal {
    /// YYYY-MM, in the site's time zone.
    pub month: String,
    /// The days with usable rows.
    pub trial_days: f64,
    /// With its 90% interval.
    pub saving: f64,
    pub lower: f64,
    pub upper: f64,
    pub standard_error: f64,
    /// The number of baseline blocks from which `standard_error` is estimated.
    pub sample_count: u32,
    /// What the policy's blocks would have used under the site's own controller.
    pub baseline: f64,
}

impl QuantityTotals {
    /// The cost and the metrics of a task.
    pub const MAX_COUNT: usize = 8;
    pub const MAX_MONTH_COUNT: usize = 120;
}
