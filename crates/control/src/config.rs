//! The `[control]` table of site.toml.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use pessimist_import::{PlantConfig, RowReader, Tag};
use pessimist_types::PlantMode;
use serde::Deserialize;

use crate::ControlInputs;
use crate::connection::Connection;

/// By default, a reading is stale after this many steps.
const DEFAULT_MAX_AGE_STEP_COUNT: f64 = 2.0;

/// The points that one mode writes.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outputs<Point> {
    pub heartbeat: Point,
    /// 1 while `setpoints` are valid.
    pub active: Point,
    /// Keyed by the task's name for the setpoint. The file may also use the log's.
    pub setpoints: BTreeMap<String, Point>,
}

impl<Point> Outputs<Point> {
    /// Returns each point with its key.
    fn list_points(&self) -> impl Iterator<Item = (String, &Point)> {
        let setpoints = self.setpoints.iter().map(|(name, point)| (format!("setpoints.{name}"), point));
        setpoints.chain([("heartbeat".into(), &self.heartbeat), ("active".into(), &self.active)])
    }
}

/// Replaces each key that is not the first name of one of the `name_pairs`, but the second, with the first.
fn replace_aliases<Point>(
    points: &mut BTreeMap<String, Point>,
    name_pairs: &[(&String, &String)],
) -> anyhow::Result<()> {
    for &(name, alias) in name_pairs {
        if name_pairs.iter().all(|&(other, _)| other != alias)
            && let Some(point) = points.remove(alias)
        {
            let is_new = points.insert(name.clone(), point).is_none();
            ensure!(is_new, "[control] has both {name:?} and {alias:?}, which name the same column");
        }
    }
    Ok(())
}

fn list_other_readers(plant: &PlantConfig) -> impl Iterator<Item = RowReader> {
    plant.other_tasks.iter().filter_map(|task| RowReader::create_for_advice(task, plant).ok())
}

/// Returns the tags that only the site's other tasks read. They are recorded, since a plant without a historian has no
/// other rows to train the next task on.
pub fn list_other_tags(reader: &RowReader, plant: &PlantConfig) -> Vec<Tag> {
    let (own_tags, tags) = (reader.list_tags(), list_other_readers(plant).flat_map(|other| other.list_tags()));
    tags.filter(|tag| own_tags.iter().all(|own| own.tag != tag.tag)).collect()
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, bound = "")]
pub struct ControlConfig<C: Connection> {
    #[serde(default)]
    pub mode: PlantMode,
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
    /// would shift `hour_of_day` and the recorded rows (journal/decisions/cluster/library-assumptions.md).
    #[serde(default)]
    pub accelerated: bool,
    /// Keyed by the column's name in the site's log. The file may also use the task's.
    #[serde(default = "BTreeMap::new")]
    pub read: BTreeMap<String, C::Point>,
    /// The address of each tag that `read` lacks, with `{tag}` for its name in the log.
    read_template: Option<String>,
    /// The log's names for the setpoints.
    #[serde(skip)]
    pub setpoint_tags: BTreeSet<String>,
    #[serde(skip)]
    step_seconds: f64,
    advice: Option<Outputs<C::Point>>,
    write: Option<Outputs<C::Point>>,
}

fn has_other_logs(inputs: &ControlInputs) -> bool {
    !inputs.site.logs.is_empty() || inputs.site.source.is_some()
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
        let mut config: Self = inputs.site.control.clone().try_into().context("invalid [control] table")?;
        config.step_seconds = step_seconds;
        let Self { poll_seconds, timeout_seconds, .. } = config;
        ensure!(
            (0.001..=step_seconds / 4.0).contains(&poll_seconds),
            "control.poll_seconds must be between 0.001 and a quarter of step_seconds, not {poll_seconds}"
        );
        ensure!(
            (poll_seconds..=3600.0).contains(&timeout_seconds),
            "control.timeout_seconds must be between poll_seconds and 3600, not {timeout_seconds}"
        );
        let max_age_seconds = config.get_max_age_seconds();
        ensure!(max_age_seconds > 0.0, "max_age_seconds in [control] must be positive, not {max_age_seconds}");
        match config.mode {
            PlantMode::Shadow => {}
            PlantMode::Advice => ensure!(config.advice.is_some(), "mode \"advice\" needs [control.advice]"),
            PlantMode::Control => ensure!(
                config.write.is_some() && config.enable.is_some(),
                "mode \"control\" needs [control.write] and control.enable"
            ),
        }
        let plant = inputs.site.get_plant();
        let reader = RowReader::create_for_advice(inputs.task, &plant)?;
        reader.check_log_conventions()?;
        config.check_recording(inputs, &reader)?;
        let tags = [reader.list_tags(), list_other_tags(&reader, &plant)].concat();
        config.resolve_names(&reader, &tags)?;
        config.apply_read_template(if has_other_logs(inputs) { reader.list_tags() } else { tags.clone() })?;
        config.check_names(&reader, &tags, &plant)?;
        config.check_constraints(inputs, &reader)?;
        config.check_overlaps()?;
        Ok(config)
    }

    pub fn get_outputs(&self) -> Option<&Outputs<C::Point>> {
        match self.mode {
            PlantMode::Shadow => None,
            PlantMode::Advice => self.advice.as_ref(),
            PlantMode::Control => self.write.as_ref(),
        }
    }

    pub fn get_poll_interval(&self) -> Duration {
        Duration::from_secs_f64(self.poll_seconds)
    }

    pub fn get_timeout(&self) -> Duration {
        Duration::from_secs_f64(self.timeout_seconds)
    }

    /// A service with this config clears `active` if its heartbeats are further apart.
    pub fn get_max_heartbeat_interval(&self) -> Duration {
        self.get_poll_interval() + self.get_timeout()
    }

    pub fn get_max_age_seconds(&self) -> f64 {
        C::get_max_age_seconds(&self.server).unwrap_or(DEFAULT_MAX_AGE_STEP_COUNT * self.step_seconds)
    }

    /// Returns each input with its key.
    fn list_inputs(&self) -> Vec<(String, &C::Point)> {
        let mut points: Vec<_> = self.read.iter().map(|(name, point)| (format!("read.{name}"), point)).collect();
        points.extend(self.enable.iter().map(|point| ("enable".into(), point)));
        points.extend(self.clock.iter().map(|point| ("clock".into(), point)));
        points
    }

    /// Returns the points that the mode reads or writes.
    pub fn list_points(&self) -> Vec<&C::Point> {
        let outputs = self.get_outputs().into_iter().flat_map(Outputs::list_points);
        self.list_inputs().into_iter().chain(outputs).map(|(_, point)| point).collect()
    }

    fn resolve_names(&mut self, reader: &RowReader, tags: &[Tag]) -> anyhow::Result<()> {
        self.setpoint_tags = tags.iter().filter(|tag| tag.is_setpoint).map(|tag| tag.tag.clone()).collect();
        replace_aliases(&mut self.read, &tags.iter().map(|tag| (&tag.tag, &tag.column)).collect::<Vec<_>>())?;
        let actions = reader.get_actions().iter();
        let name_pairs: Vec<_> = actions.filter_map(|action| Some((&action.name, action.tag.as_ref()?))).collect();
        let mut tables = self.advice.iter_mut().chain(&mut self.write);
        tables.try_for_each(|outputs| replace_aliases(&mut outputs.setpoints, &name_pairs))
    }

    /// An optional column is read only if the config gives its tag, which makes it required.
    fn apply_read_template(&mut self, tags: Vec<Tag>) -> anyhow::Result<()> {
        let Some(template) = &self.read_template else { return Ok(()) };
        ensure!(template.contains("{tag}"), "control.read_template must contain {{tag}}, as in \"ns=2;s={{tag}}\"");
        for tag in tags.into_iter().filter(|tag| !tag.is_optional) {
            let point = toml::Value::from(template.replace("{tag}", &tag.tag)).try_into();
            self.read.entry(tag.tag).or_insert(point.context("invalid control.read_template")?);
        }
        Ok(())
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
            self.series.is_some() || reader.get_series_tag().is_none() || !has_other_logs(inputs),
            "set control.series to this loop's name in the site's logs, or to \"\" if they have no series column; \
             otherwise each step would count twice"
        );
        Ok(())
    }

    /// A constraint on an absent sensor is ignored, which a plant that gave it bounds cannot have intended.
    fn check_constraints(&self, inputs: &ControlInputs, reader: &RowReader) -> anyhow::Result<()> {
        let shared_reader = RowReader::new(inputs.task, &inputs.site.get_plant())?;
        for (index, constraint) in inputs.task.constraints.iter().enumerate() {
            // `shared_columns` also omits a sensor that the plant lacks, and the task or a soft sensor may need bounds.
            let has_soft_sensor =
                constraint.soft_sensor.iter().any(|sensor| inputs.site.constants.contains_key(&sensor.constant));
            let reader = if constraint.per_site || has_soft_sensor { &shared_reader } else { reader };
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

    /// `known_tags` include those of other tasks.
    fn check_names(&self, reader: &RowReader, known_tags: &[Tag], plant: &PlantConfig) -> anyhow::Result<()> {
        let tags = reader.list_tags();
        let names: Vec<_> = tags.iter().map(|tag| &tag.tag).collect();
        let unknown: Vec<_> = self.read.keys().filter(|name| known_tags.iter().all(|tag| tag.tag != **name)).collect();
        ensure!(unknown.is_empty(), "control.read has {unknown:?}, but the task reads only {names:?}");
        let missing = tags.iter().filter(|tag| !tag.is_optional && !self.read.contains_key(&tag.tag));
        let missing: Vec<_> = missing.map(|tag| &tag.tag).collect();
        ensure!(missing.is_empty(), "control.read lacks {missing:?}");
        if let Some(outputs) = self.get_outputs() {
            let actions = reader.list_present_actions(|tag| self.read.contains_key(tag));
            let mut expected: Vec<_> = actions.iter().map(|action| &action.name).collect();
            expected.sort();
            let actual: Vec<_> = outputs.setpoints.keys().collect();
            // An optional setpoint may only be recorded, since the policy sets it only once the log covers it.
            let required =
                reader.list_present_actions(|tag| tags.iter().any(|other| other.tag == tag && !other.is_optional));
            // The plant would apply another task's output too, so with one the service records but never sets `active`.
            let is_other_setpoint = |name: &String| {
                let has_name = |reader: &RowReader| {
                    reader.get_actions().iter().any(|action| action.name == *name || action.tag.as_ref() == Some(name))
                };
                !has_name(reader) && list_other_readers(plant).any(|other| has_name(&other))
            };
            let is_valid = !actual.is_empty()
                && actual.iter().all(|name| expected.contains(name) || is_other_setpoint(name))
                && required.iter().all(|action| actual.contains(&&action.name));
            ensure!(is_valid, "the mode's setpoints are {actual:?}, but the plant's are {expected:?}");
        }
        Ok(())
    }

    /// The fallback depends on outputs that nothing else uses: the plant's own setpoint and its enable tag stay intact.
    fn check_overlaps(&self) -> anyhow::Result<()> {
        let mut points = self.list_inputs();
        for (table, outputs) in [("advice", &self.advice), ("write", &self.write)] {
            for (name, point) in outputs.iter().flat_map(Outputs::list_points) {
                if let Some((other, _)) =
                    points.iter().find(|(_, other)| C::are_overlapping(&self.server, point, other))
                {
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

    use pessimist_site_store::SiteConfig;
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
    fn an_alias_is_replaced_unless_it_is_a_name_itself() {
        let [first, second, third, alias] = ["first", "second", "third", "alias"].map(String::from);
        let name_pairs = [(&first, &second), (&second, &first), (&third, &alias)];
        let mut points = BTreeMap::from([(first.clone(), 1), (second.clone(), 2), (alias.clone(), 3)]);
        replace_aliases(&mut points, &name_pairs).unwrap();
        assert_eq!(points, BTreeMap::from([(first.clone(), 1), (second.clone(), 2), (third.clone(), 3)]));
        points.insert(alias.clone(), 4);
        assert!(replace_aliases(&mut points, &name_pairs).unwrap_err().to_string().contains("the same column"));
    }

    #[test]
    fn a_template_gives_the_node_of_each_tag_that_has_none() {
        let keys = "format.columns = { outdoor = 'TT01', supply = 'TC02.SP', pressure = 'PT03' }\n[control]\nread_template = 'ns=2;s=Plant.{tag}'";
        let text = SITE.replace("[control]", keys).replace("outdoor = 'i=1', ", "");
        let (task, site) = (&Task::parse_toml(TASK).unwrap(), &toml::from_str(&text).unwrap());
        let inputs = ControlInputs { task, site, config_path: Path::new(""), policy_path: Path::new("") };
        let read = ControlConfig::<OpcUaConnection>::from_inputs(&inputs).unwrap().read;
        assert_eq!(read.keys().collect::<Vec<_>>(), ["PT03", "TC02.SP", "TT01", "pump", "reward"]);
        for (tag, node) in [("TT01", "ns=2;s=Plant.TT01"), ("TC02.SP", "nsu=urn:plant;s=Supply")] {
            assert!(read[tag].may_equal(&toml::Value::from(node).try_into().unwrap()), "{tag}");
        }
    }

    #[test]
    fn a_point_that_only_another_known_task_reads_is_read_too() {
        let directory = tempfile::tempdir().unwrap();
        let mut site: pessimist_site_store::SiteConfig =
            toml::from_str(&SITE.replace("read = {", "read = { wind = 'i=9',")).unwrap();
        site.data_directory = directory.path().into();
        let task = &Task::parse_toml(TASK).unwrap();
        let inputs = ControlInputs { task, site: &site, config_path: Path::new(""), policy_path: Path::new("") };
        let count_points =
            || ControlConfig::<OpcUaConnection>::from_inputs(&inputs).map(|config| config.read.len()).ok();
        assert_eq!(count_points(), None);
        let next_text = TASK.replace("max = 40 }", "max = 40 }, { name = 'wind', min = 0, max = 40 }");
        pessimist_site_store::record_task(directory.path(), &next_text, None);
        assert_eq!(count_points(), Some(5));
    }

    #[test]
    fn an_output_of_another_known_task_is_accepted() {
        let directory = tempfile::tempdir().unwrap();
        let text = SITE.replace("write = {", "write = { setpoints.valve = 'i=8',");
        let site = SiteConfig { data_directory: directory.path().into(), ..toml::from_str(&text).unwrap() };
        let task = &Task::parse_toml(TASK).unwrap();
        let inputs = ControlInputs { task, site: &site, config_path: Path::new(""), policy_path: Path::new("") };
        assert!(ControlConfig::<OpcUaConnection>::from_inputs(&inputs).is_err());
        let next_text = TASK.replace("actions = [", "actions = [{ name = 'valve', min = 0, max = 1 },");
        pessimist_site_store::record_task(directory.path(), &next_text, None);
        ControlConfig::<OpcUaConnection>::from_inputs(&inputs).unwrap();
    }

    #[test]
    fn fetched_rows_need_the_name_of_the_series_too() {
        let task = &Task::parse_toml(&format!("columns.series = 'loop'\n{TASK}")).unwrap();
        let site =
            &toml::from_str(&SITE.replace(
                "logs = ['logs']",
                "source = { url = 'postgresql://historian/plant', query = 'select $1, $2' }",
            ))
            .unwrap();
        let inputs = ControlInputs { task, site, config_path: Path::new(""), policy_path: Path::new("") };
        let error = ControlConfig::<OpcUaConnection>::from_inputs(&inputs).map(drop).unwrap_err();
        assert!(error.to_string().contains("set control.series"), "{error}");
    }

    #[test]
    fn a_config_that_would_harm_the_plant_or_its_log_is_refused() {
        let parse_config = |old: &str, new: &str| {
            let task = &Task::parse_toml(&TASK.replace(old, new)).unwrap();
            let site = &toml::from_str(&SITE.replace(old, new)).unwrap();
            let inputs = ControlInputs { task, site, config_path: Path::new(""), policy_path: Path::new("") };
            ControlConfig::<OpcUaConnection>::from_inputs(&inputs).map(drop)
        };
        // The pump is read, but is no output, since the plant lacks the sensor that it requires.
        parse_config("", "").unwrap();
        // An optional setpoint may be read without an output.
        parse_config(", requires = ['pressure']", "").unwrap();
        for (old, new, expected) in [
            ("setpoints.supply", "setpoints.pump", "the mode's setpoints are"),
            ("optional = true, requires = ['pressure']", "optional = false", "the mode's setpoints are"),
            ("url = ''", "url = '', max_age_seconds = nan", "max_age_seconds in [control] must be positive"),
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

    #[test]
    fn limits_need_an_unshared_sensor_unless_they_have_another_use() {
        let parse_config = |constraint_keys: &str, constants: &str, points: &str| {
            let task = &Task::parse_toml(&TASK.replace("min = 0.5", &format!("{constraint_keys} min = 0.5"))).unwrap();
            let keys = "shared_columns = ['outdoor', 'supply', 'pump', 'reward']\nlimits.customer.min = 1";
            let text = SITE.replace("read = {", &format!("read = {{ {points}"));
            let site = &toml::from_str(&[keys, constants, &text].join("\n")).unwrap();
            let inputs = ControlInputs { task, site, config_path: Path::new(""), policy_path: Path::new("") };
            ControlConfig::<OpcUaConnection>::from_inputs(&inputs).map(drop)
        };
        let soft_sensor = "soft_sensor = { source = 'supply', loss = '1', constant = 'resistance', reserve = 1 },";
        for constraint_keys in ["", soft_sensor] {
            let error = parse_config(constraint_keys, "", "").unwrap_err().to_string();
            assert!(error.contains("which limits.customer needs"), "{error}");
        }
        parse_config("", "", "pressure = 'i=9',").unwrap();
        parse_config("per_site = true,", "", "").unwrap();
        parse_config(soft_sensor, "constants.resistance = 1", "").unwrap();
    }
}
