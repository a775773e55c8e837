//! The district heating simulator, its logging policies and its evaluation.
//!
//! A [`Fleet`] is the ground truth of a simulated alliance. It generates the sites' logs, a [`PolicyScorer`] scores
//! policies on its held-out weather, and a [`ReferenceSimulator`] scores them on public plants outside the fleet.
//! [`field`] is a second simulator, of unlike plants with realistic logs, and [`buildings`] a third. The same
//! [`PolicyScorer`] serves all.

pub mod buildings;
mod directory;
mod dynamics;
mod evaluation;
pub mod field;
mod fleet;
mod form;
mod logging;
mod operator;
mod oracle;
mod random;
mod real;
mod reference;
mod rollout;
mod scenario;
mod settings;
mod weather;

pub use dynamics::Plant;
pub use evaluation::{Evaluation, PairedDifference, PlantResult, PolicyScorer, Rates, SiteTruth};
pub use fleet::{Fleet, Site};
pub use form::{BUILTIN_NAME, Form};
pub use operator::{Operator, Quality};
pub use oracle::{OracleSettings, load_oracle, train_oracle};
pub use reference::{ReferenceSimulator, SIMULATOR_VERSION};
pub use scenario::{Fault, Meter, Quantity, Scenario};
pub use settings::FleetSettings;
