//! Stores the monthly savings of a site.

use std::collections::{BTreeMap, BTreeSet};

use pessimist_types::{MonthlyTotal, QuantityTotals};

use super::{Ledger, Outcome, require};
use crate::records::SITE_SAVINGS;
use crate::{SavingsQueries, SiteSavings};

const MAX_TEXT_BYTES: usize = 64;
/// The days that a correction of a site's log may take from a stored month.
const CORRECTION_DAYS: f64 = 1.0;

impl Ledger<'_> {
    /// A site without quantities has withdrawn its consent, which deletes its totals.
    pub(super) fn record_savings(&mut self, SiteSavings { site, quantities }: SiteSavings) -> Outcome<()> {
        check_quantities(&quantities)?;
        if quantities.is_empty() {
            return Ok(SITE_SAVINGS.delete_record(self.store, &site)?);
        }
        let mut stored = self.store.get_site_savings(&site)?.map_or(Vec::new(), |savings| savings.quantities);
        let mut merged = Vec::new();
        // Before version 6, each update of a rolling export could shorten its oldest month.
        let tolerance_days = if self.has_version_6_rules() { 0.0 } else { CORRECTION_DAYS };
        for quantity in quantities {
            let is_same = |other: &mut QuantityTotals| (&other.name, &other.unit) == (&quantity.name, &quantity.unit);
            let earlier = stored.extract_if(.., is_same).flat_map(|other| other.months).collect();
            merged.push(QuantityTotals { months: merge_months(earlier, quantity.months, tolerance_days), ..quantity });
        }
        merged.extend(stored);
        merged.truncate(QuantityTotals::MAX_COUNT);
        Ok(SITE_SAVINGS.put_record(self.store, &site.clone(), &SiteSavings { site, quantities: merged })?)
    }
}

/// A site may delete its oldest rows, so a month stays if `later` lacks it, or over [`CORRECTION_DAYS`] of it. For the
/// oldest month of `later`, which such deletions shorten again and again, the limit is `oldest_tolerance_days`.
fn merge_months(earlier: Vec<MonthlyTotal>, later: Vec<MonthlyTotal>, oldest_tolerance_days: f64) -> Vec<MonthlyTotal> {
    let oldest_month = later.iter().map(|total| &total.month).min().cloned().unwrap_or_default();
    let mut months = BTreeMap::<String, MonthlyTotal>::new();
    for total in earlier.into_iter().chain(later) {
        let tolerance_days = if total.month == oldest_month { oldest_tolerance_days } else { CORRECTION_DAYS };
        if months.get(&total.month).is_none_or(|stored| total.trial_days + tolerance_days >= stored.trial_days) {
            months.insert(total.month.clone(), total);
        }
    }
    let excess_count = months.len().saturating_sub(QuantityTotals::MAX_MONTH_COUNT);
    months.into_values().skip(excess_count).collect()
}

fn check_quantities(quantities: &[QuantityTotals]) -> Outcome<()> {
    let (count, max_count) = (quantities.len(), QuantityTotals::MAX_COUNT);
    require!(count <= max_count, InvalidArgument, "a site shares at most {max_count} quantities, not {count}");
    let mut names = BTreeSet::new();
    for QuantityTotals { name, unit, months } in quantities {
        require!(
            name.len().max(unit.len()) <= MAX_TEXT_BYTES && names.insert(name),
            InvalidArgument,
            "each quantity needs a unique name and a unit of at most {MAX_TEXT_BYTES} bytes"
        );
        let max_count = QuantityTotals::MAX_MONTH_COUNT;
        require!(months.len() <= max_count, InvalidArgument, "{name:?} has more than {max_count} months");
        for &MonthlyTotal { ref month, trial_days, saving, lower, upper, standard_error, baseline, sample_count } in
            months
        {
            let is_valid = month.len() == "YYYY-MM".len()
                && format!("{month}-01").parse::<jiff::civil::Date>().is_ok()
                && [lower, saving, upper].is_sorted()
                && (upper - lower + standard_error + baseline).is_finite()
                && standard_error.min(baseline) >= 0.0
                && (0.0..=32.0).contains(&trial_days)
                && sample_count > 1;
            require!(is_valid, InvalidArgument, "{name:?} has an invalid total for the month {month:.16}");
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_total(month: &str, trial_days: f64, saving: f64) -> MonthlyTotal {
        let (lower, upper, month) = (saving - 1.0, saving + 1.0, month.into());
        MonthlyTotal { month, trial_days, saving, lower, upper, standard_error: 0.3, sample_count: 9, baseline: 50.0 }
    }

    #[test]
    fn months_outlast_the_rows_that_a_site_deletes() {
        let earlier = vec![
            create_total("2026-01", 31.0, 1.0),
            create_total("2026-02", 28.0, 2.0),
            create_total("2026-03", 9.0, 3.0),
        ];
        let later = vec![
            create_total("2026-02", 4.0, 4.0),
            create_total("2026-03", 8.9, 5.0),
            create_total("2026-04", 1.0, 6.0),
        ];
        for tolerance_days in [0.0, CORRECTION_DAYS] {
            let months = merge_months(earlier.clone(), later.clone(), tolerance_days);
            assert_eq!(months.iter().map(|total| total.saving).collect::<Vec<_>>(), [1.0, 2.0, 5.0, 6.0]);
        }
    }

    #[test]
    fn invalid_totals_are_refused() {
        let valid = create_total("2026-01", 31.0, 1.0);
        let is_accepted = |total: MonthlyTotal| {
            check_quantities(&[QuantityTotals { name: "cost".into(), unit: "EUR".into(), months: vec![total] }]).is_ok()
        };
        assert!(is_accepted(valid.clone()));
        for total in [
            create_total("2026-13", 31.0, 1.0),
            create_total("2026-01", 40.0, 1.0),
            create_total("2026-01", 31.0, f64::NAN),
            MonthlyTotal { lower: 2.0, ..valid.clone() },
            MonthlyTotal { sample_count: 1, ..valid },
        ] {
            assert!(!is_accepted(total.clone()), "{total:?}");
        }
    }
}
