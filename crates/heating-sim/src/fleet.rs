//! A simulated alliance: its plants, their operators and the sizes of their logs.

use anyhow::{Result, ensure};
use pessimist_nn::Policy;
use pessimist_task::{Log, Task};
use serde::{Deserialize, Serialize};

use crate::logging::LogSimulator;
use crate::random::{Purpose, create_rng};
use crate::reference::sample_reference_plants;
use crate::settings::Assignment;
use crate::{Fault, FleetSettings, Form, Operator, Plant, Quality};

const SMALLEST_LOG_ROWS: f64 = 150_000.0;
const LARGEST_LOG_ROWS: f64 = 3_000_000.0;
/// The exponent of the truncated Pareto distribution of log sizes.
const LOG_SIZE_EXPONENT: f64 = 1.2;
const MIN_ROW_COUNT: usize = 100;
const WIDE_EXPLORATION: f32 = 2.5;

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
        let FleetSettings { form, scale, seed, .. } = settings;
        ensure!(form != Form::Field, "the form Field needs a FieldFleet");
        ensure!(
            form != Form::Buildings,
            "--form buildings needs a task directory; write one with `pessimist generate`"
        );
        ensure!(settings.features == Default::default(), "--only, --with and --without need --form field");
        let create_site = |(index, assignment): (usize, Assignment)| {
            let Assignment { id, quality, fault, is_exploring_widely, size_quantile } = assignment;
            let mut operator =
                Operator::sample_parameters(quality, &mut create_rng(seed, Purpose::SiteOperator, index));
            if is_exploring_widely {
                operator.exploration = WIDE_EXPLORATION;
            }
            let plant = Plant::sample_parameters(&mut create_rng(seed, Purpose::SitePlant, index));
            Site { id, plant, operator, row_count: compute_row_count(size_quantile, scale), fault }
        };
        Ok(Self { sites: settings.assign_sites()?.into_iter().enumerate().map(create_site).collect(), settings })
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

    /// Simulates the rows that a site adds while it runs `policy` after run `run_index`: a tenth of its history.
    ///
    /// `exploration` is a factor on how far the site's operator departs from the rule, which is now `policy`.
    pub fn generate_policy_log(&self, site_index: usize, run_index: usize, policy: &Policy, exploration: f32) -> Log {
        let site = &self.sites[site_index];
        let rng = create_rng(self.settings.seed, Purpose::PolicyLog, run_index * self.sites.len() + site_index);
        let (row_count, exploration) = (site.row_count / 10, exploration * site.operator.exploration);
        let mut simulator = LogSimulator::new(self.settings.form, row_count, site.fault, rng);
        simulator.log_policy(run_index, &site.plant, policy, exploration, row_count);
        simulator.build_log()
    }

    /// Changes every plant's energy prices, so that the best policy changes. The oracle policy is not optimised again.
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
            _ => 20_000,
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

fn compute_row_count(quantile: f64, scale: f64) -> usize {
    let tail = (SMALLEST_LOG_ROWS / LARGEST_LOG_ROWS).powf(LOG_SIZE_EXPONENT);
    let row_count = SMALLEST_LOG_ROWS * (1.0 - quantile * (1.0 - tail)).powf(-1.0 / LOG_SIZE_EXPONENT);
    ((row_count * scale).round() as usize).max(MIN_ROW_COUNT)
}
