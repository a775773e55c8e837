//! What an experiment learns from and is scored on: a generated fleet or any task directory.

use std::path::Path;

use anyhow::{Context, Result, bail};
use pessimist_agent::{SiteLog, list_site_logs};
use pessimist_heating_sim::field::FieldFleet;
use pessimist_heating_sim::{Fleet, FleetSettings, Form, PolicyScorer, Quality, ReferenceSimulator, Scenario};
use pessimist_import::{import_log, import_reference_log};
use pessimist_nn::Policy;
use pessimist_reference_check::{ReferenceCheck, Sandbox, TaskBundle};
use pessimist_supervisor::fit_site_model;
use pessimist_task::{Log, Task};
use rayon::prelude::*;

use crate::cluster::{Cluster, Reference, RunOutcome};
use crate::held_out::HeldOut;
use crate::site::SimulatedSite;

pub(crate) struct Benchmark {
    pub task: Task,
    pub site_ids: Vec<String>,
    pub reference_log: Option<Log>,
    pub held_out: HeldOut,
    pub source: Source,
}

pub(crate) enum Source {
    Fleet {
        fleet: Box<Fleet>,
        simulator: ReferenceSimulator,
        /// For each site, the rows logged since the first run. Empty before that.
        added_logs: Vec<Vec<Log>>,
        /// The fleet before any change of costs, which determines the rows from before the first run.
        initial_fleet: Box<Fleet>,
    },
    Field(FieldFleet),
    Directory {
        site_logs: Vec<SiteLog>,
        check: ReferenceCheck,
    },
}

impl Benchmark {
    pub fn from_settings(settings: FleetSettings) -> Result<Self> {
        if settings.form == Form::Field {
            let fleet = FieldFleet::new(settings)?;
            return Ok(Self {
                task: fleet.create_task(),
                site_ids: fleet.sites.iter().map(|site| site.id.clone()).collect(),
                reference_log: None,
                held_out: HeldOut::Fleet(Box::new(PolicyScorer::from_field_fleet(&fleet))),
                source: Source::Field(fleet),
            });
        }
        let fleet = Box::new(Fleet::new(settings)?);
        Ok(Self {
            task: fleet.create_task(),
            site_ids: fleet.sites.iter().map(|site| site.id.clone()).collect(),
            reference_log: fleet.generate_reference_log(),
            held_out: HeldOut::Fleet(Box::new(PolicyScorer::new(&fleet))),
            source: Source::Fleet {
                simulator: ReferenceSimulator::new(fleet.settings.form),
                added_logs: vec![Vec::new(); fleet.sites.len()],
                initial_fleet: fleet.clone(),
                fleet,
            },
        })
    }

    pub fn from_directory(directory: &Path) -> Result<Self> {
        let task = Task::load_file(directory.join("task.toml"))?;
        let (site_ids, site_logs) =
            list_site_logs(directory)?.into_iter().map(|(id, log)| (id.to_string(), log)).unzip();
        Ok(Self {
            site_ids,
            reference_log: import_reference_log(&task, directory)?,
            held_out: HeldOut::from_directory(directory)?,
            source: Source::Directory {
                site_logs,
                check: ReferenceCheck::from_bundle(
                    TaskBundle::from_path(directory)?.into(),
                    Sandbox::allow_everything(),
                )?,
            },
            task,
        })
    }

    pub fn load_site_log(&self, site_index: usize) -> Result<Log> {
        match &self.source {
            Source::Fleet { initial_fleet, added_logs, .. } => {
                let mut log = initial_fleet.generate_site_log(site_index);
                added_logs[site_index].iter().for_each(|added_log| log.append_log(added_log));
                Ok(log)
            }
            Source::Field(fleet) => fleet.import_rows(site_index, &fleet.generate_rows(site_index)),
            Source::Directory { site_logs, .. } => {
                let site_log = &site_logs[site_index];
                Ok(import_log(&self.task, &site_log.list_paths(), &site_log.config.get_plant())?.0)
            }
        }
    }

    /// Returns the sites with these indices. A fleet in memory stages its scenario; a directory holds only logs.
    pub fn create_sites(&self, site_indices: &[usize], cluster: &Cluster) -> Result<Vec<SimulatedSite>> {
        let scenario = match &self.source {
            Source::Fleet { fleet, .. } => Some(fleet.settings.scenario),
            Source::Field(fleet) => Some(fleet.settings.scenario),
            Source::Directory { .. } => None,
        };
        let create_site = |&index: &usize| {
            let id = &self.site_ids[index];
            let log = self.load_site_log(index).with_context(|| format!("site {id}"))?;
            let mut site = if let Source::Directory { site_logs, .. } = &self.source {
                let config = &site_logs[index].config;
                let model =
                    fit_site_model(config.get_trial().as_ref(), &config.get_policy_path(), id, &self.task, &log);
                let model = model.with_context(|| format!("site {id}"))?;
                SimulatedSite::with_model(&self.task, &log, cluster.settings, id, model)?
            } else {
                SimulatedSite::new(&self.task, &log, cluster.settings, id)?
            };
            if let (Some(scenario), Some(truth)) = (scenario, self.held_out.find_site_truth(id)) {
                site.fault = truth.fault;
                site.is_always_reporting = scenario != Scenario::LowParticipation || truth.quality == Quality::Poor;
            }
            Ok(site)
        };
        site_indices.par_iter().with_max_len(1).map(create_site).collect()
    }

    /// Returns one site that has all sites' rows.
    pub fn create_pooled_site(&self, cluster: &Cluster) -> Result<SimulatedSite> {
        let mut log = self.load_site_log(0)?;
        for index in 1..self.site_ids.len() {
            log.append_log(&self.load_site_log(index)?);
        }
        SimulatedSite::new(&self.task, &log, cluster.settings, "pooled")
    }

    /// Executes one run under the task's reference check.
    pub fn complete_run(
        &self,
        cluster: &mut Cluster,
        sites: Vec<SimulatedSite>,
        round_count: u16,
    ) -> Result<RunOutcome> {
        let reference = Reference {
            log: self.reference_log.as_ref(),
            score_policy: match &self.source {
                Source::Fleet { simulator, .. } => Some(&|policy| simulator.score_policy(policy)),
                Source::Directory { check, .. } if !check.is_fleet() => Some(&|policy| check.score_policy(policy)),
                _ => None,
            },
        };
        cluster.complete_run(sites, reference, round_count)
    }

    /// Adds the rows that each plant logs while it runs `policy`, after changing the costs if asked to.
    pub fn deploy_policy(&mut self, policy: &Policy, exploration: f32, should_change_costs: bool) -> Result<()> {
        let Source::Fleet { fleet, simulator, added_logs, .. } = &mut self.source else {
            bail!("consecutive nights need a fleet in the standard or the hard form");
        };
        if should_change_costs {
            fleet.change_costs();
            simulator.change_costs();
            self.held_out = HeldOut::Fleet(Box::new(PolicyScorer::new(fleet)));
        }
        added_logs.par_iter_mut().enumerate().for_each(|(site_index, logs)| {
            logs.push(fleet.generate_policy_log(site_index, logs.len(), policy, exploration));
        });
        Ok(())
    }
}
