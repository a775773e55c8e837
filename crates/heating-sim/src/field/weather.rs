//! The disturbances of a field plant, logged and hidden.

use std::array;
use std::f32::consts::TAU;
use std::sync::LazyLock;

use rand::rngs::Xoshiro256PlusPlus;

use super::design::{Design, HOT_WATER_LOAD};
use crate::random::sample_normal;
use crate::weather::{STEPS_PER_DAY, STEPS_PER_YEAR};

/// The mean price of electricity, in EUR per MWh.
pub(super) const MEAN_ELECTRICITY_PRICE: f32 = 80.0;
/// The time constants, in steps, of the unit-variance processes that [`Weather::advance_step`] names.
const PROCESS_STEPS: [f32; 7] = [800.0, 260.0, 200.0, 9.0, 18.0, 1400.0, 700.0];

/// The disturbances during one step.
#[derive(Clone, Copy, Default)]
pub(super) struct Conditions {
    pub outdoor_temperature: f32,
    /// An exponential average over three hours, which buildings and heating curves follow.
    pub outdoor_average: f32,
    pub ground_temperature: f32,
    /// The demand of the near and of the remote customers, each as a fraction of their design load.
    pub demands: [f32; 2],
    /// The radiators' output as a fraction of its design value.
    pub heating_fraction: f32,
    pub electricity_price: f32,
    /// In standard deviations. Wind and rain follow it about three hours later.
    pub storm_forecast: f32,
    pub heat_loss_factor: f32,
    pub fuel_factor: f32,
}

pub(super) struct TimeOfDay {
    pub sine: f32,
    pub cosine: f32,
    outdoor_cosine: f32,
    sunshine: f32,
    load_peak: f32,
    price_factor: f32,
}

pub(super) fn get_time_of_day(step: usize) -> &'static TimeOfDay {
    static PROFILE: LazyLock<[TimeOfDay; STEPS_PER_DAY]> = LazyLock::new(|| {
        array::from_fn(|step| {
            let angle = TAU * step as f32 / STEPS_PER_DAY as f32;
            let compute_cosine = |hour: f32| (angle - TAU * hour / 24.0).cos();
            let compute_peak = |hour, sharpness: f32| (sharpness * (compute_cosine(hour) - 1.0)).exp();
            TimeOfDay {
                sine: angle.sin(),
                cosine: angle.cos(),
                outdoor_cosine: compute_cosine(14.5),
                sunshine: compute_peak(13.0, 2.5),
                load_peak: compute_peak(6.8, 8.0) + 0.55 * compute_peak(19.5, 4.0)
                    - 0.5 * compute_peak(1.5, 3.0)
                    - 0.14,
                price_factor: 0.88 + 0.35 * compute_peak(8.5, 5.0) + 0.5 * compute_peak(18.5, 4.0)
                    - 0.2 * compute_peak(3.0, 3.0),
            }
        })
    });
    &PROFILE[step % STEPS_PER_DAY]
}

#[derive(Clone)]
pub(super) struct Weather {
    pub conditions: Conditions,
    pub cold_spell_end_step: usize,
    /// Rises from 0 to 1 during a cold spell.
    cold_spell_weight: f32,
    processes: [f32; PROCESS_STEPS.len()],
    smoothed_anomaly: f32,
    storm: f32,
    hidden_weight: f32,
    rng: Xoshiro256PlusPlus,
}

impl Weather {
    /// Returns the weather at `step`. `hidden_weight` is a factor on the disturbances that are not logged.
    pub fn new(design: &Design, step: usize, hidden_weight: f32, mut rng: Xoshiro256PlusPlus) -> Self {
        let mut weather = Self {
            conditions: Conditions { outdoor_average: design.climate_mean, ..Conditions::default() },
            cold_spell_end_step: 0,
            cold_spell_weight: 0.0,
            processes: array::from_fn(|_| sample_normal(&mut rng)),
            smoothed_anomaly: 0.0,
            storm: 0.0,
            hidden_weight,
            rng,
        };
        weather.advance_step(design, step);
        weather
    }

    /// Sets `conditions` to those of `step`, which counts from midnight on 1 January.
    pub fn advance_step(&mut self, design: &Design, step: usize) {
        for (process, steps) in self.processes.iter_mut().zip(PROCESS_STEPS) {
            *process += (2.0 / steps).sqrt() * sample_normal(&mut self.rng) - *process / steps;
        }
        let [anomaly, storm_forecast, clearness, load_noise, remote_noise, fuel_quality, price_level] =
            self.processes.map(|process| process.clamp(-2.7, 2.7));
        self.smoothed_anomaly += (anomaly - self.smoothed_anomaly) / 24.0;
        self.storm += (self.hidden_weight * (storm_forecast - 0.3).max(0.0) - self.storm) / 36.0;
        self.cold_spell_weight += (f32::from(step < self.cold_spell_end_step) - self.cold_spell_weight) / 200.0;

        let time = get_time_of_day(step);
        let day = (step % STEPS_PER_YEAR) as f32 / STEPS_PER_DAY as f32;
        let (spring, winter) = (TAU * (day - 22.0) / 365.0).sin_cos();
        let usual_mean =
            design.climate_mean - design.climate_amplitude * winter + (3.2 + winter) * self.smoothed_anomaly;
        let daily_mean = usual_mean + self.cold_spell_weight * (design.outdoor_temperature - 3.0 - usual_mean);
        let clear_fraction = (0.5 + 0.3 * clearness - 0.3 * self.storm).clamp(0.0, 1.0);
        let outdoor_temperature = daily_mean + (3.0 - 1.2 * winter) * (0.5 + clear_fraction) * time.outdoor_cosine;
        let outdoor_average =
            self.conditions.outdoor_average + (outdoor_temperature - self.conditions.outdoor_average) / 36.0;

        let solar_gain = self.hidden_weight * (3.5 - 1.5 * winter) * clear_fraction * time.sunshine;
        let load_peak = design.peak_strength * time.load_peak;
        let heating_fraction = design.compute_heating_fraction(outdoor_average + solar_gain)
            * (0.96 + 0.07 * self.storm + 0.1 * load_peak);
        let weekend_factor = if step / STEPS_PER_DAY % 7 >= 5 { 0.97 } else { 1.0 };
        let demand = (HOT_WATER_LOAD * (1.0 + 0.5 * load_peak) + (1.0 - HOT_WATER_LOAD) * heating_fraction)
            * (weekend_factor + 0.02 * load_noise);
        self.conditions = Conditions {
            outdoor_temperature,
            outdoor_average,
            ground_temperature: design.climate_mean + 1.0 - 3.0 * (winter + spring),
            demands: [demand * (1.0 - 0.01 * remote_noise), demand * (1.0 + 0.015 * remote_noise)],
            heating_fraction,
            electricity_price: MEAN_ELECTRICITY_PRICE * time.price_factor * (1.0 + 0.2 * price_level + 0.1 * winter),
            storm_forecast,
            heat_loss_factor: 1.0 + 0.06 * self.storm,
            fuel_factor: 1.0 + 0.007 * self.hidden_weight * fuel_quality,
        };
    }
}
