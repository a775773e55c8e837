//! The ways in which the field form differs from an idealised fleet.

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

/// Switching one feature changes no random draw of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Feature {
    /// Plants of 2 to 200 MW, logged in raw units
    Sizes,
    /// Design temperatures, pressures, climates, pipes and substations differ
    Designs,
    /// Each plant has its own limits and a ramp limit
    Limits,
    /// Gas, wood chips, a heat pump or waste cogeneration
    Fuels,
    /// Some plants lack the tank or a remote sensor
    Equipment,
    /// Most operators lower the supply temperature at night
    Setback,
    /// Operators change a setpoint a few times a week
    ManualSteps,
    /// Operators react to storm warnings and complaints, which are not logged
    Reactions,
    /// The poor sites run scripts that never vary
    StaleScripts,
    /// Wind, sun, wet soil and fuel quality change the load and the cost, and are not logged
    HiddenDisturbances,
    /// Sensors are noisy and quantised
    SensorNoise,
    /// Trips and summer shutdowns, during which logging continues
    Shutdowns,
    /// The cumulative cost meter is reset, and sometimes reads zero
    MeterResets,
    /// At two plants in three, the logged cost omits unmet demand
    UnmeteredComfort,
    /// The logged cost includes the fuel for heat that is stored in the pipes and the tank
    HeatCarryOver,
    // The last three are controls for experiments. They are off because plants do not dither, can subtract their sales
    // and log their true setpoints. See `journal/decisions/learner/field-form.md`.
    /// Off by default: operators dither every setpoint hourly
    Dither,
    /// Off by default: the reward includes the fuel for the heat sold
    TotalCost,
    /// Off by default: the logged setpoints are permuted between rows, so they carry no information
    ShuffledSetpoints,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct FeatureSelection {
    /// Features of the field form to use instead of the default ones
    #[arg(long, value_name = "FEATURES", value_delimiter = ',', hide_possible_values = true)]
    pub only: Vec<Feature>,
    /// Features of the field form to add
    #[arg(long, value_name = "FEATURES", value_delimiter = ',', hide_possible_values = true)]
    pub with: Vec<Feature>,
    /// Features of the field form to remove
    #[arg(long, value_name = "FEATURES", value_delimiter = ',')]
    pub without: Vec<Feature>,
}

/// A bit set of [`Feature`]s.
#[derive(Clone, Copy)]
pub(crate) struct Features(u32);

impl Features {
    pub fn from_selection(FeatureSelection { only, with, without }: &FeatureSelection) -> Self {
        let is_enabled = |feature: &&Feature| {
            let is_default = !matches!(feature, Feature::Dither | Feature::TotalCost | Feature::ShuffledSetpoints);
            let is_in_base_set = if only.is_empty() { is_default } else { only.contains(feature) };
            (is_in_base_set || with.contains(feature)) && !without.contains(feature)
        };
        Self(Feature::value_variants().iter().filter(is_enabled).map(|&feature| 1 << feature as u32).sum())
    }

    pub fn is_enabled(self, feature: Feature) -> bool {
        self.0 >> feature as u32 & 1 == 1
    }

    /// Returns 1 if `feature` is enabled, else 0.
    pub fn get_weight(self, feature: Feature) -> f32 {
        self.is_enabled(feature).into()
    }
}
