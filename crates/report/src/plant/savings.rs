//! The plant's measured and estimated savings.

use jiff::Timestamp;
use maud::{Markup, html};
use pessimist_site_policy::Verdict;
use pessimist_site_store::SiteConfig;
use pessimist_supervisor::{Interval, MeasuredSavings, MeasurementError, MonthlySavings, SavingsEstimator, TrialState};
use pessimist_task::Task;
use pessimist_types::GainInterval;

use super::Plant;
use crate::chart::{Chart, SECONDS_PER_DAY, Scale, Shape, render_chart};
use crate::format::{
    describe_bounds, describe_estimate, describe_gain, format_amount_interval, format_number, format_percent_interval,
    format_quantity, format_rate, get_reward_unit, name_gain,
};
use crate::page::{Severity, render_answer, render_cells, render_optional, render_sentence, render_table};
use crate::savings_notes::{describe_cost, list_savings_notes};

/// The number of times at which the chart shows the measured saving.
const MAX_POINT_COUNT: i32 = 12;

/// What `pessimist savings` reports.
pub struct Measurement {
    total: MeasuredSavings,
    months: Vec<MonthlySavings>,
    /// The saving from the trial's start until each time.
    history: Vec<(Timestamp, MeasuredSavings)>,
}

impl Measurement {
    pub fn from_plant(Plant { trial, .. }: &Plant) -> Option<Self> {
        let estimator = trial.as_ref()?.fit_estimator().ok()?;
        let period = estimator.get_period();
        let interval = period.end.duration_since(period.start) / MAX_POINT_COUNT;
        let times = (0..MAX_POINT_COUNT).rev().map(|index| period.end - interval * index);
        let history = times.filter_map(|time| Some((time, estimator.measure_period(period.start..time)?)));
        let total = estimator.measure_trial()?;
        // The first intervals are so wide that they would flatten the chart.
        let is_informative =
            |savings: &MeasuredSavings| savings.baseline_block_count >= SavingsEstimator::MIN_VARIANCE_BLOCK_COUNT;
        Some(Self {
            history: history.filter(|(_, savings)| is_informative(savings)).collect(),
            months: estimator.measure_months(period),
            total,
        })
    }

    pub fn describe_loss(&self) -> Option<String> {
        let message = "the trial measures a loss; check the meters, or run `pessimist policy withdraw`";
        (self.total.percent.upper < 0.0).then(|| message.into())
    }
}

pub fn describe_missing_state(plant: &Plant) -> Option<String> {
    let path = TrialState::get_path(&plant.config.get_policy_path());
    (plant.has_trial_run() && !path.exists()).then(|| {
        format!(
            "`{}` is missing, although the log shows a trial; restore it from a backup, or let `advise --live` or \
             `control` begin a new one",
            path.display()
        )
    })
}

pub fn render_measured_answer(measurement: Option<&Measurement>, plant: Option<&Plant>, config: &SiteConfig) -> Markup {
    let question = "What has it saved?";
    let Some((Measurement { total: savings, .. }, Plant { task, log, .. })) = measurement.zip(plant) else {
        let error = plant.and_then(|plant| plant.trial.as_ref()?.fit_estimator().err());
        let error = error.filter(|error| *error != MeasurementError::TooFewBlocks).map(|cause| cause.to_string());
        let cause = match (&config.trial, plant.map(Plant::has_trial_run)) {
            (_, Some(true)) => error.as_deref().unwrap_or("the log holds too few of the trial's blocks so far"),
            (None, _) => {
                "the saving is measured once `advise --live` or `control` has run for two weeks, or sooner with a \
                 `[trial]` in site.toml"
            }
            (Some(_), Some(false)) => {
                "there is no usable `policy.trial.json`, and the log shows no trial; one runs in `advise --live` or \
                 `control`"
            }
            (Some(_), None) => "the measurement needs a usable log",
        };
        let details = html! { p { (render_sentence(cause)) } };
        return render_answer("measured", question, Severity::Neutral, "Nothing is measured", details);
    };
    let (percent, unit) = (savings.percent.into(), get_reward_unit(Some(task)));
    let violations = savings.violations.map(|change| [change.baseline_percent, change.policy_percent]);
    let severity = Severity::from_gain(percent, violations);
    let details = html! {
        p {
            "That is a " (name_gain(percent.mean)) " of " (format_number(savings.total.mean.abs())) " " (unit)
            ", against the " (format_number(savings.baseline_cost)) " " (unit)
            " that the policy's blocks would have cost under the plant's own controller. " (describe_bounds(percent))
        }
        @if let Some([baseline, policy]) = violations {
            p {
                "A constraint was violated " (format_rate(policy)) " of the time under the policy, and "
                (format_rate(baseline)) " in the trial's baseline blocks."
            }
        }
        p {
            (format!(
                "The policy had {:.0}% of a randomised trial of {:.0} days", 100.0 * savings.policy_share,
                savings.trial_days
            ))
            @if let Some(count) = savings.fallback_count.filter(|_| savings.reconstructed_days == 0.0) {
                ", and returned control early " (format_quantity(count, "time"))
            } "."
        }
        @for note in list_savings_notes(savings, task, log) { p.warning { (render_sentence(&note)) } }
        p.note { (render_sentence(&describe_cost(task))) }
    };
    render_answer("measured", question, severity, describe_gain(percent), details)
}

pub fn render_estimated_answer(verdict: Option<&Verdict>, task: Option<&Task>) -> Markup {
    let question = "What is the policy expected to save?";
    let render_estimate = || {
        let (verdict, task) = verdict.zip(task)?;
        let (gain, factor) = (verdict.estimated_gain?, 100.0 / verdict.reward_scale);
        let percent = GainInterval::from_finite(factor * gain.mean, factor * gain.lower, factor * gain.upper)?;
        let format_daily = |amount: f64| {
            format!(
                "{} {}",
                format_number(amount.abs() * SECONDS_PER_DAY / task.step_seconds),
                get_reward_unit(Some(task))
            )
        };
        let details = html! {
            p {
                "On an average day, that is a " (name_gain(gain.mean)) " of " (format_daily(gain.mean))
                ", against a cost of " (format_daily(verdict.reward_scale)) " in the log."
            }
            p {
                "This comes from a model of the plant, not from a measurement, and can be several times the true saving."
                @if !verdict.is_adopted() { " It assumes that the policy is adopted, which it is not." }
            }
            p.note { (render_sentence(&describe_cost(task))) }
        };
        let answer = describe_estimate(percent);
        Some(render_answer("estimated", question, Severity::Neutral, answer, details))
    };
    render_estimate()
        .unwrap_or_else(|| render_answer("estimated", question, Severity::Neutral, "There is no estimate", html! {}))
}

pub fn render_history(Measurement { months, history, .. }: &Measurement, unit: &str) -> Markup {
    let total_label = format!("Total saving ({unit})");
    let render_intervals = |y_label, get_interval: fn(&MeasuredSavings) -> Interval| {
        let intervals =
            history.iter().map(|(time, savings)| (time.as_second() as f64 / SECONDS_PER_DAY, get_interval(savings)));
        let means: Vec<_> = intervals.clone().map(|(day, interval)| [day, interval.mean]).collect();
        let layers = vec![
            ("Measured", "policy", Shape::Line(means.clone())),
            ("", "policy", Shape::Points(means)),
            (
                "90% interval",
                "policy",
                Shape::Band(intervals.map(|(day, interval)| [day, interval.lower, interval.upper]).collect()),
            ),
            ("Own controller", "neutral", Shape::Level(0.0)),
        ];
        render_chart(Chart { x_label: "Date", x_scale: Scale::Date, y_label, layers })
    };
    let rows = months.iter().rev().map(|MonthlySavings { month, savings }| {
        render_cells![
            month,
            format!("{:.1}", savings.trial_days),
            format_amount_interval(savings.total.into()),
            format_number(savings.baseline_cost),
            format_percent_interval(savings.percent.into()),
            render_optional(savings.violations.map(|change| {
                format!("{} → {}", format_rate(change.baseline_percent), format_rate(change.policy_percent))
            })),
        ]
    });
    let [saving_label, cost_label] = ["Saving", "Baseline cost"].map(|label| format!("{label} ({unit})"));
    html! {
        .columns {
            (render_intervals(&total_label, |savings| savings.total))
            (render_intervals("Saving (%)", |savings| savings.percent))
        }
        (render_table(["Month", "Days", &saving_label, &cost_label, "Share of that cost", "Violations"], rows))
        p.note {
            "Each point covers the trial from its start, and includes the cost of its deliberate variation. A negative "
            "saving is a loss. The baseline cost is what the policy's blocks would have cost under the plant's own "
            "controller. Violations are shares of the time: own controller → policy."
        }
    }
}
