//! The plain types that both a site and its cluster store. With them, a plant's programs read their state without
//! linking the ledger or the HTTP client.
//!
//! The ledger stores them in a positional format, so a new field needs a [`field_format`] attribute.

pub mod field_format;
mod ids;
mod lease;
mod monthly_totals;
mod receipt;
mod release;
mod site_health;

pub use ids::{Hash, IdError, SiteId};
pub use lease::{Judgement, Lease, SiteHold};
pub use monthly_totals::{MonthlyTotal, QuantityTotals};
pub use receipt::{Receipt, RejectionReason, Upload, UploadStatus};
pub use release::Release;
pub use site_health::{
    Adoption, CandidateUsage, GainInterval, PlantMode, SavingsReport, SiteHealth, TaskCheck, ViolationRise,
};
