//! The range of states that a fleet has seen.

use serde::{Deserialize, Serialize};

use crate::Log;

const FORMAT_VERSION: u32 = 1;
/// The share of a site's rows left out at each end, so that spikes do not widen the range.
const TAIL_SHARE: f64 = 0.001;
const SAMPLE_ROW_COUNT: usize = 50_000;
/// The approximate share of their distance to which a site's bounds are rounded outwards, so that neither is a logged
/// value.
const ROUNDING_SHARE: f32 = 1.0 / 64.0;
/// The distance beyond the range within which a state counts as covered, as a share of the range.
const MARGIN_SHARE: f32 = 0.05;

/// A lower and an upper bound for each observation, in raw units.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Coverage {
    format_version: u32,
    low: Vec<f32>,
    high: Vec<f32>,
}

impl Coverage {
    /// The key under which a policy file's metadata holds [`Self::to_json`].
    pub const METADATA_KEY: &str = "coverage";

    /// Summarizes one site. `log` must have at least one row.
    pub fn from_log(log: &Log) -> Self {
        let (low, high) =
            Self::list_exact_bounds(log).into_iter().map(Self::round_bounds).map(<(f32, f32)>::from).unzip();
        Self { format_version: FORMAT_VERSION, low, high }
    }

    /// Returns each observation's bounds before the rounding. Both are logged values.
    pub(crate) fn list_exact_bounds(log: &Log) -> Vec<[f32; 2]> {
        // A multiplicative sequence, because a fixed stride can alias with the daily cycle.
        let select_row = |index: usize| index * 2_654_435_761 % log.count_rows();
        let rows: Vec<_> = (0..log.count_rows().min(SAMPLE_ROW_COUNT)).map(select_row).collect();
        let tail_count = (TAIL_SHARE * rows.len() as f64) as usize;
        let find_bounds = |column: usize| {
            let mut values: Vec<_> = rows.iter().map(|&row| log.get_observation(row)[column]).collect();
            [tail_count, rows.len() - 1 - tail_count].map(|rank| *values.select_nth_unstable_by(rank, f32::total_cmp).1)
        };
        (0..log.observation_count).map(find_bounds).collect()
    }

    /// Rounds a lower and an upper bound outwards.
    pub(crate) fn round_bounds([low, high]: [f32; 2]) -> [f32; 2] {
        let width = (high - low).max(ROUNDING_SHARE * high.abs()).max(1e-12);
        let grid = (ROUNDING_SHARE * width).log2().floor().exp2();
        [((low / grid).ceil() - 1.0) * grid, ((high / grid).floor() + 1.0) * grid]
    }

    pub fn count_values(observation_count: usize) -> usize {
        2 * observation_count
    }

    /// Returns the lower bounds followed by the upper bounds.
    pub fn to_values(&self) -> Vec<f32> {
        [&self.low[..], &self.high].concat()
    }

    pub fn from_values(values: &[f32]) -> Self {
        let (low, high) = values.split_at(values.len() / 2);
        Self { format_version: FORMAT_VERSION, low: low.into(), high: high.into() }
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("plain data serializes")
    }

    pub fn from_json(text: &str, observation_count: usize) -> Result<Self, String> {
        let coverage: Self = serde_json::from_str(text).map_err(|cause| format!("the coverage is invalid: {cause}"))?;
        if coverage.format_version != FORMAT_VERSION {
            return Err(format!("the coverage has format_version {}, not {FORMAT_VERSION}", coverage.format_version));
        }
        if coverage.low.len() != observation_count || coverage.high.len() != observation_count {
            return Err(format!("the coverage has {} observations, not {observation_count}", coverage.low.len()));
        }
        Ok(coverage)
    }

    /// Returns the index of the first observation that is outside the range, with the range.
    pub fn find_unseen_value(&self, observation: &[f32]) -> Option<(usize, f32, f32)> {
        let mut ranges = self.low.iter().zip(&self.high).enumerate().map(|(index, (&low, &high))| (index, low, high));
        ranges.find(|&(index, low, high)| {
            let margin = MARGIN_SHARE * (high - low);
            !(low - margin..=high + margin).contains(&observation[index])
        })
    }
}
