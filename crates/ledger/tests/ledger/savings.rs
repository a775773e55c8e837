//! The monthly totals that sites share.

use pessimist_ledger::{Command, SavingsQueries, SiteSavings};
use pessimist_types::{MonthlyTotal, QuantityTotals};

use crate::harness::*;

#[test]
fn a_rolling_export_never_shortens_a_stored_month() {
    let (mut harness, site) = (Harness::with_sites(1), get_site_id(0));
    for (trial_days, expected) in [(20.0, 20.0), (28.0, 28.0), (27.1, 28.0), (26.2, 28.0)] {
        let (month, [saving, lower, upper]) = ("2026-02".into(), [2.0, 1.0, 3.0]);
        let total = MonthlyTotal {
            month,
            trial_days,
            saving,
            lower,
            upper,
            standard_error: 0.3,
            sample_count: 9,
            baseline: 50.0,
        };
        let quantities = vec![QuantityTotals { name: "cost".into(), unit: "EUR".into(), months: vec![total] }];
        harness.apply_valid(Command::RecordSavings(SiteSavings { site: site.clone(), quantities }));
        assert_eq!(
            harness.store.get_site_savings(&site).unwrap().unwrap().quantities[0].months[0].trial_days,
            expected
        );
    }
}
