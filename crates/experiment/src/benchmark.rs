//! What an experiment learns from and is scored on: a generated fleet or any task directory.

use std::path::Path;

use anyhow::Result;
use pessimist_check::ReferenceCheck;
use pessimist_nn::Policy;
use pessimist_plant::{Evaluator, Fault, Fleet, Quality, ReferenceSimulator, Scenario};
use pessimist_site::{SiteLog, list_site_logs};
use pessimist_task::{Log, Segment, Task, import_log, import_reference_log};
use rayon::prelude::*;

use crate::held_out::HeldOut;

pub(crate) struct Benchmark {
    pub task: Task,
    pub site_ids: Vec<String>,
    pub reference_log: Option<Log>,
    pub held_out: HeldOut,
    source: Source,
}

enum Source {
    Fleet {
        fleet: Fleet,
        simulator: ReferenceSimulator,
        /// For each site, the rows logged since the first night. Empty before that.
        added_logs: Vec<Vec<Log>>,
        /// The fleet before any change of costs, which determines the rows from before the first night.
        initial_fleet: Box<Fleet>,
    },
    Directory {
        site_logs: Vec<SiteLog>,
        check: ReferenceCheck,
    },
}

impl Benchmark {
    pub fn from_fleet(fleet: Fleet) -> Self {
        Self {
            task: fleet.create_task(),
            site_ids: fleet.sites.iter().map(|site| site.id.clone()).collect(),
            reference_log: fleet.generate_reference_log(),
            held_out: HeldOut::Fleet(Box::new(Evaluator::new(&fleet))),
            source: Source::Fleet {
                simulator: ReferenceSimulator::new(fleet.settings.form),
                added_logs: vec![Vec::new(); fleet.sites.len()],
                initial_fleet: Box::new(fleet.clone()),
                fleet,
            },
        }
    }

    pub fn from_directory(directory: &Path) -> Result<Self> {
        let task = Task::load_file(directory.join("task.toml"))?;
        let (site_ids, site_logs) =
            list_site_logs(directory)?.into_iter().map(|(id, log)| (id.to_string(), log)).unzip();
        Ok(Self {
            site_ids,
            reference_log: import_reference_log(&task, directory)?,
            held_out: HeldOut::from_directory(directory)?,
            source: Source::Directory { site_logs, check: ReferenceCheck::from_task(&task, directory)? },
            task,
        })
    }

    pub fn load_site_log(&self, site_index: usize) -> Result<Log> {
        match &self.source {
            Source::Fleet { initial_fleet, added_logs, .. } => {
                Ok(added_logs[site_index].iter().fold(initial_fleet.generate_site_log(site_index), append_log))
            }
            Source::Directory { site_logs, .. } => {
                let SiteLog { path, format, .. } = &site_logs[site_index];
                Ok(import_log(&self.task, &[path], format)?.0)
            }
        }
    }

    /// Returns all sites' rows as one log.
    pub fn load_pooled_log(&self) -> Result<Log> {
        let logs = (0..self.site_ids.len()).into_par_iter().map(|index| self.load_site_log(index));
        let logs = logs.collect::<Result<Vec<Log>>>()?;
        Ok(logs.into_iter().reduce(|pooled, log| append_log(pooled, &log)).expect("a benchmark has a site"))
    }

    pub fn score_on_reference_check(&self, policy: &Policy) -> Result<f64> {
        match &self.source {
            Source::Fleet { simulator, .. } => simulator.score_policy(policy),
            Source::Directory { check, .. } => check.score_policy(policy),
        }
    }

    pub fn get_fault(&self, site_index: usize) -> Option<Fault> {
        self.get_fleet()?.sites[site_index].fault
    }

    /// Returns whether the site reports in every round. The others report only as far as the quorum needs them.
    pub fn is_always_reporting(&self, site_index: usize) -> bool {
        self.get_fleet().is_none_or(|fleet| {
            fleet.settings.scenario != Scenario::LowParticipation
                || fleet.sites[site_index].operator.quality == Quality::Poor
        })
    }

    /// Adds the rows that each plant logs while it runs `policy`, after changing the costs if asked to.
    pub fn deploy_policy(&mut self, policy: &Policy, exploration: f32, should_change_costs: bool) {
        let Source::Fleet { fleet, simulator, added_logs, .. } = &mut self.source else {
            unreachable!("consecutive nights need a fleet in memory");
        };
        if should_change_costs {
            fleet.change_costs();
            simulator.change_costs();
            self.held_out = HeldOut::Fleet(Box::new(Evaluator::new(fleet)));
        }
        added_logs.par_iter_mut().enumerate().for_each(|(site_index, logs)| {
            logs.push(fleet.generate_policy_log(site_index, logs.len(), policy, exploration));
        });
    }

    fn get_fleet(&self) -> Option<&Fleet> {
        match &self.source {
            Source::Fleet { fleet, .. } => Some(fleet),
            Source::Directory { .. } => None,
        }
    }
}

fn append_log(mut log: Log, other: &Log) -> Log {
    let (row_count, series_count) = (log.count_rows(), log.series_names.len());
    log.segments.extend(other.segments.iter().map(|segment| Segment {
        series_index: segment.series_index + series_count,
        start_row: segment.start_row + row_count,
        end_row: segment.end_row + row_count,
        ..*segment
    }));
    log.series_names.extend_from_slice(&other.series_names);
    log.observations.extend_from_slice(&other.observations);
    log.actions.extend_from_slice(&other.actions);
    log.rewards.extend_from_slice(&other.rewards);
    log
}
