//! The savings of a period, by quantity, month and site, as a page or as CSV.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use jiff::civil::Date;
use maud::{Markup, html};
use pessimist_supervisor::{Interval, SavingsSum};
use pessimist_task::Metric;
use pessimist_types::{MonthlyTotal, QuantityTotals};
use serde::Serialize;

use crate::format::{format_amount_interval, format_number, format_percent_interval, format_quantity, name_gain};
use crate::page::{
    Severity, render_answer, render_cells, render_list, render_optional, render_page, render_section, render_table,
};

#[derive(Serialize)]
pub struct PeriodReport {
    pub first_day: String,
    pub last_day: String,
    /// The cost is first.
    pub quantities: Vec<QuantityReport>,
    /// The sites with a total in the period that no measurement can give. Such a total is left out.
    pub invalid_sites: BTreeSet<String>,
}

#[derive(Serialize)]
pub struct QuantityReport {
    pub name: String,
    pub unit: String,
    pub total: ReportRow,
    pub months: Vec<ReportRow>,
    pub sites: Vec<ReportRow>,
    /// The sites that share no total of this quantity in the period.
    pub missing_sites: Vec<String>,
}

#[derive(Serialize)]
pub struct ReportRow {
    /// Absent in a sum over all sites.
    pub site: Option<String>,
    /// Absent in a sum over all months.
    pub month: Option<String>,
    pub site_count: usize,
    #[serde(flatten)]
    pub sum: SavingsSum,
    /// The saving in percent of the baseline.
    pub percent: Option<Interval>,
}

/// A site's ID with one of its totals.
type Entry<'a> = (&'a str, &'a MonthlyTotal);

impl ReportRow {
    fn from_entries(site: Option<&str>, month: Option<&str>, entries: &[Entry]) -> Option<Self> {
        let sites = group_entries(entries.iter().map(|&entry| (entry.0, entry))).into_values();
        let sites: Vec<Vec<_>> = sites.map(|entries| entries.into_iter().map(|(_, total)| total).collect()).collect();
        let sum = SavingsSum::from_totals(&sites)?;
        Some(Self {
            site: site.map(String::from),
            month: month.map(String::from),
            site_count: sites.len(),
            percent: sum.saving.scale_bounds(100.0 / sum.baseline),
            sum,
        })
    }
}

fn group_entries<'a, K: Ord>(entries: impl Iterator<Item = (K, Entry<'a>)>) -> BTreeMap<K, Vec<Entry<'a>>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    entries.for_each(|(key, entry)| groups.entry(key).or_default().push(entry));
    groups
}

fn format_month(day: Date) -> String {
    day.strftime("%Y-%m").to_string()
}

impl PeriodReport {
    /// Sums the totals of the months from `first_day` to `last_day`. `sites` has every site that could have shared some.
    ///
    /// Amounts in different units are never added, so a quantity whose unit has changed appears twice. A month that a
    /// site has in both counts only in the first, which is the one that it sent last.
    pub fn from_sites(
        sites: &BTreeMap<String, Vec<QuantityTotals>>,
        [first_day, last_day]: [Option<Date>; 2],
    ) -> anyhow::Result<Self> {
        let months = format_month(first_day.unwrap_or(Date::ZERO))..=format_month(last_day.unwrap_or(Date::MAX));
        let (mut entries, mut invalid_sites) = (Vec::new(), BTreeSet::new());
        let mut counted_months = BTreeSet::new();
        for (site, QuantityTotals { name, unit, months: totals }) in
            sites.iter().flat_map(|(site, quantities)| quantities.iter().map(move |quantity| (site.as_str(), quantity)))
        {
            let totals = totals
                .iter()
                .filter(|total| months.contains(&total.month) && counted_months.insert((site, name, &total.month)));
            let (totals, invalid): (Vec<_>, Vec<_>) = totals.partition(|total| SavingsSum::accepts_total(total));
            invalid_sites.extend(invalid.first().map(|_| site.to_string()));
            entries.extend(totals.into_iter().map(|total| ((name != Metric::COST_NAME, name, unit), (site, total))));
        }
        let reported_months: BTreeSet<_> = entries.iter().map(|(_, (_, total))| &total.month).collect();
        let (first_month, last_month) = reported_months.first().zip(reported_months.last()).context(
            "no site shares a total for the period; a site does once it sets share_costs = true and has measured a saving",
        )?;
        let [start, end] = [first_month, last_month].map(|month| format!("{month}-01").parse::<Date>());
        let create_quantity = |((_, name, unit), entries): ((_, &String, &String), Vec<Entry>)| {
            let by_month = group_entries(entries.iter().map(|&entry| (entry.1.month.as_str(), entry)));
            let by_site = group_entries(entries.iter().map(|&entry| (entry.0, entry)));
            let months = by_month.iter().map(|(month, entries)| ReportRow::from_entries(None, Some(month), entries));
            let rows = by_site.iter().map(|(site, entries)| ReportRow::from_entries(Some(site), None, entries));
            Some(QuantityReport {
                name: name.clone(),
                unit: unit.clone(),
                total: ReportRow::from_entries(None, None, &entries)?,
                months: months.collect::<Option<_>>()?,
                sites: rows.collect::<Option<_>>()?,
                missing_sites: sites.keys().filter(|site| !by_site.contains_key(site.as_str())).cloned().collect(),
            })
        };
        let quantities = group_entries(entries.iter().copied()).into_iter().map(create_quantity).collect::<Option<_>>();
        Ok(Self {
            first_day: first_day.unwrap_or(start?).to_string(),
            last_day: last_day.unwrap_or(end?.last_of_month()).to_string(),
            quantities: quantities.context("a shared total has too few baseline blocks for an interval")?,
            invalid_sites,
        })
    }

    /// Names the sites whose invalid totals are left out, if there are any.
    pub fn describe_invalid_sites(&self) -> Option<String> {
        let sites = Vec::from_iter(self.invalid_sites.iter().map(String::as_str)).join(", ");
        (!sites.is_empty()).then(|| format!("The invalid totals of these sites are left out: {sites}."))
    }

    /// A row with an empty `site` or `month` is the sum over all of them.
    pub fn encode_csv(&self) -> anyhow::Result<Vec<u8>> {
        /// A spreadsheet would evaluate a text that starts like a formula. In many locales, it also splits cells at `;`.
        fn quote_text(text: &str) -> String {
            let quote_part = |part: &str| match part.trim_start_matches([' ', '"']).starts_with(['=', '+', '-', '@']) {
                true => format!("'{part}"),
                false => part.into(),
            };
            text.replace(char::is_control, " ").split(';').map(quote_part).collect::<Vec<_>>().join(";")
        }
        // Excel reads a file without the byte-order mark in the local code page.
        let mut writer = csv::Writer::from_writer(Vec::from("\u{feff}"));
        let header = "first_day,last_day,quantity,unit,site,month,site_count,trial_days,saving,lower,upper,baseline";
        writer.write_record(header.split(','))?;
        for QuantityReport { name, unit, total, months, sites, .. } in &self.quantities {
            for ReportRow { site, month, site_count, sum, .. } in [total].into_iter().chain(months).chain(sites) {
                let [site, month] = [site, month].map(|text| text.as_deref().unwrap_or_default());
                let texts = [&self.first_day, &self.last_day, name, unit, site, month].map(quote_text);
                let digits = sum.saving.count_decimals() + 1;
                let amounts = [sum.saving.mean, sum.saving.lower, sum.saving.upper, sum.baseline];
                let counts = [site_count.to_string(), format!("{:.1}", sum.trial_days)];
                writer.write_record(
                    texts.into_iter().chain(counts).chain(amounts.map(|value| format!("{value:.digits$}"))),
                )?;
            }
        }
        Ok(writer.into_inner()?)
    }

    pub fn render_html(&self) -> String {
        let content = html! {
            @if let Some(text) = self.describe_invalid_sites() { p.warning { (text) } }
            .columns { @for (index, quantity) in self.quantities.iter().enumerate() { (quantity.render_summary(index)) } }
            @for (index, quantity) in self.quantities.iter().enumerate() { (quantity.render_details(index)) }
            p.note {
                "Each site's own controller ran in randomly chosen blocks, against which the saving is measured. A "
                "negative saving is a loss, and the brackets hold 90% intervals. The baseline is what the policy's blocks "
                "would have used under the own controllers. It counts only what the task defines, which can be a part of "
                "the bill. Days without usable rows are left out, and months are in each site's time zone."
            }
        };
        render_page(&format!("Savings from {} to {}", self.first_day, self.last_day), html! {}, None, content)
    }
}

impl QuantityReport {
    /// Says which months have a total, since a period may be longer than the sites' measurements.
    pub fn describe_months(&self) -> String {
        let [first, last] = [self.months.first(), self.months.last()]
            .map(|row| row.and_then(|row| row.month.as_deref()).unwrap_or_default());
        format!("{}, from {first} to {last}", format_quantity(self.months.len(), "month"))
    }

    fn render_summary(&self, index: usize) -> Markup {
        let (Self { name, unit, total, missing_sites, .. }, saving) = (self, self.total.sum.saving);
        let qualifier = if (saving.lower..=saving.upper).contains(&0.0) { ", not yet significant" } else { "" };
        let answer = format!("A {} of {} {unit}{qualifier}", name_gain(saving.mean), format_number(saving.mean.abs()));
        let details = html! {
            p {
                "With 90% confidence, the saving is between " (format_number(saving.lower)) " and "
                (format_number(saving.upper)) " " (unit) ", against a baseline of " (format_number(total.sum.baseline)) " "
                (unit) "."
            }
            p {
                "It covers " (total.site_count) " of " (format_quantity(total.site_count + missing_sites.len(), "site")) "."
                @if !missing_sites.is_empty() { " No total is shared by " (render_list(missing_sites)) }
            }
            @if !missing_sites.is_empty() {
                p.note { "A site has a total only with " code { "share_costs" } " and a measured saving, whose absence its own page explains." }
            }
            p { "It has totals for " (self.describe_months()) "." }
        };
        render_answer(&format!("total-{index}"), name, Severity::from_gain(saving.into(), None), answer, details)
    }

    fn render_details(&self, index: usize) -> Markup {
        let [saving_label, baseline_label] = ["Saving", "Baseline"].map(|label| format!("{label} ({})", self.unit));
        let render_rows = |label: &str, rows: &[ReportRow]| {
            let cells = rows.iter().map(|ReportRow { site, month, site_count, sum, percent }| {
                render_cells![
                    render_optional(site.as_ref().or(month.as_ref())),
                    site_count,
                    format!("{:.1}", sum.trial_days),
                    format_amount_interval(sum.saving.into()),
                    format_number(sum.baseline),
                    render_optional(percent.map(|percent| format_percent_interval(percent.into()))),
                ]
            });
            render_table(
                [label, "Sites", "Measured site-days", &saving_label, &baseline_label, "Share of the baseline"],
                cells,
            )
        };
        let content = html! { (render_rows("Month", &self.months)) (render_rows("Site", &self.sites)) };
        render_section(&format!("details-{index}"), format!("{} by month and site", self.name), content)
    }
}
