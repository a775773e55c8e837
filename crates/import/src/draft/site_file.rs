//! Drafts a site's config.

use super::matching::ColumnMatch;
use super::profile::{ExportProfile, TagProfile};
use super::{DraftFile, DraftOptions, quote_key, quote_list, quote_text};
use crate::error::quote_cell;
use crate::limits::get_column_name;
use crate::schema::Schema;
use crate::settings::{DEFAULT_TOLERANCE_FRACTION, MAX_HOLD_STEP_COUNT, UNANSWERED};
use crate::units::{Conversion, find_conversion, find_quantity, list_conversions};
use crate::{Columns, Constraint, Task, Variable};

/// The proposed hold of a setpoint that is stored on change, which can stay constant for a season.
const SETPOINT_HOLD_SECONDS: f64 = 180.0 * 86_400.0;
/// The most tags or sources that a question lists.
const MAX_CANDIDATE_COUNT: usize = 12;

pub(super) fn draft_site(
    task: Option<&Task>,
    columns: &[ColumnMatch],
    export: &ExportProfile,
    options: &DraftOptions,
) -> DraftFile {
    let keys = task
        .map_or_else(|| Columns { series: Some("series".into()), ..Columns::default() }, |task| task.columns.clone());
    let mut file = DraftFile::default();
    file.push_comment("How this plant's log differs from the task, drafted from an export.");
    file.push_text_key("credentials_directory", "credentials");
    file.push_text_key("data_directory", "data");
    if !options.logs.is_empty() {
        file.push_line(format!("logs = {}", quote_list(&options.logs)));
    }
    file.push_comment("No task can train on other columns than these.");
    let key_names =
        [&keys.timestamp].into_iter().chain(&keys.series).filter(|&name| name != "timestamp" && name != "series");
    file.push_line(format!(
        "shared_columns = {}",
        quote_list(key_names.chain(columns.iter().map(|column| &column.name)))
    ));

    file.push_line("\n[format]");
    let uses_clock = task.is_some_and(|task| Schema::new(task).is_ok_and(|schema| schema.uses_clock()));
    draft_syntax(&mut file, export, options, uses_clock);
    let holds_values = draft_sampling(&mut file, columns, export);

    file.push_line("\n[format.columns]");
    match &export.survey.timestamp_names[..] {
        [] => {}
        [name] => file.push_text_key(&keys.timestamp, name),
        names => file.push_line(format!("{} = {}", quote_key(&keys.timestamp), quote_list(names))),
    }
    if let Some((key, name)) = keys.series.as_ref().zip(export.survey.series_name.as_ref()) {
        file.push_text_key(key, name);
    }
    let setpoint_hold = holds_values.then_some(SETPOINT_HOLD_SECONDS.min(MAX_HOLD_STEP_COUNT * export.step_seconds));
    let draft_entry =
        |column: &ColumnMatch| draft_column(&mut file, column, columns, setpoint_hold.filter(|_| column.is_setpoint));
    let conversions: Vec<_> = columns.iter().map(draft_entry).collect();

    file.push_line("");
    file.push_comment(
        "The plant's own limits, in its units. They bind training and advice. The examples are the ranges in a sample of the log, and the task's constraints.",
    );
    file.push_line("[limits]");
    for (column, tag) in columns
        .iter()
        .filter(|column| column.is_setpoint)
        .filter_map(|column| Some((column, column.tag.as_ref().ok()?)))
    {
        let (min, max) = tag.get_range();
        file.push_comment(&format!(
            "{} = {{ min = {:?}, max = {:?} }}",
            quote_key(&column.name),
            min as f32,
            max as f32
        ));
    }
    if let Some(task) = task {
        task.constraints.iter().for_each(|constraint| draft_constraint(&mut file, constraint, columns, &conversions));
        draft_constants(&mut file, &task.inputs);
    }
    file
}

/// `conversions` has the result of [`draft_column`] for each of `columns`.
fn draft_constraint(
    file: &mut DraftFile,
    constraint: &Constraint,
    columns: &[ColumnMatch],
    conversions: &[Option<Conversion>],
) {
    let column_index = columns.iter().position(|column| column.name == get_column_name(constraint));
    // The bounds of a constraint on one column are read in that column's unit at the plant.
    let conversion = column_index.map_or(Some(Conversion::IDENTITY), |index| conversions[index]);
    let format_bound = |bound: f32| match conversion.filter(|_| !constraint.per_site) {
        Some(conversion) => format!("{:?}", conversion.invert_value(bound.into()) as f32),
        None if constraint.per_site => quote_text(UNANSWERED),
        None => "...".into(),
    };
    let bounds = [("min", constraint.min), ("max", constraint.max)];
    let bounds: Vec<_> =
        bounds.iter().filter_map(|&(key, bound)| Some(format!("{key} = {}", format_bound(bound?)))).collect();
    let key = quote_key(&constraint.name);
    let line = format!("{key} = {{ {} }}", bounds.join(", "));
    if !constraint.per_site {
        return file.push_comment(&line);
    }
    let unit = match column_index.map(|index| &columns[index].tag) {
        Some(Ok(tag)) => format!(", in the unit of {}, which logs {}", quote_text(&tag.name), tag.describe_values()),
        Some(Err(_)) => ", in the unit of its tag".into(),
        None => String::new(),
    };
    file.push_question(format!("{key}: {}{unit}.", constraint.description.as_deref().unwrap_or("The plant's bounds")));
    file.push_line(line);
}

fn draft_constants(file: &mut DraftFile, inputs: &[Variable]) {
    let get_default = |input: &Variable| input.expression.as_ref()?.parse::<f64>().ok();
    if inputs.iter().any(|input| input.per_site || get_default(input).is_some()) {
        file.push_line("\n[constants]");
    }
    for input in inputs {
        if let Some(value) = get_default(input) {
            file.push_comment(&format!("{} = {value:?}  # the task's default", quote_key(&input.name)));
        } else if input.per_site && input.estimate.is_none() {
            let description = input.description.as_deref().unwrap_or("The plant's value");
            file.push_unanswered_key(&input.name, &format!("{description}."));
        }
    }
}

fn draft_syntax(file: &mut DraftFile, export: &ExportProfile, options: &DraftOptions, uses_clock: bool) {
    match &options.time_zone {
        Some(zone) => file.push_text_key("time_zone", zone),
        None if export.has_local_times || uses_clock => file.push_unanswered_key(
            "time_zone",
            "In which zone is the plant's clock? For example \"Europe/Copenhagen\", or \"Etc/GMT-1\" for UTC+1 all year.",
        ),
        None => {}
    }
    options.encoding.iter().for_each(|encoding| file.push_text_key("encoding", encoding));
    if let Some(date) = export.ambiguous_date {
        file.push_unanswered_key("date_order", &format!("Is {} \"day_first\" or \"month_first\"?", quote_cell(date)));
    }
    if let Some(number) = export.ambiguous_number {
        file.push_unanswered_key(
            "decimal_mark",
            &format!("Is the decimal mark \".\" or \",\"? {} fits both.", quote_cell(number)),
        );
    }
    if let Some((column, counts)) = &export.survey.sources {
        let sources: Vec<_> = counts.iter().filter(|&(_, &count)| count >= 4).map(|(source, _)| source).collect();
        if sources.len() > 1 {
            file.push_question(format!(
                "select: The column {} has several sources. Which of {} is this plant's? Delete the line if one replaced another.",
                quote_text(column),
                quote_list(sources.into_iter().take(MAX_CANDIDATE_COUNT))
            ));
            file.push_line(format!("select = {{ {} = {} }}", quote_key(column), quote_text(UNANSWERED)));
        }
    }
    for (key, name) in &export.survey.column_settings {
        // Import requires that column of every file.
        if *key == "quality_column" && export.survey.has_file_without_quality {
            if export.good_qualities.len() == export.survey.qualities.len() {
                continue;
            }
            file.push_question(format!(
                "quality_column: Only some files have {name:?}. Add it to the others, or remove this key and the faulty readings."
            ));
        }
        file.push_text_key(key, name);
        if *key == "quality_column" {
            if export.good_qualities.is_empty() {
                file.push_question(format!(
                    "good_quality: Which of {} mark a good reading?",
                    quote_list(&export.survey.qualities)
                ));
            }
            file.push_line(format!("good_quality = {}", quote_list(&export.good_qualities)));
        }
    }
}

/// Returns true if values have to be held between readings.
fn draft_sampling(file: &mut DraftFile, columns: &[ColumnMatch], export: &ExportProfile) -> bool {
    let step = export.step_seconds;
    let reward_tag = columns.iter().find_map(|column| column.tag.as_ref().ok().filter(|_| column.is_reward));
    if reward_tag
        .and_then(|tag| tag.get_interval(0.5))
        .is_some_and(|interval| crate::diagnosis::is_finer_than_step(interval, step))
    {
        file.push_unanswered_key(
            "reward_aggregation",
            "A step has several rewards. Is each an amount (\"sum\") or a rate (\"mean\")?",
        );
    }
    // The tag of an unmatched column may be any of its candidates.
    let mut tags = Vec::new();
    for column in columns.iter().filter(|column| column.tag.is_ok() || !column.is_optional) {
        let candidates = column.tag.as_ref().map_or_else(Vec::as_slice, std::slice::from_ref);
        tags.extend(candidates.iter().map(|&tag| (column.is_setpoint, tag)));
    }
    if tags.iter().all(|(_, tag)| tag.is_on_steps(tags[0].1, step)) {
        return false;
    }
    let jitters: Option<Vec<f64>> = tags.iter().map(|(_, tag)| tag.measure_jitter(tags[0].1, step)).collect();
    if let Some(jitters) = jitters {
        // Held values would be sampled at fixed times, which uses some rows twice and others never.
        let tolerance = 2.0 * jitters.into_iter().fold(DEFAULT_TOLERANCE_FRACTION * step, f64::max);
        file.push_comment("Every step has a row, but not at an exact time.");
        file.push_line(format!("timestamp_tolerance_seconds = {}", (tolerance * 1e3).round() / 1e3));
        return false;
    }
    let sensor_intervals =
        tags.iter().filter(|(is_setpoint, _)| !is_setpoint).filter_map(|(_, tag)| tag.get_interval(0.98));
    let step_count = (2.0 * sensor_intervals.fold(step, f64::max) / step).ceil().min(MAX_HOLD_STEP_COUNT);
    file.push_comment("The tags are not all logged at every step, so a reading stays valid for this long.");
    file.push_line(format!("hold_seconds = {}", step_count * step));
    true
}

/// Returns the conversion from the plant's unit to the task's, unless the tag or its unit is still open.
fn draft_column(
    file: &mut DraftFile,
    column: &ColumnMatch,
    columns: &[ColumnMatch],
    hold_seconds: Option<f64>,
) -> Option<Conversion> {
    let key = quote_key(&column.name);
    let (tag_name, unit) = match &column.tag {
        Ok(tag) => (tag.name.as_str(), draft_unit(file, column, tag, columns)),
        Err(candidates) => {
            let describe_tag = |tag: &&TagProfile| format!(" {} ({});", quote_text(&tag.name), tag.describe_values());
            let tags: String = candidates.iter().take(MAX_CANDIDATE_COUNT).map(describe_tag).collect();
            let tags = if tags.is_empty() {
                " No unused tag fits.".into()
            } else {
                format!(" Candidates:{}", tags.trim_end_matches(';'))
            };
            let unit =
                column.unit.as_ref().map(|unit| format!(" Add its unit unless that is {unit}.")).unwrap_or_default();
            let sign = if column.is_reward { " For a cost, add scale = -1." } else { "" };
            let takes_candidate = |other: &&ColumnMatch| {
                let is_candidate = |tag: &&TagProfile| candidates.iter().any(|candidate| candidate.name == tag.name);
                !other.is_optional
                    && other.tag.as_ref().is_err_and(|tags| !tags.is_empty() && tags.iter().all(is_candidate))
            };
            if column.is_optional && candidates.len() <= columns.iter().filter(takes_candidate).count() {
                file.push_comment(&format!("{key} = \"...\" is optional.{tags}"));
                return None;
            }
            // Omitting a sensor unasked would also omit its constraint.
            let removal = if column.is_optional { " Delete the line if the plant has none." } else { "" };
            file.push_question(format!("{key}: Which tag is it?{removal}{unit}{sign}{tags}"));
            (UNANSWERED, None)
        }
    };
    let mut entries = vec![format!("tag = {}", quote_text(tag_name))];
    entries.extend(unit.map(|unit| format!("unit = {}", quote_text(unit))));
    entries.extend(hold_seconds.map(|seconds| format!("hold_seconds = {seconds}")));
    let values = column.tag.as_ref().map(|tag| format!("  # {}", tag.describe_values())).unwrap_or_default();
    file.push_line(format!("{key} = {{ {} }}{values}", entries.join(", ")));
    match unit.zip(column.unit.as_deref()) {
        Some((unit, task_unit)) => find_conversion(unit, task_unit).ok(),
        None => column.tag.is_ok().then_some(Conversion::IDENTITY),
    }
}

/// Returns the units that put the values of the column's tag in the task's range.
fn list_possible_units(column: &ColumnMatch) -> Vec<&'static str> {
    let (Some(task_unit), Some((min, max)), Ok(tag)) = (&column.unit, column.range, &column.tag) else {
        return Vec::new();
    };
    let is_in_range = |(_, conversion): &(&str, Conversion)| {
        let values = tag.values.iter().filter(|&&value| (min..=max).contains(&conversion.convert_value(value)));
        // The rest may be shutdowns.
        10 * values.count() >= 7 * tag.values.len()
    };
    list_conversions(task_unit).into_iter().filter(is_in_range).map(|(unit, _)| unit).collect()
}

/// Returns the unit that the export states, or the only one that puts the values in the task's range.
fn draft_unit<'a>(
    file: &mut DraftFile,
    column: &'a ColumnMatch,
    tag: &'a TagProfile,
    columns: &[ColumnMatch],
) -> Option<&'a str> {
    let task_unit = column.unit.as_deref().filter(|_| column.range.is_some())?;
    match tag.unit.as_deref() {
        Some(unit) if find_conversion(unit, task_unit).is_ok() => return Some(unit),
        None if tag.name == column.name || find_quantity(task_unit).is_none() => return None,
        _ => {}
    }
    let mut units = list_possible_units(column);
    // A plant uses one scale for all its temperatures, so a supply of 80 to 95 also settles the outdoor temperature.
    let is_temperature = |column: &ColumnMatch| column.unit.as_deref().and_then(find_quantity) == Some("temperature");
    for other in columns.iter().filter(|other| is_temperature(column) && is_temperature(other) && other.tag.is_ok()) {
        units.retain(|unit| list_possible_units(other).contains(unit));
    }
    match units[..] {
        [unit] if tag.unit.is_none() => Some(unit),
        _ => {
            let (name, values) = (quote_text(&tag.name), tag.describe_values());
            let choices = if units.is_empty() {
                "No known unit fits the task's range".into()
            } else {
                format!("One of {}", quote_list(units))
            };
            file.push_question(format!(
                "{}: Which unit does {name} have, with values of {values}? {choices}.",
                quote_key(&column.name)
            ));
            Some(UNANSWERED)
        }
    }
}
