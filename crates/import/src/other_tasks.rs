//! One config serves a site's released, current and next task, so it has entries that one task alone does not use.

use crate::format::ColumnEntry;
use crate::schema::{Schema, Slot};
use crate::{ImportReport, LogFormat, PlantConfig, Task, WarningKind};

#[derive(Clone, Copy, PartialEq)]
enum Table {
    Columns,
    Constants,
    Limits,
}

/// A name for which a table may have an entry.
struct Key {
    name: String,
    /// A key can have been renamed to one of the same category. `None` if a missing entry is an error anyway.
    category: Option<&'static str>,
    /// For a limit, the names of its action and setpoint, or the name and expression of its constraint.
    subject_names: Vec<String>,
}

fn has_key(keys: &[Key], name: &str) -> bool {
    keys.iter().any(|key| key.name == name)
}

impl Table {
    fn get_name(self) -> &'static str {
        match self {
            Self::Columns => "format.columns",
            Self::Constants => "constants",
            Self::Limits => "limits",
        }
    }

    fn list_keys(self, task: &Task) -> Vec<Key> {
        let Ok(schema) = Schema::new(task) else { return Vec::new() };
        let create_key = |name: &String, category| Key { name: name.clone(), category, subject_names: Vec::new() };
        let mut keys = Vec::new();
        match self {
            Self::Columns => {
                let is_per_site = |name: &str| task.inputs.iter().any(|input| input.per_site && input.name == name);
                for field in schema.fields.iter().filter(|field| field.expression.is_none() || is_per_site(&field.name))
                {
                    let category = if field.slot == Slot::Reward { "reward" } else { "value" };
                    keys.push(create_key(&field.name, Some(category)));
                }
                let names = [&task.columns.timestamp].into_iter().chain(&task.columns.series);
                keys.extend(names.map(|name| create_key(name, None)));
            }
            Self::Constants => {
                for input in &task.inputs {
                    let has_default = input.expression.is_some() && !input.per_site;
                    keys.push(create_key(&input.name, has_default.then_some("default")));
                }
                let sensor_names = schema.soft_sensors.iter().map(|sensor| &sensor.constant_name);
                let names = task.observations.iter().map(|observation| &observation.name).chain(sensor_names);
                keys.extend(names.map(|name| create_key(name, None)));
            }
            Self::Limits => {
                for action in &task.actions {
                    let subject_names: Vec<_> = [&action.name].into_iter().chain(&action.setpoint).cloned().collect();
                    for name in &subject_names {
                        let is_offset = action.offset_from.is_some() && *name == action.name;
                        let key = create_key(name, Some(if is_offset { "offset" } else { "absolute" }));
                        keys.push(Key { subject_names: subject_names.clone(), ..key });
                    }
                }
                for constraint in &task.constraints {
                    let expression = constraint.expression.split_whitespace().collect();
                    let subject_names = vec![constraint.name.clone(), expression];
                    keys.push(Key { subject_names, ..create_key(&constraint.name, Some("constraint")) });
                }
            }
        }
        keys
    }

    /// Returns a key of `own_keys` without an entry that may have taken the role of `entry`, a key of `other_keys`.
    fn find_successor<'a>(
        self,
        entry: &Key,
        other_keys: &[Key],
        own_keys: &'a [Key],
        entry_names: &[&String],
    ) -> Option<&'a Key> {
        let is_new = |key: &Key| !has_key(other_keys, &key.name);
        let mut candidates = own_keys.iter().filter(|key| key.category.is_some() && !entry_names.contains(&&key.name));
        let renamed_key =
            candidates.clone().find(|key| is_new(key) && (self == Self::Constants || key.category == entry.category));
        // A limit can also move between an offset, its setpoint and a constraint.
        renamed_key.or_else(|| {
            candidates.find(|key| {
                let is_related = key.subject_names.iter().any(|name| entry.subject_names.contains(name));
                let has_limit = key.category != Some("constraint")
                    && key.subject_names.iter().any(|name| entry_names.contains(&name) && has_key(own_keys, name));
                self == Self::Limits && !has_limit && (is_new(key) || is_related)
            })
        })
    }
}

impl PlantConfig {
    fn list_entry_names(&self, table: Table) -> Vec<&String> {
        match table {
            Table::Columns => self.format.columns.keys().collect(),
            Table::Constants => self.constants.keys().collect(),
            Table::Limits => self.limits.0.keys().collect(),
        }
    }

    /// Names each limit and constant that `task` ignores, since not every change of a task's form can be detected.
    pub fn report_ignored_entries(&self, task: &Task, report: &mut ImportReport) {
        let Ok(selected) = self.select_entries(task) else { return };
        for table in [Table::Limits, Table::Constants] {
            let selected_names = selected.list_entry_names(table);
            for name in self.list_entry_names(table).into_iter().filter(|name| !selected_names.contains(name)) {
                report.add_warning(WarningKind::IgnoredEntry, Some(name), || {
                    format!("{}.{name} belongs to another task, and does not apply under this one", table.get_name())
                });
            }
        }
    }

    /// Returns the part of `[format]` that applies under `task`.
    pub fn select_format(&self, task: &Task) -> Result<LogFormat, String> {
        Ok(self.select_entries(task)?.format)
    }

    /// Returns the config without the entries that only `other_tasks` use. Unknown names stay, and are refused later.
    ///
    /// It is an error if `task` may have the entry's subject under another name, since a limit or a conversion would
    /// then stop applying unnoticed.
    pub(crate) fn select_entries(&self, task: &Task) -> Result<Self, String> {
        let mut selected = Self { other_tasks: Vec::new(), ..self.clone() };
        for table in [Table::Columns, Table::Constants, Table::Limits] {
            let (own_keys, entry_names) = (table.list_keys(task), self.list_entry_names(table));
            for &name in entry_names.iter().filter(|name| !has_key(&own_keys, name)) {
                // Without its tag, a column is reported as missing.
                let is_tag_only = table == Table::Columns && matches!(self.format.columns[name], ColumnEntry::Tag(_));
                let find_renamed_key = |other: &Task| {
                    let other_keys = table.list_keys(other);
                    let entry = other_keys.iter().find(|key| key.name == *name)?;
                    Some(table.find_successor(entry, &other_keys, &own_keys, &entry_names).filter(|_| !is_tag_only))
                };
                match self.other_tasks.iter().filter_map(find_renamed_key).min_by_key(Option::is_some) {
                    None => {}
                    Some(None) => match table {
                        Table::Columns => _ = selected.format.columns.remove(name),
                        Table::Constants => _ = selected.constants.remove(name),
                        Table::Limits => _ = selected.limits.0.remove(name),
                    },
                    Some(Some(Key { name: own_name, .. })) => {
                        let table = table.get_name();
                        return Err(format!(
                            "{table}.{name} belongs to another task, and this task may call it {own_name:?}; add \
                             {table}.{own_name} as well"
                        ));
                    }
                }
            }
        }
        let list_names = |task: &Task| Table::Columns.list_keys(task);
        let (own_keys, other_keys) =
            (list_names(task), self.other_tasks.iter().flat_map(list_names).collect::<Vec<_>>());
        selected.signals.columns.retain(|name, _| has_key(&own_keys, name) || !has_key(&other_keys, name));
        Ok(selected)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RowReader;

    const TASK: &str = "name = 'tank'
        step_seconds = 300
        discount = 0.9
        observations = [{ name = 'level', min = 0, max = 100, unit = 'bar' }]
        actions = [{ name = 'inflow', min = 0, max = 100 }]\n";

    /// Returns the error of `config` under the task at each index, at a site that knows both.
    fn list_errors(new_text: &str, config: &str) -> [Option<String>; 2] {
        list_task_errors([TASK, new_text], config)
    }

    fn list_task_errors(texts: [&str; 2], config: &str) -> [Option<String>; 2] {
        let tasks = texts.map(|text| Task::parse_toml(text).unwrap());
        let plant = PlantConfig { other_tasks: tasks.to_vec(), ..toml::from_str(config).unwrap() };
        tasks.map(|task| RowReader::new(&task, &plant).err().map(|error| error.to_string()))
    }

    #[test]
    fn entries_for_an_extended_task_leave_the_earlier_one_usable() {
        let new_text = TASK.replace("'bar' }]", "'bar' }, { name = 'depth', min = 0, max = 9, unit = 'bar' }]")
            + "inputs = [{ name = 'area', min = 0, max = 9, per_site = true }]
               constraints = [{ name = 'spill', expression = 'level * area', max = 90 }]";
        let config =
            "format.columns.depth = { tag = 'LT2', unit = 'kPa' }\nconstants.area = 2\nlimits.spill.max = 80\n";
        assert_eq!(list_errors(&new_text, config), [None, None]);
        for misspelled in ["format.columns.levle = 'LT1'", "constants.aera = 2", "limits.inflw.max = 50"] {
            assert!(
                list_errors(&new_text, &format!("{config}{misspelled}")).iter().all(Option::is_some),
                "{misspelled}"
            );
        }
    }

    #[test]
    fn an_entry_whose_subject_changes_its_form_is_refused() {
        let offset_task = TASK.replace("'inflow',", "'trim', offset_from = '50', setpoint = 'target',");
        let add_input = |fields: &str| format!("{TASK}inputs = [{{ {fields}, min = 0, max = 9 }}]");
        let add_constraints = |names: &[&str]| {
            let format_table = |name| format!("[[constraints]]\nname = '{name}'\nexpression = 'level'\nmax = 90\n");
            format!("{TASK}{}", names.iter().map(format_table).collect::<String>())
        };
        let tariff_task = add_input("name = 'tariff', expression = '1', unit = 'kPa'");
        for (old_text, new_text, old_entry, new_entry) in [
            (&*offset_task, TASK, "limits.target.min = 46", "limits.inflow.min = 46"),
            (&offset_task, TASK, "limits.trim.max = 5", "limits.inflow.max = 55\nlimits.target.max = 55"),
            (TASK, &offset_task, "limits.inflow.min = 46", "limits.target.min = 46"),
            (&offset_task, &TASK.replace("inflow", "trim"), "limits.target.max = 55", "limits.trim.max = 5"),
            (
                &add_constraints(&["spill", "overflow"]),
                &add_constraints(&["overflow"]),
                "limits.spill.max = 80",
                "limits.overflow.max = 80",
            ),
            (
                &add_input("name = 'price', expression = '1', unit = 'bar'"),
                &tariff_task,
                "constants.price = 2",
                "constants.tariff = 2",
            ),
            (
                &add_input("name = 'price', per_site = true"),
                &tariff_task,
                "constants.price = 2",
                "constants.tariff = 2",
            ),
            (
                TASK,
                &TASK.replace("level", "height").replace("bar", "mbar"),
                "format.columns.level.unit = 'kPa'",
                "format.columns.height.unit = 'kPa'",
            ),
        ] {
            let errors = list_task_errors([old_text, new_text], old_entry);
            assert!(matches!(&errors, [None, Some(text)] if text.contains("as well")), "{old_entry}: {errors:?}");
            assert_eq!(list_task_errors([old_text, new_text], &format!("{old_entry}\n{new_entry}")), [None, None]);
        }
    }

    #[test]
    fn an_ignored_limit_is_reported() {
        let text = format!("{TASK}constraints = [{{ name = 'spill', expression = 'level', max = 90 }}]");
        let config = toml::from_str("limits.spill.max = 80\nlimits.inflow.max = 50").unwrap();
        let plant = PlantConfig { other_tasks: vec![Task::parse_toml(&text).unwrap()], ..config };
        let mut report = ImportReport::default();
        plant.report_ignored_entries(&Task::parse_toml(TASK).unwrap(), &mut report);
        let messages: Vec<_> = report.warnings.iter().map(|warning| &warning.message).collect();
        assert_eq!(messages, ["limits.spill belongs to another task, and does not apply under this one"]);
    }

    #[test]
    fn a_renamed_limit_or_conversion_needs_an_entry_under_both_names() {
        for (new_text, old_entry, new_entry) in [
            (TASK.replace("inflow", "feed"), "limits.inflow.max = 50", "limits.feed.max = 50"),
            (
                TASK.replace("level", "height"),
                "format.columns.level.unit = 'kPa'",
                "format.columns.height.unit = 'kPa'",
            ),
            (
                format!("{TASK}columns.reward = 'net'"),
                "format.columns.reward.scale = -1",
                "format.columns.net.scale = -1",
            ),
        ] {
            let find_refusals =
                |config| list_errors(&new_text, config).map(|error| error.is_some_and(|text| text.contains("as well")));
            assert_eq!([old_entry, new_entry].map(find_refusals), [[false, true], [true, false]], "{old_entry}");
            assert_eq!(list_errors(&new_text, &format!("{old_entry}\n{new_entry}")), [None, None]);
        }
        assert_eq!(list_errors(&TASK.replace("level", "height"), "format.columns.height = 'level'"), [None, None]);
    }
}
