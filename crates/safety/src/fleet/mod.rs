//! What sites and the coordinator exchange, and the fleet check that is computed from it.

mod check;
mod evaluator;
mod prior;
mod record;

pub use self::check::{FleetCheck, SiteGains};
pub use self::evaluator::Evaluator;
pub(crate) use self::evaluator::{ActionSummary, SensorSummary, Shape, SiteSummary};
pub use self::prior::FleetPrior;
pub(crate) use self::prior::PeerPrediction;
