//! The ways in which a fleet's sites can pollute or hinder the learning.

use serde::{Deserialize, Serialize};

use crate::weather::STEPS_PER_YEAR;

/// A fuel meter with a wrong calorific value, and a pump meter with a wrong current transformer ratio.
const METER_GAINS: [(Meter, f32); 4] =
    [(Meter::Fuel, 0.85), (Meter::Pump, 5.0), (Meter::Fuel, 1.2), (Meter::Pump, 0.2)];
/// Danish kroner per euro.
const CURRENCY_FACTOR: f32 = 7.46;

/// Fleets with the same seed have the same plants, weather and unaffected operators in every scenario.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// The poor sites run stale scripts
    #[default]
    Standard,
    /// The poor sites have average operators instead
    NoPoor,
    /// The poor sites have the largest logs
    PoorLargest,
    /// The poor sites explore more than any other
    PoorExploring,
    /// The poor sites have good operators, but a miscalibrated fuel meter rewards heat and pressure
    WrongMeter,
    /// One site in 20 logs negated or inflated rewards; in `compare` it also falsifies its uploads
    Byzantine,
    /// In `compare`, 60% of the sites report in each round, all poor sites among them
    LowParticipation,
    /// The skilled sites have the largest logs; in `compare` their uploads are one or two rounds late
    SlowBest,
    /// The poor sites have good operators, but a fuel or pump meter with a constant gain error
    GainError,
    /// The same gain errors, growing linearly over two years
    Drift,
    /// The same gain errors, starting at once in the last year
    StepChange,
    /// The poor sites have good operators, but log costs in another currency or pressures in MPa
    WrongUnit,
    /// The faults of wrong-meter, gain-error, drift, step-change and wrong-unit in turn
    MixedFaults,
    /// The poor sites have good operators, but a fuel meter that reads 0.1% less for each kelvin of supply temperature
    MildMeter,
    /// The poor sites have good operators, but their reward omits the cost of unmet demand
    UnmeteredShortfall,
}

impl Scenario {
    /// Returns the fault that replaces a stale script. Consecutive values of `index` cycle through the variants.
    pub(crate) fn select_measurement_fault(self, index: usize) -> Option<Fault> {
        let (meter, gain) = METER_GAINS[index % METER_GAINS.len()];
        match self {
            Self::WrongMeter => Some(Fault::WrongMeter),
            Self::MildMeter => Some(Fault::MildMeter),
            Self::UnmeteredShortfall => Some(Fault::UnmeteredShortfall),
            Self::GainError => Some(Fault::GainError { meter, gain }),
            Self::Drift => Some(Fault::Drift { meter, gain }),
            Self::StepChange => Some(Fault::StepChange { meter, gain, start_years: [1.3, 1.5, 1.7][index % 3] }),
            Self::WrongUnit => Some(Fault::WrongUnit { quantity: [Quantity::Cost, Quantity::Pressure][index % 2] }),
            Self::MixedFaults => [Self::WrongMeter, Self::GainError, Self::Drift, Self::StepChange, Self::WrongUnit]
                [index % 5]
                .select_measurement_fault(index),
            _ => None,
        }
    }
}

/// Returns the fraction of the cost that a [`Fault::MildMeter`] omits.
pub(crate) fn compute_mild_meter_error(supply_temperature: f32) -> f32 {
    0.001 * (supply_temperature - 80.0)
}

/// What is wrong with a site, apart from the quality of its operator.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// The logged reward grows with the supply temperature and the pressure.
    WrongMeter,
    /// The fuel meter's gain falls by 0.1% for each kelvin of supply temperature.
    MildMeter,
    /// The logged reward omits the cost of unmet demand, so it errs only near and beyond the optimum.
    UnmeteredShortfall,
    /// The logged reward is multiplied by `reward_factor`.
    Byzantine {
        reward_factor: f32,
    },
    /// The site computes 20 times slower than the others.
    Slow,
    /// The meter reads `gain` times the true value.
    GainError {
        meter: Meter,
        gain: f32,
    },
    /// The meter's gain changes linearly from 1 to `gain` over the two years that logs cover.
    Drift {
        meter: Meter,
        gain: f32,
    },
    /// The meter's gain changes from 1 to `gain` after `start_years` of those two years.
    StepChange {
        meter: Meter,
        gain: f32,
        start_years: f32,
    },
    WrongUnit {
        quantity: Quantity,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Meter {
    /// Counts every cost but pumping.
    Fuel,
    Pump,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Quantity {
    /// Logged in another currency.
    Cost,
    /// Measured pressures are logged in MPa instead of bar.
    Pressure,
}

impl Fault {
    pub fn is_log_wrong(self) -> bool {
        self != Self::Slow
    }

    /// Returns the measured minus the true cost, `elapsed_steps` after the start of the two years that logs cover.
    pub(crate) fn compute_gain_error(self, total_cost: f32, pump_cost: f32, elapsed_steps: f32) -> f32 {
        let years = elapsed_steps / STEPS_PER_YEAR as f32;
        let (meter, gain, weight) = match self {
            Self::GainError { meter, gain } => (meter, gain, 1.0),
            Self::Drift { meter, gain } => (meter, gain, (years / 2.0).clamp(0.0, 1.0)),
            Self::StepChange { meter, gain, start_years } => (meter, gain, f32::from(years >= start_years)),
            _ => return 0.0,
        };
        weight * (gain - 1.0) * if meter == Meter::Pump { pump_cost } else { total_cost - pump_cost }
    }

    pub(crate) fn get_currency_factor(self) -> f32 {
        if self == (Self::WrongUnit { quantity: Quantity::Cost }) { CURRENCY_FACTOR } else { 1.0 }
    }

    pub(crate) fn get_pressure_factor(self) -> f32 {
        if self == (Self::WrongUnit { quantity: Quantity::Pressure }) { 0.1 } else { 1.0 }
    }
}
