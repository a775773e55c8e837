//! Independent, reproducible random streams.

use rand::rngs::ChaCha8Rng;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::StandardNormal;

/// What a random stream is used for. Distinct purposes never share a stream, so they never share weather.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    SiteOrder,
    SitePlant,
    SiteOperator,
    SiteLog,
    HeldOut,
    OperatorRanking,
    ReferencePlant,
    ReferenceLog,
    ReferenceCheck,
    OracleTraining,
    PolicyLog,
    SetpointShuffle,
    CityWeather,
}

pub(crate) fn create_rng(seed: u64, purpose: Purpose, index: usize) -> ChaCha8Rng {
    let mut key = [0; 32];
    for (bytes, word) in key.chunks_mut(8).zip([seed, purpose as u64, index as u64]) {
        bytes.copy_from_slice(&word.to_le_bytes());
    }
    ChaCha8Rng::from_seed(key)
}

pub(crate) fn sample_normal(rng: &mut impl Rng) -> f32 {
    rng.sample(StandardNormal)
}

pub(crate) fn sample_uniform(rng: &mut ChaCha8Rng, (low, high): (f32, f32)) -> f32 {
    low + (high - low) * rng.random::<f32>()
}
