//! The `[control]` table of site.toml.

use std::collections::BTreeMap;

use anyhow::{Context, bail, ensure};
use pessimist_task::RowReader;
use serde::Deserialize;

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
    pub fn parse_table(table: &toml::Table, reader: &RowReader, step_seconds: f64) -> anyhow::Result<Self> {
        let config: Self = table.clone().try_into().context("invalid [control] table")?;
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
        config.check_names(reader)?;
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

    fn check_names(&self, reader: &RowReader) -> anyhow::Result<()> {
        let tags = reader.list_tags();
        let names: Vec<_> = tags.iter().map(|tag| &tag.tag).collect();
        let unknown: Vec<_> = self.read.keys().filter(|name| !names.contains(name)).collect();
        ensure!(unknown.is_empty(), "control.read has {unknown:?}, but the task reads only {names:?}");
        let missing = tags.iter().filter(|tag| !tag.is_optional && !self.read.contains_key(&tag.tag));
        let missing: Vec<_> = missing.map(|tag| &tag.tag).collect();
        ensure!(missing.is_empty(), "control.read lacks {missing:?}");
        if let Some(outputs) = self.get_outputs() {
            let is_read = |tag: &String| self.read.contains_key(tag);
            let actions = reader.get_actions().iter().filter(|action| action.tag.as_ref().is_none_or(is_read));
            let mut expected: Vec<_> = actions.map(|action| &action.name).collect();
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
