//! What determines a fleet, and the quality, fault and log size that each site gets from it.

use anyhow::{Result, ensure};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use crate::field::FeatureSelection;
use crate::random::{Purpose, create_rng};
use crate::{Fault, Form, Quality, Scenario};

const MAX_SITE_COUNT: usize = 10_000;
const MAX_SCALE: f64 = 10.0;

/// Everything that determines a fleet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct FleetSettings {
    /// Number of sites
    #[arg(long = "sites", value_name = "COUNT", default_value_t = Self::default().site_count)]
    pub site_count: usize,
    /// Number of poor sites [default: a quarter of the sites]
    #[arg(long = "poor", value_name = "COUNT")]
    pub poor_count: Option<usize>,
    /// Factor on the log sizes; 1 is 150,000 to 3 million rows a site, one to two years in the field form, or 90
    /// to 730 days for buildings
    #[arg(long, default_value_t = Self::default().scale)]
    pub scale: f64,
    /// Seed of the plants, operators and weather
    #[arg(long, default_value_t)]
    pub seed: u64,
    /// What is wrong with the fleet
    #[arg(long, value_enum, default_value_t)]
    pub scenario: Scenario,
    /// How the task is presented to the learner
    #[arg(long, value_enum, default_value_t)]
    pub form: Form,
    /// Provide no public reference log
    // Off because a reference log saves the first round. Turn it on to test an alliance that can publish no rows.
    // See `journal/decisions/learner/experiment-controls.md`.
    #[arg(long)]
    pub no_reference_log: bool,
    /// Give the faulty sites skilled operators, the widest exploration and the largest logs
    #[arg(long)]
    #[serde(default)]
    pub dominant_faults: bool,
    #[command(flatten)]
    #[serde(default)]
    pub features: FeatureSelection,
}

impl Default for FleetSettings {
    fn default() -> Self {
        Self {
            site_count: 120,
            poor_count: None,
            scale: 1.0,
            seed: 0,
            scenario: Scenario::default(),
            form: Form::default(),
            no_reference_log: false,
            dominant_faults: false,
            features: FeatureSelection::default(),
        }
    }
}

/// The properties of a site that do not depend on the form.
pub(crate) struct Assignment {
    pub id: String,
    pub quality: Quality,
    pub fault: Option<Fault>,
    pub is_exploring_widely: bool,
    /// 0 for the smallest log and 1 for the largest.
    pub size_quantile: f64,
}

impl FleetSettings {
    /// Validates the settings, and returns the sites sorted by ID.
    pub(crate) fn assign_sites(&self) -> Result<Vec<Assignment>> {
        let Self { site_count, scale, seed, scenario, .. } = *self;
        let poor_count = self.poor_count.unwrap_or(site_count / 4);
        ensure!((1..=MAX_SITE_COUNT).contains(&site_count), "--sites must be 1 to {MAX_SITE_COUNT}, not {site_count}");
        ensure!(poor_count <= site_count, "--poor ({poor_count}) must not exceed --sites ({site_count})");
        ensure!(scale > 0.0 && scale <= MAX_SCALE, "--scale must be above 0 and at most {MAX_SCALE}, not {scale}");

        let mut rng = create_rng(seed, Purpose::SiteOrder, 0);
        let [quality_ranks, mut size_order] = [(); 2].map(|()| {
            let mut permutation: Vec<usize> = (0..site_count).collect();
            permutation.shuffle(&mut rng);
            permutation
        });
        let digit_count = (site_count - 1).to_string().len().max(3);
        let is_dominant = |fault: Option<Fault>| self.dominant_faults && fault.is_some_and(Fault::is_log_wrong);
        let assign_site = |(index, rank): (usize, usize)| {
            let (quality, fault) = assign_quality(self, rank, poor_count);
            Assignment {
                id: format!("site-{index:0digit_count$}"),
                quality: if is_dominant(fault) { Quality::Skilled } else { quality },
                fault,
                is_exploring_widely: is_dominant(fault)
                    || matches!(fault, Some(Fault::Byzantine { .. }))
                    || (scenario == Scenario::PoorExploring && quality == Quality::Poor),
                size_quantile: 0.0,
            }
        };
        let mut sites: Vec<Assignment> = quality_ranks.into_iter().enumerate().map(assign_site).collect();

        size_order.sort_by_key(|&index| match scenario {
            Scenario::PoorLargest => sites[index].quality == Quality::Poor,
            Scenario::SlowBest => sites[index].quality == Quality::Skilled,
            _ => is_dominant(sites[index].fault),
        });
        for (rank, index) in size_order.into_iter().enumerate() {
            sites[index].size_quantile = rank as f64 / (site_count - 1).max(1) as f64;
        }
        Ok(sites)
    }
}

/// The first quarter of the ranks is skilled, the last `poor_count` ranks are poor, and the rest is average.
fn assign_quality(settings: &FleetSettings, rank: usize, poor_count: usize) -> (Quality, Option<Fault>) {
    let FleetSettings { site_count, scenario, seed, .. } = *settings;
    let (skilled_count, first_poor_rank) = (site_count.div_ceil(4), site_count - poor_count);
    if rank >= first_poor_rank {
        match scenario.select_measurement_fault(rank - first_poor_rank + (seed % 20) as usize) {
            Some(fault) => ([Quality::Skilled, Quality::Average][rank % 2], Some(fault)),
            None if scenario == Scenario::NoPoor => (Quality::Average, None),
            None => (Quality::Poor, None),
        }
    } else if rank < skilled_count {
        (Quality::Skilled, (scenario == Scenario::SlowBest).then_some(Fault::Slow))
    } else {
        let is_byzantine = scenario == Scenario::Byzantine && rank - skilled_count < site_count.div_ceil(20);
        let reward_factor = [-1.0, -100.0, 100.0][rank % 3];
        (Quality::Average, is_byzantine.then_some(Fault::Byzantine { reward_factor }))
    }
}
