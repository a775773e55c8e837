//! The city's weather and heat price, which all of its buildings share.

use std::f32::consts::TAU;

use crate::random::{Purpose, create_rng, sample_normal, sample_uniform};

pub(super) const STEP_SECONDS: usize = 900;
pub(super) const STEP_HOURS: f32 = STEP_SECONDS as f32 / 3600.0;
pub(super) const STEPS_PER_HOUR: usize = 3600 / STEP_SECONDS;
pub(super) const STEPS_PER_DAY: usize = 24 * STEPS_PER_HOUR;
pub(super) const STEPS_PER_YEAR: usize = 365 * STEPS_PER_DAY;
/// The first step after the logs. Step 0 is midnight on 1 January. The first year tunes the oracle policy, the next two
/// are logged, and the rest is held out.
pub(super) const HISTORY_END_STEP: usize = 3 * STEPS_PER_YEAR;
/// The length of the task's `outdoor_average`.
const AVERAGE_STEP_COUNT: usize = 48;
/// The mean price of heat, in EUR per MWh.
pub(super) const MEAN_PRICE: f32 = 75.0;
pub(super) const DESIGN_OUTDOOR_TEMPERATURE: f32 = -18.0;
const LATITUDE_DEGREES: f32 = 57.0;
/// The time constants of the unit-variance processes that [`generate_weather`] names.
const PROCESS_HOURS: [f32; 6] = [90.0, 8.0, 20.0, 14.0, 70.0, 3.0];

#[derive(Clone, Copy, Default)]
pub(super) struct Conditions {
    pub outdoor_temperature: f32,
    pub outdoor_average: f32,
    /// An exponential average over a day. It decides the summer stop, and is not logged.
    pub daily_average: f32,
    /// In W/m2, on a horizontal surface and on the mean of the facades.
    pub irradiance: f32,
    pub facade_irradiance: f32,
    /// In multiples of its mean. It is not logged.
    pub wind: f32,
    pub price: f32,
    pub hour_sine: f32,
    pub hour_cosine: f32,
}

/// Returns the conditions of five years.
pub(super) fn generate_weather(seed: u64) -> Vec<Conditions> {
    let mut rng = create_rng(seed, Purpose::CityWeather, 0);
    let (climate_mean, climate_amplitude) =
        (sample_uniform(&mut rng, (5.5, 9.0)), sample_uniform(&mut rng, (8.5, 11.0)));
    let mut processes = PROCESS_HOURS.map(|_| sample_normal(&mut rng));
    let (mut anomaly_average, mut daily_average, mut price) = (0.0, climate_mean - climate_amplitude, MEAN_PRICE);
    let mut weather: Vec<Conditions> = Vec::new();
    for step in 0..5 * STEPS_PER_YEAR {
        for (process, hours) in processes.iter_mut().zip(PROCESS_HOURS) {
            *process += (2.0 * STEP_HOURS / hours).sqrt() * sample_normal(&mut rng) - *process * STEP_HOURS / hours;
        }
        let [anomaly, front, clearness, wind, price_level, price_noise] = processes.map(|value| value.clamp(-2.8, 2.8));
        anomaly_average += (anomaly + 0.3 * front - anomaly_average) * STEP_HOURS / 3.0;
        let (day, hour) = ((step % STEPS_PER_YEAR / STEPS_PER_DAY) as f32, (step % STEPS_PER_DAY) as f32 * STEP_HOURS);
        let compute_cosine = |peak_hour: f32| (TAU * (hour - peak_hour) / 24.0).cos();
        let winter = (TAU * (day - 22.0) / 365.0).cos();
        let clear_fraction = (0.45 - 0.15 * winter + 0.3 * clearness).clamp(0.0, 1.0);
        let outdoor_temperature = climate_mean - climate_amplitude * winter
            + (3.4 + 1.1 * winter) * anomaly_average
            + (2.8 - 1.4 * winter) * (0.5 + clear_fraction) * compute_cosine(14.5);
        daily_average += (outdoor_temperature - daily_average) / STEPS_PER_DAY as f32;

        let (latitude, declination) = (LATITUDE_DEGREES.to_radians(), -0.41 * (TAU * (day + 10.0) / 365.0).cos());
        let elevation_sine =
            (latitude.sin() * declination.sin() + latitude.cos() * declination.cos() * compute_cosine(12.0)).max(0.0);
        let (beam, diffuse) = (900.0 * clear_fraction * elevation_sine.powf(0.35), 190.0 * elevation_sine);
        if step % STEPS_PER_HOUR == 0 {
            let compute_peak = |hour, sharpness: f32| (sharpness * (compute_cosine(hour) - 1.0)).exp();
            let profile =
                0.9 + 0.3 * compute_peak(7.5, 6.0) + 0.3 * compute_peak(18.0, 5.0) - 0.15 * compute_peak(2.5, 3.0);
            price = MEAN_PRICE * profile * (0.12 * (price_level - anomaly + winter) + 0.06 * price_noise).exp();
        }
        let earlier = &weather[step.saturating_sub(AVERAGE_STEP_COUNT - 1)..];
        let outdoor_sum = outdoor_temperature + earlier.iter().map(|row| row.outdoor_temperature).sum::<f32>();
        weather.push(Conditions {
            outdoor_temperature,
            outdoor_average: outdoor_sum / (1 + earlier.len()) as f32,
            daily_average,
            irradiance: beam * elevation_sine + diffuse,
            facade_irradiance: 0.32 * beam * (1.0 - elevation_sine * elevation_sine).sqrt() + 0.5 * diffuse,
            wind: (0.45 * wind - 0.1).exp(),
            price,
            hour_sine: (TAU * hour / 24.0).sin(),
            hour_cosine: compute_cosine(0.0),
        });
    }
    weather
}
