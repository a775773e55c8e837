//! Turns the supervisor's states of earlier releases into a journal's opening state.

use std::collections::BTreeMap;
use std::ops::Range;

use jiff::Timestamp;
use serde::Deserialize;

use crate::SupervisorState;
use crate::accounts::{AccountParameters, Accounts, LossAccount, MAX_FORTNIGHT_DEBT};

/// The smallest violation budget of format version 1, which stored fractions of the budget.
const VIOLATION_BUDGET_HOURS: f64 = 7.0;

#[derive(Deserialize)]
struct State {
    equipment_changed: Option<Timestamp>,
    series: BTreeMap<String, Series>,
    advised_periods: BTreeMap<String, Vec<Range<i64>>>,
}

#[derive(Deserialize)]
struct Series {
    supervisor: Supervisor,
    latest_microseconds: i64,
}

#[derive(Deserialize)]
struct Supervisor {
    loss: Loss,
    margins: Vec<Margin>,
    fallbacks: Vec<(Range<i64>, String)>,
}

#[derive(Deserialize)]
struct Loss {
    debt: f64,
    yearly_debt: f64,
    is_spent: bool,
}

#[derive(Deserialize)]
struct Margin {
    spent_fraction: f64,
    #[serde(default)]
    excess_fraction: f64,
}

/// Release 0.4.0 stored `null` for the numbers of a loss account that a marker had made NaN. The loss since then is
/// unknown, so the account continues with the fortnight's budget exhausted.
pub(super) fn replace_invalid_losses(opening: &[u8]) -> anyhow::Result<Vec<u8>> {
    let mut state: serde_json::Value = serde_json::from_slice(opening)?;
    let series = state.get_mut("series").and_then(|series| series.as_object_mut()).into_iter().flatten();
    for loss in series.filter_map(|(_, accounts)| accounts.get_mut("loss")) {
        if LossAccount::deserialize(&*loss).is_err() {
            let yearly_debt = loss["expired"]["year"].as_f64().unwrap_or(0.0);
            *loss = serde_json::to_value(LossAccount::from_debts(MAX_FORTNIGHT_DEBT, yearly_debt, true))?;
        }
    }
    Ok(serde_json::to_vec(&state)?)
}

pub(super) fn import_state(bytes: &[u8]) -> anyhow::Result<SupervisorState> {
    let State { equipment_changed, series, advised_periods } = serde_json::from_slice(bytes)?;
    let mut state = SupervisorState {
        parameters: AccountParameters::create_initial(equipment_changed),
        latest_series: series.iter().max_by_key(|(_, series)| series.latest_microseconds).map(|(name, _)| name.clone()),
        ..SupervisorState::default()
    };
    for (name, periods) in advised_periods {
        periods
            .into_iter()
            .for_each(|period| state.advised_periods.entry(name.clone()).or_default().insert_range(period));
    }
    for (name, Series { supervisor: Supervisor { loss, margins, fallbacks }, latest_microseconds }) in series {
        let spent_fraction: f64 = margins.iter().map(|margin| margin.spent_fraction + margin.excess_fraction).sum();
        let fallback = fallbacks.into_iter().find(|(period, _)| period.contains(&latest_microseconds));
        let was_advised = state.is_advised(&name, latest_microseconds);
        let loss = LossAccount::from_debts(loss.debt, loss.yearly_debt, loss.is_spent);
        let violation_hours = spent_fraction * VIOLATION_BUDGET_HOURS;
        let accounts = Accounts::from_balances(loss, violation_hours, fallback.map(|(_, cause)| cause), was_advised);
        state.series.insert(name, accounts);
    }
    Ok(state)
}
