//! What sites upload for the fleet check, and the check itself.

mod check;
mod evaluator;
mod scale;

pub use self::check::FleetCheck;
pub use self::evaluator::Evaluator;
pub use self::scale::{FleetScale, SiteGains};
