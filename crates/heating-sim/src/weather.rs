//! The disturbances: weather, heat load and energy price.

use std::array;
use std::f32::consts::TAU;
use std::sync::LazyLock;

use rand::rngs::ChaCha8Rng;

use crate::Plant;
use crate::random::sample_normal;

pub(crate) const STEP_SECONDS: usize = 300;
pub(crate) const STEPS_PER_DAY: usize = 288;
pub(crate) const STEPS_PER_YEAR: usize = 365 * STEPS_PER_DAY;

/// The per-step autocorrelation of the departure from the seasonal temperature: a time constant of 42 hours.
const ANOMALY_CORRELATION: f32 = 0.998;
const ANOMALY_DEVIATION_KELVIN: f32 = 3.5;

/// The disturbances during one step. Heat rates are fractions of the design load.
#[derive(Clone, Copy)]
pub(crate) struct Conditions {
    pub load: f32,
    pub load_in_one_hour: f32,
    pub load_in_three_hours: f32,
    /// The load that the outdoor temperature alone would cause.
    pub weather_load: f32,
    pub time_sine: f32,
    pub time_cosine: f32,
    /// The energy price's departure from the base fuel price, as a fraction of it.
    pub price: f32,
    /// The heating curve: the temperature that must reach the customers.
    pub required_temperature: f32,
}

struct TimeOfDay {
    load_factor: f32,
    price: f32,
    outdoor_offset: f32,
    sine: f32,
    cosine: f32,
}

static DAILY_PROFILE: LazyLock<[TimeOfDay; STEPS_PER_DAY]> = LazyLock::new(|| {
    array::from_fn(|step| {
        let angle = TAU * step as f32 / STEPS_PER_DAY as f32;
        let compute_cosine = |hour: f32| (angle - TAU * hour / 24.0).cos();
        let compute_peak = |hour, hours: f32| ((compute_cosine(hour) - 1.0) * (24.0 / (TAU * hours)).powi(2)).exp();
        TimeOfDay {
            load_factor: 0.92 + 0.28 * compute_peak(7.0, 1.5) + 0.2 * compute_peak(18.0, 2.0)
                - 0.12 * compute_peak(2.0, 2.0),
            price: 0.25 * compute_peak(8.0, 2.0) + 0.3 * compute_peak(18.0, 2.0) - 0.25 * compute_peak(3.0, 2.5) - 0.05,
            outdoor_offset: 2.5 * compute_cosine(15.0),
            sine: angle.sin(),
            cosine: angle.cos(),
        }
    })
});

/// A random weather sequence.
pub(crate) struct Weather {
    /// Steps since midnight on 1 January.
    step: usize,
    temperature_anomaly: f32,
    load_noise: f32,
}

impl Weather {
    pub fn sample_initial(start_step: usize, rng: &mut ChaCha8Rng) -> Self {
        Self { step: start_step, temperature_anomaly: ANOMALY_DEVIATION_KELVIN * sample_normal(rng), load_noise: 0.0 }
    }

    /// Returns the current conditions and advances one step.
    pub fn sample_conditions(&mut self, plant: &Plant, rng: &mut ChaCha8Rng) -> Conditions {
        let profile = &*DAILY_PROFILE;
        let day = (self.step % STEPS_PER_YEAR) as f32 / STEPS_PER_DAY as f32;
        let daily_mean = plant.climate_mean - plant.climate_amplitude * (TAU * (day - 20.0) / 365.0).cos()
            + self.temperature_anomaly.clamp(-12.0, 12.0);
        let [now, in_one_hour, in_three_hours] = [0, 12, 36].map(|lead| &profile[(self.step + lead) % STEPS_PER_DAY]);
        // Hot water takes 14% of the design load, and space heating starts below 17 C.
        let compute_weather_load = |time: &TimeOfDay| {
            0.14 + 0.86 * (17.0 - daily_mean - time.outdoor_offset).max(0.0) / (17.0 - plant.design_outdoor_temperature)
        };
        let weather_load = compute_weather_load(now);
        let conditions = Conditions {
            load: weather_load * now.load_factor * (1.0 + self.load_noise.clamp(-0.2, 0.2)),
            load_in_one_hour: compute_weather_load(in_one_hour) * in_one_hour.load_factor,
            load_in_three_hours: compute_weather_load(in_three_hours) * in_three_hours.load_factor,
            weather_load,
            time_sine: now.sine,
            time_cosine: now.cosine,
            price: now.price,
            required_temperature: 62.0 + plant.heating_curve_offset + 38.0 * (weather_load - 0.35).max(0.0),
        };
        let innovation = ANOMALY_DEVIATION_KELVIN * (1.0 - ANOMALY_CORRELATION.powi(2)).sqrt();
        self.step += 1;
        self.temperature_anomaly = ANOMALY_CORRELATION * self.temperature_anomaly + innovation * sample_normal(rng);
        self.load_noise = 0.9 * self.load_noise + 0.015 * sample_normal(rng);
        conditions
    }
}
