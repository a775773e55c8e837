//! The `[control]` table of site.toml.

use std::collections::BTreeMap;

use anyhow::{Context, bail, ensure};
use pessimist_task::RowReader;
use serde::Deserialize;

use crate::ControlInputs;
use crate::connection::Connection;

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    #[default]
    Shadow,
    Advice,
    Control,
}

/// The points that one mode writes.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outputs<Point> {
    pub heartbeat: Point,
    /// 1 while `setpoints` are valid.
    pub active: Point,
    /// Keyed by the name that `advise` gives the setpoint.
    pub setpoints: BTreeMap<String, Point>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, bound = "")]
pub struct ControlConfig<C: Connection> {
    #[serde(default)]
    pub mode: Mode,
    #[serde(rename = "opc_ua", alias = "modbus")]
    pub server: C::Settings,
    #[serde(default = "get_default_poll_seconds")]
    pub poll_seconds: f64,
    #[serde(default = "get_default_timeout_seconds")]
    pub timeout_seconds: f64,
    /// The control loop's name in the log.
    pub series: Option<String>,
    pub enable: Option<C::Point>,
    /// The plant's Unix time in seconds, which replaces this machine's.
    pub clock: Option<C::Point>,
    /// Lets `clock` differ from this machine's. It is for simulated plants, because a controller that keeps local time
    /// would shift `hour_of_day` and the recorded rows (journal/library-assumptions.md).
    #[serde(default)]
    pub accelerated: bool,
    /// Keyed by the column's name in the site's log.
    pub read: BTreeMap<String, C::Point>,
    advice: Option<Outputs<C::Point>>,
    write: Option<Outputs<C::Point>>,
}

fn get_default_poll_seconds() -> f64 {
    2.0
}

fn get_default_timeout_seconds() -> f64 {
    10.0
}

impl<C: Connection> ControlConfig<C> {
    pub fn from_inputs(inputs: &ControlInputs) -> anyhow::Result<Self> {
        let step_seconds = inputs.task.step_seconds;
        let config: Self = inputs.site.control.clone().try_into().context("invalid [control] table")?;
        let Self { poll_seconds, timeout_seconds, .. } = config;
        ensure!(
            (0.001..=step_seconds / 4.0).contains(&poll_seconds),
            "control.poll_seconds must be between 0.001 and a quarter of step_seconds, not {poll_seconds}"
        );
        ensure!(
            (poll_seconds..=3600.0).contains(&timeout_seconds),
            "control.timeout_seconds must be between poll_seconds and 3600, not {timeout_seconds}"
        );
        match config.mode {
            Mode::Shadow => {}
            Mode::Advice => ensure!(config.advice.is_some(), "mode \"advice\" needs [control.advice]"),
            Mode::Control => ensure!(
                config.write.is_some() && config.enable.is_some(),
                "mode \"control\" needs [control.write] and control.enable"
            ),
        }
        let reader = RowReader::new(inputs.task, &inputs.site.get_plant())?;
        config.check_recording(inputs, &reader)?;
        config.check_names(&reader)?;
        config.check_constraints(inputs, &reader)?;
        config.check_overlaps()?;
        Ok(config)
    }

    pub fn get_outputs(&self) -> Option<&Outputs<C::Point>> {
        match self.mode {
            Mode::Shadow => None,
            Mode::Advice => self.advice.as_ref(),
            Mode::Control => self.write.as_ref(),
        }
    }

    /// Refuses a site whose recorded rows would not mean the same as the rows of its other logs.
    fn check_recording(&self, inputs: &ControlInputs, reader: &RowReader) -> anyhow::Result<()> {
        if let Some(action) = reader.get_actions().iter().find(|action| action.tag.is_none()) {
            bail!(
                "the action {:?} has an expression, so no tag is known to hold its setpoint; describe it with \
                 offset_from and setpoint in the task",
                action.name
            );
        }
        let is_summed = inputs.site.format.is_reward_summed();
        ensure!(
            !is_summed || inputs.task.reward.is_some(),
            "control reads the reward once per step, so with format.reward_aggregation = \"sum\" it would record only \
             part of it; log each whole step's reward instead"
        );
        ensure!(
            self.series.is_some() || reader.get_series_tag().is_none() || inputs.site.logs.is_empty(),
            "set control.series to this loop's name in the site's logs, or to \"\" if they have no series column; \
             otherwise each step would count twice"
        );
        Ok(())
    }

    /// A constraint on an absent sensor is ignored, which a plant that gave it bounds cannot have intended.
    fn check_constraints(&self, inputs: &ControlInputs, reader: &RowReader) -> anyhow::Result<()> {
        for (index, constraint) in inputs.task.constraints.iter().enumerate() {
            let mut missing = reader.list_constraint_tags(index);
            missing.retain(|tag| !self.read.contains_key(*tag));
            ensure!(
                missing.is_empty() || !inputs.site.limits.0.contains_key(&constraint.name),
                "control.read lacks {missing:?}, which limits.{} needs",
                constraint.name
            );
        }
        Ok(())
    }

    fn check_names(&self, reader: &RowReader) -> anyhow::Result<()> {
        let tags = reader.list_tags();
        let names: Vec<_> = tags.iter().map(|tag| &tag.tag).collect();
        let unknown: Vec<_> = self.read.keys().filter(|name| !names.contains(name)).collect();
        ensure!(unknown.is_empty(), "control.read has {unknown:?}, but the task reads only {names:?}");
        let missing = tags.iter().filter(|tag| !tag.is_optional && !self.read.contains_key(&tag.tag));
        let missing: Vec<_> = missing.map(|tag| &tag.tag).collect();
        ensure!(missing.is_empty(), "control.read lacks {missing:?}");
        if let Some(outputs) = self.get_outputs() {
            let actions = reader.list_present_actions(|tag| self.read.contains_key(tag));
            let mut expected: Vec<_> = actions.iter().map(|action| &action.name).collect();
            expected.sort();
            let actual: Vec<_> = outputs.setpoints.keys().collect();
            ensure!(actual == expected, "the mode's setpoints are {actual:?}, but the plant's are {expected:?}");
        }
        Ok(())
    }

    /// The fallback depends on outputs that nothing else uses: the plant's own setpoint and its enable tag stay intact.
    fn check_overlaps(&self) -> anyhow::Result<()> {
        let mut points: Vec<_> = self.read.iter().map(|(name, point)| (format!("read.{name}"), point)).collect();
        points.extend(self.enable.iter().map(|point| ("enable".into(), point)));
        points.extend(self.clock.iter().map(|point| ("clock".into(), point)));
        for (table, outputs) in [("advice", &self.advice), ("write", &self.write)] {
            let Some(Outputs { heartbeat, active, setpoints }) = outputs else { continue };
            let setpoints = setpoints.iter().map(|(name, point)| (format!("setpoints.{name}"), point));
            for (name, point) in setpoints.chain([("heartbeat".into(), heartbeat), ("active".into(), active)]) {
                if let Some((other, _)) = points.iter().find(|(_, other)| C::are_overlapping(point, other)) {
                    bail!("control.{table}.{name} overlaps control.{other}; each output needs its own address");
                }
                points.push((format!("{table}.{name}"), point));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use pessimist_task::Task;

    use super::*;
    use crate::opc_ua::OpcUaConnection;

    const TASK: &str = "name = 'test'
        step_seconds = 300
        discount = 0.9
        inputs = [{ name = 'pressure', min = 0, max = 9, optional = true }]
        observations = [{ name = 'outdoor', min = -40, max = 40 }]
        actions = [
            { name = 'supply', min = 50, max = 120 },
            { name = 'pump', min = 0, max = 9, optional = true, requires = ['pressure'] },
        ]
        constraints = [{ name = 'customer', expression = 'pressure', min = 0.5 }]";
    const SITE: &str = "logs = ['logs']
        [control]
        mode = 'control'
        enable = 'i=6'
        opc_ua = { url = '', server_certificate = '' }
        read = { outdoor = 'i=1', supply = 'nsu=urn:plant;s=Supply', pump = 'i=2', reward = 'i=3' }
        write = { heartbeat = 'i=4', active = 'i=5', setpoints.supply = 'ns=2;s=Remote' }";

    #[test]
    fn a_config_that_would_harm_the_plant_or_its_log_is_refused() {
        let parse_config = |old: &str, new: &str| {
            let task = &Task::parse_toml(&TASK.replace(old, new)).unwrap();
            let site = &toml::from_str(&SITE.replace(old, new)).unwrap();
            let inputs = ControlInputs { task, site, config_directory: Path::new(""), policy_path: Path::new("") };
            ControlConfig::<OpcUaConnection>::from_inputs(&inputs).map(drop)
        };
        // The pump is read, but is no output, since the plant lacks the sensor that it requires.
        parse_config("", "").unwrap();
        for (old, new, expected) in [
            ("s=Remote", "s=Supply", "overlaps control.read.supply"),
            ("max = 120", "max = 120, expression = 'outdoor + 80'", "has an expression"),
            ("discount", "columns.series = 'loop'\ndiscount", "set control.series"),
            ("[control]", "format.reward_aggregation = 'sum'\n[control]", "reads the reward once per step"),
            ("[control]", "limits.customer.min = 1\n[control]", "which limits.customer needs"),
        ] {
            let error = parse_config(old, new).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
