//! What sites upload for the fleet check, and the check itself.

mod check;
mod evaluator;

pub use self::check::{FleetCheck, SiteGains};
pub use self::evaluator::Evaluator;
