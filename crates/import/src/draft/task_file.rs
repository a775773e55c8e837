//! Drafts a task in which every numeric tag is an observation, a setpoint or a meter.

use super::matching::{ColumnMatch, is_setpoint_name, split_words};
use super::profile::{ExportProfile, TagProfile};
use super::{DraftFile, quote_text};

/// Returns a name that expressions can use and that `columns` do not have.
fn create_name(tag: &TagProfile, columns: &[ColumnMatch]) -> String {
    let name = crate::units::strip_unit(&tag.name).filter(|_| tag.unit.is_some()).unwrap_or(&tag.name);
    let base = split_words(name.rsplit(['/', '\\', '|']).find(|part| part.len() > 2).unwrap_or(name)).join("_");
    let base = if base.starts_with(char::is_alphabetic) { base } else { format!("tag_{base}") };
    let mut names = (1..).map(|number| if number == 1 { base.clone() } else { format!("{base}_{number}") });
    let is_free = |name: &String| {
        !["timestamp", "series"].contains(&name.as_str()) && columns.iter().all(|column| column.name != *name)
    };
    names.find(is_free).expect("the numbers do not end")
}

/// Returns the tag's range, widened by `fraction` of itself on each side and rounded outwards.
fn widen_range(tag: &TagProfile, fraction: f64) -> (f32, f32) {
    let (min, max) = tag.get_range();
    let span = [max - min, 0.2 * max.abs(), 1.0].into_iter().find(|&span| span > 1e-5 * max.abs()).unwrap_or(max.abs());
    let grid = 10_f64.powf((span / 2.0).log10().floor());
    let is_temperature = tag.unit.as_deref().and_then(crate::units::find_quantity) == Some("temperature");
    let lowest = if min >= 0.0 && !is_temperature { 0.0 } else { f64::MIN };
    (
        (((min - fraction * span) / grid).floor() * grid).max(lowest) as f32,
        (((max + fraction * span) / grid).ceil() * grid) as f32,
    )
}

pub(super) fn draft_task<'a>(export: &'a ExportProfile) -> (DraftFile, Vec<ColumnMatch<'a>>) {
    let mut columns = Vec::new();
    for tag in &export.tags {
        let name = create_name(tag, &columns);
        let (is_setpoint, is_reward) = (is_setpoint_name(&name) && !tag.is_meter, name == "reward");
        let unit = tag.unit.clone().filter(|_| !is_reward);
        columns.push(ColumnMatch { name, unit, range: None, is_optional: false, is_setpoint, is_reward, tag: Ok(tag) });
    }

    let mut file = DraftFile::default();
    file.push_comment(
        "The learning problem that all sites share, drafted from one site's export. Delete the tags that do not \
         matter, and widen the ranges to fit every site: import drops values outside them.",
    );
    file.push_text_key("name", "control");
    file.push_line(format!(
        "step_seconds = {}  # the time between decisions, from the export's interval",
        export.step_seconds
    ));
    file.push_line("discount = 0.99  # the policy looks about 1 / (1 - discount) steps ahead");
    file.push_line("# running = \"flow > 0\"  # leaves out shutdowns");
    if export.survey.series_name.is_some() {
        file.push_line("columns.series = \"series\"");
    }
    if !columns.iter().any(|column| column.is_setpoint) {
        file.push_line("");
        file.push_question("Which tags are the setpoints? Change their [[observations]] to [[actions]].".into());
    }
    let mut costs = Vec::new();
    let mut entries: Vec<_> = columns.iter().zip(&export.tags).filter(|(column, _)| !column.is_reward).collect();
    entries.sort_by_key(|(column, tag)| (!tag.is_meter, column.is_setpoint));
    for (ColumnMatch { name, unit, is_setpoint, .. }, tag) in entries {
        let is_on_off =
            *is_setpoint && tag.get_range() == (0.0, 1.0) && tag.values.iter().all(|value| value.fract() == 0.0);
        let (table, (min, max)) = match (tag.is_meter, is_setpoint) {
            (true, _) => ("inputs", (0.0, 1e15)),
            (_, true) => ("actions", if is_on_off { (0.0, 1.0) } else { widen_range(tag, 0.1) }),
            _ => ("observations", widen_range(tag, 3.0)),
        };
        file.push_line("");
        file.push_comment(&format!("{}: {}", quote_text(&tag.name), tag.describe_values()));
        file.push_line(format!("[[{table}]]\nname = {}\nmin = {min:?}\nmax = {max:?}", quote_text(name)));
        unit.iter().for_each(|unit| file.push_text_key("unit", unit));
        if is_on_off {
            file.push_line("step = 1");
        }
        costs.extend(
            tag.is_meter
                .then(|| format!("{name} - next({name})"))
                .or(name.contains("cost").then(|| format!("-{name}"))),
        );
    }
    if !columns.iter().any(|column| column.is_reward) {
        let examples: Vec<_> = costs.iter().take(3).map(|cost| quote_text(cost)).collect();
        let examples = if examples.is_empty() { "\"-fuel_power\"".into() } else { examples.join(" or ") };
        file.push_line("\n[reward]");
        file.push_unanswered_key(
            "expression",
            &format!("What should the policy maximize? A cost is negative, as in {examples}."),
        );
    }
    (file, columns)
}
