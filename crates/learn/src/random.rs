//! Seeded random numbers.

use rand::{RngExt, SeedableRng};

/// A generator whose output is the same on every platform, so that all nodes build the same states.
pub type Generator = rand::rngs::ChaCha8Rng;

/// Returns an independent stream for each combination of `seed`, `purpose` and `index`.
pub fn create_generator(seed: u64, purpose: &str, index: u64) -> Generator {
    Generator::from_seed(*blake3::hash(format!("{seed}/{index}/{purpose}").as_bytes()).as_bytes())
}

/// Returns a generator with the same next values. rand's generators do not implement `Clone`.
pub fn copy_generator(generator: &Generator) -> Generator {
    let mut copy = Generator::from_seed(generator.get_seed());
    copy.set_stream(generator.get_stream());
    copy.set_word_pos(generator.get_word_pos());
    copy
}

pub fn sample_normal(generator: &mut Generator) -> f32 {
    generator.sample(rand_distr::StandardNormal)
}
