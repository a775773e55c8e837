//! The report for a period, from one plant's log or from the totals that sites share.

use std::path::{Path, PathBuf};

use anyhow::Context;
use jiff::ToSpan;
use jiff::civil::Date;
use pessimist_files::{PRIVATE_MODE, write_atomically};
use pessimist_report::PeriodReport;

use crate::output::{Output, format_option, format_table};

/// Dates are in each plant's `format.time_zone`.
#[derive(clap::Args)]
pub struct PeriodArguments {
    /// Report only this month, in the plant's time zone
    #[arg(long, value_name = "YYYY-MM", value_parser = parse_month, conflicts_with_all = ["from", "to"])]
    month: Option<Date>,
    /// The first day to report
    #[arg(long, value_name = "YYYY-MM-DD")]
    from: Option<Date>,
    /// The last day to report
    #[arg(long, value_name = "YYYY-MM-DD")]
    to: Option<Date>,
    /// Write a report of the cost and the task's metrics to this .html or .csv file
    #[arg(long = "output", value_name = "FILE", value_parser = parse_report_path)]
    pub report_path: Option<PathBuf>,
    /// The first day of a trial whose state is lost [default: when the logged setpoints begin to follow the dither]
    #[arg(long, value_name = "YYYY-MM-DD")]
    pub trial_start: Option<Date>,
}

fn parse_month(text: &str) -> Result<Date, &'static str> {
    format!("{text}-01").parse().or(Err("expected a month such as 2026-03"))
}

fn has_extension(path: &Path, expected: &str) -> bool {
    path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case(expected))
}

fn parse_report_path(text: &str) -> Result<PathBuf, &'static str> {
    let is_known = ["html", "htm", "csv"].iter().any(|extension| has_extension(text.as_ref(), extension));
    is_known.then(|| text.into()).ok_or("expected a name that ends with .html or .csv")
}

impl PeriodArguments {
    pub fn has_period(&self) -> bool {
        self.month.or(self.from).or(self.to).is_some()
    }

    /// Returns the first and the last day.
    pub fn list_days(&self) -> anyhow::Result<[Option<Date>; 2]> {
        anyhow::ensure!(self.from.zip(self.to).is_none_or(|(from, to)| from <= to), "--from must not be after --to");
        Ok([self.month.or(self.from), self.month.map(Date::last_of_month).or(self.to)])
    }

    /// [`Self::list_days`] for the totals of whole months. A period may end within the current month, from `today` on.
    pub fn list_month_bounds(&self, today: Date) -> anyhow::Result<[Option<Date>; 2]> {
        let days @ [first_day, last_day] = self.list_days()?;
        let cause = "sites share the totals of whole months; for other days, give one plant's --config";
        if let Some(day) = first_day.filter(|day| day.day() != 1) {
            let [earlier, later] = [day.first_of_month(), day.last_of_month().saturating_add(1.day())];
            anyhow::bail!("--from must be {earlier} or {later}, because {cause}");
        }
        if let Some(day) = last_day.filter(|&day| day != day.last_of_month() && day < today) {
            let [earlier, later] = [day.first_of_month().saturating_sub(1.day()), day.last_of_month()];
            anyhow::bail!("--to must be {earlier} or {later}, because {cause}");
        }
        Ok(days)
    }

    /// Writes the file, if one is named, and prints the totals.
    pub fn deliver_report(&self, report: &PeriodReport, output: Output) -> anyhow::Result<()> {
        if let Some(path) = &self.report_path {
            let bytes = if has_extension(path, "csv") { report.encode_csv()? } else { report.render_html().into() };
            write_atomically(path, &bytes, PRIVATE_MODE).with_context(|| format!("cannot write {}", path.display()))?;
        }
        report.describe_invalid_sites().iter().for_each(|text| eprintln!("warning: {text}"));
        output.print_result(report, || {
            let rows = report.quantities.iter().map(|quantity| {
                let (total, missing_count) = (&quantity.total, quantity.missing_sites.len());
                let sites = format!("{} of {}", total.site_count, total.site_count + missing_count);
                let (name, unit) = (quantity.name.clone(), quantity.unit.clone());
                [
                    name,
                    unit,
                    total.sum.saving.to_string(),
                    format_option(total.percent),
                    sites,
                    quantity.describe_months(),
                ]
            });
            format!(
                "Measured saving from {} to {}, with 90% intervals\n\n{}",
                report.first_day,
                report.last_day,
                format_table(["quantity", "unit", "saving", "% of baseline", "sites", "totals for"], rows)
            )
        })
    }
}
