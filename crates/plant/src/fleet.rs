//! A simulated alliance: its plants, their operators and the sizes of their logs.

use anyhow::{Result, ensure};
use pessimist_nn::Policy;
use pessimist_task::{Log, Task};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use crate::logging::LogSimulator;
use crate::random::{Purpose, create_rng};
use crate::reference::sample_reference_plants;
use crate::{Fault, Form, Operator, Plant, Quality, Scenario};

const MAX_SITE_COUNT: usize = 10_000;
const MAX_SCALE: f64 = 10.0;
const SMALLEST_LOG_ROWS: f64 = 150_000.0;
const LARGEST_LOG_ROWS: f64 = 3_000_000.0;
/// The exponent of the truncated Pareto distribution of log sizes.
const LOG_SIZE_EXPONENT: f64 = 1.2;
const MIN_ROW_COUNT: usize = 100;
const WIDE_EXPLORATION: f32 = 2.5;

/// Everything that determines a fleet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct FleetSettings {
    /// Number of sites
    #[arg(long = "sites", value_name = "COUNT", default_value_t = Self::default().site_count)]
    pub site_count: usize,
    /// Number of poor sites [default: a quarter of the sites]
    #[arg(long = "poor", value_name = "COUNT")]
    pub poor_count: Option<usize>,
    /// Factor on the log sizes; 1 is 150,000 to 3 million rows a site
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
    // See `journal/experiment-controls.md`.
    #[arg(long)]
    pub no_reference_log: bool,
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
        }
    }
}

/// The ground truth about one site. No learner may read it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Site {
    pub id: String,
    pub plant: Plant,
    pub operator: Operator,
    pub row_count: usize,
    pub fault: Option<Fault>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fleet {
    pub settings: FleetSettings,
    /// Sorted by ID, which says nothing about a site's quality or size.
    pub sites: Vec<Site>,
}

impl Fleet {
    pub fn new(settings: FleetSettings) -> Result<Self> {
        let FleetSettings { site_count, scale, seed, scenario, .. } = settings;
        let poor_count = settings.poor_count.unwrap_or(site_count / 4);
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
        let create_site = |(index, rank): (usize, usize)| {
            let (quality, fault) = assign_quality(scenario, rank, site_count, poor_count);
            let mut operator =
                Operator::sample_parameters(quality, &mut create_rng(seed, Purpose::SiteOperator, index));
            let is_exploring_script = scenario == Scenario::PoorExploring && quality == Quality::Poor;
            if is_exploring_script || matches!(fault, Some(Fault::Byzantine { .. })) {
                operator.exploration = WIDE_EXPLORATION;
            }
            let plant = Plant::sample_parameters(&mut create_rng(seed, Purpose::SitePlant, index));
            Site { id: format!("site-{index:0digit_count$}"), plant, operator, row_count: 0, fault }
        };
        let mut sites: Vec<Site> = quality_ranks.into_iter().enumerate().map(create_site).collect();

        size_order.sort_by_key(|&index| match scenario {
            Scenario::PoorLargest => sites[index].operator.quality == Quality::Poor,
            Scenario::SlowBest => sites[index].operator.quality == Quality::Skilled,
            _ => false,
        });
        for (rank, index) in size_order.into_iter().enumerate() {
            sites[index].row_count = compute_row_count(rank as f64 / (site_count - 1).max(1) as f64, scale);
        }
        Ok(Self { settings, sites })
    }

    pub fn create_task(&self) -> Task {
        let mut task = self.settings.form.create_task();
        task.reference.log.take_if(|_| self.settings.no_reference_log);
        task
    }

    /// Simulates the history of `sites[site_index]` under its operator.
    pub fn generate_site_log(&self, site_index: usize) -> Log {
        let site = &self.sites[site_index];
        let rng = create_rng(self.settings.seed, Purpose::SiteLog, site_index);
        let mut simulator = LogSimulator::new(self.settings.form, site.row_count, site.fault, rng);
        simulator.log_operator("loop", &site.plant, &site.operator, site.row_count);
        simulator.build_log()
    }

    /// Simulates the rows that a site adds while it runs `policy` after night `night_index`: a tenth of its history.
    ///
    /// `exploration` is a factor on how far the site's operator departs from the rule, which is now `policy`.
    pub fn generate_policy_log(&self, site_index: usize, night_index: usize, policy: &Policy, exploration: f32) -> Log {
        let site = &self.sites[site_index];
        let rng = create_rng(self.settings.seed, Purpose::PolicyLog, night_index * self.sites.len() + site_index);
        let (row_count, exploration) = (site.row_count / 10, exploration * site.operator.exploration);
        let mut simulator = LogSimulator::new(self.settings.form, row_count, site.fault, rng);
        simulator.log_policy(night_index, &site.plant, policy, exploration, row_count);
        simulator.build_log()
    }

    /// Changes every plant's energy prices, so that the best policy changes. The ceiling is not optimised again.
    pub fn change_costs(&mut self) {
        self.sites.iter_mut().for_each(|site| site.plant.change_costs());
    }

    /// Simulates the public log: eight reference plants, outside the fleet, under operators of mixed quality.
    pub fn generate_reference_log(&self) -> Option<Log> {
        use Quality::{Average, Poor, Skilled};
        if self.settings.no_reference_log {
            return None;
        }
        let row_count = match self.settings.form {
            Form::Standard => ((230_400.0 * self.settings.scale) as usize).clamp(20_000, 230_400),
            Form::Hard => 20_000,
        };
        let qualities = [Skilled, Average, Skilled, Average, Poor, Average, Skilled, Average];
        let [mut operator_rng, rng] = [0, 1].map(|index| create_rng(self.settings.seed, Purpose::ReferenceLog, index));
        let mut simulator = LogSimulator::new(self.settings.form, row_count, None, rng);
        for (index, (quality, plant)) in qualities.into_iter().zip(sample_reference_plants()).enumerate() {
            let operator = Operator::sample_parameters(quality, &mut operator_rng);
            simulator.log_operator(&format!("plant-{index}-loop"), &plant, &operator, row_count / qualities.len());
        }
        Some(simulator.build_log())
    }

    pub(crate) fn list_plants(&self) -> Vec<Plant> {
        self.sites.iter().map(|site| site.plant).collect()
    }
}

/// The first quarter of the ranks is skilled, the last `poor_count` ranks are poor, and the rest is average.
fn assign_quality(scenario: Scenario, rank: usize, site_count: usize, poor_count: usize) -> (Quality, Option<Fault>) {
    let (skilled_count, first_poor_rank) = (site_count.div_ceil(4), site_count - poor_count);
    if rank >= first_poor_rank {
        match scenario {
            Scenario::NoPoor => (Quality::Average, None),
            Scenario::WrongMeter => ([Quality::Skilled, Quality::Average][rank % 2], Some(Fault::WrongMeter)),
            _ => (Quality::Poor, None),
        }
    } else if rank < skilled_count {
        (Quality::Skilled, (scenario == Scenario::SlowBest).then_some(Fault::Slow))
    } else {
        let is_byzantine = scenario == Scenario::Byzantine && rank - skilled_count < site_count.div_ceil(20);
        let reward_factor = [-1.0, -100.0, 100.0][rank % 3];
        (Quality::Average, is_byzantine.then_some(Fault::Byzantine { reward_factor }))
    }
}

fn compute_row_count(quantile: f64, scale: f64) -> usize {
    let tail = (SMALLEST_LOG_ROWS / LARGEST_LOG_ROWS).powf(LOG_SIZE_EXPONENT);
    let row_count = SMALLEST_LOG_ROWS * (1.0 - quantile * (1.0 - tail)).powf(-1.0 / LOG_SIZE_EXPONENT);
    ((row_count * scale).round() as usize).max(MIN_ROW_COUNT)
}
