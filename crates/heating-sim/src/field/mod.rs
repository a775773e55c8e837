//! The field form: unlike plants, with logs as real plants keep them.
//!
//! A [`FieldFleet`] is the ground truth. It generates the logs, and starts a [`LivePlant`] that an outside controller
//! can step through consecutive days:
//!
//! ```
//! use pessimist_heating_sim::field::FieldFleet;
//! use pessimist_heating_sim::{FleetSettings, Form};
//!
//! let fleet = FieldFleet::new(FleetSettings { form: Form::Field, ..FleetSettings::default() })?;
//! let mut plant = fleet.start_plant(0, 40);
//! // A clone has the same weather, sensor noise and manual steps, so it is the counterfactual.
//! let mut twin = plant.clone();
//! let mut extra_cost = 0.0;
//! for _ in 0..288 {
//!     let [supply, pressure, tank_rate] = plant.get_row().action;
//!     extra_cost += plant.apply_action(Some([supply, pressure + 0.5, tank_rate])).cost - twin.apply_action(None).cost;
//! }
//! assert!(extra_cost > 0.0);
//! # anyhow::Ok(())
//! ```

mod design;
mod episodes;
mod features;
mod fleet;
mod live;
mod network;
mod operator;
mod oracle;
mod rows;
mod weather;

pub use design::{Design, Fuel};
pub(crate) use episodes::FieldEpisodes;
pub use features::{Feature, FeatureSelection};
pub use fleet::{FieldFleet, FieldSite};
pub use live::{Event, LivePlant, SensorFailure, StepOutcome};
pub use operator::FieldOperator;
pub use oracle::tune_oracle;
pub(crate) use rows::create_task;
pub use rows::{ACTION_NAMES, Action, OBSERVATION_COUNT, Row, SENSOR_NAMES, Sensor, TASK_TEXT};
