//! One plant's saving, by month and for a period.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use jiff::civil::Date;
use jiff::{Timestamp, ToSpan};
use pessimist_control::PlantFiles;
use pessimist_import::{PlantConfig, RowReader, import_log};
use pessimist_protocol::pki::Credentials;
use pessimist_report::{
    PeriodReport, describe_cost, format_rate, get_reward_unit, list_savings_notes, list_unmeasured_constraints,
};
use pessimist_supervisor::{
    MeasuredSavings, MeasurementError, MonthlySavings, SavingsEstimator, TrialAssignments, TrialSource, TrialState,
};
use pessimist_task::Task;
use serde_json::json;

use super::period::PeriodArguments;
use crate::output::{Output, format_option, format_table};

pub fn report_plant(
    plant: &PlantFiles,
    log_paths: &[PathBuf],
    arguments: &PeriodArguments,
    output: Output,
) -> anyhow::Result<()> {
    let PlantFiles { site, task, policy_path, .. } = plant;
    let time_zone = RowReader::new(task, &site.get_plant())?.get_time_zone().clone();
    let convert_date = |date: Option<Date>| date.map(|date| time_zone.to_timestamp(date.into())).transpose();
    let [first_day, last_day] = arguments.list_days()?;
    let start = convert_date(first_day)?.unwrap_or(Timestamp::MIN);
    let end = convert_date(last_day.map(|day| day.saturating_add(1.day())))?.unwrap_or(Timestamp::MAX);
    ensure!(site.trial.is_some() || arguments.trial_start.is_none(), "--trial-start needs a --config with [trial]");
    ensure!(!log_paths.is_empty(), "give the LOG that holds the trial's rows");

    // A saving from before a change of equipment still counts.
    let config = PlantConfig { equipment_changed: None, ..site.get_plant() };
    let import_rows = |task: &Task| anyhow::Ok(import_log(task, log_paths, &config)?.0);
    let log = import_rows(task)?;
    let credentials = Credentials::load_directory(&site.credentials_directory).ok();
    let site_id = credentials.map(|credentials| credentials.get_identity().name);
    let trial = site.get_trial();
    let source = TrialSource {
        config: trial.as_ref(),
        policy_path,
        site_id: site_id.as_deref(),
        start: convert_date(arguments.trial_start)?,
    };
    let assignments = TrialAssignments::load_files(source, task, &log)?.with_context(|| {
        let cause = match source.config {
            None => "no policy has acted: that takes `advise --live` or `control`, with an adopted policy or a [trial]",
            Some(_) if site_id.is_none() && !policy_path.exists() => "neither does the policy that names the site",
            Some(_) => "the log shows no trial's dither; if a trial ran without one, give --trial-start",
        };
        format!("{} does not exist, and {cause}", TrialState::get_path(policy_path).display())
    })?;
    let estimator = SavingsEstimator::fit_log(&log, &assignments, &time_zone);
    let estimator = match estimator.and_then(|estimator| estimator.check_period(&(start..end)).map(|()| estimator)) {
        Ok(estimator) => estimator,
        Err(error) => {
            let is_partial = error == MeasurementError::TooFewBlocks && assignments.is_log_partial();
            ensure!(!is_partial, "{error}; give more of its files");
            let message = format!("no saving is measured: {error}");
            ensure!(!arguments.has_period() && arguments.report_path.is_none(), message);
            let result = json!({"measured_savings": null, "months": [], "reason": error.to_string()});
            return output.print_result(&result, || message);
        }
    };

    let logged = estimator.get_period();
    let list_days =
        |start, end: Timestamp| [start, end - 1.microsecond()].map(|time| time_zone.to_datetime(time).date());
    let savings = if arguments.has_period() { estimator.measure_period(start..end) } else { estimator.measure_trial() };
    let savings = savings.with_context(|| {
        let [first, last] = list_days(logged.start, logged.end);
        format!("the period has no usable row of the policy's blocks; the log has the trial from {first} to {last}")
    })?;
    let months = estimator.measure_months(start..end);
    let [first_day, last_day] = list_days(start.max(logged.start), end.min(logged.end));
    if arguments.report_path.is_some() {
        let results = estimator.measure_quantities(task, source, start..end, import_rows).into_iter();
        let quantities = results.filter_map(|result| result.inspect_err(|error| eprintln!("warning: {error:#}")).ok());
        let sites = [(site_id.unwrap_or("this plant".into()), quantities.collect())].into();
        return arguments.deliver_report(&PeriodReport::from_sites(&sites, [first_day, last_day].map(Some))?, output);
    }
    let (unit, zone_name) = (get_reward_unit(Some(task)), time_zone.iana_name().unwrap_or("the plant's time zone"));
    let result = json!({
        "measured_savings": savings,
        "months": months,
        "first_day": first_day.to_string(),
        "last_day": last_day.to_string(),
        "unit": task.reward_unit,
        "unmeasured_constraints": list_unmeasured_constraints(task, &log),
    });
    output.print_result(&result, || {
        format!(
            "Measured saving from {first_day} to {last_day} ({zone_name}), in {unit}, with 90% intervals\n\n{}\n\
             BASELINE COST is what the policy's blocks ({:.0}% of the time) would have cost under the plant's own \
             controller.\n{}\n\
             VIOLATIONS is the share of the time with a violated constraint: own controller -> policy.\n{}",
            format_months(&months, &savings),
            100.0 * savings.policy_share,
            describe_cost(task),
            list_savings_notes(&savings, task, &log).join("\n")
        )
    })
}

fn format_months(months: &[MonthlySavings], total: &MeasuredSavings) -> String {
    let rows = months.iter().map(|month| (month.month.as_str(), &month.savings));
    let rows = rows.chain((months.len() != 1).then_some(("total", total))).map(|(label, savings)| {
        let violations = savings.violations.map(|change| [change.baseline_percent, change.policy_percent]);
        [
            label.into(),
            format!("{:.1}", savings.trial_days),
            savings.total.to_string(),
            savings.percent.to_string(),
            format!("{:.*}", savings.total.count_decimals(), savings.baseline_cost),
            format_option(violations.map(|rates| rates.map(format_rate).join(" -> "))),
        ]
    });
    format_table(["month", "days", "saving", "% of baseline cost", "baseline cost", "violations"], rows)
}
